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

// MarshalCBOR implements cbor.Marshaler. It writes what Encode makes of the arrays above. That copies
// each byte by reflection, and every commit holds a receipt from each mailbox.
func (r Receipt) MarshalCBOR() ([]byte, error) {
	w, batched := make(items, 0, 256+32*(len(r.Marks)+len(r.Path))), len(r.Path) > 0
	if batched {
		w = w.array(6)
	} else if r.Dated() {
		w = w.array(4)
	}
	w = w.array(5).bytes(r.Box[:]).bytes(r.Incarnation[:]).bytes(r.Follows[:]).list(len(r.Marks), len(r.Marks) == 0)
	for _, m := range r.Marks {
		w = w.array(3).bytes(m.Slot[:]).number(m.Counter).bytes(m.Digest[:])
	}
	if w = w.bytes(r.Sig[:]); !batched && !r.Dated() {
		return w, nil
	}
	if w = w.bytes(r.Nonce[:]).number(r.Time).list(2, r.Probe == nil); r.Probe != nil {
		w = append(w.bytes(r.Probe.Salt[:]), Encode(r.Probe.Held)...)
	}
	if batched {
		w = w.number(uint64(r.Index)).array(len(r.Path))
		for _, sibling := range r.Path {
			w = w.bytes(sibling[:])
		}
	}
	return w, nil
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
