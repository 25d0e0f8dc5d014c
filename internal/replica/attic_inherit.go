package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
)

// inheritAttic takes over the attic of this folder's earlier store, and adds to it the history that
// store had yet to erase, which the vault may have erased meanwhile. It returns the attachments to copy.
func (r *Replica) inheritAttic(old *Replica) (attachments []format.Hash) {
	for _, e := range old.attic {
		if e.Age != notYet {
			e.Age += r.state.Age - old.state.Age
		}
		r.attic = append(r.attic, e)
	}
	r.keepOldRecovery(old.oldRecovery())
	r.releaseFloor()
	r.saveAttic()
	r.storeInAttic(old.unerased())
	r.inheritLine(old)
	r.inheritPurges(old)
	for _, e := range r.attic {
		attachments = append(attachments, e.Attachments...)
	}
	return attachments
}

// unerased returns all that would go to the attic if the whole store were erased.
func (r *Replica) unerased() *erasure {
	all, final := new(erasure), r.finality()
	for _, n := range r.graph.Log() {
		if !n.Kind.IsAct() && !final.has(n.Ref) {
			r.addRevision(all, n)
		}
	}
	pieces := r.eraseSeals(all, r.sealsIn(r.graph.Under(r.graph.Frontier())))
	for _, k := range r.checkpointsThat(final.spares) {
		pieces = append(pieces, r.addSpared(all, k, final)...)
	}
	r.addPieces(all, r.storedOf(pieces))
	all.attachments = r.storedOf(all.attachments)
	return all
}

// storedOf returns those of some chunks that are stored, sound or not, each once.
func (r *Replica) storedOf(chunks []format.Hash) []format.Hash {
	slices.SortFunc(chunks, format.Hash.Compare)
	return slices.DeleteFunc(slices.Compact(chunks), func(h format.Hash) bool { return !r.hasChunk(h) && r.rotted[h] == sound })
}
