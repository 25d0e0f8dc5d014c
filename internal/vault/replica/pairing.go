package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

var errWelcome = errors.New("the inviting device's answer does not match the code")

// Join starts device d from a sponsor's welcome to the vault that the code named. It
// is unlocked, and refuses to read or write until it has reached the sponsor's frontier.
func (r *Replica) Join(d *crypt.Device, wrapped crypt.Wrapped, hint format.VaultHint, sealed []byte) error {
	data, err := d.Author.Open(letters.WelcomeContext(d.Identity.ID()), sealed)
	if err != nil {
		return err
	}
	var w letters.Welcome
	if err := format.Decode(data, &w); err != nil {
		return err
	}
	if len(w.Acts) == 0 || len(w.Frontier) == 0 {
		return errWelcome
	}
	genesis, err := format.ParseRevision(format.Hash{}, w.Acts[0])
	if err != nil {
		return err
	}
	acts, err := mail.ParseRevisions(genesis.Hash, w.Acts[1:])
	if err != nil {
		return err
	}
	if !w.Intro.Valid() {
		return errWelcome
	}
	r.self.Vault, r.link, r.state.Joining = genesis.Hash, d.Link, w.Frontier
	r.local.Vault = genesis.Hash
	r.setIntroduction(w.Intro)
	if err := r.gate.Audit(append([]*format.Revision{genesis}, acts...), r.trust.Introduction().Vouched()...); err != nil {
		return err
	}
	if genesis.Hash.Hint() != hint || slices.ContainsFunc(acts, func(rev *format.Revision) bool { return !rev.Whole() }) {
		return errWelcome
	}
	r.begin(genesis)
	for _, rev := range acts {
		r.storeAct(rev)
	}
	r.buildRoster()
	if r.vouchForRecoveries(); !r.trust.Roster().Get(d.Identity.ID()).Paired() {
		return errWelcome
	}
	r.adoptIdentity(d, wrapped)
	r.eraser.Confirm(trust.HashesOfAll(r.trust.Roster().Of(format.Remove))...)
	if list, err := serverlist.Unpack(w.Edition); err == nil {
		if r.TakeEdition(list) == nil { // It may be the pinned one itself.
			r.editions.NoteWelcomed()
		}
	}
	return r.tx.Err()
}

// RecordsOf merges the records of a predecessor's store with the keys that were taken from it, so that whatever
// unlocks this device will do. The predecessor must be discarded afterwards.
func (r *Replica) RecordsOf(old *Replica) (*records.State, error) {
	if r.local.Locked {
		return nil, local.ErrLocked
	}
	if !slices.Contains(r.carried.Predecessors(), old.local.ID) {
		return nil, local.ErrJoining // Version 1 took no keys from it, so it would show only part of its records.
	}
	old.setUnlocked(unlocked{author: r.author, keys: keys.NewRing(old.self.Vault, r.rejoiner.InheritedKeys(r.secrets()))})
	old.retryChecks()
	return old.Records()
}

// ShowHandOver hands over in memory, for a reader that never commits, so that it shows what the device will.
func (r *Replica) ShowHandOver() { r.rejoiner.HandOver(r.secrets()) }

// giveUpJoining ends a pairing that is incomplete, if the carried edits are all that remains of an earlier store. A
// recovery then hands them over to what has arrived. It reports whether it could.
func (r *Replica) giveUpJoining() bool {
	if r.carried.Predecessors() == nil || r.trust.Introduction() != nil {
		return false
	}
	r.state.Joining = nil
	r.tx.Mark(txn.State)
	return true
}

// SetProvisional stores whether the store would be deleted after a crash.
func (r *Replica) SetProvisional(provisional bool) {
	if r.state.Provisional != provisional {
		r.state.Provisional = provisional
		r.tx.Mark(txn.State)
		r.advanced()
	}
}
