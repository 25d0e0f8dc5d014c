package carried

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// A revision is parked if it came from this device's own slot without its parents. That slot may have had its only copy,
// and is about to be written over. So it is stored, and deposited again, until the history takes it or it is held.

// Park stores a verified revision, and awaits its chunks. It does so once, however often a slot shows it.
func (cl *List) Park(r *format.Revision) {
	if o := StrandedEntry(r); !cl.has(o.Ref) && !slices.Contains(cl.unparked(), r.Hash.Short()) {
		o.Stranded, o.Held, o.Orphan, o.Waiting, o.Lacks = false, true, true, true, r.Parents
		cl.addLast(o)
		cl.local.Chunks.Await(o.Chunks)
		cl.tx.Mark(txn.Status)
	}
}

func (cl *List) has(ref format.Ref) bool {
	return slices.ContainsFunc(cl.carriedEdits, func(o Entry) bool { return o.Ref == ref })
}

// IsParked reports whether an entry still waits for its parents.
func (o *Entry) IsParked() bool { return o.Lacks != nil }

// HasParked reports whether any does.
func (cl *List) HasParked() bool {
	return slices.ContainsFunc(cl.carriedEdits, func(o Entry) bool { return o.IsParked() })
}

// isLoose also covers the wait for a hand-over, which needs an unlock. Until then no copy is in the history.
func (o *Entry) isLoose() bool { return o.IsParked() || o.Orphan && !o.Waiting && !o.Lost }

// HasLoose reports whether Loose would return any.
func (cl *List) HasLoose() bool {
	return slices.ContainsFunc(cl.carriedEdits, func(o Entry) bool { return o.isLoose() })
}

// Loose returns, parents first, the revisions that belong in this device's slot although its history lacks them.
func (cl *List) Loose() (parked []*format.Revision) {
	for _, o := range cl.carriedEdits {
		if !o.isLoose() {
			continue
		}
		if rev := cl.Revision(&o); rev != nil {
			parked = append(parked, rev)
		}
	}
	return parked
}

// RetryParked passes to attach each one whose parents have come, and drops those that the history then has.
func (cl *List) RetryParked(attach func(*format.Revision)) (some bool) {
	for again := true; again; some = some || again {
		again = false
		var left []Entry
		for _, o := range cl.carriedEdits {
			if o.IsParked() && !cl.local.Graph.Holds(o.Ref) && cl.local.Graph.HoldsAll(o.Lacks) {
				if rev := cl.Revision(&o); rev != nil {
					attach(rev)
				}
			}
			if o.IsParked() && cl.local.Graph.Holds(o.Ref) {
				cl.tx.Put(kv.CarriedEdits, o.Key(), nil)
				again = true
			} else {
				left = append(left, o)
			}
		}
		cl.carriedEdits = left
	}
	return some
}

// HoldParked ends the wait, and reports whether there was one. The next hand-over writes a held copy of each edit.
func (cl *List) HoldParked() bool {
	if !cl.HasParked() {
		return false
	}
	names := cl.unparked()
	for i := range cl.carriedEdits {
		if o := &cl.carriedEdits[i]; o.IsParked() {
			o.Lacks, o.Waiting, names = nil, false, append(names, o.Ref.Hash.Short())
			cl.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(o))
		}
	}
	cl.tx.Put(kv.Meta, unparkedKey, format.Encode(names[max(len(names)-maxUnparked, 0):]))
	cl.tx.Mark(txn.Upkeep | txn.Status)
	return true
}

// unparkedKey is where Meta names the latest revisions whose wait has ended so.
var unparkedKey = []byte("parked and held")

const maxUnparked = 4096

func (cl *List) unparked() (names []format.Digest) {
	if data := cl.tx.Optional(unparkedKey); data != nil && format.DecodeStored(data, &names) != nil {
		cl.tx.Fail(kv.ErrDamaged)
	}
	return names
}
