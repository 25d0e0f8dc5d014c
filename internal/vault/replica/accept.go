package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/txn"
)

// takeActs stores the acts of a letter from a paired sender.
func (r *Replica) takeActs(m *Mail) {
	defer r.enact()
	for _, rev := range m.ParsedActs {
		offered := rev.Kind == format.Checkpoint && r.checkpoints.Get(rev.Hash) == nil && r.offered(rev.Hash) && !r.local.Graph.Holds(rev.Ref())
		if !offered && (!rev.Kind.IsAct() || r.trust.Holds(rev.Hash) || r.trust.Get(rev.Hash) != nil && !rev.Whole()) {
			continue
		}
		if err := r.admissible(m, rev); err != nil {
			m.Refuse(err)
			continue
		}
		m.Progress = true
		if offered {
			r.storeCheckpoint(rev)
		} else {
			r.enactLater(rev)
		}
	}
}

// takeRevisions stores the revisions of a letter from a paired sender. One whose
// parents have not arrived is left for a later letter.
func (r *Replica) takeRevisions(m *Mail) {
	defer r.enact()
	r.review() // A checkpoint that came with them may hold their parents.
	authors := map[*format.Revision]*format.Identity{}
	for _, rev := range m.ParsedRevisions {
		if author := r.trust.Roster().Get(rev.Author); author != nil && !r.local.Graph.Holds(rev.Ref()) {
			authors[rev] = author.Identity
		}
	}
	format.CheckAhead(m.ParsedRevisions, func(rev *format.Revision) *format.Identity { return authors[rev] })
	for _, rev := range m.ParsedRevisions {
		held := r.local.Graph.Holds(rev.Ref())
		if held && !r.checkpoints.IsHole(rev) {
			m.Repeats = append(slices.DeleteFunc(m.Repeats, func(o format.Ref) bool { return o.Author == rev.Author }), rev.Ref())
			continue
		}
		if !held && !r.local.Graph.HoldsAll(rev.Parents) {
			m.Skipped, m.Marked = true, r.branches.MarkBranches(rev.Parents) || m.Marked
			continue
		}
		err := r.admissible(m, rev)
		if err == nil {
			err = r.attach(rev, false)
		}
		if err != nil {
			m.Refuse(err)
			m.Skipped = true
			continue
		}
		m.Progress = true
	}
}

func (r *Replica) admissible(m *Mail, rev *format.Revision) error {
	if err := r.gate.Admissible(m, rev); err != nil {
		return err
	}
	if rev.Kind == format.Keep && r.tx.Has(txn.Roster) {
		r.enact() // The acts before it may be its cause.
	}
	return r.alarms.CheckKeep(m.Sender.ID, rev)
}

// attach adds a checked revision, whose parents are held or which is a hole, to the history.
func (r *Replica) attach(rev *format.Revision, own bool) error {
	if rev.Version < format.Version {
		return nil // Its genesis is all of version 1 that comes here, and stays outside the graph.
	}
	e := local.Entry{Signed: format.Signed{Header: rev.Raw.Header, Sig: rev.Raw.Sig}, Size: rev.Raw.Size(), Stored: r.local.Wall, Local: own}
	n := local.NewNode(rev, r.state.Pos+1, &e)
	hole, top := r.local.Graph.Holds(n.Ref), r.local.Graph.Top(n.Author)
	if err := r.local.AddNode(n); err != nil {
		return err
	}
	if r.local.Changes++; hole {
		r.checkpoints.Refilled(n)
	}
	r.tx.Put(kv.Log, kv.PosKey(r.nextPos()), format.Encode(&e))
	if !rev.Kind.IsAct() {
		r.tx.Put(kv.Bodies, kv.PosKey(n.Pos), kv.NonNil(rev.Raw.Body))
	}
	r.tx.Trace().Revisions = append(r.tx.Trace().Revisions, status.TraceNode(n))
	if hole || !r.trust.Roster().Get(rev.Author).Paired() {
		// Whatever its kind, it may be the tip by which a cut covers earlier edits.
		r.current.Drop()
		r.tx.Mark(txn.Records | txn.Checkpoints)
	}
	// It may be the last parent that a checkpoint was waiting for.
	if !r.tx.Has(txn.Checkpoints) && slices.ContainsFunc(r.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Spine == nil }) {
		r.tx.Mark(txn.Checkpoints)
	}
	switch {
	case rev.Kind.IsAct() && !r.trust.Holds(rev.Hash):
		if r.enactSoon(rev); own {
			r.enact()
		}
	case rev.Kind == format.Checkpoint && r.checkpoints.Get(rev.Hash) == nil:
		if k := r.storeCheckpoint(rev); own {
			k.Verdict = checkpoint.Accepted
		}
	case rev.Kind == format.Seal:
		r.sealsChanged()
	case rev.Kind == format.Edit:
		r.alarms.NoteBody(n)
		r.current.HearOfMove(rev)
		if r.wanted.WantAgain(n.Chunks); r.trust.Roster().Get(n.Author).Paired() {
			r.wanted.GiveUp(rev)
		}
		r.merge(n, rev.Raw.Body)
	}
	r.unfinished.NoteSequel(n, rev)
	r.chunks.Expect(n)
	if !hole && n.Seq <= top {
		r.alarms.Equivocated(n.Author)
	}
	if own {
		r.cfg.Observer.Wrote(n)
	}
	r.advanced()
	return nil
}

// checkKeys fails for a newcomer whose keys nothing could be sealed to.
func (r *Replica) checkKeys(d *format.Identity) error { return crypt.CheckKeys(d, r.link) }
