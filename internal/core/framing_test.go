package core_test

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"testing"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
)

// padCheckpoint sends a true checkpoint, but for a full trail of steps with the highest number under the victim's name.
func (t *thief) padCheckpoint(victim *member) {
	vault, id := t.Vault(), t.ID()
	var key crypt.Secret
	for _, r := range t.Roster().Of(format.Keys) {
		if i := slices.IndexFunc(r.Op.Grants, func(g format.Grant) bool { return g.To == id }); i >= 0 {
			plain, err := t.keys.Author.Open(format.Sum("grant", vault[:], id[:]), r.Op.Grants[i].Sealed)
			t.rig.ok(err)
			key = crypt.Secret(plain)
		}
	}
	state, err := t.Records()
	t.rig.ok(err)
	snapshot, _ := state.Snapshot()
	chunk := crypt.Keyring{key.ID(): key}.Seal(rand.Reader, key.ID(), format.Sum("snapshot", vault[:], id[:]), snapshot)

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
	k := t.sign(format.Header{
		Kind: format.Checkpoint, Parents: t.Graph().Frontier(), Chunks: []format.Hash{sha256.Sum256(chunk)},
		Op: &format.Op{Snapshot: 1, Trails: trails},
	}, nil)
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
		for _, f := range slices.Concat(m.found(core.Equivocation), m.found(core.Disputed)) {
			if f.Devices[0] != stolen.ID() {
				_, err := format.VerifyProof(f.Proof)
				t.Errorf("%v about an honest device; its proof verifies: %v", f.Kind, err == nil)
			}
		}
	}
}
