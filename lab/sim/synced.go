package sim

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
)

// claim is what a paired peer's latest statement says that it holds, as far as it really has had that on a disk.
type claim struct {
	peer  format.DeviceID
	holds set
}

// claimsTo returns the claims that count for a device. An earlier statement does not, nor that of a peer which says that it was restored,
// or is joining and has yet to reach its admission.
func (w *world) claimsTo(d *device) (claims []claim) {
	for _, p := range d.core.Replica.Peers() {
		// Copies of a device may differ in this, and joining ends only once, unless a backup is put back.
		joining := func(o *device) bool { return o.id == p.ID && o.joining && o.backup == nil && !w.copied[o.id] }
		lacksAdmission := history.TopOf(p.Frontier, p.Admission.Author) < p.Admission.Seq
		if !p.Stated.Restored && !w.removedIn(d.disk.acts, p.ID) && (!lacksAdmission || !slices.ContainsFunc(w.devices, joining)) {
			claims = append(claims, claim{p.ID, w.closure(p.Frontier).intersect(w.ever[p.ID])})
		}
	}
	return claims
}

// checkSynced is the first promise: an edit is synced, whoever wrote it, only if another paired device has
// had it on disk, and says in its latest statement that it still has.
func (w *world) checkSynced(d *device) {
	if w.misled(d.disk.acts) {
		return
	}
	w.checkOldSynced(d)
	alone, claims := 0, w.claimsTo(d)
	var elsewhere set
	for _, c := range claims {
		elsewhere = elsewhere.union(c.holds)
	}
	var example *revision
	for _, write := range w.writes {
		r := write.revision
		// Another's edit that is a hole here is not on this device at all.
		here := d.disk.holds.has(r) && (r.Author == d.id || !d.disk.holes.has(r))
		if !here || r.Chunks == nil && w.falsehoods.empty() && elsewhere.has(r) || w.shared(d, write, claims) {
			continue
		}
		if alone, example = alone+1, r; d.core.Replica.Acks.Synced(r.Hash) {
			fail("synced", "%s calls %s synced, but no paired device holds it", d.name, w.label(r))
		}
	}
	if alone > 0 && d.core.Replica.Acks.LocalOnly() == 0 {
		fail("synced", "%s shows nothing as local-only, but is alone with %d edits, such as %s", d.name, alone, w.label(example))
	}
}

func (w *world) shared(d *device, edit *write, claims []claim) bool {
	r := edit.revision
	// An attachment that has been purged stays on disk only for the attic's sake.
	needed := func(h format.Hash) bool {
		names := func(k *revision) bool { return slices.Contains(k.Chunks, h) }
		// So does one that the checkpoints in use have ended, until the device erases to them. A peer may do that first.
		// They may leave out another device's held one only as lost, so that must have been purged, replaced or discarded too.
		ends := func(k *revision) bool {
			return !names(k) && (w.takenAsApplied(k).minus(k.omits).has(r) || r.Author != d.id && k.past.has(r) && edit.replacedIn(d.disk.holds))
		}
		if slices.ContainsFunc(slices.Collect(w.in(d.disk.used)), ends) {
			return false
		}
		return d.disk.hasChunk(h) && (d.disk.whole.has(r) || slices.ContainsFunc(slices.Collect(w.in(d.disk.checkpoints)), names))
	}
	return slices.ContainsFunc(claims, func(c claim) bool {
		lacks := func(h format.Hash) bool { return !w.everChunks[heldChunk{c.peer, h}] && needed(h) }
		return c.holds.has(r) && !slices.ContainsFunc(r.Chunks, lacks) && !w.hollow(d, c.peer, r)
	})
}
