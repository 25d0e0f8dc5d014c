package daemon

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/bell"
	"keystead.example/keystead/internal/host/sleep"
)

// idleCheck bounds how long keys stay in memory after the machine wakes from a
// sleep that outlasted the auto-lock time. Timers do not run during sleep.
const idleCheck = 30 * time.Second

// lockGrace bounds how long the lock command waits for calls that are using the keys. One may be waiting for its input.
const lockGrace = 3 * time.Second

// maxFilling is how long filling alone can put off auto-lock: a working day. A page that reloads itself looks the same as its owner.
const maxFilling = 8 * time.Hour

// keyring decides who may read the vault, and keeps it locked when nobody may.
//
// The unlock command opens the vault to every session. A session that brings
// the passphrase gets a lease, which opens it to that session alone. See [hold].
type keyring struct {
	vault    *keystead.Vault
	log      *slog.Logger
	resident bool
	turned   bell.Bell // rings when the vault is opened or closed to all

	// change is held from unlocking the vault until the reason is recorded, and
	// while locking it. Hashing a passphrase is slow, so mu is not.
	change sync.Mutex

	mu        sync.Mutex
	holds     map[*hold]bool
	shared    bool
	idleLimit time.Duration // zero: never lock
	lastUse   time.Time
	lastCall  time.Time // lastUse, but for filling
	era       string    // new at the start, and at each lock
	timer     *time.Timer
	retired   bool
}

// unlock checks the passphrase, and runs record under mu if it is right.
func (k *keyring) unlock(ctx context.Context, passphrase []byte, record func()) error {
	defer clear(passphrase)
	k.change.Lock()
	defer k.change.Unlock()
	if ctx.Err() != nil { // a hash now would only delay the closing, and be needed again after it
		return errAgain
	}
	if err := k.vault.Unlock(passphrase); err != nil {
		k.trim()
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	record()
	return nil
}

// settle runs record under mu, and locks the vault if nobody may read it any more.
// It reports whether it did.
func (k *keyring) settle(record func()) bool {
	k.change.Lock()
	defer k.change.Unlock()
	k.mu.Lock()
	record()
	lock := !k.shared && len(k.holds) == 0 && !k.retired
	k.mu.Unlock()
	if lock {
		k.vault.Lock()
		k.trim()
	}
	return lock
}

// share opens the vault to every session until it has gone unused for idleLimit.
func (k *keyring) share(ctx context.Context, passphrase []byte, idleLimit time.Duration) error {
	err := k.unlock(ctx, passphrase, func() {
		k.shared, k.idleLimit, k.lastUse, k.lastCall = true, idleLimit, time.Now(), time.Now()
		k.arm()
	})
	if err == nil {
		// The first lookup merges the records and indexes their sites. Here it is lost beside the passphrase's hash.
		_, _ = k.vault.Logins("localhost")
		k.turned.Ring()
		k.log.Info("unlocked")
		k.trim()
	}
	return err
}

// lock refuses new calls at once, whoever has given the passphrase, and returns when the keys have gone.
// Calls that are under way get a moment to finish.
func (k *keyring) lock() {
	var running []*hold
	k.settle(func() {
		k.shared, k.era = false, rand.Text()
		for h := range k.holds {
			if h.leased = false; h.running {
				running = append(running, h)
			} else {
				k.takeBack(h)
			}
		}
		k.turned.Ring()
		k.arm()
	})
	for end := time.Now().Add(lockGrace); k.hasAny(running) && time.Now().Before(end); {
		time.Sleep(5 * time.Millisecond)
	}
	k.settle(func() {
		for _, h := range running {
			if k.holds[h] {
				k.takeBack(h)
			}
		}
	})
	k.log.Info("locked")
}

func (k *keyring) hasAny(holds []*hold) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.ContainsFunc(holds, func(h *hold) bool { return k.holds[h] })
}

// retire stops the timer and leaves the last locking to Close.
func (k *keyring) retire() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.shared, k.retired = false, true
	k.arm()
}

// arm sets or clears the auto-lock timer. The caller holds mu.
func (k *keyring) arm() {
	if k.timer != nil {
		k.timer.Stop()
	}
	var waits []time.Duration
	if k.shared && k.idleLimit > 0 {
		waits = append(waits, k.idleLimit-sleep.Since(k.lastUse))
	}
	for h := range k.holds {
		if left, limited := h.left(); limited {
			waits = append(waits, left)
		}
	}
	if waits != nil && !k.retired {
		k.timer = time.AfterFunc(min(slices.Min(waits), idleCheck), k.autoLock)
	}
}

func (k *keyring) autoLock() {
	k.settle(func() {
		for h := range k.holds {
			if h.overdue() {
				k.takeBack(h)
			}
		}
		if k.shared && !k.openToAll() {
			k.shared, k.era = false, rand.Text()
			k.turned.Ring()
			k.log.Info("locked after going unused", "for", k.idleLimit)
		}
		k.arm()
	})
}

func (k *keyring) filled() {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.openToAll() && sleep.Since(k.lastCall) < maxFilling {
		k.lastUse = time.Now()
	}
}

func (k *keyring) openToAll() bool {
	return k.shared && (k.idleLimit == 0 || sleep.Since(k.lastUse) < k.idleLimit)
}

// locked reports whether a session without a lease would be refused.
func (k *keyring) locked() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !k.openToAll()
}
