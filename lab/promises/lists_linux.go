package promises

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	refresh = time.Minute // the shortest that a list may ask for
	// followLimit is how long a vault has to find an edition and agree on it.
	followLimit = refresh + convergeLimit
)

// publisher serves editions of a server list over HTTPS.
type publisher struct {
	w        *world
	tool     *device // runs keystead-server
	url, key string
	trust    []string // the environment in which a device accepts its certificate
	edition  atomic.Value
	requests atomic.Int64
}

func (w *world) newPublisher(vault string) *publisher {
	p := &publisher{w: w, tool: w.spare(vault, "publisher")}
	p.tool.program = "keystead-server"
	p.key = p.newKey()
	public, private, err := ed25519.GenerateKey(nil)
	w.ok(err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.ParseIP(w.loopback)}}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	w.ok(err)
	roots := w.newFile("roots")
	w.write(roots, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})))
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: private}}}
	p.trust, p.url = []string{"SSL_CERT_FILE=" + roots}, "https://"+w.listen(func(reply http.ResponseWriter, _ *http.Request) {
		p.requests.Add(1)
		_, _ = fmt.Fprint(reply, p.edition.Load())
	}, func(l net.Listener) net.Listener { return tls.NewListener(l, config) })+"/servers.json"
	return p
}

func (p *publisher) newKey() string {
	key := p.w.newFile("key")
	p.tool.must(call{}, "list", "keygen", key)
	return key
}

func (p *publisher) sign(list, key string) {
	p.tool.must(call{}, "list", "sign", list, "--key", key, "--url", p.url, "--refresh", refresh.String())
}

func (p *publisher) serve(list string) { p.edition.Store(p.w.read(list)) }

// followingVault pairs three devices on a first edition, on servers of their own.
func (w *world) followingVault(name string) (p *publisher, list string, servers []*server, devices []*device) {
	p = w.newPublisher(name)
	list, servers = w.ownServers(1, 2)
	p.sign(list, p.key)
	p.serve(list)
	for _, name := range []string{"a", "b", "c"} {
		devices = append(devices, &device{name: name, extra: p.trust})
	}
	w.pair(name, list, devices)
	saveEach(devices...)
	inStep(devices...)
	return p, list, servers, devices
}

// replaceServers changes a list so that it has none of its servers left, and returns the new ones.
func (p *publisher) replaceServers(list string, old []*server) []*server {
	_, servers := p.w.ownServers(1, 2)
	for _, s := range servers {
		line, err := json.Marshal(s.entry)
		p.w.ok(err)
		p.tool.must(call{Stdin: string(line)}, "list", "add", list, s.role)
	}
	for _, s := range old {
		p.tool.must(call{}, "list", "remove", list, s.Addr)
	}
	return servers
}

func (w *world) killServers(servers []*server) {
	for _, s := range servers {
		w.inflict(fault{Harm: killServer, Target: s.Addr}, s.process.kill)
	}
}

func (w *world) listsScripts() {
	inParallel([]func(){
		w.strandedScript, w.sleeperScript, w.ownerScript,
		func() { w.falseEditionScript("unsigned") }, func() { w.falseEditionScript("another-key") },
		func() { w.falseEditionScript("older") }, func() { w.falseEditionScript("replaced-key") },
	}, func(script func()) { script() })
}

// strandedScript kills all of a vault's servers, and publishes others under a new key. One device is locked.
func (w *world) strandedScript() {
	p, list, old, devices := w.followingVault("lists-stranded")
	runDaemons(devices[:2]...)
	devices[2].mode = locked
	devices[2].startDaemon()
	servers := p.replaceServers(list, old)
	p.sign(list, p.key)
	p.tool.must(call{}, "list", "roll", list, "--key", p.key, "--to", p.newKey())
	p.serve(list)
	w.killServers(old)
	saveEach(devices[:2]...)
	inParallel(devices, func(d *device) { d.soon(showing(promiseLists, servers[0].Addr), followLimit, "servers") })
	w.finish(promiseLists, devices...)
}

// sleeperScript moves two devices to a new edition. The third then wakes, and cannot reach the publisher.
func (w *world) sleeperScript() {
	p, list, old, devices := w.followingVault("lists-sleeper")
	runDaemons(devices[:2]...)
	servers := p.replaceServers(list, old)
	p.sign(list, p.key)
	p.serve(list)
	// The sleeper may be the one that asks, until it has been silent for a refresh time.
	inParallel(devices[:2], func(d *device) {
		d.soon(showing(promiseLists, servers[0].Addr), refresh+followLimit, "servers")
	})
	devices[2].extra = nil
	saveEach(devices...)
	runDaemons(devices[2])
	devices[2].soon(showing(promiseLists, servers[0].Addr), convergeLimit, "servers")
	w.killServers(old)
	saveEach(devices...)
	w.finish(promiseLists, devices...)
}

// ownerScript has the owner move the vault while one device is away, and stops the old servers once that is back.
func (w *world) ownerScript() {
	a, b, c, _, old := w.ownVault("lists-owner", 1)
	inStep(a, b, c)
	runDaemons(a, b)
	list, servers := w.ownServers(1, 3)
	a.must(call{}, "servers", "set", list, "--yes")
	saveEach(a, b, c)
	b.soon(showing(promiseLists, servers[0].Addr), convergeLimit, "servers")
	stopDaemons(a, b)
	inStep(c)
	c.require(showing(promiseLists, servers[0].Addr), "servers")
	w.killServers(old)
	saveEach(a, b, c)
	w.finish(promiseLists, a, b, c)
}

// falseEditionScript serves a list that the vault must not take, until a device has asked for it.
func (w *world) falseEditionScript(kind string) {
	name := "lists-" + kind
	p, d := w.newPublisher(name), &device{name: "a"}
	list, _ := w.ownServers(1, 1)
	falsehood, others := w.ownServers(1, 1)
	if kind == "older" {
		p.sign(falsehood, p.key)
	}
	p.sign(list, p.key)
	switch kind {
	case "another-key":
		p.sign(falsehood, p.newKey())
	case "replaced-key":
		p.tool.must(call{}, "list", "roll", list, "--key", p.key, "--to", p.newKey())
		p.sign(falsehood, p.key)
	}
	p.serve(falsehood)
	d.extra = p.trust
	w.pair(name, list, []*device{d})
	runDaemons(d)
	for end := w.now() + followLimit; p.requests.Load() == 0 && w.now() < end && pause(w.ctx, time.Second); {
	}
	w.observe(promiseLists, name+": the device asked its publisher", p.requests.Load() > 0, true)
	pause(w.ctx, 3*time.Second)
	d.require(expectation{Promise: promiseLists, Exits: []int{0}, Omits: []string{others[0].Addr}}, "servers")
	stopDaemons(d)
}
