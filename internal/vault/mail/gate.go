package mail

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// Gate checks what arrives against the stored acts.
type Gate struct {
	local     *local.Store
	trust     *trust.Acts
	seals     *trust.Seals
	peers     *peers.List
	checkKeys func(d *format.Identity) error
	tx        *txn.Tx
}

// NewGate returns a replica's Gate.
func NewGate(
	local *local.Store, trust *trust.Acts, seals *trust.Seals, peers *peers.List, checkKeys func(d *format.Identity) error,
) *Gate {
	return &Gate{local: local, trust: trust, seals: seals, peers: peers, checkKeys: checkKeys, tx: local.Tx}
}

// Why data is rejected.
var (
	errUnknownAuthor = errors.New("a revision by an unknown device")
	errSignature     = errors.New("a revision with a forged signature")
	ErrBody          = errors.New("a revision with an altered body")
	errUnpinned      = errors.New("a revision that no paired device has signed for")
	errForeign       = errors.New("the first revision of another vault")
	errConsent       = errors.New("an admission that the newcomer did not sign")
	errFarAhead      = errors.New("a revision that is impossibly far ahead")
	errNoProof       = errors.New("evidence whose receipts prove nothing")
	ErrOldVersion    = errors.New("a revision of version 1 where none can be")
	errCrowd         = fmt.Errorf("a vault can have had only %d devices; a move to a new paper key starts that count anew", format.MaxMembers)
)

// Authentic checks a revision against the keys in roster. It is the only gate
// between the network and the store, apart from the question of who vouches.
func (gt *Gate) Authentic(roster *membership.Roster, rev *format.Revision) error {
	return gt.authenticAmong(trust.Signers{Roster: roster}, rev)
}

func (gt *Gate) authenticAmong(known trust.Signers, rev *format.Revision) error {
	author := known.Identity(rev.Author)
	switch {
	case author == nil:
		return errUnknownAuthor
	case !rev.SignedBy(author):
		return errSignature
	case rev.Version < known.Roster.Paper.Admission.Version:
		return ErrOldVersion
	case rev.Kind == format.Genesis && rev.Hash != gt.local.Vault:
		return errForeign
	case rev.Kind == format.Evidence && len(rev.Op.Fault.Receipts) > 0 && !rev.Op.Fault.Proved():
		return errNoProof
	case rev.Kind == format.Admit:
		return gt.Welcomes(known, rev.Author, rev.Op)
	}
	return nil
}

// Welcomes checks the newcomer of an admission.
func (gt *Gate) Welcomes(known trust.Signers, sponsor format.DeviceID, op *format.Op) error {
	d, consent := op.Device, op.Consent
	if known.Count() >= format.MaxMembers && sponsor != known.Roster.Paper.ID {
		return errCrowd
	}
	if !d.Author.Signed(format.ConsentHash(gt.local.Vault.Hint(), d.ID(), consent.Token), consent.Sig) {
		return errConsent
	}
	return gt.checkKeys(d)
}

// Audit checks acts that come all at once from outside, in the order they were stored.
// Their signers are admitted among them, or vouched for.
func (gt *Gate) Audit(acts []*format.Revision, vouched ...*format.Identity) error {
	if len(acts) == 0 || acts[0].Kind != format.Genesis || acts[0].Hash != gt.local.Vault || !acts[0].Whole() {
		return errForeign
	}
	known := trust.Signers{Roster: membership.Build(acts[:1], vouched...)}
	for _, rev := range acts {
		if !rev.Kind.IsAct() {
			return format.ErrMalformed
		}
		if err := gt.authenticAmong(known, rev); err != nil {
			return err
		}
		known.Learn(rev)
	}
	return nil
}

// Admissible checks a revision that a paired sender has delivered.
func (gt *Gate) Admissible(m *Mail, rev *format.Revision) error {
	// Only acts of version 1 still stand by themselves.
	if rev.Version < format.Version && (!rev.Kind.IsAct() || !slices.Contains(m.ParsedActs, rev)) {
		return ErrOldVersion
	}
	err := gt.Delivered(m, rev)
	if err == nil && rev.Kind == format.Seal && !gt.local.Graph.Holds(rev.Ref()) {
		if err = gt.trust.CheckSeal(rev.Author); err == nil && rev.Author == m.Sender.ID {
			err = gt.seals.CheckSealSize(rev)
		}
	}
	return err
}

// Delivered is the part of admissible that holds for every version.
func (gt *Gate) Delivered(m *Mail, rev *format.Revision) error {
	if err := gt.authenticAmong(gt.trust.Signers(), rev); err != nil {
		return err
	}
	// A removal that reached its sender in a dismissal is passed on as it came.
	if !rev.Whole() && (rev.Kind != format.Remove || len(rev.Raw.Body) > 0 || !slices.Contains(m.ParsedActs, rev)) {
		return ErrBody
	}
	surelyPaired := gt.trust.Roster().Get(rev.Author).Paired() && !gt.tx.Has(txn.Roster)
	if rev.Author != m.Sender.ID && !surelyPaired && !m.Pinned(gt.local.Vault) {
		return errUnpinned
	}
	if rev.Author == m.Sender.ID {
		if err := gt.trust.CheckLimits(rev); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(rev.Parents, func(t format.Ref) bool { return t.Seq > gt.local.Graph.Top(t.Author)+MaxJump }) {
		return errFarAhead
	}
	// Each peer may have been shown other branches, and all of them must fit.
	tips, share := gt.local.Graph.Tips(rev.Author), format.MaxTips/(2*max(len(gt.peers.All())+1, 4))
	if rev.Author == m.Sender.ID && len(tips) >= share && !slices.ContainsFunc(tips, func(t format.Ref) bool { return slices.Contains(rev.Parents, t) }) {
		return history.ErrTooManyBranches
	}
	return nil
}

// MaxJump bounds how far a number that a thief has signed can move one of this device's.
const MaxJump = 1 << 32

var ErrStatement = errors.New("a statement with a forged signature")
