package replica

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/txn"
)

// Remains is what a damaged store still had.
type Remains struct {
	// Disk has the entries that are known to have been the present ones. Others may have been replaced or deleted since.
	Disk   recovery.SalvageDisk
	Others []kv.Write
	// Latest says that Disk is of the store's last commit, and Whole that it lacks nothing of it.
	Latest, Whole bool
	// StrandBases gives up waiting for the lost chunks of a base.
	StrandBases bool
}

// lostLeap clears the counters of a state that is lost: those of two million starts, or of two thousand restores.
const lostLeap = 1 << 29

// Salvage changes the remains' disk into one that Load takes, and notes there what is lost.
func Salvage(from Remains) error {
	s, present, err := latestState(from)
	if err != nil {
		return err
	}
	// An unlock key that was withdrawn must not work again.
	if err := recovery.Fill(from.Disk, slices.DeleteFunc(from.Others, keys.IsUnlockKey)); err != nil {
		return err
	}
	self, err := recovery.SalvageIdentity(from.Disk)
	if err != nil {
		return err
	}
	loss := peering.Loss{Whole: from.Whole, Unknown: !from.Whole}
	var writes []kv.Write
	if s.Layout >= oldestLayout && s.Layout <= stateLayout { // Any other is for Load to upgrade or refuse.
		left, err := recovery.SalvageHistory(from.Disk, self.Vault, from.StrandBases)
		if err != nil {
			return err
		}
		loss = peering.Loss{Tips: left.Tips, Count: left.Lost, Whole: from.Whole && left.Head == s.Head}
		loss.Unknown = left.Uncounted || !present || !from.Latest || history.HeadOf(left.Tips) != s.Head
		for id := range s.Peers { // A spine hides the loss of an admission, and without it that peer's edits would never come.
			loss.Unknown = loss.Unknown || !loss.Whole && left.Roster.Get(id) == nil
		}
		if !present {
			s.Lease += lostLeap
		}
		if s.Head != left.Head {
			s.makeMaps() // What it remembers of peers and mailboxes would keep it from fetching again.
		}
		// The head does not cover what was stranded before.
		earlier := slices.DeleteFunc(s.StrandedTips, func(t format.Ref) bool { return t.Seq <= history.TopOf(left.Tips, t.Author) })
		loss.Unknown = loss.Unknown || len(earlier) > 0 && !from.Whole
		if s.StrandedTips = nil; left.MayComeBack(self.Device, s.Acked) {
			s.StrandedTips = append(history.Of(left.Tips, self.Device), earlier...)
		}
		s.Head, s.Pos = left.Head, max(s.Pos, left.Pos)
		writes = append(writes, kv.Write{Table: kv.Meta, Key: local.StateKey, Value: format.Encode(s)})
	}
	if err := addEarlierLoss(from.Disk, &loss); err != nil {
		return err
	}
	return from.Disk.Commit(append(writes, kv.Write{Table: kv.Meta, Key: peering.LossKey, Value: format.Encode(&loss)}))
}

// latestState returns the latest of the states that are left, or an empty one, and whether that is known to be the present one.
func latestState(from Remains) (latest *state, present bool, err error) {
	latest = &state{Layout: stateLayout}
	latest.makeMaps()
	consider := func(data []byte) bool {
		s := new(state)
		s.makeMaps()
		later := format.DecodeStored(data, s) == nil && cmp.Or(cmp.Compare(s.Pos, latest.Pos), cmp.Compare(s.Lease, latest.Lease)) > 0
		if later {
			latest = s
		}
		return later
	}
	data, err := from.Disk.Get(kv.Meta, local.StateKey)
	present = consider(data)
	for _, w := range from.Others {
		if w.Table == kv.Meta && bytes.Equal(w.Key, local.StateKey) && consider(w.Value) {
			present = false
		}
	}
	return latest, present, err
}

// addEarlierLoss keeps a second salvage from ending the doubt about a first, which the owner has yet to acknowledge.
func addEarlierLoss(d kv.Disk, loss *peering.Loss) error {
	var found []findings.Finding
	data, err := d.Get(kv.Meta, peering.LossKey)
	if err := cmp.Or(err, local.ScanInto(d, kv.Findings, &found)); err != nil || data == nil {
		return err
	}
	var earlier peering.Loss
	if err := format.DecodeStored(data, &earlier); err != nil {
		return err
	}
	open := func(f findings.Finding) bool { return f.Detail == findings.Salvaged && !f.Acknowledged && !f.Resolved }
	if (earlier.Unknown || earlier.Count > 0) && (!earlier.Raised || slices.ContainsFunc(found, open)) {
		loss.Unknown, loss.Whole = true, false
	}
	return nil
}

// strandedEnd returns the last revision of this device's own chain, while damage keeps that out of the history and a peer may yet fill the gap.
func (r *Replica) strandedEnd() (end format.Ref, ok bool) {
	tips := history.Of(r.state.StrandedTips, r.local.ID)
	if !r.local.IsRestored() || r.local.Graph.HoldsAll(tips) {
		return end, false
	}
	return slices.MaxFunc(append(tips, r.carried.StrandedTips(r.local.ID)...), format.Ref.Compare), true
}

// A purge cannot wait among the stranded edits, and in the history it would take a number that a peer may have.
var errPurgeBeforeRefill = errors.New("damage has cost this device some of its own edits, so nothing was purged: sync with another device first, or remove those that are gone")

// writeEdit is write for an edit of this device's. It goes on from a stranded end, and waits there too, or it would reuse a number.
// One that the history itself must act on at once, as on a move, cannot wait.
func (r *Replica) writeEdit(h format.Header, body []byte, mayWait bool) (*format.Revision, error) {
	end, stranded := r.strandedEnd()
	if !stranded || !mayWait {
		return r.write(r.asSelf(), h, body)
	}
	h.Author, h.Seq, h.Time = r.local.ID, end.Seq+1, r.local.Wall
	h.Parents = append(slices.DeleteFunc(r.local.Graph.Frontier(), func(t format.Ref) bool { return t.Author == h.Author }), end)
	slices.SortFunc(h.Parents, format.Ref.Compare)
	rev, err := r.signed(r.asSelf(), h, body)
	if err == nil {
		r.carried.Strand(rev)
		r.nextPos() // A copy of the folder that lacks it must be seen to be behind.
		r.tx.Mark(txn.Records)
		r.advanced()
	}
	return rev, err
}
