package replica

import (
	"bytes"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
)

// This file says what a push holds, and what a pushed letter may do. A push service is one more untrusted
// pipe, and nothing depends on it.

// subscribeAllowance keeps an app that subscribes too often from using up what its link key may sign,
// which keeps and evidence need.
const subscribeAllowance = trust.LinkAllowance / 4

var (
	errNotRefilled = errors.New("this device was restored, and must sync with another first")
	errSubscribed  = errors.New("this device has subscribed too many times: renew it")
)

// Subscribe tells the other devices a subscription, unless they have been told. An empty one ends the last.
// removals is how many there had been when its endpoint was first told.
func (r *Replica) Subscribe(body []byte, removals uint64) error {
	r.Tick()
	last := r.offers.Subscription(r.local.ID)
	switch {
	case !r.trust.Self().Paired():
		return local.ErrNotPaired
	case r.state.Joining != nil:
		return local.ErrJoining
	case last == nil && len(body) == 0:
		return nil
	case last != nil && bytes.Equal(last.Raw.Body, body) && last.Op.Generation == removals:
		return nil
	case r.local.IsRestored():
		return errNotRefilled // What it signed now would fork its chain.
	}
	used := len(body)
	for _, a := range r.trust.Roster().Of(format.Subscribe) {
		if a.Author == r.local.ID {
			used += trust.ActSize(a)
		}
	}
	if len(body) > 0 && used > subscribeAllowance {
		return errSubscribed
	}
	_, err := r.write(r.asSelf(), format.Header{Kind: format.Subscribe, Op: &format.Op{Generation: removals}}, body)
	return err
}

// TakePush takes in a pushed envelope, and returns its sender if that is known. Unless it fails, the device
// should now sync, to acknowledge it or to fetch what it hints at.
//
// Only a statement and edits are taken. A push reaches a phone before anything else does, so acts or a checkpoint
// would let a thief remove the owner's devices there before the phone had read the mailboxes.
func (r *Replica) TakePush(envelope []byte) (sender format.DeviceID, err error) {
	r.Tick()
	m, err := r.envelopes.Open(envelope)
	switch {
	case err != nil:
		return sender, err
	case m.Letter == nil:
		return sender, crypt.ErrNotForUs
	case m.Sender == nil:
		return sender, nil // It may have been paired while this device slept.
	case m.Sender.Standing() == membership.Removed || m.Sender.ID == r.local.ID:
		return sender, mail.ErrUnpaired
	}
	notEdit := func(rev *format.Revision) bool { return rev.Kind != format.Edit }
	plain := m.Purpose == format.Tell && len(m.Acts)+len(m.Chunks)+len(m.Gossip) == 0 && !slices.ContainsFunc(m.ParsedRevisions, notEdit)
	if plain && m.Stated != nil && m.Sender.Paired() && r.Vet(m, false) {
		if p := r.Take(m); p != nil && m.Progress {
			p.SetRoute("push")
		}
	}
	return m.Sender.ID, errors.Join(m.Refused...)
}
