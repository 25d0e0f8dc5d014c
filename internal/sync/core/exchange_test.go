package core_test

import (
	"bytes"
	"crypto/rand"
	"reflect"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/replica"
)

func (m *member) exchange() *exchange.Exchange {
	x := exchange.New(m.Replica, rand.Reader)
	x.Begin()
	return x
}

// vouched has the first of three devices write an edit that both others acknowledge to it alone, and returns its hint.
func vouched(tb testing.TB) (d []*member, hint []byte) {
	_, d = newRig(tb, 3)
	author := d[0].exchange()
	d[0].put("bank")
	pushed := d[0].envelopes()
	for _, peer := range d[1:] {
		peer.take(pushed...)
		d[0].take(steal(peer).seal(d[0], &format.Letter{Statement: peer.Replica.Statement().Raw}))
	}
	if holders := author.Vouch(d[0].Replica.Graph().Top(d[0].Replica.ID())); len(holders) != 2 {
		tb.Fatalf("%d holders", len(holders))
	}
	return d, author.HoldersHint(wire.Name{})
}

func takeHint(x *exchange.Exchange, hint []byte) {
	if t, err := x.OpenToken(wire.Name{}, hint); err == nil {
		x.TakeHoldersHint(t)
	}
}

func TestWordIsOnlyAReasonNotToSend(t *testing.T) {
	d, hint := vouched(t)
	x := d[1].exchange()
	third, before := x.Peer(d[2].Replica.ID()), d[1].Replica.Reporter.Status()
	if !x.Owes(third) {
		t.Fatal("the third device was known to hold the edit")
	}
	if takeHint(x, hint); x.Owes(third) {
		t.Fatal("the hint spared nothing")
	}
	if !d[1].Replica.Offers.HasRevisionsFor(third) || !reflect.DeepEqual(before.Devices, d[1].Replica.Reporter.Status().Devices) {
		t.Error("a hint changed what the replica knows of a peer")
	}
	x.Unspare(third)
	if takeHint(x, hint); !x.Owes(third) {
		t.Error("a replayed hint outlasted the peer's own statement")
	}
}

// Anyone who was ever a member can make a token's outer MAC, and a holder has a true hint to work from.
func TestOnlyTheAuthorCanNameItsHolders(t *testing.T) {
	d, hint := vouched(t)
	body := hint[proofAt : len(hint)-macSize]
	for i := range 8 + 2*nameSize { // the number and the holders
		forged := bytes.Clone(body)
		forged[i] ^= 1
		for _, reader := range d[1:] {
			x := reader.exchange()
			if takeHint(x, steal(d[2]).token(wire.Path{}, hint[0], d[0].Replica.ID(), forged)); slices.ContainsFunc(reader.Replica.Peers.All(), func(p *replica.Peer) bool { return p.Spared != 0 }) {
				t.Fatalf("a hint with byte %d changed was taken", i)
			}
		}
	}
	x := d[1].exchange()
	if takeHint(x, steal(d[2]).token(wire.Path{}, hint[0], d[2].Replica.ID(), body)); !x.Owes(x.Peer(d[2].Replica.ID())) {
		t.Error("a holder vouched for another's edit")
	}
}

func TestStatementsAreStoredShortAndComeBackWhole(t *testing.T) {
	_, d := newRig(t, 8)
	for _, m := range d {
		m.put("bank" + m.Replica.ID().String())
	}
	meet(d...)
	d[0].put("later")
	d[0].Scheduler.Settle()
	d[0].flush()
	full, again := 0, d[0].copy()
	for i, p := range d[0].Replica.Peers.All() {
		if full += len(p.Stated.Raw); !bytes.Equal(again.Replica.Peers.All()[i].Stated.Raw, p.Stated.Raw) {
			t.Errorf("the statement of %s has changed", p.Name)
		}
	}
	if stored := len(d[0].disk[kv.Meta]["state"]); stored > full*2/3 {
		t.Errorf("the state has %d bytes, and the statements in full %d", stored, full)
	}
}

func TestPartialItemsSurviveARestart(t *testing.T) {
	r, d := newRig(t, 1)
	id, partials := format.Hash{1}, d[0].Replica.Chunks.LoadPartials()
	for i, piece := range []struct {
		offset int
		data   string
		taken  bool
	}{{0, "abc", true}, {5, "gap", false}, {1, "bcde", true}, {0, "ab", false}} {
		if partials.Add(id, piece.offset, []byte(piece.data)) != piece.taken {
			t.Fatalf("piece %d", i)
		}
		partials.Save()
		r.elapsed += time.Second
		d[0].flush()
	}
	again := d[0].copy()
	if kept := again.Replica.Chunks.LoadPartials().Remove(id); string(kept) != "abcde" {
		t.Fatalf("kept %q", kept)
	}
	if again.flush(); again.copy().Replica.Chunks.LoadPartials().Size(id) != 0 {
		t.Fatal("a finished item is still stored")
	}
}

func FuzzTokensAndPages(f *testing.F) {
	d, hint := vouched(f)
	f.Add(hint[0], hint[proofAt:len(hint)-macSize])
	f.Add(byte(callTag), append([]byte{0, 0, 0, 1, 0xa0}, make([]byte, 64)...))
	page := format.Encode(&format.Letter{Revisions: []format.Signed{format.Mention(d[1].Replica.Self().Admission.Hash)}})
	f.Add(byte(callTag), slices.Concat([]byte{0, 0, 0, byte(len(page))}, page, make([]byte, 64)))
	head, x := d[1].Replica.Graph().Head(), d[1].exchange()
	f.Fuzz(func(t *testing.T, kind byte, data []byte) {
		if token, err := x.OpenToken(wire.Name{}, steal(d[0]).token(wire.Path{}, kind, d[0].Replica.ID(), data)); err == nil {
			x.Called(token)
			x.TakeUpToDate(token)
			x.TakeHoldersHint(token)
		}
		if m, err := x.ReadPage(x.Peer(d[0].Replica.ID()), head, data); err == nil && len(m.Enclosed()) > 0 && m.Acts == nil {
			t.Fatal("a page was read under another's ID")
		}
	})
}
