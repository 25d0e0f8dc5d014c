package shareload

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/udpclient"
)

const (
	// patience is how long an honest device keeps trying.
	patience = 90 * time.Second
	// passwordSize is about that of a sealed edit, and of a head. A check-in with both takes two datagrams.
	passwordSize = 700
)

var errWrong = errors.New("a wrong answer")

// device is a client with an address, a vault and a slot of its own.
type device struct {
	target  *target
	from    netip.Addr
	vault   wire.Name
	key     ed25519.PrivateKey
	counter uint64
	ticket  datagram.Ticket
}

func (t *target) device(address, vault int) *device {
	d := &device{target: t, from: t.address(address), key: ed25519.NewKeyFromSeed(noise(ed25519.SeedSize))}
	binary.BigEndian.PutUint64(d.vault[:], uint64(vault))
	return d
}

func noise(size int) []byte {
	b := make([]byte, size)
	datagram.Fill(rand.Reader, b)
	return b
}

func (d *device) slot() wire.SlotID { return wire.SlotID(d.key[ed25519.SeedSize:]) }

// dial returns a connection that ends with ctx.
func (d *device) dial(ctx context.Context) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: d.from.AsSlice()}, KeepAlive: -1}
	c, err := dialer.DialContext(ctx, "tcp", d.target.Addr)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = c.Close() })
	return c, c.(*net.TCPConn).SetLinger(0) // or closed connections would use up the address's ports
}

// join is dial, and returns once the device is welcomed and has a ticket.
func (d *device) join(ctx context.Context) (net.Conn, error) {
	socket, err := d.dial(ctx)
	if err != nil {
		return nil, err
	}
	c := tls.Client(socket, datagram.Offer(wire.ClientTLS(d.target.Key)))
	welcome, err := ask[*wire.Welcome](c, &wire.Hello{Version: wire.Version, Channel: d.vault})
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	d.ticket, _ = datagram.NewTicket(new(c.ConnectionState()), d.vault, welcome)
	return c, nil
}

func (d *device) fetchTicket(ctx context.Context) error {
	ctx, hangUp := context.WithTimeout(ctx, patience)
	defer hangUp()
	_, err := d.join(ctx)
	return err
}

func send(c net.Conn, m wire.Message) error {
	_, err := c.Write(wire.Append(nil, m))
	return err
}

func await[M wire.Message](c net.Conn) (reply M, err error) {
	for {
		m, err := wire.Read(c)
		if reply, ok := m.(M); ok || err != nil {
			return reply, err
		} else if r, refused := m.(*wire.Refusal); refused {
			return reply, fmt.Errorf("refused: %+v", r)
		}
	}
}

func ask[M wire.Message](c net.Conn, m wire.Message) (reply M, err error) {
	if err := send(c, m); err != nil {
		return reply, err
	}
	return await[M](c)
}

// socket returns one for datagrams, which ends with ctx.
func (d *device) socket(ctx context.Context) (net.Conn, error) {
	c, err := (&net.Dialer{LocalAddr: &net.UDPAddr{IP: d.from.AsSlice()}}).DialContext(ctx, "udp", d.target.Addr)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = c.Close() })
	}
	return c, err
}

// checkIn returns the device's next, with one password.
func (d *device) checkIn() *wire.CheckIn {
	d.counter++
	edit := wire.Part{ID: wire.PartID(noise(8)), Data: noise(passwordSize)}
	return &wire.CheckIn{
		Slot: wire.NewSlot(d.key, d.vault, d.counter, noise(passwordSize)),
		Keep: []wire.PartID{edit.ID}, Upload: []wire.Part{edit}, Nonce: wire.Nonce(noise(len(wire.Nonce{}))),
	}
}

// wake returns what a device that comes online asks.
func (d *device) wake() wire.Message {
	if !d.target.mailbox {
		return &wire.Ping{}
	}
	return &wire.ReadBox{Own: d.slot(), Have: []wire.Position{{Slot: d.slot(), Counter: d.counter}}, Nonce: wire.Nonce(noise(len(wire.Nonce{})))}
}

// write returns a check-in, or for a relay what takes a lease.
func (d *device) write() wire.Message {
	if d.target.mailbox {
		return d.checkIn()
	}
	return d.wake()
}

// writeByDatagram needs a ticket.
func (d *device) writeByDatagram(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	socket, err := d.socket(ctx)
	if err != nil {
		return err
	}
	c, request := udpclient.Client{Conn: socket, Ticket: d.ticket}, d.write()
	answer, err := c.Request(request)
	if d.ticket = c.Ticket; err != nil {
		return err
	}
	return d.check(request, answer, true)
}

// check returns nil if answer grants all of request. The signature, which is slow to verify, may be left out.
func (d *device) check(request, answer wire.Message, signature bool) error {
	shown, _ := answer.(*wire.CheckedIn)
	if _, refused := answer.(*wire.Refusal); refused || shown != nil && len(shown.Missing) > 0 {
		return errors.New("the request, or its edit, was refused")
	}
	_, right := answer.(*wire.Pong)
	switch m := request.(type) {
	case *wire.CheckIn:
		right = shown != nil && shown.Receipt.Nonce == m.Nonce && shown.Receipt.Find(d.slot()) == m.Slot.Mark()
		if shown != nil && shown.Receipt.Find(d.slot()).Counter > m.Slot.Counter {
			return errors.New("a later check-in overtook this one")
		}
	case *wire.ReadBox:
		right = shown != nil && shown.Receipt.Nonce == m.Nonce && shown.Receipt.Find(d.slot()).Counter == m.Have[0].Counter
	}
	if !right || shown != nil && (shown.Receipt.Box != d.vault || signature && !shown.Receipt.Verify(d.target.Key)) {
		return fmt.Errorf("%w: %+v", errWrong, answer)
	}
	return nil
}
