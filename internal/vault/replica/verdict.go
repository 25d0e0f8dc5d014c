package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/lineage"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// An unlocked device that holds all that a checkpoint stands for merges it again. Honest devices cannot
// differ, so on a mismatch it raises the alarm, goes on without that checkpoint, and writes one that supersedes it.

var errCheckpoint = errors.New("a checkpoint that does not match the history")

func (r *Replica) refute(k *checkpoint.Checkpoint, accuse bool) {
	k.Verdict = checkpoint.Refuted
	r.tx.Mark(txn.Upkeep)
	r.checkpoints.Save(k)
	r.tx.Reject(errCheckpoint)
	if accuse {
		r.findings.Report(findings.Finding{Kind: findings.Disputed, Devices: []format.DeviceID{k.Author}})
	}
}

// retryChecks follows a change to the keys at hand, or to which edits apply.
func (r *Replica) retryChecks() {
	r.aside.outdate()
	for _, k := range r.checkpoints.All() {
		k.Tried = false
		r.tx.Mark(txn.Checkpoints)
	}
}

// check gives a verdict on a checkpoint, unless a key is missing. r.usable must have those that came before it.
func (r *Replica) check(k *checkpoint.Checkpoint) {
	if r.checkpoints.AcceptMatch(k) {
		return
	}
	by := lineage.Judge{Applies: r.checkpoints.AppliedBy(k).Has, OldCuts: r.checkpoints.SummaryOf(k).Cuts}
	theirs, err := r.replayAs([]*checkpoint.Checkpoint{k}, nil, by)
	if r.tx.Err() != nil {
		return
	}
	if err != nil || !checkpoint.NamesAttachments(k, theirs.state.AppliedAttachments()) {
		r.refute(k, true)
		return
	}
	k.Provenance.Stray = r.hasStrayValues(k, theirs.state)
	inputs, edits, whole := r.checkpoints.InputsOf(k)
	if whole {
		ours, err := r.replayAs(inputs, r.lineage.SealsAsReadBy(k, inputs, edits), by)
		if k.Tried = err != nil || ours.unreadable > 0 || ours.state.Newer(); k.Tried {
			return
		}
		r.checkpoints.NoteProvenance(k, inputs, checkpoint.Confirm(theirs.state, ours.state))
		honest := func() bool {
			return r.mayRestOnFalsehood(k) || lackedMore(inputs, ours.state, theirs.state) || r.agreesWithoutLacks(k, inputs, edits, by, theirs.state)
		}
		switch {
		case ours.state.AppliedDigest() == theirs.state.AppliedDigest() || r.differsOnlyInDoubt(k, len(inputs), ours, theirs.state):
		case ours.state.HasGuesses() && r.agreesTrustingGuesses(k, inputs, edits, by, theirs.state):
		case r.readMoreSeals(k, ours) && records.AgreeBeyondOld(ours.state, theirs.state, r.local.IsOld):
		case !history.ContainsAll(theirs.state.Lacks(), ours.state.Lacks()):
			// Its author had edits that were given up here, so there is nothing whole to compare it with.
		case k.Op.After == nil:
			r.refute(k, !honest())
			return
		case !honest():
			// Either it or what it replaces is false. Replacing a replacement could go on for ever.
			r.findings.Report(findings.Finding{Kind: findings.Disputed, Devices: []format.DeviceID{k.Author}})
		}
	} else if inputs = r.checkpoints.Latest(r.checkpoints.Usable()); inputs != nil {
		// Part of its set may be erased under a checkpoint that was written at the same time.
		set := r.checkpoints.SetOf(k)
		edits = slices.DeleteFunc(r.lineage.Outside(inputs), func(n *history.Node) bool { return !set.Has(n.Ref) })
		if ours, _, err := r.replay(inputs, edits, r.checkpoints.Applier()); err == nil {
			r.checkpoints.NoteProvenance(k, inputs, checkpoint.Confirm(theirs.state, ours))
		}
	}
	k.Verdict = checkpoint.Accepted
	r.checkpoints.Save(k)
}

// lackedMore reports whether a checkpoint's author still had to do without edits that had been given up, which a
// concurrent checkpoint has brought here.
func lackedMore(inputs []*checkpoint.Checkpoint, ours, theirs *records.State) bool {
	gaveUp := func(k *checkpoint.Checkpoint) bool { return k.Op.Without != nil }
	return slices.ContainsFunc(inputs, gaveUp) && !history.ContainsAll(ours.Lacks(), theirs.Lacks())
}

// agreesWithoutLacks reports whether a checkpoint is the merge of all but the edits that it says it lacks, where those
// crossed a removal. A device from a backup can have such an edit, which all others have given up.
func (r *Replica) agreesWithoutLacks(k *checkpoint.Checkpoint, inputs []*checkpoint.Checkpoint, edits []*history.Node, by lineage.Judge, theirs *records.State) bool {
	lacks := theirs.Lacks()
	rest := slices.DeleteFunc(slices.Clone(edits), func(n *history.Node) bool {
		_, lacked := slices.BinarySearchFunc(lacks, n.Ref, format.Ref.Compare)
		return lacked && r.trust.CrossedRemoval(n.Ref)
	})
	if len(rest) == len(edits) {
		return false
	}
	ours, err := r.replayAs(inputs, r.lineage.SealsAsReadBy(k, inputs, rest), by)
	return err == nil && ours.state.AppliedDigest() == theirs.AppliedDigest()
}

// agreesTrustingGuesses reports whether a checkpoint is what an earlier release would have merged.
func (r *Replica) agreesTrustingGuesses(k *checkpoint.Checkpoint, inputs []*checkpoint.Checkpoint, edits []*history.Node, by lineage.Judge, theirs *records.State) bool {
	ours, err := r.replayAs(inputs, r.lineage.SealsAsReadBy(k, inputs, edits), by)
	if err != nil {
		return false
	}
	ours.state.TrustGuesses()
	return ours.state.AppliedDigest() == theirs.AppliedDigest()
}

// mayRestOnFalsehood reports whether a checkpoint's author may honestly have built on one that is false,
// or have had to go on without some edits. Then a mismatch is no news, and not that author's fault.
func (r *Replica) mayRestOnFalsehood(k *checkpoint.Checkpoint) bool {
	set, applies := r.checkpoints.SetOf(k), r.checkpoints.Applier()
	return slices.ContainsFunc(r.checkpoints.All(), func(earlier *checkpoint.Checkpoint) bool {
		if !set.Has(earlier.Ref()) || slices.Contains(k.Op.After, earlier.Hash) {
			return false
		}
		if slices.Contains(k.Op.Without, earlier.Ref()) && !r.checkpoints.AppliedBy(k).Has(earlier.Ref()) {
			return true // It may have come to apply only since.
		}
		return earlier.Verdict == checkpoint.Refuted || earlier.Spine != nil && !r.checkpointApplies(earlier, applies)
	})
}

// compareAside returns nil in all but that plain case, and check then starts afresh. If the history is not
// stored and nothing came before, as in a folder that erased while locked, there is only the snapshot to read.
func (r *Replica) compareAside(turn txn.Turn, k *checkpoint.Checkpoint) *checkpoint.Match {
	m := new(checkpoint.Match)
	var edits []*history.Node
	var whole, plain bool
	turn(func() {
		if k.Verdict == checkpoint.Unchecked && !k.Tried {
			before := r.checkpoints.That(func(other *checkpoint.Checkpoint) bool {
				return other.Pos < k.Pos && slices.Contains(r.checkpoints.Usable(), other)
			})
			m.Inputs, edits, whole = r.checkpoints.InputsAmong(before, k)
			plain = whole || before == nil
		}
	})
	if !plain {
		return nil
	}
	in := r.readAside(turn, func() func(format.Ref) bool { return r.checkpoints.AppliedBy(k).Has })
	theirs, err := in.merged([]*checkpoint.Checkpoint{k}, nil)
	if err != nil {
		return nil
	}
	m.Attachments = theirs.state.AppliedAttachments()
	inSet, known := in.asking(func() func(format.Ref) bool { return r.checkpoints.SetOf(k).Has }), map[records.Origin]bool{}
	m.Stray = !theirs.state.AllFrom(func(o records.Origin) bool { known[o] = known[o] || inSet(o); return known[o] })
	if m.Whole = whole; whole {
		ours, err := in.merged(m.Inputs, edits)
		if err != nil || ours.unreadable > 0 || ours.state.Newer() || ours.state.AppliedDigest() != theirs.state.AppliedDigest() {
			return nil
		}
		m.Confirmation = checkpoint.Confirm(theirs.state, ours.state)
	}
	return m
}
