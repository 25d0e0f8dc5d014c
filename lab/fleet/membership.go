package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

const (
	// retryAfter is how long an owner waits before trying a failed pairing or removal again.
	retryAfter = 500 * time.Millisecond
	// joinGrace is how long an owner lets a newcomer go on after its sponsor has given up.
	joinGrace = 5 * time.Second
)

// startJoin pairs the device in the background, so that faults can still reach it.
func (d *device) startJoin(ctx context.Context) {
	attempts, stop := context.WithCancel(ctx)
	d.stopJoin, d.joined = stop, make(chan *session, 1)
	go func() {
		defer stop()
		d.joined <- d.join(ctx, attempts)
	}()
}

// finishJoin takes the result of startJoin, which is nil if it was stopped.
func (d *device) finishJoin(s *session) {
	d.stopJoin, d.joined = nil, nil
	if s == nil {
		return
	}
	d.paired = true
	d.adopt(s)
	for _, f := range d.plan.Faults {
		if now := d.log.now(); f.Do == workload.RestoreOldDisk && f.Snapshot <= now && now < f.From {
			d.fail(d.takeCopy(f)) // it had no disk at the planned moment
		}
	}
}

// join tries until the device is paired or attempts ends.
func (d *device) join(ctx, attempts context.Context) *session {
	sponsor := d.local[d.plan.Sponsor]
	sponsor.keepAwake(1)
	defer sponsor.keepAwake(-1)
	full := false
	defer func() {
		// A pairing that was never given a code is judged too, unless the vault had no room for it.
		if d.attempts == 0 && !full {
			d.log.addAt(d.plan.Born, d.node, d.joining())
		}
	}()
	for {
		host := sponsor.running(attempts)
		if host == nil {
			return nil
		}
		s, err := d.tryJoin(ctx, attempts, host)
		if err == nil {
			return s
		}
		if full = host.full(); !d.log.wait(attempts, d.log.now()+retryAfter) {
			return nil
		}
		if s, err := d.open(ctx); err == nil { // it was admitted, and can fetch the rest by itself
			d.log.add(d.node, &record.Joined{Key: s.key()})
			return s
		}
	}
}

func (d *device) joining() *record.Joining {
	return &record.Joining{Sponsor: record.DeviceNode(d.plan.Sponsor)}
}

// full reports whether the vault has as many paired devices as it may. Interrupted pairings leave some that the plan lacks.
func (s *session) full() bool {
	status, _ := s.Status() // fails only once closed
	return len(slices.DeleteFunc(status.Devices, func(d keystead.Device) bool { return d.State != keystead.Paired })) >= format.MaxPaired
}

func (d *device) tryJoin(ctx, attempts context.Context, host *session) (*session, error) {
	release, err := host.unlock()
	if err != nil {
		return nil, err
	}
	invitation, err := host.Invite()
	if err != nil {
		release()
		return nil, err
	}
	// An interrupted attempt may have left a member with this device's name.
	name, joining := deviceName(d.index), d.joining()
	if d.attempts++; d.attempts > 1 || d.past.last > d.plan.Born {
		name = fmt.Sprintf("%s %x", name, d.log.now().Milliseconds())
	} else {
		d.log.addAt(d.plan.Born, d.node, joining) // when it was due
	}
	d.log.add(d.node, joining)
	s := d.newSession(ctx)
	s.hooks.OnJoin = func(v any) {
		s.Vault = v.(*keystead.Vault)
		d.beginWatching(s)
	}
	attempt, giveUp := context.WithCancel(attempts)
	defer giveUp()
	keepSession := context.AfterFunc(attempt, s.cancel)
	sponsor := d.local[d.plan.Sponsor]
	sponsor.keepAwake(1) // An open invitation holds it online, also after the newcomer has gone.
	go func() {
		defer sponsor.keepAwake(-1)
		defer release()
		waiting, stop := context.WithCancel(s.ctx)
		defer stop()
		defer context.AfterFunc(host.ctx, stop)()
		if _, err := invitation.Wait(waiting, func(keystead.Newcomer) bool { return true }); err != nil {
			time.AfterFunc(joinGrace, giveUp)
		}
	}()
	setup := keystead.Setup{Name: name, Passphrase: passphrase, Servers: d.list}
	if _, err := keystead.Join(s.ctx, d.options(), setup, invitation.Code, nil); err != nil {
		return nil, err
	}
	if !keepSession() {
		return nil, errors.Join(s.ctx.Err(), s.Close())
	}
	s.Lock()
	s.connected = true
	d.log.addDurably(d.node, &record.Joined{Key: s.key()})
	return s, nil
}

// keepAwake counts the pairings for which the owner holds this device online.
func (d *device) keepAwake(n int32) {
	d.sponsoring.Add(n)
	select {
	case d.poke <- struct{}{}:
	default:
	}
}

// removeOthers makes the device's removals, each as soon as the device runs and knows its target.
func (d *device) removeOthers(ctx context.Context) {
	for _, r := range d.plan.Removals[min(d.past.removed, len(d.plan.Removals)):] {
		for at := r.At; at <= d.Duration.D() && d.log.wait(ctx, at); at = d.log.now() + retryAfter {
			s := d.running(ctx)
			if s == nil {
				return
			}
			if err := d.remove(s, deviceName(r.Target)); err == nil || errors.Is(err, keystead.ErrNotPaired) {
				break
			}
		}
	}
}

func (d *device) remove(s *session, name string) error {
	release, err := s.unlock()
	if err != nil {
		return err
	}
	defer release()
	status, err := s.Status()
	if err != nil {
		return err
	}
	err = keystead.ErrNotFound
	for _, target := range status.Devices {
		if first, _, _ := strings.Cut(target.Name, " "); first != name || target.State == keystead.Removed {
			continue
		}
		if err = s.RemoveDevice(target.ID); err != nil {
			return err
		}
		d.log.addDurably(d.node, &record.Removal{Target: short(target.ID)})
	}
	return err
}

// unlockToSettle has the owner unlock the device once the run settles, if the
// vault's members have changed: only an unlocked device can grant a newcomer keys.
func (d *device) unlockToSettle(ctx context.Context) {
	if !d.log.wait(ctx, d.Duration.D()) {
		return
	}
	if s := d.running(ctx); s != nil {
		_, _ = s.unlock() // for good; reading the final contents reports a failure
	}
}
