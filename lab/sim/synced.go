package sim

import (
	"slices"

	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// claimsTo returns the claims that count for a device. An earlier statement does not, nor that of a peer which says that it was restored,
// or is joining and has yet to reach its admission.
func (w *world) claimsTo(d *device) (claims []model.Claim) {
	for _, p := range d.Core.Replica.Peers.All() {
		// Copies of a device may differ in this, and joining ends only once, unless a backup is put back.
		joining := func(o *device) bool { return o.ID == p.ID && o.Joining && o.backup == nil && !w.model.Copied[o.ID] }
		lacksAdmission := history.TopOf(p.Frontier, p.Admission.Author) < p.Admission.Seq
		if !p.Stated.Restored && !w.model.RemovedIn(d.Disk.Acts, p.ID) && (!lacksAdmission || !slices.ContainsFunc(w.devices, joining)) {
			claims = append(claims, model.Claim{Peer: p.ID, Holds: w.model.Closure(p.Frontier).Intersect(w.model.Ever[p.ID])})
		}
	}
	return claims
}

// checkSynced is the first promise: an edit is synced, whoever wrote it, only if another paired device has
// had it on disk, and says in its latest statement that it still has.
func (w *world) checkSynced(d *device) {
	if w.model.Misled(d.Disk.Acts) {
		return
	}
	w.model.CheckOldSynced(d.Device)
	alone, claims := 0, w.claimsTo(d)
	var elsewhere model.Set
	for _, c := range claims {
		elsewhere = elsewhere.Union(c.Holds)
	}
	var example *model.Revision
	for _, write := range w.model.Writes {
		r := write.Revision
		// Another's edit that is a hole here is not on this device at all.
		here := d.Disk.Holds.Has(r) && (r.Author == d.ID || !d.Disk.Holes.Has(r))
		if !here || r.Chunks == nil && w.model.Falsehoods.Empty() && elsewhere.Has(r) || w.model.Shared(d.Device, write, claims) {
			continue
		}
		if alone, example = alone+1, r; d.Core.Replica.Acks.Synced(r.Hash) {
			env.Fail("synced", "%s calls %s synced, but no paired device holds it", d.Name, w.model.Label(r))
		}
	}
	if alone > 0 && d.Core.Replica.Acks.LocalOnly() == 0 {
		env.Fail("synced", "%s shows nothing as local-only, but is alone with %d edits, such as %s", d.Name, alone, w.model.Label(example))
	}
}
