package migrate

import (
	"crypto/sha256"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/old/legacy"
)

// A bundle or a deposit of version 1 may hold the only copy of an edit or a removal. This file takes
// those in. Nothing is answered or acknowledged, since the sender could not read it.

// maxLoose bounds the bodies that wait in memory for their attachments.
const maxLoose = 32 << 20

var (
	errOldLetter   = errors.New("edits of an earlier release that this device cannot take now: upgrade the device that has them")
	errOldSnapshot = errors.New("the bundle lacks part of its snapshot: write it again with everything")
)

// TakeOld takes a letter of version 1 from a paired sender.
func (mg *Migrator) TakeOld(m *mail.Mail) {
	if !mg.trust.BeganOld() {
		m.Refuse(mail.ErrOldVersion)
		return
	}
	all := slices.Concat(m.ParsedActs, m.ParsedRevisions)
	for _, rev := range all {
		if rev.Kind.IsAct() && !mg.trust.Holds(rev.Hash) && (rev.Whole() || mg.trust.Get(rev.Hash) == nil) && mg.genuineOld(m, rev) {
			mg.replica.EnactSoon(rev)
		}
	}
	if mg.replica.Enact(); mg.peers.Get(m.Sender.ID) == nil || len(all)+len(m.Chunks) == 0 {
		return
	}
	mg.gatherOld(m)
	wanted := slices.Concat(mg.loose.Snapshots(), mg.loose.Attachments())
	for _, data := range m.Chunks {
		if len(data) <= format.MaxChunk && slices.Contains(wanted, sha256.Sum256(data)) {
			mg.wanted.PutChunk(data)
		}
	}
	mg.replica.TakeChunks(m)
	if mg.chunks.HasAll(wanted) || mg.loose.Size() > maxLoose {
		if err := mg.FinishOldLetters(); err != nil {
			m.Refuse(err)
		}
	}
}

func (mg *Migrator) genuineOld(m *mail.Mail, rev *format.Revision) bool {
	err := mg.gate.Delivered(m, rev)
	if err == nil && !mg.seals.AdmittedOld(rev.Author) {
		err = mail.ErrOldVersion
	}
	if err != nil {
		m.Refuse(err)
	}
	return err == nil
}

// gatherOld adds to what is loose the revisions that are new here, and whose parents are known.
func (mg *Migrator) gatherOld(m *mail.Mail) {
	loose := &mg.loose
	sealed, gathered := mg.lineage.Trace(), legacy.Trace([]*legacy.Seal{loose}, nil)
	unknown := func(ref format.Ref) bool { return !sealed.Knows(ref) && !gathered.Knows(ref) }
	// A server can replay any old letter, and what a snapshot may have forgotten would come back as held.
	news := func(rev *format.Revision) bool { return unknown(rev.Ref()) && !sealed.TooOld(rev.Ref()) }
	for _, k := range m.ParsedActs {
		bridgesGap := k.Kind == format.Checkpoint && news(k) && slices.ContainsFunc(k.Parents, unknown)
		if bridgesGap && len(loose.Bases) < format.MaxBases && mg.genuineOld(m, k) {
			loose.Bases = append(loose.Bases, k)
			gathered.AddBase(k)
		}
	}
	for _, rev := range m.ParsedRevisions {
		switch {
		case !unknown(rev.Ref()):
		case !news(rev) || slices.ContainsFunc(rev.Parents, unknown):
			m.Skipped = true
		case mg.genuineOld(m, rev):
			loose.Revisions = append(loose.Revisions, rev)
			gathered.Add(rev)
		}
	}
}

// FinishOldLetters seals what letters of version 1 have brought, without waiting for the rest of its attachments.
func (mg *Migrator) FinishOldLetters() (err error) {
	switch loose := mg.loose; {
	case len(loose.Revisions)+len(loose.Bases) == 0:
		return nil
	case !mg.chunks.HasAll(loose.Snapshots()):
		err = errOldSnapshot
	case !mg.trust.Self().Paired() || mg.local.Joining != nil || mg.trust.CheckSeal(mg.local.ID) != nil:
		err = errOldLetter
	default:
		mg.SealLoose()
		return nil
	}
	mg.wanted.Abandon(slices.Concat(mg.loose.Snapshots(), mg.loose.Attachments()))
	mg.loose = legacy.Seal{}
	return err
}

// FinishOldDeposit is FinishOldLetters for a deposit that has been read to its end, since its attachments may not
// have fitted the quota. A snapshot that it lacks may still be on its way from another mailbox.
func (mg *Migrator) FinishOldDeposit() error {
	if !mg.chunks.HasAll(mg.loose.Snapshots()) {
		return nil
	}
	return mg.FinishOldLetters()
}

// OldParts lists the parts to fetch, in order, of a deposit of version 1 whose head has been taken.
// Each is an envelope. It lists none for any other letter, or if the deposit has nothing new.
func (mg *Migrator) OldParts(head *mail.Mail) []wire.PartID {
	if !head.Vetted || head.Old.Parts == nil || !mg.trust.BeganOld() || mg.local.Joining != nil {
		return nil
	}
	if p := mg.peers.Get(head.Sender.ID); p == nil || !mg.peers.NotUpgraded(p) {
		return nil // Its seal has all that it deposited.
	}
	lineage := mg.lineage.Trace()
	if !slices.ContainsFunc(head.Old.Frontier, func(tip format.Ref) bool { return !lineage.Knows(tip) }) {
		return nil
	}
	return head.Old.Parts
}
