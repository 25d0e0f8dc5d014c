package keystead

import (
	"context"
	"errors"

	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/pair"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/sync/pairing"
)

// Invitation is an open offer to pair one device. It ends when Wait returns, at Close,
// or after ten minutes, time asleep included.
type Invitation struct {
	// Code is the one-time secret to give to Join on the new device, as a QR code or by pasting.
	// It names the servers at which the two meet, so that the new device needs no server list.
	Code string
	// Words is the start of Code, and short enough to type. With only that, the new device needs
	// the server list, or to be on the same local network.
	Words string

	inner *pair.Invitation
}

// Invite opens an invitation. The vault must be unlocked, and stays online until it ends.
// It returns once a server has answered, so that the code names one that works, or after four seconds.
func (v *Vault) Invite() (*Invitation, error) {
	i, err := pair.Invite(v.driver, ErrorCode)
	if err != nil {
		return nil, err
	}
	return &Invitation{Code: i.Code, Words: i.Words, inner: i}, nil
}

// inviteWith is labhook.Inside.InviteWith.
func (v *Vault) inviteWith(code string) (any, error) {
	i, err := v.Invite()
	if err != nil {
		return i, err
	}
	return i, i.inner.AnswerTo(code)
}

// Close withdraws the code, unless its device has been confirmed already. Wait then fails with ErrExpired.
func (i *Invitation) Close() { i.inner.Close() }

// Newcomer is a device that asks to be paired. The owner compares Check on both screens.
type Newcomer struct {
	Name  string `json:"name"`
	Check string `json:"check"`
	// Returning says that its folder has been in the vault before, and will hand over the edits that the vault lacks.
	Returning bool `json:"returning,omitempty"`
	// Removed names the paired devices that its folder had removed, or that those have paired. They stay paired,
	// and can read what it hands over.
	Removed []string `json:"removed,omitempty"`
	// Was lists the paired devices that its folder says it has been. They stay paired, since it may be a copy of one that is in use.
	Was []DeviceName `json:"was,omitempty"`
	// Brought is what it did hand over. It is set when Wait returns.
	Brought *HandOver `json:"brought,omitempty"`
	// Browser is nil unless it lives in one.
	Browser *InBrowser `json:"browser,omitempty"`
	// SameApp lists the paired browsers with the same origin. One may be this very phone, before its storage was cleared.
	// Offer to remove that, since erasing waits for it.
	SameApp []DeviceName `json:"same_app,omitempty"`
	// Incomplete says, when Wait returns, that it still lacks part of the vault, such as attachments that it has no room for.
	Incomplete bool `json:"incomplete,omitempty"`
}

// Wait waits for a device to present the code, asks confirm about it, pairs it, and
// returns once it holds the whole vault, or all that it can get from this device: see Newcomer.Incomplete.
// It fails with ErrNoAnswer if that device falls silent for two minutes, and with ErrExpired after a Renew.
func (i *Invitation) Wait(ctx context.Context, confirm func(Newcomer) bool) (Newcomer, error) {
	n, err := i.inner.Wait(ctx, func(n pair.Newcomer) bool { return confirm(publicNewcomer(n)) })
	return publicNewcomer(n), err
}

func publicNewcomer(n pair.Newcomer) Newcomer {
	out := Newcomer{Name: n.Name, Check: n.Check, Returning: n.Returning, Removed: n.Removed, Brought: publicHandOver(n.Brought), Incomplete: n.Incomplete}
	if out.Browser = publicBrowser(n.Browser); n.Was != nil {
		out.Was = deviceNames(n.Was)
	}
	if n.SameApp != nil {
		out.SameApp = deviceNames(n.SameApp)
	}
	return out
}

// JoinProgress reports on a Join.
type JoinProgress struct {
	Check   string // set from the first report, before the sponsor has answered
	Missing int    // revisions and chunks still to come
	// Brought is set in the last report, if the folder has been in the vault before.
	Brought *HandOver
	// Followed is set in the last report, if the folder has left another vault.
	Followed *Followed
}

// Join pairs a new device in o.Dir with the device that showed the code, and returns
// once it holds the whole vault, unlocked and connected. progress may be nil.
// It does not wait for attachments that the inviting device lacks too, or that have no room here: the last
// JoinProgress.Missing counts those. If that device goes away before it has sent the rest, the error is ErrJoining.
//
// If o.Dir holds an earlier device of the same vault, such as a removed one, its
// passphrase must be the one in s. It hands over every edit that the vault lacks, whoever wrote it.
// Those that a removed device may have made are held: see JoinProgress.Brought and Vault.Held.
// Its removals that the vault lacks are dropped. That fails with ErrDropsRemoval if they may be the owner's: see Setup.DropRemovals.
// If that Join ends with ErrJoining, reads, Backup and Recover use what the folder held before, until a sync completes it.
//
// If o.Dir holds a vault from which ReplacePaperKey has moved to the code's, it follows: values that only it had come as held.
// Its passphrase must be the one in s, and it must have heard of the move, or else needs Setup.Follow. Any other vault is an ErrExists.
// A folder that fails to follow stays as it was.
func Join(ctx context.Context, o Options, s Setup, code string, progress func(JoinProgress)) (*Vault, error) {
	c, err := pairing.ParseCode(code)
	if err != nil {
		return nil, errs.Also(err, ErrInvalid)
	}
	if progress == nil {
		progress = func(JoinProgress) {}
	}
	if s.Admitted == nil {
		s.Admitted = func() error { return nil }
	}
	v, err := join(ctx, o, s, c, nil, progress)
	if errors.Is(err, errs.ErrVaultExists) {
		return followMove(ctx, o, s, c, progress)
	}
	return v, err
}

// join is Join for a folder that holds no other vault. leaves is as in pair.Request.
func join(ctx context.Context, o Options, s Setup, c *pairing.Code, leaves *format.Hash, progress func(JoinProgress)) (_ *Vault, err error) {
	var list *serverlist.List
	if s.Servers != nil && !o.Network.NoServers {
		if list, err = serverlist.Parse(s.Servers); err != nil {
			return nil, err
		}
	}
	return start(ctx, o, true, func(v *Vault) error {
		return pair.Join(ctx, v.driver, pair.Request{
			Code: c, Servers: list, Name: s.Name, Passphrase: s.Passphrase, DropRemovals: s.DropRemovals, Leaves: leaves, Reason: ErrorCode, Owner: v,
			Admitted: s.Admitted,
			Progress: func(p pair.Progress) {
				progress(JoinProgress{Check: p.Check, Missing: p.Missing, Brought: publicHandOver(p.Brought)})
			},
		})
	})
}

// HandOver is what a folder held, and the vault lacked, when it was paired again.
type HandOver struct {
	// Authors has an entry for each device that wrote some of it.
	Authors []Brought `json:"authors"`
}

// String puts the counts into words.
func (h HandOver) String() string {
	return wording.HandOver{Authors: lists.Map(h.Authors, func(b Brought) wording.Brought { return wording.Brought(b) })}.String()
}

// Brought counts the edits of one device in a HandOver.
type Brought struct {
	Device   string `json:"device"`
	DeviceID string `json:"device_id"`
	Edits    int    `json:"edits"`
	// Held counts those of them that take effect only if they are accepted. See Vault.Held.
	Held int `json:"held"`
}

// String puts the counts into words.
func (b Brought) String() string { return wording.Brought(b).String() }

func publicHandOver(h *wording.HandOver) *HandOver {
	if h == nil {
		return nil
	}
	return &HandOver{lists.Map(h.Authors, func(b wording.Brought) Brought { return Brought(b) })}
}
