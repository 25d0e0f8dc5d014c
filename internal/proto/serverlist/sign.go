package serverlist

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// Reasons to refuse a list.
var (
	ErrSignature = errors.New("server list: the publisher's signature does not match; it was changed after signing")
	ErrOlder     = errors.New("the server list is not newer than the one in use")
	ErrPublisher = errors.New("the server list is not signed by the publisher of the one in use")
)

// Signed reports whether the list names a publisher.
func (l *List) Signed() bool { return l.Publisher != wire.Key{} }

// Sign makes the list a new edition by key's owner, with a serial from now.
func (l *List) Sign(key ed25519.PrivateKey, now time.Time) {
	l.Publisher = wire.Key(key[ed25519.SeedSize:])
	l.Serial = max(l.Serial+1, SerialAt(now))
	l.Signature = [64]byte(ed25519.Sign(key, l.signed()))
}

func (l *List) verify() bool {
	return ed25519.Verify(l.Publisher[:], l.signed(), l.Signature[:]) && l.SuccessionHolds()
}

// signed encodes the list's meaning, so that reformatting the JSON keeps the signature.
func (l *List) signed() []byte {
	b := append([]byte("keystead v1 server list\x00"), l.Publisher[:]...)
	b = binary.BigEndian.AppendUint64(b, l.Serial)
	for _, servers := range [][]wire.Server{l.Relays, l.Mailboxes} {
		b = binary.AppendUvarint(b, uint64(len(servers)))
		for _, s := range servers {
			b = append(b, s.Key[:]...)
			for _, text := range [...]string{s.Addr, s.Operator, s.Token} {
				b = append(binary.AppendUvarint(b, uint64(len(text))), text...)
			}
		}
	}
	if !l.needsVersion2() {
		return b
	}
	// All before is prefixed by its length, so this cannot be read as part of a list of version 1.
	b = append(binary.AppendUvarint(b, uint64(len(l.URL))), l.URL...)
	b = binary.BigEndian.AppendUint64(b, uint64(l.Refresh))
	for _, s := range slices.Concat(l.Relays, l.Mailboxes) {
		var retiring byte
		if slices.Contains(l.Retiring, s.Key) {
			retiring = 1
		}
		b = append(b, retiring)
	}
	for _, h := range l.Succession {
		b = append(b, h.Key[:]...)
	}
	return b
}

// MayReplace says why l cannot replace old, which may be nil. An unsigned list
// may keep its serial, so that its owner can edit it by hand.
func (l *List) MayReplace(old *List) error {
	switch {
	case old == nil:
		return nil
	case old.Signed() && !l.SamePublisher(old):
		return fmt.Errorf("%w (%x)", ErrPublisher, old.Publisher)
	case old.Signed() && l.Publisher != old.Publisher:
		return nil // Whoever stole the earlier key may have signed any serial.
	case l.Serial < old.Serial,
		l.Serial == old.Serial && old.Signed() && !bytes.Equal(l.signed(), old.signed()):
		return fmt.Errorf("%w (serial %d against %d)", ErrOlder, l.Serial, old.Serial)
	}
	return nil
}
