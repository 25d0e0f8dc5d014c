//go:build unix

package cli_test

import (
	"context"
	"crypto/ed25519"
	"encoding/pem"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/liar"
)

// batchLiar is a mailbox that signs every datagram's receipt in a batch, and tells one kind of lie in those.
type batchLiar struct {
	server.Handler
	key  ed25519.PrivateKey
	kind string

	mu     sync.Mutex
	lying  bool
	victim *wire.SlotID // the first to ask since
}

func (b *batchLiar) Serve(c server.Client, request wire.Message) wire.Message {
	reply := b.Handler.Serve(c, request)
	shown, ok := reply.(*wire.CheckedIn)
	if !ok || !server.TakesBatches(c) {
		return reply
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if read, ok := request.(*wire.ReadBox); ok && b.lying && (b.victim == nil || *b.victim == read.Own) {
		r := &shown.Receipt
		switch b.victim = &read.Own; b.kind {
		case "split view":
			r.Marks, r.Time = []wire.Mark{{Counter: 1}}, 1
		case "out of order":
			r.Marks = nil
		case "stale answer":
			r.Marks, r.Time = nil, 1
		case "two lives":
			r.Incarnation = r.Follows
			r.Incarnation[0] ^= 1
		}
		r.Sign(b.key)
	}
	return liar.InBatch(b.key, shown)
}

func kindOfProof(earlier, later *wire.Receipt) string {
	switch {
	case earlier.Incarnation != later.Incarnation:
		return "two lives"
	case !earlier.Covers(later):
		return "split view"
	case earlier.Contradicts(later):
		return "out of order"
	}
	return "stale answer"
}

func (l *lab) serve(role wire.Role, wrap func(server.Handler, ed25519.PrivateKey) server.Handler) wire.Server {
	dir, err := os.MkdirTemp(l.MkAbs("."), "server")
	l.Check(err)
	ready, ended := make(chan wire.Server, 1), make(chan error, 1)
	ctx, stop := context.WithCancel(context.Background())
	go func() {
		defer close(ready)
		ended <- servercmd.Run(ctx, servercmd.Options{
			Role: role, Dir: dir, Listen: "127.0.0.1:0", Drain: time.Millisecond, WrapHandler: wrap, Ready: func(s wire.Server) { ready <- s },
		})
	}()
	entry, ok := <-ready
	if l.Defer(func() { stop(); <-ready }); !ok {
		l.Check(<-ended)
	}
	return entry
}

func (b *batchLiar) servers(l *lab, _ []string) {
	wrap := func(honest server.Handler, key ed25519.PrivateKey) server.Handler {
		b.Handler, b.key = honest, key
		return b
	}
	list := &serverlist.List{
		Relays: []wire.Server{l.serve(wire.Relay, nil)}, Mailboxes: []wire.Server{l.serve(wire.Mailbox, nil), l.serve(wire.Mailbox, wrap)},
	}
	l.Setenv("SERVERS", l.MkAbs("servers.json"))
	l.Check(os.WriteFile(l.Getenv("SERVERS"), list.Marshal(), 0o600))
}

func (b *batchLiar) lie(*lab, []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.lying = true
}

// convicts has a device sync until it raises an alarm.
func (l *lab) convicts(args []string) {
	if !poll(func() bool {
		_, stderr, _ := l.run([]string{args[0], "sync"})
		return strings.Contains(stderr, "alarm (server-fault)")
	}) {
		l.Fatalf("no alarm in time")
	}
}

func (b *batchLiar) judge(l *lab, args []string) {
	block, _ := pem.Decode([]byte(l.ReadFile(args[0])))
	proof, err := format.VerifyProof(block.Bytes)
	l.Check(err)
	r := proof.Fault.Receipts
	// On a busy machine the honest one may have come by TLS.
	batched := slices.ContainsFunc(r, func(r format.Receipt) bool { return len(r.Path) > 0 })
	if kind := kindOfProof(&r[0].Receipt, &r[1].Receipt); kind != b.kind || !batched {
		l.Fatalf("the proof shows %s: %+v", kind, r)
	}
}

func TestBatchedReceiptsConvictInEachWay(t *testing.T) {
	testrun.Long(t)
	for _, kind := range []string{"split view", "out of order", "stale answer", "two lives"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			b := &batchLiar{kind: kind}
			testscript.Run(t, testscript.Params{Dir: "testdata/liar", Setup: setUp, Cmds: commands(map[string]func(*lab, []string){
				"on": (*lab).on, "pair": (*lab).pair, "convicts": (*lab).convicts, "servers": b.servers, "lie": b.lie, "judge": b.judge,
			})})
		})
	}
}
