package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// WatchRecords has the merged records, if they are in memory, note which of them change from now on.
func (r *Replica) WatchRecords() {
	if r.merged() {
		r.records.Watch()
	}
}

// TakeChangedPaths returns the paths of the records that have changed since WatchRecords or the last
// call. They are not known while locked, nor once the records have had to be merged anew.
func (r *Replica) TakeChangedPaths() (paths []string, known bool) {
	if !r.merged() {
		return nil, false
	}
	paths, known = r.records.TakeChanged()
	if r.takeServed() {
		return nil, false
	}
	return paths, known
}

// LocalOnlyTest returns a test of whether the record at a path has a value that may be on this
// device alone. The records must be merged, and the test holds until the next input.
func (r *Replica) LocalOnlyTest() func(path string) bool {
	if r.LocalOnly() == 0 && !r.Joining() {
		return func(string) bool { return false }
	}
	return r.unsyncedTest(nil)
}

// IsLocalOnly is LocalOnlyTest for one path. It seldom needs to look at more than that record's own edits.
func (r *Replica) IsLocalOnly(path string) bool {
	return r.unsyncedTest(nil)(path) && (r.Joining() || r.LocalOnly() > 0)
}

// UncheckedTest returns a test of whether a record that is local-only is so only by edits that Unchecked counts.
func (r *Replica) UncheckedTest() func(path string) bool {
	unsynced := r.unsyncedTest(r.peers.AwaitsTipOf)
	return func(path string) bool { return !unsynced(path) }
}

// unsyncedTest passes over the edits of the authors that except picks, if it is not nil.
func (r *Replica) unsyncedTest(except func(format.DeviceID) bool) func(path string) bool {
	if r.Joining() {
		return func(string) bool { return true } // The records are those of the folder's earlier store.
	}
	answers, erased := map[format.Hash]bool{}, map[format.DeviceID]bool{}
	// Looking an erased edit up is slow, and there is seldom need.
	anyErasedAlone := func(author format.DeviceID) bool {
		if _, ok := erased[author]; !ok {
			erased[author] = r.erasedAlone(author) > 0
		}
		return erased[author]
	}
	anyOldAlone := r.oldLocalOnly() > 0
	alone := func(o records.Origin) bool {
		if except != nil && except(o.Author) || r.local.Graph.Get(o.Rev) == nil && !anyErasedAlone(o.Author) && !anyOldAlone {
			return false
		}
		if _, ok := answers[o.Rev]; !ok {
			answers[o.Rev] = !r.Synced(o.Rev)
		}
		return answers[o.Rev]
	}
	return func(path string) bool {
		return slices.ContainsFunc(cmp.Or(r.shown.state, r.records).Origins(path), alone)
	}
}
