package replica

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Why data is rejected.
var (
	errUnknownAuthor = errors.New("a revision by an unknown device")
	errSignature     = errors.New("a revision with a forged signature")
	errBody          = errors.New("a revision with an altered body")
	errUnpinned      = errors.New("a revision that no paired device has signed for")
	errForeign       = errors.New("the first revision of another vault")
	errConsent       = errors.New("an admission that the newcomer did not sign")
	errFarAhead      = errors.New("a revision that is impossibly far ahead")
	errNoProof       = errors.New("evidence whose receipts prove nothing")
	errOldVersion    = errors.New("a revision of version 1 where none can be")
	errCrowd         = fmt.Errorf("more than %d devices", format.MaxMembers)
)

// authentic checks a revision against the keys in roster. It is the only gate
// between the network and the store, apart from the question of who vouches.
func (r *Replica) authentic(roster *membership.Roster, rev *format.Revision) error {
	return r.authenticAmong(trust.Signers{Roster: roster}, rev)
}

func (r *Replica) authenticAmong(known trust.Signers, rev *format.Revision) error {
	author := known.Identity(rev.Author)
	switch {
	case author == nil:
		return errUnknownAuthor
	case !rev.SignedBy(author):
		return errSignature
	case rev.Version < known.Roster.Paper.Admission.Version:
		return errOldVersion
	case rev.Kind == format.Genesis && rev.Hash != r.self.Vault:
		return errForeign
	case rev.Kind == format.Evidence && len(rev.Op.Fault.Receipts) > 0 && !rev.Op.Fault.Proved():
		return errNoProof
	case rev.Kind == format.Admit:
		return r.welcomes(known, rev.Author, rev.Op)
	}
	return nil
}

// welcomes checks the newcomer of an admission.
func (r *Replica) welcomes(known trust.Signers, sponsor format.DeviceID, op *format.Op) error {
	d, consent := op.Device, op.Consent
	if known.Count() >= format.MaxMembers && sponsor != known.Roster.Paper.ID {
		return errCrowd
	}
	if !d.Author.Signed(format.ConsentHash(r.self.Vault.Hint(), d.ID(), consent.Token), consent.Sig) {
		return errConsent
	}
	return crypt.CheckKeys(d, r.link)
}

// audit checks acts that come all at once from outside, in the order they were stored.
// Their signers are admitted among them, or vouched for.
func (r *Replica) audit(acts []*format.Revision, vouched ...*format.Identity) error {
	if len(acts) == 0 || acts[0].Kind != format.Genesis || acts[0].Hash != r.self.Vault || !acts[0].Whole() {
		return errForeign
	}
	known := trust.Signers{Roster: membership.Build(acts[:1], vouched...)}
	for _, rev := range acts {
		if !rev.Kind.IsAct() {
			return format.ErrMalformed
		}
		if err := r.authenticAmong(known, rev); err != nil {
			return err
		}
		known.Learn(rev)
	}
	return nil
}

// admissible checks a revision that a paired sender has delivered.
func (r *Replica) admissible(m *Mail, rev *format.Revision) error {
	// Only acts of version 1 still stand by themselves.
	if rev.Version < format.Version && (!rev.Kind.IsAct() || !slices.Contains(m.acts, rev)) {
		return errOldVersion
	}
	err := r.delivered(m, rev)
	if err == nil && rev.Kind == format.Seal && !r.local.Graph.Holds(rev.Ref()) {
		if err = r.trust.CheckSeal(rev.Author); err == nil && rev.Author == m.Sender.ID {
			err = r.seals.CheckSealSize(rev)
		}
	}
	return err
}

// delivered is the part of admissible that holds for every version.
func (r *Replica) delivered(m *Mail, rev *format.Revision) error {
	if err := r.authenticAmong(r.trust.Signers(), rev); err != nil {
		return err
	}
	// A removal that reached its sender in a dismissal is passed on as it came.
	if !rev.Whole() && (rev.Kind != format.Remove || len(rev.Raw.Body) > 0 || !slices.Contains(m.acts, rev)) {
		return errBody
	}
	surelyPaired := r.trust.Roster().Get(rev.Author).Paired() && !r.tx.Has(txn.Roster)
	if rev.Author != m.Sender.ID && !surelyPaired && !m.pinned(r.self.Vault) {
		return errUnpinned
	}
	if rev.Author == m.Sender.ID {
		if err := r.trust.CheckLimits(rev); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(rev.Parents, func(t format.Ref) bool { return t.Seq > r.local.Graph.Top(t.Author)+maxJump }) {
		return errFarAhead
	}
	// Each peer may have been shown other branches, and all of them must fit.
	tips, share := r.local.Graph.Tips(rev.Author), format.MaxTips/(2*max(len(r.peers.All())+1, 4))
	if rev.Author == m.Sender.ID && len(tips) >= share && !slices.ContainsFunc(tips, func(t format.Ref) bool { return slices.Contains(rev.Parents, t) }) {
		return history.ErrTooManyBranches
	}
	return nil
}

// takeActs stores the acts of a letter from a paired sender.
func (r *Replica) takeActs(m *Mail) {
	defer r.enact()
	for _, rev := range m.acts {
		offered := rev.Kind == format.Checkpoint && r.checkpoints.Get(rev.Hash) == nil && r.offered(rev.Hash) && !r.local.Graph.Holds(rev.Ref())
		if !offered && (!rev.Kind.IsAct() || r.trust.Holds(rev.Hash) || r.trust.Get(rev.Hash) != nil && !rev.Whole()) {
			continue
		}
		if err := r.admissible(m, rev); err != nil {
			m.refuse(err)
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
	for _, rev := range m.revisions {
		if author := r.trust.Roster().Get(rev.Author); author != nil && !r.local.Graph.Holds(rev.Ref()) {
			authors[rev] = author.Identity
		}
	}
	format.CheckAhead(m.revisions, func(rev *format.Revision) *format.Identity { return authors[rev] })
	for _, rev := range m.revisions {
		held := r.local.Graph.Holds(rev.Ref())
		if held && !r.checkpoints.IsHole(rev) {
			m.repeats = append(slices.DeleteFunc(m.repeats, func(o format.Ref) bool { return o.Author == rev.Author }), rev.Ref())
			continue
		}
		if !held && !r.local.Graph.HoldsAll(rev.Parents) {
			m.Skipped, m.marked = true, r.markBranches(rev.Parents) || m.marked
			continue
		}
		err := r.admissible(m, rev)
		if err == nil {
			err = r.attach(rev, false)
		}
		if err != nil {
			m.refuse(err)
			m.Skipped = true
			continue
		}
		m.Progress = true
	}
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
	if r.changes++; hole {
		r.checkpoints.Refilled(n)
	}
	r.tx.Put(kv.Log, kv.PosKey(r.nextPos()), format.Encode(&e))
	if !rev.Kind.IsAct() {
		r.tx.Put(kv.Bodies, kv.PosKey(n.Pos), kv.NonNil(rev.Raw.Body))
	}
	r.tx.Trace().Revisions = append(r.tx.Trace().Revisions, traceNode(n))
	if hole || !r.trust.Roster().Get(rev.Author).Paired() {
		// Whatever its kind, it may be the tip by which a cut covers earlier edits.
		r.dropRecords()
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
		r.noteBody(n)
		r.merge(n, rev.Raw.Body)
	}
	r.noteSequel(n, rev)
	r.chunks.Expect(n)
	if !hole && n.Seq <= top {
		r.equivocated(n.Author)
	}
	if own {
		r.cfg.Observer.Wrote(n)
	}
	r.advanced()
	return nil
}
