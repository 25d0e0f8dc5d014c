package format

import (
	"bytes"

	"keystead.example/keystead/internal/proto/wire"
)

// Receipt is a mailbox's receipt in a compact encoding.
type Receipt struct {
	wire.Receipt
	// Probe opens the receipt's nonce. Only a proof of a stale answer needs it.
	Probe *wire.Probe
}

// Convicts reports whether no honest mailbox could have signed r and then, or also, later.
// The caller verifies both signatures.
func (r *Receipt) Convicts(later *Receipt) bool {
	return r.Contradicts(&later.Receipt) || later.Probe.ShowsStale(&r.Receipt, &later.Receipt)
}

// undatedArray is a receipt of version 1.
type undatedArray struct {
	_                    struct{} `cbor:",toarray"`
	Box                  wire.Name
	Incarnation, Follows wire.Incarnation
	Marks                []markArray
	Sig                  [64]byte
}

type receiptArray struct {
	_       struct{} `cbor:",toarray"`
	Undated undatedArray
	Nonce   wire.Nonce
	Time    uint64
	Probe   *probeArray
}

// batchedArray is a receipt that shares its signature.
type batchedArray struct {
	_ struct{} `cbor:",toarray"`
	receiptArray
	Index uint8
	Path  [][32]byte
}

type markArray struct {
	_       struct{} `cbor:",toarray"`
	Slot    wire.SlotID
	Counter uint64
	Digest  [8]byte
}

type probeArray struct {
	_    struct{} `cbor:",toarray"`
	Salt [16]byte
	Held [][64]byte
}

// MarshalCBOR implements cbor.Marshaler.
func (r Receipt) MarshalCBOR() ([]byte, error) {
	u := undatedArray{Box: r.Box, Incarnation: r.Incarnation, Follows: r.Follows, Sig: r.Sig}
	for _, m := range r.Marks {
		u.Marks = append(u.Marks, markArray{Slot: m.Slot, Counter: m.Counter, Digest: m.Digest})
	}
	a := receiptArray{Undated: u, Nonce: r.Nonce, Time: r.Time}
	if r.Probe != nil {
		a.Probe = &probeArray{Salt: r.Probe.Salt, Held: r.Probe.Held}
	}
	switch {
	case len(r.Path) > 0:
		return Encode(&batchedArray{receiptArray: a, Index: r.Index, Path: r.Path}), nil
	case r.Dated():
		return Encode(&a), nil
	}
	return Encode(&u), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Receipt) UnmarshalCBOR(data []byte) error {
	const arrayOfFive, arrayOfSix = "\x85", "\x86"
	var a batchedArray
	var into any = &a.receiptArray
	batched := bytes.HasPrefix(data, []byte(arrayOfSix))
	if batched {
		into = &a
	} else if bytes.HasPrefix(data, []byte(arrayOfFive)) {
		into = &a.Undated
	}
	if err := Decode(data, into); err != nil {
		return err
	}
	u := &a.Undated
	badPath := batched && len(a.Path) == 0 || len(a.Path) > wire.MaxDepth
	if badPath || len(u.Marks) > wire.MaxSlots || a.Probe != nil && len(a.Probe.Held) > wire.MaxProbed {
		return malformed("receipt")
	}
	*r = Receipt{Receipt: wire.Receipt{
		Box: u.Box, Incarnation: u.Incarnation, Follows: u.Follows, Nonce: a.Nonce, Time: a.Time, Sig: u.Sig,
		Index: a.Index, Path: a.Path, //nolint:forbidigo // A path in a hash tree, and none to a server.
	}}
	for _, m := range u.Marks {
		r.Marks = append(r.Marks, wire.Mark{Slot: m.Slot, Counter: m.Counter, Digest: m.Digest})
	}
	if a.Probe != nil {
		r.Probe = &wire.Probe{Salt: a.Probe.Salt, Held: a.Probe.Held}
	}
	return nil
}
