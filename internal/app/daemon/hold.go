package daemon

import (
	"context"
	"sync"
	"time"

	"keystead.example/keystead/internal/host/sleep"
)

// leastPatience keeps a very short auto-lock time from failing a command between two of its own steps.
const leastPatience = 10 * time.Second

// A hold is one session's claim on the keys: for one call, or by its passphrase for all that it makes.
// The lock command revokes it, and so does a wait as long as the auto-lock time, since the person may have left.
type hold struct {
	revoked context.Context
	revoke  context.CancelFunc

	// Guarded by the keyring's mu.
	leased    bool
	running   bool
	idleLimit time.Duration // zero: it may wait for good
	waitsFrom time.Time     // zero while the host is at work for it
}

// left is how much longer the hold may wait, if there is a limit.
func (h *hold) left() (_ time.Duration, limited bool) {
	if h.idleLimit == 0 || h.waitsFrom.IsZero() {
		return 0, false
	}
	return max(h.idleLimit, leastPatience) - sleep.Since(h.waitsFrom), true
}

func (h *hold) overdue() bool {
	left, limited := h.left()
	return limited && left <= 0
}

// newHold is called under mu.
func (k *keyring) newHold(idleLimit time.Duration) *hold {
	h := &hold{idleLimit: idleLimit, waitsFrom: time.Now()}
	h.revoked, h.revoke = context.WithCancel(context.Background())
	k.holds[h] = true
	return h
}

// takeBack is called under mu.
func (k *keyring) takeBack(h *hold) {
	delete(k.holds, h)
	h.revoke()
}

// lease opens the vault to the one session that has given the passphrase.
func (k *keyring) lease(ctx context.Context, passphrase []byte, idleLimit time.Duration) (h *hold, err error) {
	err = k.unlock(ctx, passphrase, func() {
		h = k.newHold(idleLimit)
		h.leased = true
		k.arm()
	})
	return h, err
}

// use returns the hold under which a call may use the keys, or nil. It takes the session's last, if there was one.
// Done ends the use, and may be called again. Only its start and its end put off auto-lock, and those of a peek do not.
func (k *keyring) use(h *hold, peek bool) (_ *hold, done func()) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.holds[h] || h.overdue() {
		if !k.openToAll() {
			return nil, nil
		}
		h = k.newHold(k.idleLimit)
	}
	used := func() {
		if !peek && k.openToAll() {
			k.lastUse, k.lastCall = time.Now(), time.Now()
		}
	}
	h.running, h.waitsFrom = true, time.Time{}
	used()
	return h, sync.OnceFunc(func() {
		k.mu.Lock()
		if h.running, h.waitsFrom = false, time.Now(); h.leased {
			k.arm()
		} else {
			delete(k.holds, h)
		}
		used()
		closed := !k.shared
		k.mu.Unlock()
		if closed {
			k.settle(func() {})
		}
	})
}

// await runs wait, in which a call depends on its client or on a person. It reports whether the hold has outlasted that.
func (k *keyring) await(h *hold, wait func()) bool {
	k.mu.Lock()
	before := h.waitsFrom // set if this wait is part of a longer one
	if !h.overdue() {
		h.waitsFrom = time.Now()
	}
	k.arm()
	k.mu.Unlock()

	wait()

	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.holds[h] || h.overdue() { // after a sleep, the timer has yet to fire
		return false
	}
	if h.waitsFrom = time.Now(); before.IsZero() {
		h.waitsFrom = before
	}
	return true
}

// release ends the hold of a session that has left.
func (k *keyring) release(h *hold) { k.settle(func() { delete(k.holds, h) }) }
