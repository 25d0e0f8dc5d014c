package keystead

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/members/removal"
	"keystead.example/keystead/internal/vault/replica"
)

const (
	codeLifetime = 10 * time.Minute
	// requestEvery is how often a newcomer repeats itself.
	requestEvery = 250 * time.Millisecond
	// refusalWait is how long a sponsor that has refused stays to say so again, since a packet may be lost.
	refusalWait = 4 * requestEvery
	// tellWait is the longest that a sponsor stays to pass a pairing on.
	tellWait = 3 * time.Second
)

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
	// Incomplete says, when Wait returns, that it still lacks part of the vault, such as attachments that it has no room for.
	Incomplete bool `json:"incomplete,omitempty"`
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

// Invitation is an open offer to pair one device. It ends when Wait returns, at Close,
// or after ten minutes, time asleep included.
type Invitation struct {
	// Code is the one-time secret to give to Join on the new device, as a QR code or by pasting.
	// It names the servers at which the two meet, so that the new device needs no server list.
	Code string
	// Words is the start of Code, and short enough to type. With only that, the new device needs
	// the server list, or to be on the same local network.
	Words string

	vault   *Vault
	code    *pairing.Code
	paths   []wire.Path
	expiry  *time.Timer
	ends    time.Time // by the time of day, since expiry stands still during sleep
	expired chan struct{}
	asked   chan struct{} // closed when request is set

	// Guarded by the vault's lock.
	request *pairing.Message
	reply   pairing.Message
	replied map[wire.Path]time.Time
}

// Invite opens an invitation. The vault must be unlocked, and stays online until it ends.
// It returns once a server has answered, so that the code names one that works, or after four seconds.
func (v *Vault) Invite() (*Invitation, error) {
	i := &Invitation{vault: v, expired: make(chan struct{}), asked: make(chan struct{}), replied: map[wire.Path]time.Time{}}
	i.ends = v.options.Now().Round(0).Add(codeLifetime)
	err := v.view(func(c *core.Core) error {
		i.code = pairing.NewCode(crypt.NewSecret(rand.Reader), c.Replica.Vault(), c.Replica.ID())
		return c.Replica.CanAdmit("")
	})
	if err != nil {
		return nil, err
	}
	err = v.use(func() {
		v.users++
		v.invitations = append(v.invitations, i)
		v.steer()
	})
	if err == nil {
		err = i.nameServers()
	}
	if err != nil {
		i.end()
		return nil, err
	}
	i.expiry = time.AfterFunc(codeLifetime, i.expire)
	return i, nil
}

// Close withdraws the code, unless its device has been confirmed already. Wait then fails with ErrExpired.
func (i *Invitation) Close() {
	if i.expiry.Stop() {
		i.expire()
	}
}

func (i *Invitation) expire() {
	close(i.expired)
	i.end()
}

func (i *Invitation) overdue() bool { return i.vault.options.Now().After(i.ends) }

// awaitRequest waits for a device to present the code.
func (i *Invitation) awaitRequest(ctx context.Context) error {
	for {
		select {
		case <-i.asked:
			return nil
		case <-i.expired:
			return ErrExpired
		case <-i.vault.done:
			return ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(clockCheck):
			if i.overdue() {
				return ErrExpired
			}
		}
	}
}

func (i *Invitation) direct() [32]byte { return i.code.Direct() }

func (i *Invitation) end() {
	v := i.vault
	_ = v.use(func() {
		if at := slices.Index(v.invitations, i); at >= 0 {
			v.invitations = slices.Delete(v.invitations, at, at+1)
			v.users--
			v.steer()
		}
	})
}

func isPairing(p *wire.Packet) bool { return p != nil && len(p.Data) > 0 && p.Data[0] == pairing.Tag }

var (
	errPairingPacket    = errors.New("a pairing message that is forged or altered")
	errOutdatedNewcomer = errors.New("the new device runs an earlier release: upgrade Keystead there, and pair it again")
)

// rejectPairing logs a packet that came by a pairing's server and did not open. It needs the lock.
func (v *Vault) rejectPairing(e paths.Event) {
	if _, ok := e.Message.(*wire.Packet); ok && e.Path.Role != wire.Direct {
		v.logRejections([]core.Rejection{{Path: e.Path, Err: errPairingPacket}})
	}
}

// handle reports whether an event was this invitation's. The first device to ask
// uses up the code.
func (i *Invitation) handle(e paths.Event) bool {
	m := i.code.Open(e.Message)
	if m == nil || m.To != nil {
		own := slices.Contains(i.paths, e.Path)
		if own && m == nil {
			i.vault.rejectPairing(e)
		}
		return own
	}
	id := m.Device.ID()
	if i.request == nil {
		i.request, i.reply.To = m, &id
		close(i.asked)
	}
	if time.Since(i.replied[e.Path]) > requestEvery/2 {
		i.replied[e.Path] = time.Now()
		reply := &i.reply
		if id != *reply.To {
			reply = &pairing.Message{To: &id, Refusal: "another device has used this code", Reason: ErrorCode(ErrExpired)}
		}
		i.vault.manager.Send(e.Path, i.code.Seal(rand.Reader, reply))
	}
	return true
}

// answer sends the verdict wherever the newcomer has asked. It must be called under the lock.
func (i *Invitation) answer(welcome []byte, refusal error) {
	if i.reply.Welcome, i.reply.Seed = welcome, i.code.Seed; refusal != nil {
		i.reply.Refusal, i.reply.Reason = refusal.Error(), ErrorCode(refusal)
	}
	packet := i.code.Seal(rand.Reader, &i.reply)
	for path := range i.replied {
		if i.vault.manager != nil {
			i.vault.manager.Send(path, packet)
		}
	}
}

// canAdmit is CanAdmit for a name in any spelling. It tells the newcomer the way out, since a taken
// name is what a device that was wiped meets. The old device is never removed unasked: it may be in use.
func canAdmit(c *core.Core, name string) error {
	for _, m := range c.Replica.Roster().Members {
		if m.Paired() && !m.Paper && names.Same(m.Name, name) {
			return fmt.Errorf("%w: join with another --name, or, if that device is gone or wiped, "+
				"first run `keystead devices remove %.*s` on a paired one", removal.ErrNameTaken, shortID, m.ID.String())
		}
	}
	return c.Replica.CanAdmit(name)
}

// dropsRemoval must fit the 200 characters of a refusal.
func dropsRemoval(m *membership.Member) error {
	return kindError{fmt.Errorf("the folder had removed %.32q (%.*s), which is paired, and would read what the folder has saved since",
		m.Name, shortID, m.ID.String()), ErrDropsRemoval}
}

// Wait waits for a device to present the code, asks confirm about it, pairs it, and
// returns once it holds the whole vault, or all that it can get from this device: see Newcomer.Incomplete.
func (i *Invitation) Wait(ctx context.Context, confirm func(Newcomer) bool) (Newcomer, error) {
	defer i.end()
	defer i.expiry.Stop()
	if err := i.awaitRequest(ctx); err != nil {
		return Newcomer{}, err
	}
	v, device := i.vault, i.request.Device
	n := Newcomer{Name: device.Name, Check: pairing.Check(device), Returning: i.request.Returning}
	var was []format.DeviceID
	if i.request.Verdicts != nil {
		was = i.request.Verdicts.Own
	}
	err := v.view(func(c *core.Core) error {
		if i.request.Outdated {
			return errOutdatedNewcomer
		}
		for _, id := range was {
			if m := c.Replica.Roster().Get(id); m.Paired() && !m.Paper && id != c.Replica.ID() {
				n.Was = append(n.Was, DeviceName{id.String(), m.Name})
			}
		}
		members, blamed := c.Replica.Removals.Dropped(i.request.Verdicts)
		n.Removed = mapped(members, func(m *membership.Member) string { return m.Name })
		if members != nil && !blamed && !i.request.DropRemovals {
			return dropsRemoval(members[0])
		}
		return canAdmit(c, n.Name)
	})
	if err == nil && !i.overdue() && !confirm(n) {
		err = ErrDeclined
	}
	if err == nil && (i.overdue() || !i.expiry.Stop()) {
		err = ErrExpired
	}
	if err == nil {
		err = v.do(func(c *core.Core) error { return c.Replica.Admit(device, i.request.Consent, was...) })
	}
	var frontier []format.Ref
	if viewErr := v.view(func(c *core.Core) error {
		var welcome []byte
		if frontier = c.Replica.Graph().Frontier(); err == nil {
			welcome, err = c.Replica.Letters.Welcome(device.ID())
		}
		i.answer(welcome, err)
		return err
	}); viewErr != nil {
		select {
		case <-time.After(refusalWait):
		case <-v.done:
		case <-ctx.Done():
		}
		return n, viewErr
	}
	if err := v.awaitNewcomer(ctx, &n, device.ID(), frontier); err != nil {
		return n, err
	}
	if n.Returning {
		n.Brought = v.awaitHandOver(ctx, device.ID(), func(c *core.Core) bool { return c.Replica.Contact.HoldsHandOver(device.ID()) })
	}
	v.tellOthers(ctx, frontier)
	v.awaitSlots(ctx)
	return n, nil
}

// awaitNewcomer waits until a device that has been admitted has signed that it holds a frontier.
func (v *Vault) awaitNewcomer(ctx context.Context, n *Newcomer, id format.DeviceID, frontier []format.Ref) error {
	out := false
	err := v.await(ctx, func(c *core.Core) bool {
		out, n.Incomplete = !c.Replica.Roster().Get(id).Paired(), c.Replica.Contact.LacksParts(id)
		return out || c.Replica.Contact.Reached(id, frontier)
	})
	switch {
	case err != nil:
		return fmt.Errorf("%q is paired, but has not confirmed that it holds the vault: %w", n.Name, err)
	case out:
		return fmt.Errorf("%q was removed or suspended before it held the vault", n.Name)
	}
	return nil
}

// tellOthers gets a pairing to the other devices, or to their mailboxes, since the process may end as soon as Wait returns.
func (v *Vault) tellOthers(ctx context.Context, frontier []format.Ref) {
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	told := func(c *core.Core) bool {
		return !slices.ContainsFunc(c.Replica.Peers(), func(p *replica.Peer) bool { return !c.Replica.Contact.Reached(p.ID, frontier) })
	}
	// The pairing stands either way.
	_ = v.do(func(c *core.Core) error {
		if !told(c) {
			c.Scheduler.Refresh(true)
		}
		return nil
	})
	_ = v.await(ctx, func(c *core.Core) bool { return told(c) || c.Scheduler.Idle() })
}
