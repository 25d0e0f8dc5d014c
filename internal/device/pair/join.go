package pair

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/device/rounds"
	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/removal"
	"keystead.example/keystead/internal/vault/replica"
)

// sponsorSilence is how long a newcomer waits without any word from its sponsor.
const sponsorSilence = 30 * time.Second

// Request says how to join. The library's Setup explains Name, Passphrase, DropRemovals and Admitted.
type Request struct {
	Code         *pairing.Code
	Servers      *serverlist.List // may be nil
	Name         string
	Passphrase   []byte
	DropRemovals bool
	Admitted     func() error // may be nil
	Progress     func(Progress)
	// Leaves is the vault from which the device follows a move, or nil.
	Leaves *format.Hash
	// Reason is as for Invite.
	Reason func(error) string
	// Owner is the library's Vault, which is given to labhook's OnJoin.
	Owner any
}

// Progress reports on a Join. The library's JoinProgress explains it.
type Progress struct {
	Check   string
	Missing int
	Brought *wording.HandOver
}

// Join gives a new driver the vault of the device that showed the code.
func Join(ctx context.Context, d *driver.Driver, r Request) error {
	j := &joining{Request: r, device: d, parts: make(chan *pairing.Part, pairing.MaxParts)}
	defer j.close()
	return j.run(ctx)
}

type joining struct {
	Request
	device *driver.Driver
	links  driver.Links // those of the pairing, while they are open
	parts  chan *pairing.Part

	earlier      *core.Core
	earlierStore storage.Store
}

func (j *joining) hangUp() {
	if j.links != nil {
		j.links.Abort()
		j.links = nil
	}
}

func (j *joining) close() {
	j.hangUp()
	if j.earlierStore != nil {
		_ = j.earlierStore.Close()
	}
}

func (j *joining) run(ctx context.Context) error {
	d := j.device
	if err := j.openEarlier(j.Passphrase); err != nil {
		return err
	}
	fresh, wrapping, err := d.StartDevice(j.Name, j.Passphrase)
	if err != nil {
		return err
	}
	state := Progress{Check: pairing.Check(fresh.Identity)}
	j.Progress(state)
	reply, err := j.ask(ctx, j.request(fresh), wrapping)
	if err != nil {
		return err
	}
	err = d.Install(func(disk storage.Store) (*core.Core, error) {
		c, err := core.Join(d.Config(disk), fresh, wrapping(), j.Code.Vault, reply.Welcome)
		if err != nil {
			return nil, err
		}
		if !j.Code.MadeBy(reply.Seed, c.Replica.Vault(), c.Replica.Roster().Get(c.Replica.ID()).Admission.Author) {
			return nil, errors.New("the answer did not come from the device that showed the code: someone else has seen it")
		}
		if j.Admitted != nil {
			if err := j.Admitted(); err != nil {
				return nil, err
			}
		}
		if reply.Short {
			c.Replica.Rollback.ReportShort(findings.PairedShort)
		}
		if j.earlier != nil {
			c.Replica.Findings.InheritNotices(j.earlier.Replica.Findings.Newest())
			c.Replica.Strangers.InheritDoubts(j.earlier.Replica.Strangers.Doubted())
			err = c.Replica.Rejoiner.Inherit(j.earlier.Replica.Rejoiner, disk.Commit)
		}
		return c, err
	}, j.setEarlierAside)
	if err != nil {
		return err
	}
	if hook := labhook.From(ctx).OnJoin; hook != nil {
		hook(j.Owner)
	}
	j.connect(ctx, reply.Follows, &state)
	if err := j.fetch(ctx, &state); errors.Is(err, replica.ErrNotPaired) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w (syncing will complete it): %w", replica.ErrJoining, err)
	}
	if j.earlier != nil {
		// The sponsor waits for the edits, and this process may end as soon as Join returns.
		state.Brought = awaitHandOver(ctx, d, fresh.Identity.ID(), func(c *core.Core) bool { return c.Replica.Newcomers.SponsorHoldsHandOver() })
		j.Progress(state)
	}
	rounds.AwaitSlots(ctx, d)
	return nil
}

var (
	errSponsorLeft      = errors.New("the inviting device stopped before it had sent the whole vault")
	errSponsorWithholds = errors.New("the inviting device answers, but does not send all of the vault")
)

// fetch waits until the newcomer has all that it can get. A pause does not show that the sponsor has gone,
// so it is asked again in a round of its own, for as long as those bring anything.
func (j *joining) fetch(ctx context.Context, state *Progress) error {
	for before := -1; ; before = state.Missing {
		if err := j.awaitPause(ctx, state); !errors.Is(err, errSponsorLeft) && !errors.Is(err, errSponsorWithholds) || state.Missing == before {
			return err
		}
		if err := j.device.Do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil }); err != nil {
			return err
		}
	}
}

// awaitPause waits until nothing more is on its way, and fails if the sponsor has more.
func (j *joining) awaitPause(ctx context.Context, state *Progress) error {
	for done := false; !done; j.Progress(*state) {
		var fault error
		err := j.device.Await(ctx, func(c *core.Core) bool {
			done, fault = c.Joined(), j.device.LastFault()
			if !c.Replica.Roster().Get(c.Replica.ID()).Paired() {
				fault = replica.ErrNotPaired
			} else if done && fault == nil && c.Replica.Newcomers.AwaitsSponsor() {
				if fault = errSponsorLeft; c.Scheduler.Answered(c.Replica.Self().Admission.Author) {
					fault = errSponsorWithholds
				}
			}
			missing := c.Replica.Newcomers.Missing()
			if done && missing > 0 {
				missing = c.Status().MissingChunks // It asks for some that nothing waits for.
			}
			changed := state.Missing != missing
			state.Missing = missing
			return done || changed || fault != nil
		})
		if err = cmp.Or(err, fault); err != nil {
			return err
		}
	}
	return nil
}

func (j *joining) openEarlier(passphrase []byte) (err error) {
	d := j.device
	if !d.Folder().HasVault() {
		return nil
	}
	d.ForgoKeystore() // What the folder holds must outlast the loss of its keystore.
	if j.earlierStore, j.earlier, err = d.ReadFolder(); err != nil {
		return err
	}
	if j.earlier.Replica.Vault().Hint() != j.Code.Vault {
		return errs.ErrVaultExists
	}
	if len(j.earlier.Replica.Keys.WrappedAuthor().Sealed) == 0 {
		return keys.ErrLost
	}
	author, err := driver.Unwrap(j.earlier.Replica.Keys.WrappedAuthor(), passphrase)
	if err != nil {
		return err
	}
	if j.earlier.Replica.Unlock(author); j.Servers == nil && !d.Options().Network.NoServers {
		j.Servers = j.earlier.Replica.Places.AllServers()
	}
	return j.earlier.Replica.Rejoiner.CanBequeath()
}

func (j *joining) setEarlierAside() error {
	if j.earlierStore == nil {
		return nil
	}
	if j.earlier.Replica.Joining() {
		return j.earlierStore.Vacate() // The store that it took over is still beside it.
	}
	return j.earlierStore.SetAside(j.device.Options().Now())
}

func (j *joining) request(d *crypt.Device) *pairing.Message {
	m := &pairing.Message{Device: d.Identity, Consent: d.Consent(j.Code.Vault, j.Code.Token()), Leaves: j.Leaves}
	if j.earlier != nil {
		m.Returning, m.Verdicts, m.DropRemovals = true, j.earlier.Replica.Removals.Verdicts(), j.DropRemovals
	}
	return m
}

// ask repeats the request on every path until the sponsor has decided. The passphrase is hashed while they
// are dialled, and before any request leaves: a phone that lacks the memory for it must not be admitted first.
func (j *joining) ask(ctx context.Context, m *pairing.Message, wrapping func() crypt.Wrapped) (*pairing.Message, error) {
	id := m.Device.ID()
	var far atomic.Bool
	var up sync.Map
	var manager driver.Links
	send := func(path wire.Path) {
		wrapping()
		request := *m
		request.Far = far.Load()
		manager.Send(path, j.Code.Seal(rand.Reader, &request))
	}
	replies, done := make(chan *pairing.Message), make(chan struct{})
	config := j.device.PathsConfig(func(e paths.Event) {
		switch m := j.Code.Open(e.Message); {
		case e.Up:
			if up.Store(e.Path, nil); e.Path.Role == wire.Direct {
				send(e.Path)
			}
		case e.Down:
			up.Delete(e.Path)
		case m == nil:
			rejectPairing(j.device, e)
		case m.To == nil || *m.To != id:
		case m.Part != nil:
			select {
			case j.parts <- m.Part:
			default: // There is room for all, so this is a repeat.
			}
		default:
			select {
			case replies <- m:
			case <-done:
			}
		}
	})
	config.Opening = func(path wire.Path, roundTrip time.Duration, _ bool) {
		// A head start keeps these links open beside the device's own, and two cannot listen on one port.
		if roundTrip >= farTrip && config.Listen == "" {
			far.Store(true)
		}
		send(path)
	}
	config.NoPunching = true
	manager = j.device.OpenLinks(config)
	j.links = manager
	defer close(done)
	var widen <-chan time.Time
	if !j.device.Options().Network.NoServers {
		manager.Want(j.Code.NewcomerPaths(j.Servers, pairingDepth))
		widen = time.After(widenAfter)
	}
	manager.Meet(j.Code.Direct())
	wrapping()

	// The sponsor may connect a moment later than we do, so the first repeats come quickly.
	gap := requestEvery / 32
	expiry, silence, again := time.NewTimer(codeLifetime), time.NewTimer(sponsorSilence), time.NewTimer(gap)
	for {
		select {
		case m := <-replies:
			if m.Outdated {
				return nil, errOutdatedSponsor
			}
			if m.Welcome != nil {
				return m, nil
			}
			if m.Refusal != "" {
				return nil, j.refusal(m)
			}
			silence.Reset(sponsorSilence)
			gap, widen = requestEvery, nil
		case <-widen:
			manager.Want(j.Code.NewcomerPaths(j.Servers, widePairingDepth))
		case <-again.C:
			for path := range up.Range {
				if path, ok := path.(wire.Path); ok {
					send(path)
				}
			}
			gap = min(2*gap, requestEvery)
			again.Reset(gap)
		case <-expiry.C:
			return nil, errs.ErrExpired
		case <-silence.C:
			return nil, withUnreached(errNoSponsor, manager.Info())
		case <-ctx.Done():
			return nil, withUnreached(ctx.Err(), manager.Info())
		}
	}
}

// withUnreached adds to the end of a wait the servers that failed, and why. Doctor cannot say, since it needs a vault.
func withUnreached(err error, all []paths.Info) error {
	const most = 4
	var failed []string
	summary := "reached no server"
	for _, p := range all {
		switch {
		case p.Path.Role == wire.Direct: // Most of a code's addresses are of other networks.
		case p.Up:
			summary = "could not reach some servers"
		default:
			failed = append(failed, fmt.Sprintf("%s %s (%v)", p.Path.Role, p.Addr, cmp.Or(p.Err, errors.New("no answer yet"))))
		}
	}
	if failed = slices.Compact(failed); len(failed) > most {
		failed = append(failed[:most], fmt.Sprint(len(failed)-most, " more"))
	}
	if failed == nil || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("%w; this device %s: %s", err, summary, strings.Join(failed, ", "))
}

var errOutdatedSponsor = errors.New("the inviting device runs an earlier release: upgrade Keystead there, and invite again")

var errNoSponsor = errs.Also(errors.New("no answer from the inviting device: it must still be waiting with this code, "+
	"and share a server or a local network with this one"), errs.ErrNoAnswer)

// refusal turns a sponsor's refusal into the error that the sponsor had, if a newcomer can act on that.
func (j *joining) refusal(m *pairing.Message) error {
	err := fmt.Errorf("the inviting device refused: %.200q", m.Refusal)
	for _, kind := range []error{errs.ErrDeclined, errs.ErrExpired, removal.ErrNameTaken, errs.ErrDropsRemoval, errs.ErrVaultExists} {
		if m.Reason == j.Reason(kind) {
			return errs.Also(err, kind)
		}
	}
	return err
}
