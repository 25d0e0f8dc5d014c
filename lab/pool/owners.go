package pool

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/sync/core"
)

const (
	promised = 30 * time.Second
	// An edit that is late is waited for this long in all, to see how late.
	lostAfter = 4 * promised
)

var passphrase = []byte("a passphrase for the lab")

// owner edits one vault on its devices: all online, or if apart one at a time.
type owner struct {
	*run
	name    string
	apart   bool
	devices [3]device
	saved   []string // each edit is a record, whose path is also its password
	log     *os.File
}

type device struct {
	*keystead.Vault // nil while it is off
	options         keystead.Options
	hooks           *labhook.Hooks
}

type owners []*owner

func (d *device) with(ctx context.Context) context.Context {
	d.hooks = &labhook.Hooks{CheapKDF: true, NoSync: true, LocalAddrs: labhook.Stationary}
	return labhook.With(ctx, d.hooks)
}

func (r *run) pair(ctx context.Context) (all owners, err error) {
	var pairing errgroup.Group
	pairing.SetLimit(16)
	list := r.editions.latest().Marshal()
	for i := range r.Vaults {
		o := &owner{run: r, name: fmt.Sprint("vault", i), apart: i%2 == 1}
		all = append(all, o)
		pairing.Go(func() error { return o.pair(ctx, list, i%8 >= 6) })
	}
	return all, pairing.Wait()
}

func (o *owner) pair(ctx context.Context, list []byte, tcpOnly bool) (err error) {
	dir := filepath.Join(o.Dir, o.name)
	if o.log, err = os.Create(dir + ".log"); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	for i := range o.devices {
		d, setup := &o.devices[i], keystead.Setup{Name: fmt.Sprint("device", i), Passphrase: passphrase}
		d.options = keystead.Options{
			Dir: filepath.Join(dir, setup.Name), StateDir: filepath.Join(dir, setup.Name+"-state"), Now: o.calendar.now,
			Logger:  slog.New(slog.NewTextHandler(o.log, &slog.HandlerOptions{Level: slog.LevelDebug})).With("device", i),
			Network: keystead.Network{NoDiscovery: true, NoPunching: true, Proxy: "none", TCPOnly: tcpOnly},
		}
		if i == 0 {
			setup.Servers = list
			d.Vault, _, err = keystead.Create(d.with(ctx), d.options, setup)
		} else {
			err = d.join(ctx, o.devices[0].Vault, setup)
		}
		if err != nil {
			return fmt.Errorf("pairing %s: %w", o.name, err)
		}
		d.Connect()
	}
	for _, d := range o.devices {
		err = errors.Join(err, d.Sync(ctx))
	}
	return err
}

func (d *device) join(ctx context.Context, sponsor *keystead.Vault, setup keystead.Setup) error {
	invitation, err := sponsor.Invite()
	if err != nil {
		return err
	}
	defer invitation.Close()
	admitted := make(chan error, 1)
	go func() {
		_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
		admitted <- err
	}()
	if d.Vault, err = keystead.Join(d.with(ctx), d.options, setup, invitation.Code, nil); err != nil {
		return err
	}
	return <-admitted
}

// edit goes on until editing ends, and then has every device show every edit.
func (all owners) edit(ctx, editing context.Context) {
	var running sync.WaitGroup
	for _, o := range all {
		running.Go(func() {
			live := o.together
			if o.apart {
				live = o.inTurns
			}
			if err := errors.Join(live(ctx, editing), o.checkAll(ctx)); err != nil && ctx.Err() == nil {
				o.violated("%s: %v", o.name, err)
			}
		})
	}
	running.Wait()
}

func (o *owner) rest(editing context.Context, most time.Duration) bool {
	return sleep(editing, mathrand.N(most))
}

func (o *owner) together(ctx, editing context.Context) error {
	for turn := 0; o.rest(editing, o.Day/6); turn++ {
		if err := o.save(turn % len(o.devices)); err != nil {
			return err
		}
		if !o.arrive(ctx, "an edit is on the devices that are online", o.saved[len(o.saved)-1:], 0, 1, 2) {
			break
		}
		o.noteProofs()
	}
	return nil
}

// inTurns has each device start, catch up, save an edit, sync once and stop.
func (o *owner) inTurns(ctx, editing context.Context) error {
	o.close()
	for turn := 0; o.rest(editing, o.Day/2); turn++ {
		i := turn % len(o.devices)
		if err := o.open(ctx, i); err != nil {
			return err
		}
		if !o.arrive(ctx, "a device that starts has the edits of those that are off", o.saved[max(len(o.saved)-len(o.devices), 0):], i) {
			break
		}
		if err := o.save(i); err != nil {
			return err
		}
		syncing, cancel := context.WithTimeout(ctx, promised)
		began := time.Now()
		err := o.devices[i].Sync(syncing)
		o.devices[i].options.Logger.Info("the lab's sync has ended", "took", time.Since(began), "error", err)
		cancel()
		o.measured(o.judgeSync(o.name, began, err), time.Since(began))
		o.close()
	}
	return nil
}

func (o *owner) open(ctx context.Context, i int) (err error) {
	d := &o.devices[i]
	if d.Vault != nil {
		return nil
	}
	if d.Vault, err = keystead.Open(d.with(ctx), d.options); err != nil {
		return err
	}
	d.options.Logger.Info("the lab has started it")
	d.Connect()
	return d.Unlock(passphrase)
}

func (o *owner) save(i int) error {
	path := rand.Text()
	_, err := o.devices[i].Put(keystead.Change{Path: path, Set: map[string]string{"password": path}})
	o.saved = append(o.saved, path)
	o.devices[i].options.Logger.Info("the lab has saved an edit")
	return err
}

// arrive waits until some devices show some edits, and reports whether they came at all.
func (o *owner) arrive(ctx context.Context, what string, paths []string, devices ...int) bool {
	lacks := func(i int) bool {
		return slices.ContainsFunc(paths, func(path string) bool {
			record, _ := o.devices[i].Get(path)
			return record.Fields["password"] != path
		})
	}
	began := time.Now()
	came := await(ctx, lostAfter, func() bool {
		devices = slices.DeleteFunc(devices, func(i int) bool { return !lacks(i) })
		return len(devices) == 0
	})
	took := time.Since(began)
	switch o.measured(what, took); {
	case ctx.Err() != nil:
	case !came:
		o.violated("%s: after %v it is not so of devices %v that %s", o.name, lostAfter, devices, what)
	case took > promised:
		o.violated("%s: it took %.1f s until %s", o.name, took.Seconds(), what)
	}
	return came
}

func (o *owner) checkAll(ctx context.Context) error {
	for i := range o.devices {
		if err := o.open(ctx, i); err != nil {
			return err
		}
	}
	o.arrive(ctx, "every device has every edit, at the end", o.saved, 0, 1, 2)
	return nil
}

func (o *owner) noteProofs() {
	for _, d := range o.devices {
		if d.Vault != nil {
			_ = d.hooks.Inside.View(func(c any) error { // It is open.
				for _, f := range c.(*core.Core).Replica.Places.Convictions() {
					o.proofs.Store(f.Server, true)
				}
				return nil
			})
		}
	}
}

func (o *owner) close() {
	o.noteProofs()
	for i := range o.devices {
		if d := &o.devices[i]; d.Vault != nil {
			if err := d.Close(); err != nil {
				o.violated("%s: %v", o.name, err)
			}
			d.Vault = nil
		}
	}
}

func (all owners) close() {
	for _, o := range all {
		o.close()
		_ = o.log.Close() // Nothing is buffered.
	}
}
