package promises

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"keystead.example/keystead/lab/slowlink"
	"keystead.example/keystead/lab/workload"
)

// link is a device's own network namespace, in which each server's address leads to that server over one slow line.
type link struct {
	tasks chan func() // for the thread that is in the namespace
	mu    sync.Mutex
	conns []net.Conn
}

// inside runs a task in the link's namespace, or where it is called if there is no link.
func (l *link) inside(task func()) {
	if l == nil {
		task()
		return
	}
	done := make(chan struct{})
	l.tasks <- func() { task(); close(done) }
	<-done
}

func (w *world) newLink(class workload.LinkClass, servers []*server) *link {
	l, line := &link{tasks: make(chan func())}, slowlink.New(&class)
	go func() {
		runtime.LockOSThread() // for good: the programs that it starts end with it
		for task := range l.tasks {
			task()
		}
	}()
	l.inside(func() {
		if !w.ok(enterNewNetwork()) {
			return
		}
		for _, s := range servers {
			if listener, err := new(net.ListenConfig).Listen(w.ctx, "tcp", s.Addr); w.ok(err) {
				context.AfterFunc(w.ctx, func() { _ = listener.Close() })
				go l.forward(w.ctx, listener, line)
			}
			if port, err := new(net.ListenConfig).ListenPacket(w.ctx, "udp", s.Addr); w.ok(err) {
				context.AfterFunc(w.ctx, func() { _ = port.Close() })
				go forwardDatagrams(port, line)
			}
		}
	})
	return l
}

// enterNewNetwork moves the calling thread to a namespace that has only loopback.
func enterNewNetwork() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	request, err := unix.NewIfreq("lo")
	if err == nil {
		request.SetUint16(unix.IFF_UP)
		err = unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
	}
	return errors.Join(err, unix.Close(socket))
}

// forward connects each caller to the same address outside the namespace.
func (l *link) forward(ctx context.Context, listener net.Listener, line *slowlink.Link) {
	for {
		inner, err := listener.Accept()
		if err != nil {
			return
		}
		l.mu.Lock()
		l.conns = append(l.conns, inner)
		l.mu.Unlock()
		go func() {
			defer inner.Close()
			direct, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
			if err != nil {
				return
			}
			// Loopback's own buffers would hide minutes of the line's traffic from both ends.
			for _, conn := range []net.Conn{inner, direct} {
				if tcp, ok := conn.(*net.TCPConn); ok {
					_ = tcp.SetReadBuffer(lineBuffer)
				}
			}
			outer := line.Shape(direct)
			go func() { _, _ = io.Copy(outer, inner); _ = outer.Close() }()
			_, _ = io.Copy(inner, outer)
		}()
	}
}

// forwardDatagrams is forward for UDP.
func forwardDatagrams(inner net.PacketConn, line *slowlink.Link) {
	outers := map[string]net.Conn{}
	for b := make([]byte, 1500); ; {
		n, from, err := inner.ReadFrom(b)
		if err != nil {
			return
		}
		if outers[from.String()] == nil {
			direct, err := net.Dial("udp", inner.LocalAddr().String())
			if err != nil {
				continue
			}
			outer := line.ShapeDatagrams(direct)
			defer outer.Close()
			outers[from.String()] = outer
			go func() {
				for b := make([]byte, 1500); ; {
					if n, err := outer.Read(b); err == nil {
						_, _ = inner.WriteTo(b[:n], from)
					} else if errors.Is(err, net.ErrClosed) {
						return
					}
				}
			}()
		}
		_, _ = outers[from.String()].Write(b[:n])
	}
}

// cut breaks every connection on the link.
func (l *link) cut() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, conn := range l.conns {
		_ = conn.Close()
	}
	l.conns = nil
}

const (
	slowKbit   = 256
	slowTrip   = 150 * time.Millisecond
	slowFile   = 512 << 10 // 16 s of the line
	lineBuffer = 16 << 10
	// slowFileLimit lets the file cross the line four times, as it may on its way to three mailboxes and a relay.
	slowFileLimit = convergeLimit + 4*slowFile*8/slowKbit*time.Millisecond
)

func (w *world) slowScripts() {
	if os.Geteuid() != 0 {
		return // a namespace takes root, and the check has no cases
	}
	inParallel([]int{1, 0}, func(relays int) {
		inParallel([]string{"sends", "receives"}, func(role string) { w.slowScript(relays, role) })
	})
}

// slowScript has a phone send or receive an attachment, and passwords go both ways behind it.
// Part of the way the link breaks, and later the phone's daemon is killed.
func (w *world) slowScript(relays int, role string) {
	list, servers := w.ownServers(relays, 3)
	laptop, phone := &device{name: "laptop"}, &device{name: "phone"}
	w.pair(fmt.Sprintf("slow-%d-relays-%s", relays, role), list, []*device{laptop, phone})
	phone.link = w.newLink(workload.LinkClass{RoundTrip: workload.Duration(slowTrip), Kbit: slowKbit}, servers)
	runDaemons(laptop, phone)
	sender, receiver := phone, laptop
	if role == "receives" {
		sender, receiver = laptop, phone
	}
	record := sender.save()
	receiver.gets(promiseSlow, record)
	sender.attach(record.Key, slowFile, w.randomFor(phone.vault))
	for _, harm := range []func(){
		func() {},
		func() { phone.suffer(cutLink, phone.link.cut) },
		func() { phone.suffer(killDaemon, func() { phone.strike(w.ctx, killDaemon, time.Second) }) },
	} {
		pause(w.ctx, 2*time.Second)
		harm()
		inParallel([][2]*device{{laptop, phone}, {phone, laptop}}, func(hop [2]*device) {
			hop[1].gets(promiseSlow, hop[0].save())
		})
	}
	receiver.soon(showing(promiseSlow, `"missing_chunks": 0,`), slowFileLimit, "status", "--json")
	w.try(trial{Check: promiseSlow}, laptop, phone)
	stopDaemons(laptop, phone)
}
