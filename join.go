package keystead

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/paths"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/pairing"
)

// sponsorSilence is how long a newcomer waits without any word from its sponsor.
const sponsorSilence = 30 * time.Second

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
		return nil, kindError{err, ErrInvalid}
	}
	var list *serverlist.List
	if s.Servers != nil && !o.Network.NoServers {
		if list, err = serverlist.Parse(s.Servers); err != nil {
			return nil, err
		}
	}
	if progress == nil {
		progress = func(JoinProgress) {}
	}
	v, err := start(ctx, o, true, func(v *Vault) error {
		j := &joining{vault: v, code: c, list: list, progress: progress}
		defer j.close()
		return j.run(ctx, s)
	})
	if errors.Is(err, errVaultExists) {
		return followMove(ctx, o, s, code, c.Vault, progress)
	}
	return v, err
}

type joining struct {
	vault    *Vault
	code     *pairing.Code
	list     *serverlist.List
	progress func(JoinProgress)

	earlier      *core.Core
	earlierStore *store.Store
}

func (j *joining) close() {
	if j.earlierStore != nil {
		_ = j.earlierStore.Close()
	}
}

func (j *joining) run(ctx context.Context, s Setup) error {
	v := j.vault
	if err := j.openEarlier(s.Passphrase); err != nil {
		return err
	}
	d, wrapping, err := v.startDevice(s.Name, s.Passphrase)
	if err != nil {
		return err
	}
	state := JoinProgress{Check: pairing.Check(d.Identity)}
	j.progress(state)
	reply, err := j.ask(ctx, j.request(d, s), wrapping)
	if err != nil {
		return err
	}
	err = v.install(func(disk *store.Store) (*core.Core, error) {
		c, err := core.Join(v.config(disk), d, wrapping(), j.code.Vault, reply.Welcome)
		if err != nil {
			return nil, err
		}
		if !j.code.MadeBy(reply.Seed, c.Replica.Vault(), c.Replica.Roster().Get(c.Replica.ID()).Admission.Author) {
			return nil, errors.New("the answer did not come from the device that showed the code: someone else has seen it")
		}
		if j.earlier != nil {
			err = c.Replica.Inherit(j.earlier.Replica, disk.Commit)
		}
		return c, err
	}, j.setEarlierAside)
	if err != nil {
		return err
	}
	if v.hooks.OnJoin != nil {
		v.hooks.OnJoin(v)
	}
	v.Connect()
	if err := j.fetch(ctx, &state); errors.Is(err, ErrNotPaired) {
		return err
	} else if err != nil {
		return fmt.Errorf("%w (syncing will complete it): %w", ErrJoining, err)
	}
	if j.earlier != nil {
		// The sponsor waits for the edits, and this process may end as soon as Join returns.
		state.Brought = v.awaitHandOver(ctx, d.Identity.ID(), func(c *core.Core) bool {
			return c.Replica.Contact.Reached(c.Replica.Self().Admission.Author, c.Replica.Graph().Tips(c.Replica.ID()))
		})
		j.progress(state)
	}
	v.awaitSlots(ctx)
	return nil
}

var (
	errSponsorLeft      = errors.New("the inviting device stopped before it had sent the whole vault")
	errSponsorWithholds = errors.New("the inviting device answers, but does not send all of the vault")
)

// fetch waits until the newcomer has all that it can get. A pause does not show that the sponsor has gone,
// so it is asked again in a round of its own, for as long as those bring anything.
func (j *joining) fetch(ctx context.Context, state *JoinProgress) error {
	for before := -1; ; before = state.Missing {
		if err := j.awaitPause(ctx, state); !errors.Is(err, errSponsorLeft) && !errors.Is(err, errSponsorWithholds) || state.Missing == before {
			return err
		}
		if err := j.vault.do(func(c *core.Core) error { c.Scheduler.Refresh(true); return nil }); err != nil {
			return err
		}
	}
}

// awaitPause waits until nothing more is on its way, and fails if the sponsor has more.
func (j *joining) awaitPause(ctx context.Context, state *JoinProgress) error {
	for done := false; !done; j.progress(*state) {
		var fault error
		err := j.vault.await(ctx, func(c *core.Core) bool {
			done, fault = c.Joined(), j.vault.fault
			if !c.Replica.Roster().Get(c.Replica.ID()).Paired() {
				fault = ErrNotPaired
			} else if done && fault == nil && c.Replica.Contact.AwaitsSponsor() {
				if fault = errSponsorLeft; c.Scheduler.Answered(c.Replica.Self().Admission.Author) {
					fault = errSponsorWithholds
				}
			}
			missing := c.Replica.Contact.Missing()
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
	v := j.vault
	if !v.folder.HasVault() {
		return nil
	}
	v.guard.Optional = true // What the folder holds must outlast the loss of its keystore.
	if j.earlierStore, err = v.folder.Open(); err != nil {
		return err
	}
	if j.earlier, err = core.Open(v.config(j.earlierStore)); err != nil {
		return err
	}
	if j.earlier.Replica.Vault().Hint() != j.code.Vault {
		return errVaultExists
	}
	author, err := unwrap(j.earlier.Replica.Wrapped(), passphrase)
	if err != nil {
		return err
	}
	if j.earlier.Replica.Unlock(author); j.list == nil && !v.options.Network.NoServers {
		j.list = j.earlier.Replica.Editions.Servers()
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
	return j.earlierStore.SetAside(j.vault.options.Now())
}

func (j *joining) request(d *crypt.Device, s Setup) *pairing.Message {
	m := &pairing.Message{Device: d.Identity, Consent: d.Consent(j.code.Vault, j.code.Token())}
	if j.earlier != nil {
		m.Returning, m.Verdicts, m.DropRemovals = true, j.earlier.Replica.Removals.Verdicts(), s.DropRemovals
	}
	return m
}

// ask repeats the request on every path until the sponsor has decided. The passphrase is hashed while they
// are dialled, and before any request leaves: a phone that lacks the memory for it must not be admitted first.
func (j *joining) ask(ctx context.Context, m *pairing.Message, wrapping func() crypt.Wrapped) (*pairing.Message, error) {
	id, request := m.Device.ID(), j.code.Seal(rand.Reader, m)
	var up sync.Map
	var manager *paths.Manager
	send := func(path wire.Path) { wrapping(); manager.Send(path, request) }
	replies, done := make(chan *pairing.Message), make(chan struct{})
	config := j.vault.pathsConfig(func(e paths.Event) {
		switch m := j.code.Open(e.Message); {
		case e.Up:
			if up.Store(e.Path, nil); e.Path.Role == wire.Direct {
				send(e.Path)
			}
		case e.Down:
			up.Delete(e.Path)
		case m == nil:
			j.vault.mu.Lock()
			defer j.vault.mu.Unlock()
			j.vault.rejectPairing(e)
		case m.To != nil && *m.To == id:
			select {
			case replies <- m:
			case <-done:
			}
		}
	})
	config.Opening = func(path wire.Path, _ time.Duration, _ bool) { send(path) }
	config.NoPunching = true
	manager = paths.New(config)
	defer manager.Abort()
	defer close(done)
	var widen <-chan time.Time
	if !j.vault.options.Network.NoServers {
		manager.Want(j.code.NewcomerPaths(j.list, pairingDepth))
		widen = time.After(widenAfter)
	}
	manager.Meet(j.code.Direct())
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
				return nil, refusal(m)
			}
			silence.Reset(sponsorSilence)
			gap, widen = requestEvery, nil
		case <-widen:
			manager.Want(j.code.NewcomerPaths(j.list, widePairingDepth))
		case <-again.C:
			for path := range up.Range {
				if path, ok := path.(wire.Path); ok {
					send(path)
				}
			}
			gap = min(2*gap, requestEvery)
			again.Reset(gap)
		case <-expiry.C:
			return nil, ErrExpired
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

var errNoSponsor = kindError{errors.New("no answer from the inviting device: it must still be waiting with this code, " +
	"and share a server or a local network with this one"), ErrNoAnswer}

// refusal turns a sponsor's refusal into the error that the sponsor had, if a newcomer can act on that.
func refusal(m *pairing.Message) error {
	err := fmt.Errorf("the inviting device refused: %.200q", m.Refusal)
	for _, kind := range []error{ErrDeclined, ErrExpired, ErrNameTaken, ErrDropsRemoval} {
		if m.Reason == ErrorCode(kind) {
			return kindError{err, kind}
		}
	}
	return err
}
