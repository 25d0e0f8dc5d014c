package replica

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// Acts are kept for ever, and a stolen device can sign keeps and evidence while it is locked. So an act
// that comes from its own signer must have a cause, and be of a sensible size. One that another peer
// passes on is not judged again: two honest devices that were shown different junk must still agree.

const (
	// A link key may sign linkAllowance bytes of acts, and removalAllowance more for each removal.
	linkAllowance    = 512 << 10
	removalAllowance = 2 << 10
	// smallAct bounds an admission or approval, apart from its parents.
	smallAct = 4 << 10
)

var (
	errAllowance = errors.New("more keeps and evidence than one device may sign")
	errNoCause   = errors.New("a keep for no removal, or evidence against a server that was never listed")
	errPadded    = errors.New("an act that is larger than its kind needs")
)

// checkLimits checks an act that has come from its own signer.
func (r *Replica) checkLimits(rev *format.Revision) error {
	switch {
	case !rev.Kind.IsAct() || r.acts[rev.Hash] != nil:
	case rev.Kind == format.Admit || rev.Kind == format.Approve:
		if len(rev.Raw.Header)-len(format.Encode(rev.Parents)) > smallAct {
			return errPadded
		}
	case !rev.ByLinkKey():
	case !r.hasCause(rev):
		return errNoCause
	default:
		if used, allowed := r.allowance(rev.Author); used+ActSize(rev) > allowed {
			return errAllowance
		}
	}
	return nil
}

// allowance returns how many bytes of acts a device's link key has signed, and how many it may.
func (r *Replica) allowance(signer format.DeviceID) (used, allowed int) {
	allowed = linkAllowance
	for _, a := range r.acts {
		if a.Kind == format.Remove {
			allowed += removalAllowance
		} else if a.Author == signer && a.ByLinkKey() {
			used += ActSize(a.Revision)
		}
	}
	return used, allowed
}

// maySign reports whether peers would take an act of this device's. It leaves half of the
// allowance, for a copy of the device, and for removals that a peer has yet to hear of.
func (r *Replica) maySign(rev *format.Revision) bool {
	if !rev.Kind.IsAct() || !rev.ByLinkKey() {
		return true
	}
	used, allowed := r.allowance(rev.Author)
	return r.hasCause(rev) && used+ActSize(rev) <= allowed/2
}

// hasCause reports whether a keep answers stored removals and rolls alone, or evidence is against a listed mailbox.
func (r *Replica) hasCause(rev *format.Revision) bool {
	switch rev.Kind {
	case format.Keep:
		unknown := func(h format.Hash) bool {
			return r.acts[h] == nil || r.acts[h].Kind != format.Remove && !r.roster.IsRoll(r.acts[h].Revision)
		}
		return len(rev.Op.After) > 0 && !slices.ContainsFunc(rev.Op.After, unknown)
	case format.Evidence:
		return r.everListed(rev.Op.Fault.Server)
	default:
		return true
	}
}

// everListed reports whether a mailbox may have served the vault. Editions are not in the history, so
// with a publisher any may have. Evidence raises an alarm only against a mailbox of the list in use.
func (r *Replica) everListed(mailbox wire.Key) bool {
	for _, a := range r.acts {
		if a.Kind != format.Servers {
			continue
		}
		list, err := serverlist.ParseWritten(a.Raw.Body)
		if err != nil {
			continue
		}
		if list.Followed() || slices.ContainsFunc(list.Mailboxes, func(s wire.Server) bool { return s.Key == mailbox }) {
			return true
		}
	}
	return false
}

// writeIfAllowed signs a keep or evidence, and reports whether the allowance had room for it.
func (r *Replica) writeIfAllowed(kind format.Kind, op *format.Op) bool {
	_, err := r.write(r.asSelf(), format.Header{Kind: kind, Op: op}, nil)
	if !errors.Is(err, errAllowance) {
		r.tx.Fail(err)
	}
	return err == nil
}
