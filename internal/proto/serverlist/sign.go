package serverlist

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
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

// Sign makes the list a new edition by key's owner, with a serial from now. Under a charter key must be the keeper's.
func (l *List) Sign(key ed25519.PrivateKey, now time.Time) {
	if l.Publisher = publicHalf(key); l.Charter != nil {
		l.Publisher = l.Charter.Publisher
	}
	l.Serial = max(l.Serial+1, SerialAt(now))
	l.Signature = [64]byte(ed25519.Sign(key, l.signed()))
}

func (l *List) verify() bool {
	signer := l.Publisher
	if l.Charter != nil {
		signer = l.Charter.Keeper
	}
	return ed25519.Verify(signer[:], l.signed(), l.Signature[:]) && l.SuccessionHolds()
}

func (l *List) signed() []byte {
	if l.needsVersion3() {
		return l.signedCurrent()
	}
	return l.signedEarlier()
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
	case old.Signed() && l.charterNumber() > old.charterNumber():
		return nil // So may whoever stole the last keeper's.
	case old.Signed() && l.charterNumber() < old.charterNumber():
		return fmt.Errorf("%w (charter %d against %d)", ErrOlder, l.charterNumber(), old.charterNumber())
	case l.Serial < old.Serial,
		l.Serial == old.Serial && old.Signed() && !bytes.Equal(l.signed(), old.signed()):
		return fmt.Errorf("%w (serial %d against %d)", ErrOlder, l.Serial, old.Serial)
	}
	return nil
}
