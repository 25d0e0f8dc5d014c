package compaction

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// Checker gives one device's verdicts.
type Checker struct{ *shared }

// An unlocked device that holds all that a checkpoint stands for merges it again. Honest devices cannot
// differ, so on a mismatch it raises the alarm, goes on without that checkpoint, and writes one that supersedes it.

var errCheckpoint = errors.New("a checkpoint that does not match the history")

// Refute makes a checkpoint unusable for good. With accuse it raises the alarm for its author.
func (ch *Checker) Refute(k *checkpoint.Checkpoint, accuse bool) {
	k.Verdict = checkpoint.Refuted
	ch.tx.Mark(txn.Upkeep)
	ch.checkpoints.Save(k)
	ch.tx.Reject(errCheckpoint)
	if accuse {
		ch.findings.Report(findings.Finding{Kind: findings.Disputed, Devices: []format.DeviceID{k.Author}})
	}
}

// Check gives a verdict on a checkpoint, unless a key is missing. r.usable must have those that came before it.
func (ch *Checker) Check(k *checkpoint.Checkpoint) {
	if ch.checkpoints.AcceptMatch(k) {
		return
	}
	by := checkpoint.LineageJudge{Applies: ch.checkpoints.AppliedBy(k).Has, OldCuts: ch.checkpoints.SummaryOf(k).Cuts}
	theirs, err := ch.reader.ReplayAs([]*checkpoint.Checkpoint{k}, nil, by)
	if err != nil {
		for _, h := range k.SnapshotChunks() {
			_, rot := ch.local.Chunks.Read(h)
			ch.tx.Fail(rot) // Bytes that do not match their hash are not the author's.
		}
	}
	if ch.tx.Err() != nil {
		return
	}
	if err != nil || !checkpoint.NamesAttachments(k, theirs.State.AppliedAttachments()) {
		ch.Refute(k, true)
		return
	}
	k.Provenance.Stray = ch.hasStrayValues(k, theirs.State)
	inputs, edits, whole := ch.checkpoints.InputsOf(k)
	if whole {
		ours, err := ch.reader.ReplayAs(inputs, ch.lineage.SealsAsReadBy(k, inputs, edits), by)
		if k.Tried = err != nil || ours.Unreadable > 0 || ours.State.Newer(); k.Tried {
			return
		}
		ch.checkpoints.NoteProvenance(k, inputs, checkpoint.Confirm(theirs.State, ours.State))
		honest := func() bool {
			return ch.mayRestOnFalsehood(k) || lackedMore(inputs, ours.State, theirs.State) || ch.agreesWithoutLacks(k, inputs, edits, by, theirs.State)
		}
		switch {
		case ours.State.AppliedDigest() == theirs.State.AppliedDigest() || ch.DiffersOnlyInDoubt(k, len(inputs), ours, theirs.State):
		case ours.State.HasGuesses() && ch.agreesTrustingGuesses(k, inputs, edits, by, theirs.State):
		case ch.readMoreSeals(k, ours) && records.AgreeBeyondOld(ours.State, theirs.State, ch.local.IsOld):
		case !history.ContainsAll(theirs.State.Lacks(), ours.State.Lacks()):
			// Its author had edits that were given up here, so there is nothing whole to compare it with.
		case k.Op.After == nil:
			ch.Refute(k, !honest())
			return
		case !honest():
			// Either it or what it replaces is false. Replacing a replacement could go on for ever.
			ch.findings.Report(findings.Finding{Kind: findings.Disputed, Devices: []format.DeviceID{k.Author}})
		}
		k.Thinned = lacksOldValues(theirs.State, ours.State)
	} else if inputs = ch.checkpoints.Latest(ch.checkpoints.Usable()); inputs != nil {
		// Part of its set may be erased under a checkpoint that was written at the same time.
		set := ch.checkpoints.SetOf(k)
		edits = slices.DeleteFunc(ch.lineage.Outside(inputs), func(n *history.Node) bool { return !set.Has(n.Ref) })
		if ours, _, err := ch.reader.Replay(inputs, edits, ch.checkpoints.Applier()); err == nil {
			ch.checkpoints.NoteProvenance(k, inputs, checkpoint.Confirm(theirs.State, ours))
		}
	}
	k.Verdict = checkpoint.Accepted
	ch.checkpoints.Save(k)
}

// lacksOldValues reports whether a snapshot, which it changes, has left out part of a history that nobody purged. Releases
// differ in what they keep, so that accuses nobody. The device erases nothing until it has written a checkpoint with those values.
func lacksOldValues(snapshot, merged *records.State) bool {
	all := func(records.Origin) bool { return true }
	return snapshot.Regain(merged, all, all)
}

// lackedMore reports whether a checkpoint's author still had to do without edits that had been given up, which a
// concurrent checkpoint has brought here.
func lackedMore(inputs []*checkpoint.Checkpoint, ours, theirs *records.State) bool {
	gaveUp := func(k *checkpoint.Checkpoint) bool { return k.Op.Without != nil }
	return slices.ContainsFunc(inputs, gaveUp) && !history.ContainsAll(ours.Lacks(), theirs.Lacks())
}

// agreesWithoutLacks reports whether a checkpoint is the merge of all but the edits that it says it lacks, where those
// crossed a removal. A device from a backup can have such an edit, which all others have given up.
func (ch *Checker) agreesWithoutLacks(k *checkpoint.Checkpoint, inputs []*checkpoint.Checkpoint, edits []*history.Node, by checkpoint.LineageJudge, theirs *records.State) bool {
	lacks := theirs.Lacks()
	rest := slices.DeleteFunc(slices.Clone(edits), func(n *history.Node) bool {
		_, lacked := slices.BinarySearchFunc(lacks, n.Ref, format.Ref.Compare)
		return lacked && ch.trust.CrossedRemoval(n.Ref)
	})
	if len(rest) == len(edits) {
		return false
	}
	ours, err := ch.reader.ReplayAs(inputs, ch.lineage.SealsAsReadBy(k, inputs, rest), by)
	return err == nil && ours.State.AppliedDigest() == theirs.AppliedDigest()
}

// agreesTrustingGuesses reports whether a checkpoint is what an earlier release would have merged.
func (ch *Checker) agreesTrustingGuesses(k *checkpoint.Checkpoint, inputs []*checkpoint.Checkpoint, edits []*history.Node, by checkpoint.LineageJudge, theirs *records.State) bool {
	ours, err := ch.reader.ReplayAs(inputs, ch.lineage.SealsAsReadBy(k, inputs, edits), by)
	if err != nil {
		return false
	}
	ours.State.TrustGuesses()
	return ours.State.AppliedDigest() == theirs.AppliedDigest()
}

// mayRestOnFalsehood reports whether a checkpoint's author may honestly have built on one that is false,
// or have had to go on without some edits. Then a mismatch is no news, and not that author's fault.
func (ch *Checker) mayRestOnFalsehood(k *checkpoint.Checkpoint) bool {
	set, applies := ch.checkpoints.SetOf(k), ch.checkpoints.Applier()
	return slices.ContainsFunc(ch.checkpoints.All(), func(earlier *checkpoint.Checkpoint) bool {
		if !set.Has(earlier.Ref()) || slices.Contains(k.Op.After, earlier.Hash) {
			return false
		}
		if slices.Contains(k.Op.Without, earlier.Ref()) && !ch.checkpoints.AppliedBy(k).Has(earlier.Ref()) {
			return true // It may have come to apply only since.
		}
		return earlier.Verdict == checkpoint.Refuted || earlier.Spine != nil && !ch.basis.Applies(earlier, applies)
	})
}

// compareAside returns nil in all but that plain case, and check then starts afresh. If the history is not
// stored and nothing came before, as in a folder that erased while locked, there is only the snapshot to read.
func (ch *Checker) compareAside(turn txn.Turn, k *checkpoint.Checkpoint) *checkpoint.Match {
	m := new(checkpoint.Match)
	var edits []*history.Node
	var whole, plain bool
	turn(func() {
		if k.Verdict == checkpoint.Unchecked && !k.Tried {
			before := ch.checkpoints.That(func(other *checkpoint.Checkpoint) bool {
				return other.Pos < k.Pos && slices.Contains(ch.checkpoints.Usable(), other)
			})
			m.Inputs, edits, whole = ch.checkpoints.InputsAmong(before, k)
			plain = whole || before == nil
		}
	})
	if !plain {
		return nil
	}
	in := ch.reader.ReadAside(turn, func() func(format.Ref) bool { return ch.checkpoints.AppliedBy(k).Has })
	theirs, err := in.Merged([]*checkpoint.Checkpoint{k}, nil)
	if err != nil {
		return nil
	}
	m.Attachments = theirs.State.AppliedAttachments()
	inSet, known := in.Asking(func() func(format.Ref) bool { return ch.checkpoints.SetOf(k).Has }), map[records.Origin]bool{}
	m.Stray = !theirs.State.AllFrom(func(o records.Origin) bool { known[o] = known[o] || inSet(o); return known[o] })
	if m.Whole = whole; whole {
		ours, err := in.Merged(m.Inputs, edits)
		if err != nil || ours.Unreadable > 0 || ours.State.Newer() || ours.State.AppliedDigest() != theirs.State.AppliedDigest() {
			return nil
		}
		m.Confirmation = checkpoint.Confirm(theirs.State, ours.State)
		if lacksOldValues(theirs.State, ours.State) {
			return nil
		}
	}
	return m
}

func (ch *Checker) hasStrayValues(k *checkpoint.Checkpoint, snapshot *records.State) bool {
	set, old := ch.checkpoints.SetOf(k), ch.checkpoints.SummaryOf(k)
	return !snapshot.AllFrom(func(o records.Origin) bool { return set.Has(records.RefOf(o)) || old.Names(o) })
}

// DiffersOnlyInDoubt reports whether honest devices may have come to two merges of a checkpoint's set. What is
// in doubt depends on which seals an earlier checkpoint had, and for a suspect snapshot on which acts had arrived.
func (ch *Checker) DiffersOnlyInDoubt(k *checkpoint.Checkpoint, inputs int, ours content.Replayed, theirs *records.State) bool {
	if ours.Old == nil {
		return false
	}
	set := ch.checkpoints.SetOf(k)
	hasEarlier := slices.ContainsFunc(ch.checkpoints.All(), func(earlier *checkpoint.Checkpoint) bool { return set.Has(earlier.Ref()) })
	overSeal := len(ch.horizon.SealsIn(set)) > 0 && (hasEarlier || ours.Old.Suspect)
	// Its author may have merged a seal that is erased here, in place of the checkpoint that it was erased to.
	// Or it may have joined a checkpoint that is no input here, as one that lacks some edits is not.
	joined := ch.checkpoints.Latest(slices.DeleteFunc(slices.Clone(ch.checkpoints.Usable()), func(earlier *checkpoint.Checkpoint) bool { return !ch.checkpoints.Supersedes(k, earlier) }))
	byAnotherWay := inputs > 1 || len(joined) > 1 || ours.State.HoldsForGood(ch.local.IsOld)
	return (overSeal || byAnotherWay) && records.AgreeBeyondDoubt(ours.State, theirs, ch.local.IsOld)
}

// readMoreSeals reports whether a checkpoint's author has merged a seal that this device could not. That is
// only its author's word.
func (ch *Checker) readMoreSeals(k *checkpoint.Checkpoint, ours content.Replayed) bool {
	return ours.Old != nil && ch.checkpoints.SummaryOf(k).KnowsMoreThan(ours.Old.Summary)
}
