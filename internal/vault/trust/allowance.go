package trust

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/local"
)

// Acts are kept for ever, and a stolen device can sign keeps and evidence while it is locked. So an act
// that comes from its own signer must have a cause, and be of a sensible size. One that another peer
// passes on is not judged again: two honest devices that were shown different junk must still agree.

const (
	// A link key may sign LinkAllowance bytes of acts, and removalAllowance more for each removal.
	LinkAllowance    = 512 << 10
	removalAllowance = 2 << 10
	// smallAct bounds an admission or approval, apart from its parents.
	smallAct = 4 << 10
)

var (
	ErrAllowance = errors.New("more keeps and evidence than one device may sign")
	errNoCause   = errors.New("a keep for no removal, or evidence against a server that was never listed")
	errPadded    = errors.New("an act that is larger than its kind needs")
)

// CheckLimits checks an act that has come from its own signer.
func (ac *Acts) CheckLimits(rev *format.Revision) error {
	switch {
	case !rev.Kind.IsAct() || ac.stored[rev.Hash] != nil:
	case rev.Kind == format.Admit || rev.Kind == format.Approve || rev.Kind == format.Rename:
		if len(rev.Raw.Header)-len(format.Encode(rev.Parents)) > smallAct {
			return errPadded
		}
	case !rev.ByLinkKey():
	case !ac.hasCause(rev):
		return errNoCause
	default:
		if used, allowed := ac.allowance(rev.Author); used+ActSize(rev) > allowed {
			return ErrAllowance
		}
	}
	return nil
}

// allowance returns how many bytes of acts a device's link key has signed, and how many it may.
func (ac *Acts) allowance(signer format.DeviceID) (used, allowed int) {
	allowed = LinkAllowance
	for _, a := range ac.stored {
		if a.Kind == format.Remove {
			allowed += removalAllowance
		} else if a.Author == signer && a.ByLinkKey() {
			used += ActSize(a.Revision)
		}
	}
	return used, allowed
}

// MaySign reports whether peers would take an act of this device's. It leaves half of the
// allowance, for a copy of the device, and for removals that a peer has yet to hear of.
func (ac *Acts) MaySign(rev *format.Revision) bool {
	if !rev.Kind.IsAct() || !rev.ByLinkKey() {
		return true
	}
	used, allowed := ac.allowance(rev.Author)
	return ac.hasCause(rev) && used+ActSize(rev) <= allowed/2
}

// hasCause reports whether a keep answers stored removals and rolls alone, or evidence is against a listed mailbox.
func (ac *Acts) hasCause(rev *format.Revision) bool {
	switch rev.Kind {
	case format.Keep:
		unknown := func(h format.Hash) bool {
			return ac.stored[h] == nil || ac.stored[h].Kind != format.Remove && !ac.roster.IsRoll(ac.stored[h].Revision)
		}
		return len(rev.Op.After) > 0 && !slices.ContainsFunc(rev.Op.After, unknown)
	case format.Evidence:
		return ac.everListed(rev.Op.Fault.Server)
	default:
		return true
	}
}

// everListed reports whether a mailbox may have served the vault. Editions are not in the history, so
// with a publisher any may have. Evidence raises an alarm only against a mailbox of the list in use.
func (ac *Acts) everListed(mailbox wire.Key) bool {
	for _, a := range ac.stored {
		if a.Kind != format.Servers && a.Kind != format.Serve {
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

// DismissFor is how long word of its removal waits for a device in the mailboxes.
const DismissFor = 30 * local.Day
