package shareload

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

// greedy is tenants that take all that they can get.
type greedy struct {
	kind                               string
	senders, perVault, addresses, size int
	lead                               time.Duration

	data []byte // a slot's whole quota
}

func (g *greedy) measure(ctx context.Context, t *target) error {
	take := map[string]func(context.Context, *device) error{
		"packets": g.packets, "uploads": g.uploads, "fetches": g.fetches, "datagrams": g.datagrams, "idle": idle, "dawdle": dawdle,
		"dials": func(ctx context.Context, d *device) error { return d.fetchTicket(ctx) },
	}[g.kind]
	if take == nil || g.perVault < 1 || g.size < 1 || g.size > wire.MaxData {
		return errors.New("--kind must be one of those in --help, --per-vault positive, and --size from 1 byte to 1 MiB")
	}
	g.data = noise(15 << 20)
	for i := range g.senders {
		address, vault := 0, i/g.perVault
		if g.addresses > 0 {
			address = 1 + vault%g.addresses
		}
		go func() {
			for d := t.device(address, vault); ctx.Err() == nil; {
				once, hangUp := context.WithCancel(ctx)
				err := take(once, d)
				if hangUp(); err != nil {
					time.Sleep(time.Second)
				}
			}
		}()
	}
	time.Sleep(g.lead)
	return g.beHonest(ctx, t)
}

// beHonest reports the slowest of several passwords on each transport, and then times a megabyte.
func (g *greedy) beHonest(ctx context.Context, t *target) error {
	author, reader, f := t.device(0, -1), t.device(0, -1), figures{}
	cpu, began := t.CPU(), time.Now()
	for _, job := range []struct {
		name  string
		times int
		try   func(context.Context) error
	}{
		{"password_max_s", 8, func(ctx context.Context) error { return carry(ctx, author, reader, noise(passwordSize)) }},
		{"datagram_max_s", 8, author.writeByDatagram},
		{"megabyte_s", 1, func(ctx context.Context) error { return carry(ctx, author, reader, noise(1e6)) }},
	} {
		for i, start := 0, time.Now(); i < job.times && time.Since(start) < patience/2; i++ {
			took, err := persist(ctx, job.try)
			if err != nil {
				return err
			}
			f[job.name] = max(f[job.name], took)
			time.Sleep(g.lead / 10)
		}
	}
	f["server_cores"] = (t.CPU() - cpu) / time.Since(began).Seconds()
	return t.report(f)
}

func (g *greedy) packets(ctx context.Context, d *device) error {
	c, err := d.join(ctx)
	if err != nil {
		return err
	}
	go func() { _, _ = io.Copy(io.Discard, c) }()
	for frame := wire.Append(nil, &wire.Packet{Data: g.data[:g.size]}); err == nil; {
		_, err = c.Write(frame)
	}
	return err
}

// uploads fills a new slot each time.
func (g *greedy) uploads(ctx context.Context, d *device) error {
	c, err := d.join(ctx)
	if err == nil {
		d.key = d.target.device(0, 0).key
		_, err = d.deposit(c, g.data, g.size)
	}
	return err
}

func (g *greedy) fetches(ctx context.Context, d *device) error {
	c, err := d.join(ctx)
	if err != nil {
		return err
	}
	part, err := d.deposit(c, g.data[:g.size], pieceSize)
	for err == nil {
		_, err = ask[*wire.Range](c, &wire.FetchRange{Slot: d.slot(), Part: part, Length: uint32(g.size)})
	}
	return err
}

// datagrams has the senders ask 20,000 times a second between them, which is ten times an address's default rate.
func (g *greedy) datagrams(ctx context.Context, d *device) error {
	if err := d.fetchTicket(ctx); err != nil {
		return err
	}
	c, err := d.socket(ctx)
	for next := time.Now(); err == nil; next = next.Add(time.Duration(g.senders) * time.Second / 20_000) {
		time.Sleep(time.Until(next))
		x, _ := datagram.NewExchange(&d.ticket, d.write())
		for _, b := range x.Try(rand.Reader, time.Now(), 0) {
			_, err = c.Write(b)
		}
	}
	return err
}

func idle(ctx context.Context, d *device) error {
	c, err := d.join(ctx)
	if err == nil {
		_, err = await[*wire.Pong](c)
	}
	return err
}

// dawdle begins a handshake, and never goes on.
func dawdle(ctx context.Context, d *device) error {
	const handshakeRecord = 22
	c, err := d.dial(ctx)
	if err != nil {
		return err
	}
	if _, err = c.Write([]byte{handshakeRecord}); err == nil {
		_, err = io.Copy(io.Discard, c)
	}
	return err
}
