package format_test

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

var (
	vault  = format.Hash{1}
	device = crypt.NewDevice(rand.NewChaCha8([32]byte{}), "laptop")
	id     = device.Identity.ID()
)

func edit(body string) *format.Revision {
	h := format.Header{Kind: format.Edit, Author: id, Seq: 3, Parents: []format.Ref{{Author: id, Seq: 2, Hash: format.Hash{2}}}, Time: 1_800_000_000_000}
	return format.NewRevision(vault, h, []byte(body), device.Author.Sign)
}

// statement is that of a five-device vault at its largest.
func statement() *format.SignedStatement {
	s := format.Statement{Device: id, Counter: 1 << 30, Time: 1_800_000_000_000, Beacon: 360, Acts: 12, Bases: []format.Digest{{1}}}
	for i := range byte(5) {
		s.Rows = append(s.Rows, format.Row{Device: format.DeviceID{i}, Tips: []format.Tip{{Seq: 1 << 30}}})
		if row := &s.Rows[i]; i > 0 { // A device does not echo itself.
			row.Echo, row.EchoTime, row.EchoStamp = 1<<30, s.Time-1<<31, 1<<31
		}
	}
	s.Stamp = 1 << 31
	return format.NewStatement(vault, s, device.Link.Sign)
}

func TestBytesArePinned(t *testing.T) {
	for _, c := range []struct{ name, got, want string }{
		{"device ID", id.String(), "73dffed396ac270c885e49a35a509c0c"},
		{"header", hex.EncodeToString(edit("a").Raw.Header), "0288095073dffed396ac270c885e49a35a509c0c0381835073dffed396ac270c885e49a35a509c0c02582002000000000000000000000000000000000000000000000000000000000000001b000001a3185c50005820ca978112ca1bbdcafac231b39a23dc4da786eff8147c4e72b9807785afee48bbf6f6"},
		{"revision hash", edit("a").Hash.String(), "74883d7c18c57f8505deac92349c5257b1254957598be533b166b7e1c7b9b6b3"},
		{"revision hash of version 1", first(edit("a")).Hash.String(), "2ff867b6ffb9e18017a707d0960ab17ddd1c45bd3fc364c4822a8ba26c12a9f0"},
		{"statement hash", statement().Hash.String(), "75162f3ad2c3efe89e6e798c025d4476367859ec58cd69f67d765fe0f6b25436"},
	} {
		if c.got != c.want {
			t.Errorf("%s is %s", c.name, c.got)
		}
	}
}

func TestFiveDeviceStatementIsSmall(t *testing.T) {
	if size := len(statement().Raw); size >= 512 {
		t.Errorf("%d bytes", size)
	}
}

func TestRevisionIsBoundToItsVaultAndKey(t *testing.T) {
	r, err := format.ParseRevision(vault, edit("a").Raw)
	if err != nil || !r.SignedBy(device.Identity) || !r.Whole() {
		t.Fatalf("a good revision fails: %v", err)
	}
	if r, _ := format.ParseRevision(format.Hash{9}, r.Raw); r.SignedBy(device.Identity) {
		t.Error("it verifies in another vault")
	}
	if format.NewRevision(vault, r.Header, r.Raw.Body, device.Link.Sign).SignedBy(device.Identity) {
		t.Error("a link key can sign an edit")
	}
}

func TestMisshapenRevisionsAreRefused(t *testing.T) {
	other := format.DeviceID{7}
	for name, h := range map[string]format.Header{
		"a gap in the chain":     {Kind: format.Edit, Author: id, Seq: 2},
		"a repeated parent":      {Kind: format.Edit, Author: id, Seq: 1, Parents: []format.Ref{{Author: other, Seq: 1}, {Author: other, Seq: 1}}},
		"an act with no op":      {Kind: format.Admit, Author: id, Seq: 1},
		"no consent":             {Kind: format.Admit, Author: id, Seq: 1, Op: &format.Op{Device: device.Identity}},
		"a removal of oneself":   {Kind: format.Remove, Author: id, Seq: 1, Op: &format.Op{Cuts: []format.Cut{{Device: id}}}},
		"a snapshot past chunks": {Kind: format.Checkpoint, Author: id, Seq: 1, Op: &format.Op{Snapshot: 1}},
	} {
		if _, err := format.ParseRevision(vault, format.NewRevision(vault, h, nil, device.Author.Sign).Raw); !errors.Is(err, format.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
	newer := edit("a").Raw
	newer.Header[0]++
	if _, err := format.ParseRevision(vault, newer); !errors.As(err, new(format.VersionError)) {
		t.Errorf("a newer version: %v", err)
	}
}

// first returns a revision as version 1 signed it.
func first(r *format.Revision) *format.Revision {
	signed := r.Raw
	signed.Header = append([]byte{1}, signed.Header[1:]...)
	r, err := format.ParseRevision(vault, signed)
	if err != nil {
		panic(err)
	}
	r.Raw.Sig = device.Author.Sign(r.Hash)
	return r
}

// proof returns a proof of version 1.
func proof(a, b *format.Revision) []byte {
	data := (&format.Proof{Vault: vault, Author: device.Identity, Revisions: []format.Signed{a.Raw, b.Raw}}).Marshal()
	return append([]byte{1}, data[1:]...)
}

func branches(a, b *format.Revision) []byte {
	p := format.Proof{Vault: vault, Author: device.Identity}
	for _, r := range []*format.Revision{a, b} {
		p.Branches = append(p.Branches, format.Branch{Links: format.PackLinks([]format.Link{r.Link()}), Sig: r.Raw.Sig})
	}
	return p.Marshal()
}

func TestProofNeedsTwoDifferentRevisions(t *testing.T) {
	for version, c := range map[int]struct {
		edit  func(string) *format.Revision
		proof func(a, b *format.Revision) []byte
	}{1: {func(body string) *format.Revision { return first(edit(body)) }, proof}, 2: {edit, branches}} {
		if _, err := format.VerifyProof(c.proof(c.edit("a"), c.edit("b"))); err != nil {
			t.Errorf("version %d: %v", version, err)
		}
		forged := c.edit("b")
		forged.Raw.Sig[0] ^= 1
		for _, second := range []*format.Revision{c.edit("a"), forged} {
			if _, err := format.VerifyProof(c.proof(c.edit("a"), second)); err == nil {
				t.Errorf("version %d: an honest device is convicted", version)
			}
		}
	}
	// A device's chain starts again in version 2, so one number in each version is no fork.
	if _, err := format.VerifyProof(proof(first(edit("a")), edit("b"))); err == nil {
		t.Error("an upgraded device is convicted")
	}
}

func TestABranchMustLeadToItsSignature(t *testing.T) {
	signed := format.NewRevision(vault, format.Header{Kind: format.Edit, Author: id, Seq: 4, Parents: []format.Ref{edit("a").Ref()}}, nil, device.Author.Sign)
	for start, holds := range map[string]bool{"a": true, "invented": false} {
		p := format.Proof{Author: device.Identity, Branches: []format.Branch{
			{Links: format.PackLinks([]format.Link{edit(start).Link(), signed.Link()}), Sig: signed.Raw.Sig},
			{Links: format.PackLinks([]format.Link{edit("b").Link()}), Sig: edit("b").Raw.Sig},
		}}
		if _, err := format.VerifyProof(p.Marshal()); (err == nil) != holds {
			t.Errorf("from %q: %v", start, err)
		}
	}
}

// checkpoint is the device's fifth revision, with a trail of its own chain.
func checkpoint(from uint64, steps ...format.Step) *format.Revision {
	h := format.Header{Kind: format.Checkpoint, Author: id, Seq: 5, Parents: []format.Ref{{Author: id, Seq: 4, Hash: format.Hash{4}}}, Chunks: []format.Hash{{1}}}
	h.Op = &format.Op{Snapshot: 1, Trails: format.Trails{{Author: id, From: from, Steps: steps}}}
	return first(format.NewRevision(vault, h, nil, device.Author.Sign))
}

func TestCheckpointProvesABranchThatItLeavesOut(t *testing.T) {
	edit := func(body string) *format.Revision { return first(edit(body)) }
	listed := edit("a").Ref().Step()
	later := first(format.NewRevision(vault, format.Header{Kind: format.Edit, Author: id, Seq: 6, Parents: []format.Ref{checkpoint(3, listed).Ref()}}, nil, device.Author.Sign))
	for name, c := range map[string]struct {
		proof []byte
		holds bool
	}{
		"another branch":       {proof(checkpoint(3, listed), edit("b")), true},
		"its own branch":       {proof(checkpoint(3, listed), edit("a")), false},
		"older than the trail": {proof(checkpoint(4), edit("b")), false},
		"a later revision":     {proof(checkpoint(3, listed), later), false},
		"itself":               {proof(checkpoint(3, listed), checkpoint(3, listed)), false},
	} {
		if _, err := format.VerifyProof(c.proof); (err == nil) != c.holds || errors.Is(err, format.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzRevision(f *testing.F) {
	genuine := edit("a")
	f.Add(genuine.Raw.Header)
	op := &format.Op{Device: device.Identity, Paper: device.Identity, Consent: new(format.Consent), Cuts: []format.Cut{{}}, Fault: new(format.Fault)}
	for kind := format.Genesis; kind <= format.Checkpoint; kind++ {
		f.Add(format.NewRevision(vault, format.Header{Kind: kind, Author: id, Seq: 1, Op: op}, nil, device.Author.Sign).Raw.Header)
	}
	f.Fuzz(func(t *testing.T, header []byte) {
		r, err := format.ParseRevision(vault, format.Signed{Header: header, Sig: genuine.Raw.Sig})
		if err == nil && r.SignedBy(device.Identity) != bytes.Equal(header, genuine.Raw.Header) {
			t.Fatal("a signature fits another header")
		}
	})
}

func FuzzStatement(f *testing.F) {
	genuine := statement().Raw
	f.Add(genuine)
	f.Fuzz(func(t *testing.T, raw []byte) {
		s, err := format.ParseStatement(vault, raw)
		if err != nil {
			return
		}
		if s.SignedBy(device.Identity) != bytes.Equal(raw, genuine) {
			t.Fatal("a signature fits another statement")
		}
		for _, tip := range s.Frontier() {
			if s.Row(tip.Author) == nil {
				t.Fatal("a tip has no row")
			}
		}
	})
}

func FuzzLetter(f *testing.F) {
	f.Add(format.Encode(&format.Letter{
		Statement: statement().Raw, Revisions: []format.Signed{edit("a").Raw}, Want: []format.Hash{{1}},
		Receipts: []format.Receipt{{Receipt: wire.Receipt{Marks: []wire.Mark{{Counter: 1}}}}}, Offer: []format.Item{{Size: 1, Last: []uint64{0, 1}}},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := format.ParseLetter(data)
		if err != nil {
			return
		}
		again, err := format.ParseLetter(format.Encode(l))
		if err != nil || !bytes.Equal(format.Encode(again), format.Encode(l)) {
			t.Fatalf("a letter changes when it is encoded again: %v", err)
		}
	})
}

func FuzzProof(f *testing.F) {
	f.Add(proof(edit("a"), edit("b")))
	f.Add(proof(checkpoint(3), edit("b")))
	f.Add((&format.Proof{Fault: &format.Fault{Server: wire.Key(device.Identity.LinkSign), Receipts: make([]format.Receipt, 2)}}).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := format.VerifyProof(data); err == nil && p.Fault == nil && (p.Vault != vault || p.Author.ID() != id) {
			t.Fatal("a proof was made without the key")
		}
	})
}

func TestCheckingAheadPassesNoForgery(t *testing.T) {
	var all []*format.Revision
	for i := range 100 {
		if all = append(all, edit("a")); i%7 == 0 {
			all[i].Raw.Sig[0] ^= 1
		}
	}
	format.CheckAhead(all, func(*format.Revision) *format.Identity { return device.Identity })
	other := crypt.NewDevice(rand.NewChaCha8([32]byte{1}), "phone").Identity
	for i, r := range all {
		if r.SignedBy(device.Identity) != (i%7 != 0) || r.SignedBy(other) {
			t.Errorf("revision %d is misjudged", i)
		}
	}
}
