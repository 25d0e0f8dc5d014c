package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"keystead.example/keystead/internal/proto/wire"
)

// mail is what the mailbox has signed receipts for.
type mail struct {
	key   wire.Key
	mu    sync.Mutex
	boxes []*box
}

// box has one slot. Check-in n adds part n, and has the start of that part as its head.
type box struct {
	name    wire.Name
	key     ed25519.PrivateKey
	parts   []wire.Part
	signed  int
	checked bool
}

func (b *box) checkIn(n int) *wire.CheckIn {
	part := b.parts[n-1]
	c := &wire.CheckIn{Slot: wire.NewSlot(b.key, b.name, uint64(n), part.Data[:min(len(part.Data), 800)]), Upload: []wire.Part{part}}
	for _, p := range b.parts[:n] {
		c.Keep = append(c.Keep, p.ID)
	}
	return c
}

func (l *mail) receipts() (n int) {
	for _, b := range l.boxes {
		n += b.signed
	}
	return n
}

type asker func(wire.Message) (wire.Message, error)

// visit calls f with a connection to a box.
func (l *mail) visit(ctx context.Context, m *machine, b *box, f func(asker) error) error {
	socket, err := m.dial(ctx, mailboxPort)
	if err != nil {
		return err
	}
	defer socket.Close()
	conn := tls.Client(socket, wire.ClientTLS(l.key))
	replies := bufio.NewReader(conn)
	ask := func(request wire.Message) (wire.Message, error) {
		if _, err := conn.Write(wire.Append(nil, request)); err != nil {
			return nil, blame(ctx, err)
		}
		reply, err := wire.Read(replies)
		return reply, blame(ctx, err)
	}
	if _, err := ask(&wire.Hello{Version: wire.Version, Channel: b.name}); err != nil {
		return err
	}
	return f(ask)
}

func (l *mail) signed(ask asker, request wire.Message) (*wire.CheckedIn, error) {
	answer, err := ask(request)
	if err != nil {
		return nil, err
	}
	if reply, ok := answer.(*wire.CheckedIn); ok && reply.Receipt.Verify(l.key) && len(reply.Missing) == 0 {
		return reply, nil
	}
	return nil, fmt.Errorf("the mailbox answered with a bad or incomplete %T", answer)
}

func (l *mail) load(ctx context.Context, m *machine, random *rand.Rand) (err error) {
	for err == nil {
		b := new(box)
		for i := range b.name {
			b.name[i] = byte(random.Uint32())
		}
		b.key = ed25519.NewKeyFromSeed(b.name[:])
		l.mu.Lock()
		l.boxes = append(l.boxes, b)
		l.mu.Unlock()
		err = l.visit(ctx, m, b, func(ask asker) error {
			for n := range 1 + random.IntN(40) {
				b.parts = append(b.parts, wire.Part{ID: wire.PartID{byte(n)}, Data: randomBytes(random, 1<<(8+random.IntN(12)))})
				if _, err := l.signed(ask, b.checkIn(n+1)); err != nil {
					return err
				}
				b.signed++
			}
			return nil
		})
	}
	return err
}

// check reads back the boxes written since the last check, or all.
func (l *mail) check(ctx context.Context, m *machine, all bool) error {
	for _, b := range l.boxes {
		if b.signed == 0 || b.checked && !all {
			continue
		}
		if err := l.visit(ctx, m, b, func(ask asker) error { return l.checkBox(ask, b) }); err != nil {
			return err
		}
		b.checked = true
	}
	return nil
}

func (l *mail) checkBox(ask asker, b *box) error {
	slot := b.checkIn(1).Slot.ID()
	reply, err := l.signed(ask, &wire.ReadBox{})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(reply.Slots, func(s wire.Slot) bool {
		n := int(s.Counter)
		return n >= b.signed && n <= len(b.parts) && bytes.Equal(s.Head, b.checkIn(n).Slot.Head)
	}) {
		return fmt.Errorf("the mailbox signed for counter %d of a slot, and has lost it", b.signed)
	}
	for _, p := range b.parts[:b.signed] {
		answer, err := ask(&wire.FetchRange{Slot: slot, Part: p.ID, Length: wire.MaxData})
		if err != nil {
			return err
		}
		if got, ok := answer.(*wire.Range); !ok || !bytes.Equal(got.Data, p.Data) {
			return fmt.Errorf("the mailbox signed for %d parts of a slot, and has lost one", b.signed)
		}
	}
	return nil
}
