package keystead_test

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
)

// A fib alters the unsigned fields of a mailbox's answer. It may also end the connection.
type fib func(c server.Client, reply wire.Message)

func inCheckedIn(change func(*wire.CheckedIn)) fib {
	return func(_ server.Client, reply wire.Message) {
		if m, is := reply.(*wire.CheckedIn); is {
			change(m)
		}
	}
}

var (
	holdsNothing = inCheckedIn(func(m *wire.CheckedIn) { m.Held = nil })
	holdsHalf    = inCheckedIn(func(m *wire.CheckedIn) { m.Held = m.Held[:len(m.Held)/2] })
	callsItARead = inCheckedIn(func(m *wire.CheckedIn) { m.ReadOnly = true })
	callsItFull  = inCheckedIn(func(m *wire.CheckedIn) { m.Limit = wire.LimitDisk })
)

// forgetsWhenRead owns to every part when it is written, and has the writer read it at once.
func forgetsWhenRead(c server.Client, reply wire.Message) {
	if m, is := reply.(*wire.CheckedIn); is && m.ReadOnly {
		m.Held = nil
	} else if is {
		c.Send(&wire.Changed{Position: wire.Position{Slot: wire.SlotID{1}, Counter: 1}})
	}
}

// hangsUp ends each connection a few seconds after an answer, and with it all that the device knew of that connection.
func hangsUp(c server.Client, _ wire.Message) { time.AfterFunc(5*time.Second, c.Close) }

// fibber is a mailbox that counts the bytes of parts that it is sent. Past its bound it is honest, so that a test of an endless upload ends.
type fibber struct {
	server.Handler
	mu          sync.Mutex
	tell        fib
	took, bound int
}

func (f *fibber) Serve(c server.Client, request wire.Message) wire.Message {
	reply := f.Handler.Serve(c, request)
	f.mu.Lock()
	defer f.mu.Unlock()
	switch m := request.(type) {
	case *wire.Upload:
		f.took += len(m.Data)
	case *wire.CheckIn:
		f.took += len(m.Slot.Head)
		for _, part := range m.Upload {
			f.took += len(part.Data)
		}
	}
	if f.tell != nil && f.took <= f.bound {
		f.tell(c, reply)
	}
	return reply
}

// begin tells a fib from now on, and returns what has been taken since the last call.
func (f *fibber) begin(tell fib, bound int) (took int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	took, f.took, f.tell, f.bound = f.took, 0, tell, bound
	return took
}

func allOf(fibs ...fib) fib {
	return func(c server.Client, reply wire.Message) {
		for _, tell := range fibs {
			tell(c, reply)
		}
	}
}

func atRandom(seed uint64, fibs ...fib) fib {
	random := rand.New(rand.NewPCG(seed, 0))
	return func(c server.Client, reply wire.Message) {
		allOf(slices.DeleteFunc(slices.Clone(fibs), func(fib) bool { return random.IntN(4) == 0 })...)(c, reply)
	}
}

func TestNoMailboxMakesADeviceUploadWithoutBound(t *testing.T) {
	fibs := map[string]func() fib{
		"it holds nothing":                func() fib { return holdsNothing },
		"it holds half":                   func() fib { return holdsHalf },
		"it calls each check-in a read":   func() fib { return allOf(holdsNothing, callsItARead) },
		"it forgets when it is read":      func() fib { return forgetsWhenRead },
		"it holds nothing, and hangs up":  func() fib { return allOf(holdsNothing, hangsUp) },
		"it holds nothing, and says full": func() fib { return allOf(holdsNothing, callsItFull) },
	}
	for seed := range uint64(3) {
		fibs[fmt.Sprint("seed ", seed)] = func() fib { return atRandom(seed, forgetsWhenRead, holdsNothing, holdsHalf, callsItARead) }
	}
	syncs := func(w *world, d *device) { w.is(d.Sync(w.context(d)), keystead.ErrLocalOnly) }
	for name, tell := range fibs {
		for _, size := range []int{20, 200_000} {
			subtest(t, fmt.Sprintf("%s, with %d bytes", name, size), func(t *testing.T) { testUploadsAreBounded(t, tell(), size, syncs) })
		}
	}
	subtest(t, "an edit follows", func(t *testing.T) {
		testUploadsAreBounded(t, holdsNothing, 200_000, func(*world, *device) { time.Sleep(20 * time.Second) })
	})
}

func testUploadsAreBounded(t *testing.T, tell fib, size int, then func(*world, *device)) {
	w, mailbox := newWorld(t, 0, 0), new(fibber)
	list := serverlist.List{Serial: 1, Relays: []wire.Server{w.serve(wire.Relay)}, Mailboxes: []wire.Server{w.serveWith(servercmd.Options{
		Role: wire.Mailbox, WrapHandler: func(h server.Handler, _ ed25519.PrivateKey) server.Handler { mailbox.Handler = h; return mailbox },
	})}}
	w.list = list.Marshal()
	laptop, phone := w.twoWithABank()
	w.ok(phone.Close())

	// Waits that double from 2 s allow nine tries in eight minutes. Each try also has its heads.
	const lasts, tries, heads = 8 * time.Minute, 10, 400_000
	bound := tries*size + heads
	mailbox.begin(tell, bound)
	for left := size; left > 0; left -= 20_000 {
		w.set(laptop, fmt.Sprint("note ", left), hex.EncodeToString(noise(min(left, 20_000)/2)))
	}
	w.set(laptop, "bank", "new")
	time.Sleep(lasts)
	if took := mailbox.begin(nil, 0); took > bound {
		t.Fatalf("the mailbox was sent over %d bytes", bound)
	}

	// Once the mailbox has mended, neither the owner's sync nor a new edit waits for the pause.
	w.set(laptop, "mail", "new")
	if then(w, laptop); mailbox.begin(nil, 0) == 0 {
		t.Fatal("the mailbox has mended, and is sent nothing")
	}
	w.ok(laptop.Close())
	w.reopen(phone)
	w.ok(phone.Sync(w.context(phone)))
	w.expect(phone, "mail", "new")
}
