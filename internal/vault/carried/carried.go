// Package carried stores what a folder's earlier store held, from when the folder is paired again until it is handed over.
// Each entry keeps the facts that decide its fate, since the earlier store may be gone by then. The Rejoiner of package recovery decides.
package carried

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
)

// Predecessors lists, oldest first, the devices whose stores this one has taken over and has yet to hand over.
func (cl *List) Predecessors() (ids []format.DeviceID) {
	for _, o := range cl.carriedEdits {
		if o.PreviousStore != nil && !o.Waiting && !slices.Contains(ids, *o.Store) {
			ids = append(ids, *o.Store)
		}
	}
	return ids
}

// AsksForPredecessors reports whether NoteReachOf has something to learn, as when release 0.4.0 began the pairing.
func (cl *List) AsksForPredecessors() bool {
	return slices.ContainsFunc(cl.carriedEdits, func(o Entry) bool { return o.AsksForReach() })
}

// HandingOver reports whether this device has yet to hand over what its folder's earlier store held.
func (cl *List) HandingOver() bool {
	return slices.ContainsFunc(cl.carriedEdits, func(o Entry) bool { return !o.Waiting })
}

// ToHandOver counts the edits that may be in no other store, and are not in this one's history yet.
func (cl *List) ToHandOver() (count int) {
	for _, o := range cl.carriedEdits {
		if !o.Waiting && o.IsEdit() {
			count++
		}
	}
	return count
}

// HandedOver returns what a device brought when it was paired, or false if it has not said.
func (cl *List) HandedOver(id format.DeviceID) (brought []format.Brought, ok bool) {
	for _, a := range cl.trust.Roster().Of(format.HandOver) {
		if a.Author == id {
			brought, ok = append(brought, a.Op.Brought...), true
		}
	}
	return brought, ok
}

// NameOf returns the name of a member, or of an author of edits that were handed over, or "".
func (cl *List) NameOf(id format.DeviceID) string {
	if m := cl.trust.Roster().Get(id); m != nil {
		return m.Name
	}
	for _, a := range cl.trust.Roster().Of(format.HandOver) {
		if i := slices.IndexFunc(a.Op.Brought, func(b format.Brought) bool { return b.Author == id }); i >= 0 {
			return a.Op.Brought[i].Name
		}
	}
	return ""
}

// Load reads the list from the store.
func (cl *List) Load() error {
	return local.ScanInto(cl.tx.Stored(), kv.CarriedEdits, &cl.carriedEdits)
}

// Add stores one more entry.
func (cl *List) Add(o Entry) {
	cl.carriedEdits = append(cl.carriedEdits, o)
	cl.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(&o))
}

// Keep follows a hand-over, which has erased all other entries.
func (cl *List) Keep(waiting []Entry) { cl.carriedEdits = waiting }
