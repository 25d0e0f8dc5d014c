package format_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func roll(change func(*format.Op)) *format.Revision {
	out := format.DeviceID{7}
	op := &format.Op{
		Target: &format.DeviceID{2},
		Roll:   &format.Roll{Members: []format.DeviceID{{1}, {2}}, Seen: []format.Hash{{3}, {4}}, Was: []format.DeviceID{out}},
		Cuts:   []format.Cut{{Device: out, Tips: []format.Ref{{Author: out, Seq: 5, Hash: format.Hash{6}}}}},
	}
	change(op)
	return format.NewRevision(vault, format.Header{Kind: format.Approve, Author: id, Seq: 1, Op: op}, nil, device.Author.Sign)
}

func TestARollsBytesArePinned(t *testing.T) {
	const pinned = "a30450020000000000000000000000000000000581835007000000000000000000000000000000818350070000000000000000000000000000000558200600000000000000000000000000000000000000000000000000000000000000f6185a838250010000000000000000000000000000005002000000000000000000000000000000825820030000000000000000000000000000000000000000000000000000000000000058200400000000000000000000000000000000000000000000000000000000000000815007000000000000000000000000000000"
	parsed, err := format.ParseRevision(vault, roll(func(*format.Op) {}).Raw)
	if err != nil {
		t.Fatal(err)
	}
	if got := hex.EncodeToString(format.Encode(parsed.Op)); got != pinned {
		t.Errorf("its op is %s", got)
	}
}

func numberedHashes(n int) (hashes []format.Hash) {
	for i := range n {
		hashes = append(hashes, format.Hash{byte(i >> 8), byte(i)})
	}
	return hashes
}

func numberedDevices(first byte, n int) (ids []format.DeviceID) {
	for i := range n {
		ids = append(ids, format.DeviceID{first, byte(i >> 8), byte(i)})
	}
	return ids
}

// fill makes a roll as large as its limits allow.
func fill(op *format.Op) {
	op.Roll = &format.Roll{Members: numberedDevices(2, format.MaxPaired), Seen: numberedHashes(format.MaxRollSeen), Was: numberedDevices(7, format.MaxRollWas)}
	op.Cuts = nil
	for _, id := range numberedDevices(7, format.MaxMembers) {
		op.Cuts = append(op.Cuts, format.Cut{Device: id, Tips: []format.Ref{{Author: id, Seq: format.MaxCount}}})
	}
	op.Cuts[0].Acts = numberedHashes(format.MaxRollKeeps)
	for i := range format.MaxRollTips - format.MaxMembers {
		op.Cuts[i].Tips = slices.Repeat(op.Cuts[i].Tips, 2)
	}
}

func TestTheLargestRollFitsARevision(t *testing.T) {
	if _, err := format.ParseRevision(vault, roll(fill).Raw); err != nil {
		t.Error(err)
	}
}

func TestMisshapenRollsAreRefused(t *testing.T) {
	for name, change := range map[string]func(*format.Op){
		"no signer":              func(op *format.Op) { op.Target = nil },
		"a signer off the list":  func(op *format.Op) { op.Target = &format.DeviceID{9} },
		"members out of order":   func(op *format.Op) { slices.Reverse(op.Roll.Members) },
		"acts out of order":      func(op *format.Op) { slices.Reverse(op.Roll.Seen) },
		"a cut of a member":      func(op *format.Op) { op.Cuts = []format.Cut{{Device: format.DeviceID{1}}} },
		"two cuts of one device": func(op *format.Op) { op.Cuts = slices.Repeat(op.Cuts, 2) },
		"another device's tip":   func(op *format.Op) { op.Cuts[0].Tips[0].Author = id },
		"earlier keys in use":    func(op *format.Op) { op.Roll.Was = op.Roll.Members[:1] },
		"too many members":       func(op *format.Op) { op.Roll.Members = numberedDevices(2, format.MaxPaired+1) },
		"too many acts":          func(op *format.Op) { op.Roll.Seen = numberedHashes(format.MaxRollSeen + 1) },
		"too many earlier keys":  func(op *format.Op) { op.Roll.Was = numberedDevices(7, format.MaxRollWas+1) },
		"too many keeps":         func(op *format.Op) { op.Cuts[0].Acts = numberedHashes(format.MaxRollKeeps + 1) },
		"too many tips of one":   func(op *format.Op) { op.Cuts[0].Tips = slices.Repeat(op.Cuts[0].Tips, format.MaxTips+1) },
		"too many tips in all":   func(op *format.Op) { fill(op); op.Cuts[0].Tips = slices.Repeat(op.Cuts[0].Tips, 2) },
	} {
		if _, err := format.ParseRevision(vault, roll(change).Raw); !errors.Is(err, format.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzRoll(f *testing.F) {
	genuine := roll(func(*format.Op) {}).Raw
	f.Add(genuine.Header)
	f.Fuzz(func(t *testing.T, header []byte) {
		r, err := format.ParseRevision(vault, format.Signed{Header: header, Sig: genuine.Sig})
		if err != nil || r.Kind != format.Approve || r.Op.Roll == nil {
			return
		}
		if r.SignedBy(device.Identity) != bytes.Equal(header, genuine.Header) {
			t.Fatal("a signature fits another header")
		}
		listed := func(c format.Cut) bool { return slices.Contains(r.Op.Roll.Members, c.Device) }
		if !slices.Contains(r.Op.Roll.Members, *r.Op.Target) || slices.ContainsFunc(r.Op.Cuts, listed) || !slices.IsSortedFunc(r.Op.Roll.Seen, format.Hash.Compare) {
			t.Fatal("a roll contradicts itself")
		}
	})
}
