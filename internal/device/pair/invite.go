package pair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/naming"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/sleep"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/status"
)

// Newcomer is a device that asks to be paired. The library's type of that name explains it.
type Newcomer struct {
	Name, Check           string
	Returning, Incomplete bool
	Removed               []string
	Was, SameApp          []naming.Device
	Brought               *wording.HandOver
	Browser               *wording.Browser
}

// Invitation is an open offer to pair one device.
type Invitation struct {
	// Code is the one-time secret, and Words its start.
	Code, Words string

	reason  func(error) string
	device  *driver.Driver
	sponsor format.DeviceID
	code    *pairing.Code
	paths   []wire.Path
	expiry  *time.Timer
	ends    time.Time // by the time of day, since expiry stands still during sleep
	expired chan struct{}
	asked   chan struct{} // closed when request is set

	// Guarded by the vault's lock.
	request *pairing.Message
	askedAt time.Time
	reply   pairing.Message
	replied map[wire.Path]time.Time
	heard   time.Time               // when the newcomer last asked
	asks    map[wire.Path]time.Time // the same for each path
}

// Invite opens an invitation. A newcomer that is refused is told the error, and its code by reason.
func Invite(d *driver.Driver, reason func(error) string) (*Invitation, error) {
	i := &Invitation{device: d, reason: reason, expired: make(chan struct{}), asked: make(chan struct{}), replied: map[wire.Path]time.Time{}, asks: map[wire.Path]time.Time{}}
	i.ends = d.Options().Now().Round(0).Add(codeLifetime)
	err := d.View(func(c *core.Core) error {
		i.sponsor = c.Replica.ID()
		i.code = pairing.NewCode(crypt.NewSecret(rand.Reader), c.Replica.Vault(), i.sponsor)
		return c.Replica.CanAdmit("")
	})
	if err != nil {
		return nil, err
	}
	err = d.AddGuest(i)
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

// Close withdraws the code, unless its device has been confirmed already.
func (i *Invitation) Close() {
	if i.expiry.Stop() {
		i.expire()
	}
}

func (i *Invitation) expire() {
	close(i.expired)
	i.end()
}

func (i *Invitation) overdue() bool { return i.device.Options().Now().After(i.ends) }

// awaitRequest waits for a device to present the code.
func (i *Invitation) awaitRequest(ctx context.Context) error {
	for {
		select {
		case <-i.asked:
			return nil
		case <-i.expired:
			return errs.ErrExpired
		case <-i.device.Done():
			return errs.ErrClosed
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(driver.ClockCheck):
			if i.overdue() {
				return errs.ErrExpired
			}
		}
	}
}

// Places returns where the two sides meet.
func (i *Invitation) Places() ([]wire.Path, [32]byte) { return i.paths, i.code.Direct() }

func (i *Invitation) end() { i.device.RemoveGuest(i) }

// Handle reports whether an event was this invitation's. The first device to ask
// uses up the code.
func (i *Invitation) Handle(e paths.Event) bool {
	m := i.code.Open(e.Message)
	if m == nil || m.To != nil {
		own := slices.Contains(i.paths, e.Path)
		if own && m == nil {
			rejectPairing(i.device, e)
		}
		return own
	}
	id := m.Device.ID()
	if i.request == nil {
		i.request, i.reply.To, i.askedAt = m, &id, time.Now()
		close(i.asked)
	}
	if id == *i.reply.To {
		i.heard, i.asks[e.Path] = time.Now(), time.Now()
	}
	if time.Since(i.replied[e.Path]) > requestEvery/2 {
		i.replied[e.Path] = time.Now()
		reply := &i.reply
		if id != *reply.To {
			reply = &pairing.Message{To: &id, Refusal: "another device has used this code", Reason: i.reason(errs.ErrExpired)}
		}
		i.device.Paths().Send(e.Path, i.code.Seal(rand.Reader, reply))
	}
	return true
}

// answer sends the verdict wherever the newcomer has asked. It must be called under the lock.
func (i *Invitation) answer(welcome []byte, refusal error) {
	if i.reply.Welcome, i.reply.Seed = welcome, i.code.Seed; refusal != nil {
		i.reply.Refusal, i.reply.Reason = refusal.Error(), i.reason(refusal)
	}
	packet := i.code.Seal(rand.Reader, &i.reply)
	for path := range i.replied {
		if i.device.Paths() != nil {
			i.device.Paths().Send(path, packet)
		}
	}
}

// canAdmit is CanAdmit for a name in any spelling. It tells the newcomer the way out, since a taken
// name is what a device that was wiped meets. The old device is never removed unasked: it may be in use.
func canAdmit(c *core.Core, name string) error {
	for _, m := range c.Replica.Roster().Members {
		if m.Paired() && !m.Paper && names.Same(m.Name, name) {
			// A refusal has 200 characters, so the free name is a short one.
			return fmt.Errorf("%w: join with --name %s, or if that device is gone, first run `keystead devices remove %.*s` on a paired one",
				removal.ErrNameTaken, c.Replica.Roster().FreeName(name, 40), naming.ShortID, m.ID.String())
		}
	}
	return c.Replica.CanAdmit(name)
}

// dropsRemoval must fit the 200 characters of a refusal.
func dropsRemoval(m *membership.Member) error {
	return errs.Also(fmt.Errorf("the folder had removed %.32q (%.*s), which is paired, and would read what the folder has saved since",
		m.Name, naming.ShortID, m.ID.String()), errs.ErrDropsRemoval)
}

// Wait waits for a device to present the code, asks confirm about it, pairs it, and waits until it holds the vault.
func (i *Invitation) Wait(ctx context.Context, confirm func(Newcomer) bool) (Newcomer, error) {
	defer i.end()
	defer i.expiry.Stop()
	if err := i.awaitRequest(ctx); err != nil {
		return Newcomer{}, err
	}
	d, device := i.device, i.request.Device
	n := Newcomer{Name: device.Name, Check: pairing.Check(device), Returning: i.request.Returning}
	var was []format.DeviceID
	if i.request.Verdicts != nil {
		was = i.request.Verdicts.Own
	}
	unrelated := i.checkMove()
	err := d.View(func(c *core.Core) error {
		if i.request.Outdated {
			return errOutdatedNewcomer
		} else if err := cmp.Or(unrelated, i.checkKeys(c)); err != nil {
			return err
		}
		n.Browser = wording.OfBrowser(c, device)
		for _, m := range c.Replica.Roster().Members {
			sameApp := m.Browser != nil && device.Browser != nil && m.Browser.Origin == device.Browser.Origin
			if sameApp && m.Paired() && m.ID != c.Replica.ID() && !slices.Contains(was, m.ID) {
				n.SameApp = append(n.SameApp, naming.Of(m))
			}
		}
		for _, id := range was {
			if m := c.Replica.Roster().Get(id); m.Paired() && !m.Paper && id != c.Replica.ID() {
				n.Was = append(n.Was, naming.Of(m))
			}
		}
		members, blamed := c.Replica.Removals.Dropped(i.request.Verdicts)
		n.Removed = lists.Map(members, func(m *membership.Member) string { return m.Name })
		if members != nil && !blamed && !i.request.DropRemovals {
			return dropsRemoval(members[0])
		}
		return canAdmit(c, n.Name)
	})
	if err == nil && !i.overdue() && !confirm(n) {
		err = errs.ErrDeclined
	}
	if err == nil && !i.overdue() {
		err = i.awaitPresence(ctx, n.Name)
	}
	if err == nil && (i.overdue() || !i.expiry.Stop()) {
		err = errs.ErrExpired
	}
	if err == nil {
		err = d.Do(func(c *core.Core) error {
			if err := i.checkKeys(c); err != nil {
				return err
			}
			return c.Replica.Admit(device, i.request.Consent, was...)
		})
	}
	i.awaitOtherPaths()
	var frontier []format.Ref
	if viewErr := d.View(func(c *core.Core) error {
		var welcome []byte
		if frontier = c.Replica.Graph().Frontier(); err == nil {
			welcome, err = c.Replica.Letters.Welcome(device.ID())
			i.reply.Short = slices.ContainsFunc(c.Lacks(), func(l status.Lack) bool { return l.Reason == status.Lost })
		}
		if err != nil {
			i.answer(nil, err)
			return err
		}
		parts, by := i.cutHeadStart(c)
		i.answer(welcome, nil)
		i.sendHeadStart(parts, by)
		return nil
	}); viewErr != nil {
		select {
		case <-time.After(refusalWait):
		case <-d.Done():
		case <-ctx.Done():
		}
		return n, viewErr
	}
	if err := awaitNewcomer(ctx, d, &n, device.ID(), frontier, newcomerPause); err != nil {
		return n, err
	}
	if n.Returning {
		n.Brought = awaitHandOver(ctx, d, device.ID(), func(c *core.Core) bool { return c.Replica.Newcomers.HoldsHandOver(device.ID()) })
	}
	tellOthers(ctx, d, frontier)
	rounds.AwaitSlots(ctx, d)
	return n, nil
}

// awaitPresence waits for a sign that the newcomer is still asking. One that gave up while the owner
// was deciding has dropped its keys, and would be a member that nobody holds.
func (i *Invitation) awaitPresence(ctx context.Context, name string) error {
	for confirmed := time.Now(); time.Since(confirmed) < newcomerSilence; {
		var heard time.Time
		if err := i.device.View(func(*core.Core) error { heard = i.heard; return nil }); err != nil || confirmed.Sub(heard) < requestEvery {
			return err
		}
		if err := sleep.For(ctx, requestEvery/8); err != nil {
			return err
		}
	}
	return errs.Also(fmt.Errorf("%q has stopped asking to join, so it was not paired: invite it again", name), errs.ErrNoAnswer)
}

// checkKeys fails after a renewal. The code names the old keys, so the newcomer would take the new ones for an onlooker's.
func (i *Invitation) checkKeys(c *core.Core) error {
	if c.Replica.ID() != i.sponsor {
		return errs.Also(errors.New("the inviting device has got new keys since it showed the code: invite again"), errs.ErrExpired)
	}
	return nil
}

// tellOthers gets a pairing to the other devices, or to their mailboxes, since the process may end as soon as Wait returns.
func tellOthers(ctx context.Context, d *driver.Driver, frontier []format.Ref) {
	ctx, cancel := context.WithTimeout(ctx, tellWait)
	defer cancel()
	told := func(c *core.Core) bool {
		return !slices.ContainsFunc(c.Replica.Peers.All(), func(p *replica.Peer) bool { return !c.Replica.Newcomers.Reached(p.ID, frontier) })
	}
	// The pairing stands either way.
	_ = d.Do(func(c *core.Core) error {
		if !told(c) {
			c.Scheduler.Refresh(true)
		}
		return nil
	})
	_ = d.Await(ctx, func(c *core.Core) bool { return told(c) || c.Scheduler.Idle() })
}

// AnswerTo makes the invitation answer to a code that another device has shown, as an onlooker could. It is for tests.
func (i *Invitation) AnswerTo(text string) error {
	seen, err := pairing.ParseCode(text)
	if err != nil {
		return err
	}
	d := i.device
	return d.View(func(c *core.Core) error {
		seen.Seed = i.code.Seed
		i.code, i.paths = seen, seen.Paths(c.Replica.Places.AllServers(), pairingDepth)
		d.Steer()
		return nil
	})
}
