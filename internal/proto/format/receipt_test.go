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
		fault.Receipts[i].Path = make([][32]byte, wire.MaxDepth)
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

// batchedFaults returns each kind of evidence. Where they can, both receipts share one signature.
func batchedFaults() map[string]*Fault {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	receipt := func(life, follows byte, time, a, b uint64) Receipt {
		marks := []wire.Mark{{Slot: wire.SlotID{1}, Counter: a}, {Slot: wire.SlotID{2}, Counter: b}}
		return Receipt{Receipt: wire.Receipt{Incarnation: wire.Incarnation{life}, Follows: wire.Incarnation{follows}, Time: time, Marks: marks}}
	}
	faults := map[string]*Fault{}
	for name, r := range map[string][]Receipt{
		"split view":   {receipt(1, 0, 5, 2, 1), receipt(1, 0, 5, 1, 2)},
		"out of order": {receipt(1, 0, 5, 2, 1), receipt(1, 0, 6, 1, 1)},
		"two lives":    {receipt(1, 2, 5, 1, 1), receipt(2, 1, 5, 1, 1)},
		"stale answer": {receipt(1, 0, 5, 2, 1), receipt(1, 0, 5, 1, 1)},
	} {
		wire.SignBatch(key, []*wire.Receipt{new(wire.Receipt), &r[0].Receipt, &r[1].Receipt})
		if name == "stale answer" {
			r[1].Probe = wire.NewProbe([16]byte{1}, &r[0].Receipt)
			r[1].Nonce = r[1].Probe.Nonce()
			wire.SignBatch(key, []*wire.Receipt{new(wire.Receipt), &r[1].Receipt})
		}
		faults[name] = &Fault{Server: wire.Key(key[ed25519.SeedSize:]), Receipts: r}
	}
	return faults
}

func TestBatchedReceiptsMakeEachKindOfProof(t *testing.T) {
	for name, fault := range batchedFaults() {
		if got, err := VerifyProof((&Proof{Fault: fault}).Marshal()); err != nil || !reflect.DeepEqual(got.Fault, fault) {
			t.Errorf("%s: %v", name, err)
		}
		fault.Receipts[1].Path[0][0]++
		if _, err := VerifyProof((&Proof{Fault: fault}).Marshal()); err == nil {
			t.Errorf("%s: it convicts with a wrong path", name)
		}
	}
}

func TestAnEarlierReleaseMeetsNoBatchedReceipt(t *testing.T) {
	for fault, visible := range map[*Fault]int{staleAnswer(): 1, batchedFaults()["split view"]: 0} {
		evidence := Signed{Header: encodeVersioned(&Header{Kind: Evidence, Op: &Op{Fault: fault}})}
		sent := &Letter{Receipts: fault.Receipts, Acts: []Signed{evidence}}
		data := must(sent.Marshal())
		var earlier Letter // It knows only these keys.
		if err := Decode(data, &earlier); err != nil || len(earlier.Receipts)+len(earlier.Acts) != visible {
			t.Errorf("an earlier release reads %+v, %v", earlier, err)
		}
		if got, err := ParseLetter(data); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("this release reads %+v, %v", got, err)
		}
	}
}

func FuzzReceipt(f *testing.F) {
	f.Add(Encode(&Receipt{}))
	f.Add(Encode(&staleAnswer().Receipts[0]))
	f.Add(Encode(&Receipt{wire.Receipt{Time: 1}, wire.NewProbe([16]byte{}, new(wire.Receipt))}))
	f.Add(Encode(&batchedFaults()["stale answer"].Receipts[1]))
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
