package crypt

import (
	"errors"
	"io"

	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"
)

// Cost is the work that Argon2id does.
type Cost struct {
	_         struct{} `cbor:",toarray"`
	Passes    uint32
	MemoryKiB uint32
	Lanes     uint8
}

var (
	// DefaultCost is RFC 9106's recommendation for devices with little memory.
	DefaultCost = Cost{Passes: 3, MemoryKiB: 64 << 10, Lanes: 4}
	// CheapCost protects nothing. It is for simulated devices.
	CheapCost = Cost{Passes: 1, MemoryKiB: 8, Lanes: 1}
)

// BeforeHashing runs before each hashing of a passphrase. A program that owns its whole heap may
// replace it at its start, to get memory ready. The library never does.
var BeforeHashing = func(Cost) {}

// Wrapped is an author seed under a passphrase.
type Wrapped struct {
	_      struct{} `cbor:",toarray"`
	Cost   Cost
	Salt   Secret
	Sealed []byte
}

func (w *Wrapped) key(passphrase []byte) Secret {
	BeforeHashing(w.Cost)
	// Keyboards differ in how they compose accents.
	return Secret(argon2.IDKey(norm.NFC.Bytes(passphrase), w.Salt[:], w.Cost.Passes, w.Cost.MemoryKiB, w.Cost.Lanes, 32))
}

// Wrap protects the author keys with a passphrase.
func (a *Author) Wrap(rand io.Reader, passphrase []byte, cost Cost) Wrapped {
	w := Wrapped{Cost: cost, Salt: NewSecret(rand)}
	w.Sealed = w.key(passphrase).Seal(rand, nil, a.Seed[:], nil)
	return w
}

// Unwrap returns the author keys, or ErrOpen for a wrong passphrase.
func (w *Wrapped) Unwrap(passphrase []byte) (*Author, error) {
	if c := w.Cost; c.Passes == 0 || c.Passes > 64 || c.Lanes == 0 || c.MemoryKiB > 4<<20 {
		return nil, errors.New("impossible passphrase settings")
	}
	seed, err := w.key(passphrase).Open(w.Sealed, nil)
	if err != nil || len(seed) != len(Secret{}) {
		return nil, ErrOpen
	}
	return NewAuthor(Secret(seed)), nil
}
