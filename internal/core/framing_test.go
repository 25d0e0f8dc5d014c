package core_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
)

// checkpoint signs a true snapshot of a device's records at its frontier, and returns it with its chunk.
func (t *thief) checkpoint(of *member, op format.Op) (format.Signed, []byte) {
	vault, id := t.Vault(), t.ID()
	var key crypt.Secret
	for _, r := range t.Roster().Of(format.Keys) {
		if i := slices.IndexFunc(r.Op.Grants, func(g format.Grant) bool { return g.To == id }); i >= 0 {
			plain, err := t.keys.Author.Open(format.Sum("grant", vault[:], id[:]), r.Op.Grants[i].Sealed)
			t.rig.ok(err)
			key = crypt.Secret(plain)
		}
	}
	state, err := of.Records()
	t.rig.ok(err)
	snapshot, _ := state.Snapshot()
	chunk := crypt.Keyring{key.ID(): key}.Seal(rand.Reader, key.ID(), format.Sum("snapshot", vault[:], id[:]), snapshot)
	op.Snapshot = 1
	return t.sign(format.Header{Kind: format.Checkpoint, Parents: of.Graph().Frontier(), Chunks: []format.Hash{sha256.Sum256(chunk)}, Op: &op}, nil), chunk
}

// impose has a victim rest on a checkpoint of some device's history, with a false trail for the victim.
func (t *thief) impose(victim, of *member, from uint64, steps ...format.Step) {
	t.rig.Helper()
	k, chunk := t.checkpoint(of, format.Op{After: []format.Hash{{1}}, Trails: format.Trails{{Author: victim.ID(), From: from, Steps: steps}}})
	s := format.Statement{Device: t.ID(), Counter: t.tips[0].Seq << 20, Bases: []format.Digest{t.tips[0].Hash.Short()}}
	statement := format.NewStatement(t.Vault(), s, t.keys.Link.Sign).Raw
	victim.take(t.seal(victim, &format.Letter{Statement: statement, Acts: []format.Signed{k}, Chunks: [][]byte{chunk}}))
	if log := victim.Graph().Log(); len(log) != 1 || log[0].Ref != t.tips[0] {
		t.rig.Fatal("the checkpoint was meant to be adopted")
	}
}

// framed has a device sign a checkpoint, and reports whether that disowns a revision that it really wrote.
func (m *member) framed(reader *member, wrote []*history.Node) bool {
	m.rig.Helper()
	m.purge("mail")
	signed := false
	for _, r := range steal(reader).revisionsIn(m.envelopes()) {
		if slices.ContainsFunc(wrote, func(n *history.Node) bool { return r.Disowns(n.Ref) }) {
			return true
		}
		signed = signed || r.Kind == format.Checkpoint && r.Author == m.ID()
	}
	if !signed {
		m.rig.Fatal("it signed no checkpoint")
	}
	return false
}

// The first trail starts late but lists an early step. The second starts early and lists nothing.
func TestStepBelowATrailDoesNotFrameAnHonestDevice(t *testing.T) {
	_, d := newRig(t, 3)
	owner, stolen := d[0], steal(d[1])
	owner.put("bank")
	wrote := owner.Graph().Chain(owner.ID())
	stolen.impose(owner, owner, format.MaxCount, format.Step{Seq: 1})
	stolen.impose(owner, owner, 1)
	if owner.framed(d[2], wrote) {
		t.Fatal("an honest device signed the proof of a second branch")
	}
}

// A restored device cannot check what a trail says of the revisions that it has lost.
func TestTrailOverLostRevisionsDoesNotFrameARestoredDevice(t *testing.T) {
	_, d := newRig(t, 3)
	restored := d[0].copy()
	var steps []format.Step
	for _, n := range restored.Graph().Chain(restored.ID()) {
		steps = append(steps, n.Step())
	}
	d[0].put("lost")
	d[0].put("bank")
	steal(d[1]).impose(restored, d[0], 1, steps...)
	if restored.copy().framed(d[2], d[0].Graph().Chain(d[0].ID())) {
		t.Fatal("a device that wrote one history signed the proof of a second")
	}
}

// padCheckpoint sends a true checkpoint, but for a full trail of steps with the highest number under the victim's name.
func (t *thief) padCheckpoint(victim *member) {
	var trails format.Trails
	for _, author := range t.Graph().Authors() {
		trail := format.Trail{Author: author, From: 1}
		for _, n := range t.Graph().Chain(author) {
			trail.Steps = append(trail.Steps, n.Step())
		}
		trails = append(trails, trail)
	}
	padded := trails.Of(victim.ID())
	for i := range format.MaxTrailSteps - len(t.Graph().Log()) {
		padded.Steps = append(padded.Steps, format.Step{Seq: math.MaxUint64, Digest: format.Digest{byte(i >> 8), byte(i)}})
	}
	k, chunk := t.checkpoint(t.member, format.Op{Trails: trails})
	victim.take(t.seal(victim, &format.Letter{Revisions: []format.Signed{k}, Chunks: [][]byte{chunk}}))
}

func TestPaddedTrailDoesNotFrameAnHonestDevice(t *testing.T) {
	r, all := newRig(t, 3)
	owner, stolen, other := all[0], all[1], all[2]
	owner.put("bank")
	meet(all...)
	steal(stolen).padCheckpoint(owner)
	meet(all...)
	r.ok(owner.Remove(stolen.ID()))
	owner.flush()
	for i := range 20 {
		other.put(fmt.Sprint("site", i))
	}
	meet(owner, other)
	owner.purge("mail")
	meet(owner, other)
	for _, m := range []*member{owner, other} {
		for _, f := range slices.Concat(m.found(replica.Equivocation), m.found(replica.Disputed)) {
			if f.Devices[0] != stolen.ID() {
				_, err := format.VerifyProof(f.Proof)
				t.Errorf("%v about an honest device; its proof verifies: %v", f.Kind, err == nil)
			}
		}
	}
}

// A checkpoint proves nothing about the numbers that its author knows by hearsay, but does about later ones.
func TestBranchPastHearsayIsStillProved(t *testing.T) {
	_, d := newRig(t, 3)
	restored, clone := d[0].copy(), d[0].copy()
	d[0].put("lost")
	var steps []format.Step
	for _, n := range d[0].Graph().Chain(d[0].ID()) {
		steps = append(steps, n.Step())
	}
	steal(d[1].copy()).impose(restored, d[0], 1, steps...)
	restored.purge("mail")
	restored.rig.elapsed += 8 * 24 * time.Hour
	meet(restored, d[1])
	clone.put("first")
	clone.put("second")
	d[2].take(clone.envelopes()...)
	d[2].take(restored.envelopes()...)
	found := d[2].found(replica.Equivocation)
	if len(found) != 1 {
		t.Fatal(found)
	}
	if _, err := format.VerifyProof(found[0].Proof); err != nil {
		t.Fatal(err)
	}
}
