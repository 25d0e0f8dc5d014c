package format

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

// staleAnswer returns the evidence against a mailbox that shows an old counter, and backdates that.
func staleAnswer() *Fault {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	receipt := func(counter uint64, nonce wire.Nonce) wire.Receipt {
		r := wire.Receipt{Incarnation: wire.Incarnation{1}, Nonce: nonce, Time: 5, Marks: []wire.Mark{{Counter: counter}}}
		r.Sign(key)
		return r
	}
	newer := receipt(2, wire.Nonce{1})
	probe := wire.NewProbe([16]byte{1}, slices.Repeat([]*wire.Receipt{&newer}, wire.MaxProbed)...)
	return &Fault{
		Server:   wire.Key(key[ed25519.SeedSize:]),
		Receipts: []Receipt{{Receipt: newer}, {Receipt: receipt(1, probe.Nonce()), Probe: probe}},
	}
}

func TestAStaleAnswerIsAProofThatAnyoneCanCheck(t *testing.T) {
	fault := staleAnswer()
	if got, err := VerifyProof((&Proof{Fault: fault}).Marshal()); err != nil || !reflect.DeepEqual(got.Fault, fault) {
		t.Fatal(err)
	}
	mark := wire.Mark{Counter: ^uint64(0)}
	for i := range fault.Receipts {
		fault.Receipts[i].Marks = slices.Repeat([]wire.Mark{mark}, wire.MaxSlots)
	}
	act := Encode(&Header{Op: &Op{Fault: fault}})
	if err := Decode(act, new(Header)); err != nil || len(act) > maxEvidence*7/8 {
		t.Errorf("the largest, of %d bytes, leaves no room in an act: %v", len(act), err)
	}
	for name, spoil := range map[string]func([]Receipt){
		"no probe":         func(r []Receipt) { r[1].Probe = nil },
		"another salt":     func(r []Receipt) { r[1].Probe.Salt[0]++ },
		"invented marks":   func(r []Receipt) { r[0].Marks[0].Counter++ },
		"a borrowed nonce": func(r []Receipt) { r[1].Probe.Salt[0]++; r[1].Nonce = r[1].Probe.Nonce() },
	} {
		fault := staleAnswer()
		spoil(fault.Receipts)
		if _, err := VerifyProof((&Proof{Fault: fault}).Marshal()); err == nil {
			t.Errorf("%s: it still convicts", name)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	f.Add(Encode(&Receipt{}))
	f.Add(Encode(&staleAnswer().Receipts[0]))
	f.Add(Encode(&Receipt{wire.Receipt{Time: 1}, wire.NewProbe([16]byte{}, new(wire.Receipt))}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r, again Receipt
		if Decode(data, &r) != nil {
			return
		}
		if err := Decode(Encode(&r), &again); err != nil || !reflect.DeepEqual(r.Receipt, again.Receipt) {
			t.Fatalf("%x does not survive encoding: %v", data, err)
		}
	})
}
