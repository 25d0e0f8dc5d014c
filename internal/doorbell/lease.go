package doorbell

import (
	"crypto/hmac"
	"crypto/rand"
	"encoding/binary"

	"keystead.example/keystead/internal/wire"
)

// Lease is a device's side of one watch.
type Lease struct {
	wire.Watch
	number uint32
}

// NewLease returns a lease whose Watch has yet to be sent.
func NewLease() *Lease {
	l := new(Lease)
	_, _ = rand.Read(l.ID[:])
	_, _ = rand.Read(l.Key[:])
	return l
}

// Ask returns the next datagram to send.
func (l *Lease) Ask(reply bool) []byte {
	if l.number = l.number&^wantsReply + 2; reply {
		l.number |= wantsReply
	}
	return datagram(l.ID[:], l.number, tag(&l.Key, ask, l.number))
}

// Open checks a reply. A ring holds for the rest of the lease, and the others only for the latest ask.
func (l *Lease) Open(reply []byte) (kind Kind, ok bool) {
	if len(reply) != replySize {
		return 0, false
	}
	kind, number := Kind(reply[0]), binary.BigEndian.Uint32(reply[1:])
	tagged := kind
	if kind == Unknown {
		tagged = ask
	}
	current := kind == Ring || kind != ask && number == l.number
	return kind, current && hmac.Equal(reply[5:], tag(&l.Key, tagged, number))
}
