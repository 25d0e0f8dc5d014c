package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// LocalOnlyTest returns a test of whether the record at a path has a value that may be on this
// device alone. The records must be merged, and the test holds until the next input.
func (ak *Acks) LocalOnlyTest() func(path string) bool {
	if ak.LocalOnly() == 0 && ak.local.Joining == nil {
		return func(string) bool { return false }
	}
	return ak.unsyncedTest(nil)
}

// IsLocalOnly is LocalOnlyTest for one path. It seldom needs to look at more than that record's own edits.
func (ak *Acks) IsLocalOnly(path string) bool {
	return ak.unsyncedTest(nil)(path) && (ak.local.Joining != nil || ak.LocalOnly() > 0)
}

// UncheckedTest returns a test of whether a record that is local-only is so only by edits that Unchecked counts.
func (ak *Acks) UncheckedTest() func(path string) bool {
	if !slices.ContainsFunc(ak.local.Graph.Authors(), ak.peers.AwaitsTipOf) {
		return func(string) bool { return false }
	}
	unsynced := ak.unsyncedTest(ak.peers.AwaitsTipOf)
	return func(path string) bool { return !unsynced(path) }
}

// unsyncedTest passes over the edits of the authors that except picks, if it is not nil.
func (ak *Acks) unsyncedTest(except func(format.DeviceID) bool) func(path string) bool {
	if ak.local.Joining != nil {
		return func(string) bool { return true } // The records are those of the folder's earlier store.
	}
	answers, erased := map[format.Hash]bool{}, map[format.DeviceID]bool{}
	// Looking an erased edit up is slow, and there is seldom need.
	anyErasedAlone := func(author format.DeviceID) bool {
		if _, ok := erased[author]; !ok {
			erased[author] = ak.erasedAlone(author) > 0
		}
		return erased[author]
	}
	anyOldAlone := ak.oldLocalOnly() > 0
	stranded := map[format.Hash]bool{} // No statement can be checked against those.
	for _, o := range ak.carried.Stranded() {
		stranded[o.Ref.Hash] = true
	}
	alone := func(o records.Origin) bool {
		if stranded[o.Rev] {
			return true
		}
		if except != nil && except(o.Author) || ak.local.Graph.Get(o.Rev) == nil && !anyErasedAlone(o.Author) && !anyOldAlone {
			return false
		}
		if _, ok := answers[o.Rev]; !ok {
			answers[o.Rev] = !ak.Synced(o.Rev)
		}
		return answers[o.Rev]
	}
	return func(path string) bool {
		return slices.ContainsFunc(ak.current.LastShown().Origins(path), alone)
	}
}
