package mailload

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/net/ipv4"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/udpclient"
)

// wakesPerRound is how many answers are gathered before they are checked. Checking
// costs more than answering, so doing it at once would leave the mailbox idle.
const wakesPerRound = 20_000

// sleeper is a device that only reads: the last of its box.
type sleeper struct {
	*box
	mu     sync.Mutex
	ticket datagram.Ticket
}

// wakes measures devices that come from nowhere to read, by the cheapest way that the mailbox has.
type wakes struct {
	*load
	sleepers []sleeper
	clients  chan *udpclient.Client // nil if the mailbox takes no datagrams
}

func (l *load) wakePhases(ctx context.Context) error {
	w := &wakes{load: l, sleepers: make([]sleeper, l.readers)}
	for i := range w.sleepers {
		w.sleepers[i].box = &l.fleet[i*l.boxes/l.readers]
	}
	err := gauge.Each(ctx, l.readers, 32, func(i int) (err error) {
		w.sleepers[i].ticket, err = udpclient.GetTicket(ctx, l.mailbox.Server, w.sleepers[i].name())
		return err
	})
	if err == nil {
		err = w.lease(ctx)
	}
	if err != nil && !errors.Is(err, udpclient.ErrNoTicket) {
		return err
	}
	if err := l.timed("empty", func() error { return w.read(ctx, false) }); err != nil {
		return err
	}
	if err := l.timed("one-edit", func() error { return w.read(ctx, true) }); err != nil {
		return err
	}
	// The store was seeded in an earlier life. One read of each box leaves in memory what a deposit in this life would have.
	err = gauge.Each(ctx, l.readers, l.concurrency, func(i int) error {
		_, err := w.ask(ctx, i, w.sleepers[i].readRequest(true))
		return err
	})
	if err != nil {
		return err
	}
	if err := l.timed("recent", func() error { return w.read(ctx, true) }); err != nil {
		return err
	}
	return l.timed("deposit", func() error { return w.deposit(ctx) })
}

// deposit has each reader check in once, with a new head and an edit.
func (w *wakes) deposit(ctx context.Context) error {
	const slot = slotsPerBox - 1
	n := min(w.readers, w.boxes)
	device := func(i int) int { return (i*w.readers + n - 1) / n } // each of another box
	requests, answers := make([]*wire.CheckIn, n), make([]wire.Message, n)
	for i := range requests {
		b := w.sleepers[device(i)].box
		read, edit := b.readRequest(false), wire.Part{ID: wire.PartID{2}, Data: b.head(slotsPerBox, 2)}
		requests[i] = &wire.CheckIn{
			Slot: wire.NewSlot(b.key(slot), b.name(), 2, b.head(slot, 2)),
			Keep: []wire.PartID{edit.ID}, Upload: []wire.Part{edit}, Have: read.Have, Nonce: read.Nonce,
		}
	}
	began := time.Now()
	err := gauge.Each(ctx, n, w.concurrency, func(i int) error {
		return w.sample(time.Now(), func(i int) (err error) {
			answers[i], err = w.ask(ctx, device(i), requests[i])
			return err
		}, i)
	})
	if w.active = time.Since(began); err != nil {
		return err
	}
	return gauge.Each(ctx, n, 16, func(i int) error {
		sent := requests[i]
		reply, ok := answers[i].(*wire.CheckedIn)
		if !ok || len(reply.Missing) > 0 {
			return fmt.Errorf("a check-in was answered with %+v", answers[i])
		}
		if r := &reply.Receipt; r.Nonce != sent.Nonce || r.Find(sent.Slot.ID()) != sent.Slot.Mark() || !r.Verify(w.mailbox.Key) {
			return errors.New("a receipt does not verify")
		}
		return nil
	})
}

func addressOf(device int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(1 + device>>16), byte(device >> 8), byte(device)})
}

// roaming is a socket that speaks for any device, from that device's own loopback address.
type roaming struct {
	*net.UDPConn
	to     netip.AddrPort
	device int
}

func (r *roaming) Write(b []byte) (int, error) {
	from := ipv4.ControlMessage{Src: addressOf(r.device).AsSlice()}
	n, _, err := r.WriteMsgUDPAddrPort(b, from.Marshal(), r.to)
	return n, err
}

// lease brings every device online. Each asks several times, so that the collector's slack is counted too.
func (w *wakes) lease(ctx context.Context) error {
	w.clients = make(chan *udpclient.Client, w.concurrency)
	for range w.concurrency {
		conn, err := net.ListenUDP("udp4", nil)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		w.clients <- &udpclient.Client{Conn: &roaming{UDPConn: conn, to: netip.MustParseAddrPort(w.mailbox.Addr)}}
	}
	before := w.mailbox.ResidentMiB()
	err := gauge.Each(ctx, 5*w.readers, w.concurrency, func(i int) error {
		_, err := w.ask(ctx, i%w.readers, &wire.Ping{})
		return err
	})
	after := w.mailbox.ResidentMiB()
	if err = errors.Join(err, w.mailbox.Err); err != nil {
		return err
	}
	return w.out.Encode(result{Phase: "lease", RSS: round(after), KiBPerWatcher: round((after - before) * 1024 / float64(w.readers))})
}

func (w *wakes) ask(ctx context.Context, device int, m wire.Message) (wire.Message, error) {
	s := &w.sleepers[device]
	if w.clients == nil {
		c, err := dial(ctx, w.mailbox.Server, s.box, m)
		if err != nil {
			return nil, err
		}
		defer c.Close()
		return c.await()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := <-w.clients
	c.Ticket, c.Conn.(*roaming).device = s.ticket, device
	answer, err := c.Request(m)
	s.ticket = c.Ticket
	w.clients <- c
	return answer, err
}

type wake struct {
	device  int
	request *wire.ReadBox
	answer  wire.Message
}

func (w *wakes) read(ctx context.Context, missedEdit bool) error {
	draw, batch := w.drawer(w.readers), make([]wake, min(wakesPerRound, 10*w.readers))
	for w.active < w.duration {
		// A device does not wake again while its last wake may still be under way.
		awakeUntil := map[int]int{}
		for i := range batch {
			device := draw()
			for awakeUntil[device] > i {
				device = draw()
			}
			awakeUntil[device] = i + min(4*w.concurrency, w.readers/2)
			batch[i] = wake{device: device, request: w.sleepers[device].readRequest(missedEdit)}
		}
		if w.clients != nil {
			if err := w.fire(ctx, batch); err != nil {
				return err
			}
		}
		began := time.Now()
		err := gauge.Each(ctx, len(batch), w.concurrency, func(i int) error {
			if batch[i].answer != nil {
				return nil
			}
			return w.sample(time.Now(), func(i int) (err error) {
				batch[i].answer, err = w.ask(ctx, batch[i].device, batch[i].request)
				return err
			}, i)
		})
		if w.active += time.Since(began); err == nil {
			err = gauge.Each(ctx, len(batch), 16, func(i int) error {
				return w.sleepers[batch[i].device].checkRead(batch[i].request, batch[i].answer, w.mailbox.Key)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *box) readRequest(missedEdit bool) *wire.ReadBox {
	r := &wire.ReadBox{Own: b.devices[slotsPerBox-1].id, Backlog: wire.MaxBacklog}
	datagram.Fill(rand.Reader, r.Nonce[:])
	for i := range b.devices {
		if i > 0 || !missedEdit {
			r.Have = append(r.Have, wire.Position{Slot: b.devices[i].id, Counter: 1})
		}
	}
	return r
}

// checkRead checks the answer for a box that is as it was seeded.
func (b *box) checkRead(request *wire.ReadBox, answer wire.Message, mailbox wire.Key) error {
	reply, ok := answer.(*wire.CheckedIn)
	if !ok {
		return fmt.Errorf("a read was answered with %+v", answer)
	}
	r := &reply.Receipt
	if r.Box != b.name() || r.Nonce != request.Nonce || len(r.Marks) != slotsPerBox || !r.Verify(mailbox) {
		return errors.New("a receipt does not verify")
	}
	for i := range b.devices {
		if digest := sha256.Sum256(b.head(i, 1)); r.Find(b.devices[i].id) != (wire.Mark{Slot: b.devices[i].id, Counter: 1, Digest: [8]byte(digest[:])}) {
			return errors.New("a receipt has a wrong mark")
		}
	}
	missed := slotsPerBox - len(request.Have)
	if len(reply.Slots) != missed || len(reply.Backlog) != missed {
		return fmt.Errorf("a reply has %d slots and %d backlogs, not %d", len(reply.Slots), len(reply.Backlog), missed)
	}
	for i, s := range reply.Slots {
		if parts := reply.Backlog[i].Parts; s.ID() != b.devices[0].id || !b.genuine(&s) || len(parts) != 1 || !bytes.Equal(parts[0].Data, b.edit().Data) {
			return errors.New("a reply has a wrong slot or edit")
		}
	}
	return nil
}
