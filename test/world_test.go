package keystead_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
)

var passphrase = []byte("correct horse")

// world is some real servers, and the devices that use them.
type world struct {
	testing.TB
	list  []byte
	paper string
}

// device is a vault and what it takes to open it again.
type device struct {
	*keystead.Vault
	options keystead.Options
	hooks   *labhook.Hooks
	joined  keystead.JoinProgress // the last that its pairing reported
}

func (w *world) ok(err error) {
	w.Helper()
	if err != nil {
		w.Fatal(err)
	}
}

func newWorld(tb testing.TB, relays, mailboxes int) *world {
	w, list := &world{TB: tb}, serverlist.List{Serial: 1}
	for i := range relays + mailboxes {
		if i < relays {
			list.Relays = append(list.Relays, w.serve(wire.Relay))
		} else {
			list.Mailboxes = append(list.Mailboxes, w.serve(wire.Mailbox))
		}
	}
	if relays+mailboxes > 0 {
		w.list = list.Marshal()
	}
	return w
}

func (w *world) serve(role wire.Role) wire.Server { return w.serveWith(servercmd.Options{Role: role}) }

func (w *world) serveWith(options servercmd.Options) wire.Server {
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	options.Dir, options.Listen, options.Ready = w.TempDir(), "127.0.0.1:0", func(s wire.Server) { ready <- s }
	go func() { done <- w.runServer(w.Context(), options) }()
	select {
	case s := <-ready:
		w.Cleanup(func() { w.ok(<-done) })
		return s
	case err := <-done:
		w.Fatal(err)
		return wire.Server{}
	}
}

// runServer runs a server that outwaits a busy disk when it stops.
func (w *world) runServer(ctx context.Context, options servercmd.Options) error {
	if n := w.network(); n != nil {
		options.OpenPorts, options.Dial = n.ServerPorts, n.Dial
	}
	options.Mailbox.CloseWithin = time.Minute
	return servercmd.Run(ctx, options)
}

func (w *world) blank() *device {
	dir := w.TempDir()
	d := &device{hooks: &labhook.Hooks{CheapKDF: true, LocalAddrs: labhook.Stationary}, options: keystead.Options{
		Dir: filepath.Join(dir, "vault"), StateDir: filepath.Join(dir, "state"),
		Network: keystead.Network{NoDiscovery: true, NoPunching: true},
	}}
	if n := w.network(); n != nil {
		d.options.Network.Dial, d.options.Network.DialUDP, d.options.Network.ListenPacket = n.Dial, n.Dial, n.ListenPacket
	}
	w.Cleanup(func() {
		if d.Vault != nil {
			_ = d.Close()
		}
	})
	return d
}

func (w *world) context(d *device) context.Context {
	ctx, cancel := context.WithTimeout(labhook.With(context.Background(), d.hooks), time.Minute)
	w.Cleanup(cancel)
	return ctx
}

func (w *world) setup(name string) keystead.Setup {
	return keystead.Setup{Name: name, Passphrase: passphrase, Servers: w.list}
}

func (w *world) create(name string) *device {
	w.Helper()
	d := w.blank()
	var err error
	d.Vault, w.paper, err = keystead.Create(w.context(d), d.options, w.setup(name))
	w.ok(err)
	return d
}

func (w *world) pair(sponsor, d *device, name string) *device {
	w.Helper()
	invitation, err := sponsor.Invite()
	w.ok(err)
	done, ctx := make(chan error, 1), w.context(d)
	go func() {
		_, err := invitation.Wait(ctx, func(n keystead.Newcomer) bool { return n.Name == name })
		done <- err
	}()
	d.Vault, err = keystead.Join(ctx, d.options, w.setup(name), invitation.Code, func(p keystead.JoinProgress) { d.joined = p })
	w.ok(err)
	w.ok(<-done)
	return d
}

// fleet returns n paired, connected devices named d0, d1 and so on.
func (w *world) fleet(n int) []*device {
	w.Helper()
	all := []*device{w.create("d0")}
	all[0].Connect()
	for i := 1; i < n; i++ {
		all = append(all, w.pair(all[0], w.blank(), fmt.Sprint("d", i)))
	}
	w.converge(all...)
	return all
}

func (w *world) reopen(d *device) {
	w.Helper()
	w.ok(d.Close())
	var err error
	d.Vault, err = keystead.Open(w.context(d), d.options)
	w.ok(err)
	w.ok(d.Unlock(passphrase))
}

func (w *world) set(d *device, path, password string) keystead.Edit {
	w.Helper()
	edit, err := d.Put(keystead.Change{Path: path, Set: map[string]string{"password": password}})
	w.ok(err)
	return edit
}

func (w *world) expect(d *device, path, password string) {
	w.Helper()
	if r, err := d.Get(path); err != nil || r.Fields["password"] != password {
		w.Fatalf("%s of %s is %q (%v), want %q", path, w.status(d).Device, r.Fields["password"], err, password)
	}
}

func (w *world) status(d *device) keystead.Status {
	w.Helper()
	s, err := d.Status()
	w.ok(err)
	return s
}

// eventually waits for the promised 30 seconds at most.
func (w *world) eventually(what string, holds func() bool) {
	w.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			w.Fatalf("timed out: %s", what)
		}
	}
}

func (w *world) converge(all ...*device) {
	w.Helper()
	w.eventually("one head, with nothing local-only", func() bool {
		head := w.status(all[0]).Head
		for _, d := range all {
			if s := w.status(d); s.Head != head || s.LocalOnly > 0 || s.MissingChunks > 0 || s.Restored {
				return false
			}
		}
		return true
	})
}

func found(d *device, kind string) *keystead.Finding {
	for _, f := range d.Findings() {
		if f.Kind == kind {
			return &f
		}
	}
	return nil
}

func (w *world) quiet(all ...*device) {
	w.Helper()
	for _, d := range all {
		if s := w.status(d); len(s.Alarms)+len(s.Warnings) > 0 {
			w.Fatalf("%s has alarms %+v and warnings %+v", s.Device, s.Alarms, s.Warnings)
		}
	}
}
