package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// An unlocked device that holds all that a checkpoint stands for merges it again. Honest devices cannot
// differ, so on a mismatch it raises the alarm, goes on without that checkpoint, and writes one that supersedes it.

// verdict is what this device has found a checkpoint to be.
type verdict uint8

const (
	unchecked verdict = iota
	accepted          // it matches the history, or there is nothing left to compare it with
	refuted
)

var errCheckpoint = errors.New("a checkpoint that does not match the history")

func (r *Replica) refute(k *checkpoint, accuse bool) {
	k.Verdict = refuted
	r.tx.Mark(txn.Upkeep)
	r.saveCheckpoint(k)
	r.tx.Reject(errCheckpoint)
	if accuse {
		r.findings.Report(findings.Finding{Kind: findings.Disputed, Devices: []format.DeviceID{k.Author}})
	}
}

// retryChecks follows a change to the keys at hand, or to which edits apply.
func (r *Replica) retryChecks() {
	r.aside.outdate()
	for _, k := range r.checkpoints {
		k.tried = false
		r.tx.Mark(txn.Checkpoints)
	}
}

// check gives a verdict on a checkpoint, unless a key is missing. r.usable must have those that came before it.
func (r *Replica) check(k *checkpoint) {
	if r.acceptMatch(k) {
		return
	}
	by := judge{applies: r.appliedBy(k).Has, oldCuts: r.summaryOf(k).Cuts}
	theirs, err := r.replayAs([]*checkpoint{k}, nil, by)
	if r.tx.Err() != nil {
		return
	}
	if err != nil || !namesAttachments(k, theirs.state.AppliedAttachments()) {
		r.refute(k, true)
		return
	}
	k.Provenance.Stray = r.hasStrayValues(k, theirs.state)
	inputs, edits, whole := r.inputsOf(k)
	if whole {
		ours, err := r.replayAs(inputs, r.sealsAsReadBy(k, inputs, edits), by)
		if k.tried = err != nil || ours.unreadable > 0 || ours.state.Newer(); k.tried {
			return
		}
		r.noteProvenance(k, inputs, confirm(theirs.state, ours.state))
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
	} else if inputs = r.latest(r.usable); inputs != nil {
		// Part of its set may be erased under a checkpoint that was written at the same time.
		set := r.setOf(k)
		edits = slices.DeleteFunc(r.outside(inputs), func(n *history.Node) bool { return !set.Has(n.Ref) })
		if ours, _, err := r.replay(inputs, edits, r.applier()); err == nil {
			r.noteProvenance(k, inputs, confirm(theirs.state, ours))
		}
	}
	k.Verdict = accepted
	r.saveCheckpoint(k)
}

// lackedMore reports whether a checkpoint's author still had to do without edits that had been given up, which a
// concurrent checkpoint has brought here.
func lackedMore(inputs []*checkpoint, ours, theirs *records.State) bool {
	gaveUp := func(k *checkpoint) bool { return k.Op.Without != nil }
	return slices.ContainsFunc(inputs, gaveUp) && !history.ContainsAll(ours.Lacks(), theirs.Lacks())
}

// agreesWithoutLacks reports whether a checkpoint is the merge of all but the edits that it says it lacks, where those
// crossed a removal. A device from a backup can have such an edit, which all others have given up.
func (r *Replica) agreesWithoutLacks(k *checkpoint, inputs []*checkpoint, edits []*history.Node, by judge, theirs *records.State) bool {
	lacks := theirs.Lacks()
	rest := slices.DeleteFunc(slices.Clone(edits), func(n *history.Node) bool {
		_, lacked := slices.BinarySearchFunc(lacks, n.Ref, format.Ref.Compare)
		return lacked && r.trust.CrossedRemoval(n.Ref)
	})
	if len(rest) == len(edits) {
		return false
	}
	ours, err := r.replayAs(inputs, r.sealsAsReadBy(k, inputs, rest), by)
	return err == nil && ours.state.AppliedDigest() == theirs.AppliedDigest()
}

// agreesTrustingGuesses reports whether a checkpoint is what an earlier release would have merged.
func (r *Replica) agreesTrustingGuesses(k *checkpoint, inputs []*checkpoint, edits []*history.Node, by judge, theirs *records.State) bool {
	ours, err := r.replayAs(inputs, r.sealsAsReadBy(k, inputs, edits), by)
	if err != nil {
		return false
	}
	ours.state.TrustGuesses()
	return ours.state.AppliedDigest() == theirs.AppliedDigest()
}

// namesAttachments reports whether a checkpoint keeps alive every chunk that its snapshot needs.
// A held value's may have been lost with its author.
func namesAttachments(k *checkpoint, applied []format.Hash) bool {
	return !slices.ContainsFunc(applied, func(h format.Hash) bool {
		_, named := slices.BinarySearchFunc(k.attachments(), h, format.Hash.Compare)
		return !named
	})
}

// appliedBy returns the revisions that a checkpoint took as applied.
func (r *Replica) appliedBy(k *checkpoint) history.Set {
	unlisted := slices.DeleteFunc(slices.Clone(k.Parents), func(t format.Ref) bool {
		return slices.ContainsFunc(k.Op.Applied, func(listed format.Ref) bool { return listed.Author == t.Author })
	})
	return r.local.Graph.Under(append(unlisted, k.Op.Applied...))
}

// inputsOf returns the checkpoints and edits from which this device can merge a checkpoint's set, and whether they are all of it.
func (r *Replica) inputsOf(k *checkpoint) (inputs []*checkpoint, edits []*history.Node, whole bool) {
	return r.inputsAmong(r.usable, k)
}

func (r *Replica) inputsAmong(usable []*checkpoint, k *checkpoint) (inputs []*checkpoint, edits []*history.Node, whole bool) {
	inputs = r.latest(slices.DeleteFunc(slices.Clone(usable), func(earlier *checkpoint) bool {
		appliedMore := func(t format.Ref) bool {
			return r.local.Graph.EditBetween(t.Author, k.applied(t.Author), earlier.applied(t.Author))
		}
		hadLess := !history.ContainsAll(k.Op.Without, earlier.Op.Without)
		if r.summaryOf(earlier).AppliesMoreThan(r.summaryOf(k)) {
			return true
		}
		return hadLess || slices.Contains(k.Op.After, earlier.Hash) || !r.supersedes(k, earlier) || slices.ContainsFunc(earlier.Parents, appliedMore)
	}))
	covered := parentsOf(inputs)
	for _, author := range r.local.Graph.Authors() {
		for l := range r.local.Graph.Between(author, covered, k.Parents) {
			if !l.Imprint.Kind().HasValues() {
				continue
			}
			n := r.local.Graph.Get(l.Hash)
			if n == nil {
				return nil, nil, false
			}
			edits = append(edits, n)
		}
	}
	return inputs, edits, true
}

// mayRestOnFalsehood reports whether a checkpoint's author may honestly have built on one that is false,
// or have had to go on without some edits. Then a mismatch is no news, and not that author's fault.
func (r *Replica) mayRestOnFalsehood(k *checkpoint) bool {
	set, applies := r.setOf(k), r.applier()
	return slices.ContainsFunc(r.checkpoints, func(earlier *checkpoint) bool {
		if !set.Has(earlier.Ref()) || slices.Contains(k.Op.After, earlier.Hash) {
			return false
		}
		if slices.Contains(k.Op.Without, earlier.Ref()) && !r.appliedBy(k).Has(earlier.Ref()) {
			return true // It may have come to apply only since.
		}
		return earlier.Verdict == refuted || earlier.Spine != nil && !r.checkpointApplies(earlier, applies)
	})
}

// match is what work aside has found of a checkpoint whose records are just those of its history.
type match struct {
	inputs      []*checkpoint
	whole       bool
	attachments []format.Hash
	stray       bool
	confirmation
}

// compareAside returns nil in all but that plain case, and check then starts afresh. If the history is not
// stored and nothing came before, as in a folder that erased while locked, there is only the snapshot to read.
func (r *Replica) compareAside(turn txn.Turn, k *checkpoint) *match {
	m := new(match)
	var edits []*history.Node
	var whole, plain bool
	turn(func() {
		if k.Verdict == unchecked && !k.tried {
			before := r.checkpointsThat(func(other *checkpoint) bool { return other.Pos < k.Pos && slices.Contains(r.usable, other) })
			m.inputs, edits, whole = r.inputsAmong(before, k)
			plain = whole || before == nil
		}
	})
	if !plain {
		return nil
	}
	in := r.readAside(turn, func() func(format.Ref) bool { return r.appliedBy(k).Has })
	theirs, err := in.merged([]*checkpoint{k}, nil)
	if err != nil {
		return nil
	}
	m.attachments = theirs.state.AppliedAttachments()
	inSet, known := in.asking(func() func(format.Ref) bool { return r.setOf(k).Has }), map[records.Origin]bool{}
	m.stray = !theirs.state.AllFrom(func(o records.Origin) bool { known[o] = known[o] || inSet(o); return known[o] })
	if m.whole = whole; whole {
		ours, err := in.merged(m.inputs, edits)
		if err != nil || ours.unreadable > 0 || ours.state.Newer() || ours.state.AppliedDigest() != theirs.state.AppliedDigest() {
			return nil
		}
		m.confirmation = confirm(theirs.state, ours.state)
	}
	return m
}

// acceptMatch accepts a checkpoint on the strength of its match, if that was made from what check would use.
func (r *Replica) acceptMatch(k *checkpoint) bool {
	m := k.match
	if m == nil || !namesAttachments(k, m.attachments) {
		return false
	}
	if inputs, _, whole := r.inputsOf(k); whole != m.whole || !slices.Equal(inputs, m.inputs) || !whole && r.usable != nil {
		return false
	}
	k.Provenance.Stray = m.stray
	r.noteProvenance(k, m.inputs, m.confirmation)
	k.Verdict = accepted
	r.saveCheckpoint(k)
	return true
}
