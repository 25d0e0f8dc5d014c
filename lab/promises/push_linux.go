package promises

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// pushSize is the one size that the manual gives a push's body.
const pushSize = 2900

// listen serves HTTP on the run's own address until the run ends.
func (w *world) listen(handler http.HandlerFunc, wrap func(net.Listener) net.Listener) (addr string) {
	listener, err := new(net.ListenConfig).Listen(w.ctx, "tcp", w.loopback+":0")
	if !w.ok(err) {
		return ""
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: commandLimit, ErrorLog: log.New(io.Discard, "", 0)}
	context.AfterFunc(w.ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(wrap(listener)) }()
	return listener.Addr().String()
}

// pushService keeps what is posted to it, for a script to deliver or not.
type pushService struct {
	w       *world
	url     string
	bodies  chan []byte
	refusal atomic.Bool // the next request gets a 503
}

func (w *world) newPushService() *pushService {
	s := &pushService{w: w, bodies: make(chan []byte, 1000)}
	s.url = "http://" + w.listen(func(reply http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil || s.refusal.Swap(false) {
			reply.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.observe(promisePush, "the size of a push", len(body), pushSize)
		w.observe(promisePush, "a push shows a secret", strings.Contains(fmt.Sprint(request.Header)+string(body), marker), false)
		s.bodies <- body
		reply.WriteHeader(http.StatusCreated)
	}, func(l net.Listener) net.Listener { return l })
	return s
}

// after returns the last push of those that follow an edit.
func (s *pushService) after(edit func() *call) (saved *call, body []byte) {
	for len(s.bodies) > 0 {
		<-s.bodies
	}
	saved = edit()
	for wait := convergeLimit; ; wait = time.Second {
		select {
		case body = <-s.bodies:
		case <-time.After(wait):
			s.w.observe(promisePush, fmt.Sprintf("a push followed %v", saved), body != nil, true)
			return saved, body
		}
	}
}

func (w *world) pushScripts() { inParallel([]int{1, 0}, w.pushScript) }

// pushScript has a laptop wake the example phone, through a service that fails, loses, alters and repeats pushes.
func (w *world) pushScript(relays int) {
	list, servers := w.ownServers(relays, 3)
	service, laptop := w.newPushService(), &device{name: "laptop"}
	laptop.extra = []string{"KEYSTEAD_NETWORK=servers-only,push-server=" + service.url}
	w.pair(fmt.Sprintf("push-%d-relays", relays), list, []*device{laptop})
	const missed = "once/missed"
	sites := map[string]string{hottest: "bank.example", missed: "mail.example"} // The phone finds a login by its site.
	for path, site := range sites {
		laptop.must(call{Stdin: "https://" + site}, "set", path, "--field", "url")
	}
	phone := w.spare(laptop.vault, "phone")
	phone.program, phone.disk = "phone", w.newFile("phone")
	runDaemons(laptop)
	laptop.invite(func(code string) {
		phone.must(call{Stdin: code + passphrase + "\n"}, phone.disk, "join", phone.name, service.url+"/endpoint")
	})
	wake := func(body []byte, exits []int, shows ...string) {
		want := expectation{Promise: promisePush, Exits: exits, Shows: shows}
		phone.pipe(call{Op: opExpect, Want: &want}, append([]byte{}, body...), io.Discard, phone.disk, "wake")
	}
	fills := func(edit *call) { phone.require(showing(promisePush, edit.Value), phone.disk, "fill", sites[edit.Key]) }
	update := func() *call { return laptop.set(opUpdate, hottest) }
	delivered := func(edit *call, body []byte) {
		laptop.expect(promisePush, []int{exitLocalOnly}, nil, "status", "--check") // the service's word does not count
		wake(body, []int{0}, "changed: true")
		fills(edit)
		laptop.soon(showing(promisePush), convergeLimit, "status", "--check")
	}

	first, firstBody := service.after(update)
	delivered(first, firstBody)

	service.refusal.Store(true)
	second, body := service.after(update)
	if altered := slices.Clone(body); body != nil {
		altered[len(altered)/2] ^= 1
		wake(altered, []int{1})
		fills(first)
	}
	delivered(second, body)
	wake(firstBody, []int{0}, "changed: false")
	fills(second)

	lost, _ := service.after(func() *call { return laptop.set(opSave, missed) })
	delivered(service.after(func() *call {
		long := marker + strings.Repeat(fileDigest([]byte(lost.Value)), 3*pushSize/64) // so the push is only a hint
		return laptop.do(call{Op: opUpdate, Key: hottest, Value: long, Stdin: long}, "set", hottest)
	}))
	fills(lost)

	// With every server dead the push alone carries the edit, and nothing can acknowledge it.
	w.killServers(servers)
	last, body := service.after(update)
	wake(body, []int{0, 1})
	fills(last)
	laptop.expect(promisePush, []int{exitLocalOnly}, nil, "status", "--check")
	stopDaemons(laptop)
}
