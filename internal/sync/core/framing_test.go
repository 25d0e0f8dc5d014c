package core_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
)

// impose offers a victim, as the thief's base, a true snapshot whose spine has some more links than the thief holds.
func (t *thief) impose(victim *member, more ...format.Link) {
	vault, id := t.Replica.Vault(), t.Replica.ID()
	var key crypt.Secret
	for _, r := range t.Replica.Roster().Of(format.Keys) {
		if i := slices.IndexFunc(r.Op.Grants, func(g format.Grant) bool { return g.To == id }); i >= 0 {
			plain, err := t.keys.Author.Open(format.Sum("grant", vault[:], id[:]), r.Op.Grants[i].Sealed)
			t.rig.ok(err)
			key = crypt.Secret(plain)
		}
	}
	state, err := t.Replica.Records()
	t.rig.ok(err)
	snapshot, _ := state.Snapshot()
	chunks := [][]byte{crypt.Keyring{key.ID(): key}.Seal(rand.Reader, key.ID(), format.Sum("piece", vault[:]), snapshot)}

	g, signatures := history.New(nil), map[format.Hash]format.Signature{}
	for _, n := range t.Replica.Graph().Log() {
		var signed format.Signed
		if !n.Kind.IsAct() {
			t.rig.ok(format.Decode(t.Replica.Readback.ChunkData(n.Hash), &signed))
		}
		signatures[n.Hash] = signed.Sig
		t.rig.ok(g.Add(&history.Node{Link: n.Link}))
	}
	for _, a := range t.Replica.Roster().Acts {
		signatures[a.Hash] = a.Raw.Sig
	}
	for _, l := range more {
		signatures[l.Hash] = t.keys.Author.Sign(l.Hash)
		t.rig.ok(g.Add(&history.Node{Link: l}))
	}
	h := format.Header{Kind: format.Checkpoint, Parents: g.Frontier(), Op: &format.Op{Snapshot: 1, KeepsAll: true, Keys: []format.KeyID{key.ID()}}}
	h.Op.Spine = len(g.Spine(h.Parents, history.Span, func(_ history.Block, data []byte) { chunks = append(chunks, data) }))
	for _, chunk := range chunks {
		h.Chunks = append(h.Chunks, sha256.Sum256(chunk))
	}
	for _, tip := range h.Parents {
		h.Op.Signatures = append(h.Op.Signatures, signatures[tip.Hash])
	}
	k := t.sign(h, nil)
	s := format.Statement{Device: id, Counter: t.tips[0].Seq << 20, Bases: []format.Digest{t.tips[0].Hash.Short()}}
	statement := format.NewStatement(vault, s, t.keys.Link.Sign).Raw
	victim.take(t.seal(victim, &format.Letter{Statement: statement, Acts: []format.Signed{k}, Chunks: chunks}))
}

func invented(author format.DeviceID, previous []format.Ref) format.Link {
	return format.NewLink(author, format.Imprint{byte(format.Edit), 1}, previous)
}

func TestASpineCannotFrameAnotherDevice(t *testing.T) {
	_, d := newRig(t, 3)
	d[0].put("bank")
	meet(d...)
	stolen, head := steal(d[1]), d[2].Replica.Graph().Head()
	chain := d[0].Replica.Graph().Chain(d[0].Replica.ID())
	stolen.impose(d[2], invented(d[0].Replica.ID(), chain[len(chain)-1].Previous))
	if d[2].Replica.Graph().Head() != head || len(d[2].found(findings.Equivocation)) > 0 {
		t.Fatal("a revision that its author never signed was taken in")
	}
	if found := d[2].found(findings.Disputed); len(found) != 1 || found[0].Devices[0] != stolen.Replica.ID() {
		t.Fatalf("the false spine was not reported: %v", found)
	}
}

// The same offer passes when the thief has only its own chain to sign for, so the refusal above is for the forgery.
func TestATrueSpineCrossesAGap(t *testing.T) {
	_, d := newRig(t, 3)
	d[0].put("bank")
	meet(d...)
	stolen := steal(d[1])
	hidden := invented(stolen.Replica.ID(), stolen.tips)
	stolen.impose(d[2], hidden)
	if !d[2].Replica.Graph().Holds(hidden.Ref) || !d[2].has("bank") || len(d[2].found(findings.Disputed)) > 0 {
		t.Fatal("the checkpoint was not taken")
	}
	if d[2].Replica.Graph().Get(d[0].Replica.Graph().Tips(d[0].Replica.ID())[0].Hash) == nil {
		t.Fatal("history was erased on a peer's word")
	}
}

func TestABranchFromBeforeTheErasedHistoryIsProved(t *testing.T) {
	_, d := newRig(t, 3)
	clone := d[0].copy()
	for i := range 30 {
		d[0].put(fmt.Sprint("site", i))
	}
	d[0].purge("mail")
	meet(d...)
	if len(d[2].Replica.Graph().Log()) != 1 {
		t.Fatal("the history was meant to be erased")
	}
	clone.put("bank")
	meet(clone, d[2])
	found := d[2].found(findings.Equivocation)
	if len(found) != 1 || !d[2].has("bank") {
		t.Fatalf("found %v; the copy's edit applies: %t", found, d[2].has("bank"))
	}
	proof, err := format.VerifyProof(found[0].Proof)
	if err != nil || proof.Author.ID() != clone.Replica.ID() {
		t.Fatal(err)
	}
	proof.Branches[1] = proof.Branches[0]
	if _, err := format.VerifyProof(proof.Marshal()); err == nil {
		t.Fatal("one branch, shown twice, passes for a proof")
	}
}
