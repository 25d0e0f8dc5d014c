package format

import "keystead.example/keystead/internal/proto/wire"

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
	if !r.Dated() {
		return Encode(&u), nil
	}
	a := receiptArray{Undated: u, Nonce: r.Nonce, Time: r.Time}
	if r.Probe != nil {
		a.Probe = &probeArray{Salt: r.Probe.Salt, Held: r.Probe.Held}
	}
	return Encode(&a), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *Receipt) UnmarshalCBOR(data []byte) error {
	const arrayOfFive = 0x85
	var a receiptArray
	var into any = &a
	if len(data) > 0 && data[0] == arrayOfFive {
		into = &a.Undated
	}
	if err := Decode(data, into); err != nil {
		return err
	}
	u := &a.Undated
	if len(u.Marks) > wire.MaxSlots || a.Probe != nil && len(a.Probe.Held) > wire.MaxProbed {
		return malformed("receipt")
	}
	*r = Receipt{Receipt: wire.Receipt{
		Box: u.Box, Incarnation: u.Incarnation, Follows: u.Follows, Nonce: a.Nonce, Time: a.Time, Sig: u.Sig,
	}}
	for _, m := range u.Marks {
		r.Marks = append(r.Marks, wire.Mark{Slot: m.Slot, Counter: m.Counter, Digest: m.Digest})
	}
	if a.Probe != nil {
		r.Probe = &wire.Probe{Salt: a.Probe.Salt, Held: a.Probe.Held}
	}
	return nil
}
