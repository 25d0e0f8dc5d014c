package replica

import (
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/legacy"
)

// A bundle or a deposit of version 1 may hold the only copy of an edit or a removal. This file takes
// those in. Nothing is answered or acknowledged, since the sender could not read it.

// maxLoose bounds the bodies that wait in memory for their attachments.
const maxLoose = 32 << 20

var (
	errOldLetter   = errors.New("edits of an earlier release that this device cannot take now: upgrade the device that has them")
	errOldSnapshot = errors.New("the bundle lacks part of its snapshot: write it again with everything")
)

// takeOld takes a letter of version 1 from a paired sender.
func (r *Replica) takeOld(m *Mail) {
	if !r.trust.BeganOld() {
		m.refuse(errOldVersion)
		return
	}
	all := slices.Concat(m.acts, m.revisions)
	for _, rev := range all {
		if rev.Kind.IsAct() && !r.trust.Holds(rev.Hash) && (rev.Whole() || r.trust.Get(rev.Hash) == nil) && r.genuineOld(m, rev) {
			r.enactSoon(rev)
		}
	}
	if r.enact(); r.peers.Get(m.Sender.ID) == nil || len(all)+len(m.Chunks) == 0 {
		return
	}
	r.gatherOld(m)
	wanted := slices.Concat(r.old.loose.Snapshots(), r.old.loose.Attachments())
	for _, data := range m.Chunks {
		if len(data) <= format.MaxChunk && slices.Contains(wanted, sha256.Sum256(data)) {
			r.PutChunk(data)
		}
	}
	r.takeChunks(m)
	if r.chunks.HasAll(wanted) || r.old.loose.Size() > maxLoose {
		if err := r.FinishOldLetters(); err != nil {
			m.refuse(err)
		}
	}
}

func (r *Replica) genuineOld(m *Mail, rev *format.Revision) bool {
	err := r.delivered(m, rev)
	if err == nil && !r.seals.AdmittedOld(rev.Author) {
		err = errOldVersion
	}
	if err != nil {
		m.refuse(err)
	}
	return err == nil
}

// gatherOld adds to what is loose the revisions that are new here, and whose parents are known.
func (r *Replica) gatherOld(m *Mail) {
	loose := &r.old.loose
	sealed, gathered := r.lineage.Trace(), legacy.Trace([]*legacy.Seal{loose}, nil)
	unknown := func(ref format.Ref) bool { return !sealed.Knows(ref) && !gathered.Knows(ref) }
	// A server can replay any old letter, and what a snapshot may have forgotten would come back as held.
	news := func(rev *format.Revision) bool { return unknown(rev.Ref()) && !sealed.TooOld(rev.Ref()) }
	for _, k := range m.acts {
		bridgesGap := k.Kind == format.Checkpoint && news(k) && slices.ContainsFunc(k.Parents, unknown)
		if bridgesGap && len(loose.Bases) < format.MaxBases && r.genuineOld(m, k) {
			loose.Bases = append(loose.Bases, k)
			gathered.AddBase(k)
		}
	}
	for _, rev := range m.revisions {
		switch {
		case !unknown(rev.Ref()):
		case !news(rev) || slices.ContainsFunc(rev.Parents, unknown):
			m.Skipped = true
		case r.genuineOld(m, rev):
			loose.Revisions = append(loose.Revisions, rev)
			gathered.Add(rev)
		}
	}
}

// FinishOldLetters seals what letters of version 1 have brought, without waiting for the rest of its attachments.
func (r *Replica) FinishOldLetters() (err error) {
	switch loose := r.old.loose; {
	case len(loose.Revisions)+len(loose.Bases) == 0:
		return nil
	case !r.chunks.HasAll(loose.Snapshots()):
		err = errOldSnapshot
	case !r.trust.Self().Paired() || r.state.Joining != nil || r.trust.CheckSeal(r.local.ID) != nil:
		err = errOldLetter
	default:
		r.sealLoose()
		return nil
	}
	r.Abandon(slices.Concat(r.old.loose.Snapshots(), r.old.loose.Attachments()))
	r.old.loose = legacy.Seal{}
	return err
}

// FinishOldDeposit is FinishOldLetters for a deposit that has been read to its end, since its attachments may not
// have fitted the quota. A snapshot that it lacks may still be on its way from another mailbox.
func (r *Replica) FinishOldDeposit() error {
	if !r.chunks.HasAll(r.old.loose.Snapshots()) {
		return nil
	}
	return r.FinishOldLetters()
}

// OldParts lists the parts to fetch, in order, of a deposit of version 1 whose head has been taken.
// Each is an envelope. It lists none for any other letter, or if the deposit has nothing new.
func (r *Replica) OldParts(head *Mail) []wire.PartID {
	if !head.vetted || head.old.Parts == nil || !r.trust.BeganOld() || r.state.Joining != nil {
		return nil
	}
	if p := r.peers.Get(head.Sender.ID); p == nil || !r.peers.NotUpgraded(p) {
		return nil // Its seal has all that it deposited.
	}
	lineage := r.lineage.Trace()
	if !slices.ContainsFunc(head.old.Frontier, func(tip format.Ref) bool { return !lineage.Knows(tip) }) {
		return nil
	}
	return head.old.Parts
}
