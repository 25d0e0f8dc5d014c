package daemon

import (
	"errors"
	"io"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/testrun"
)

// endings are the two ways in which every hold must end. Each takes a host whose session is waiting.
var endings = map[string]func(*testing.T, Config, *host){
	"lock": func(t *testing.T, cfg Config, _ *host) {
		_, err := Lock.Call(t.Context(), newClient(t, cfg, Brief, ""), ops.None{})
		check(t, err, nil)
	},
	"auto-lock": func(_ *testing.T, _ Config, h *host) {
		for !ageWaits(h) {
			time.Sleep(time.Millisecond)
		}
		lapse(h)
	},
}

// ageWaits makes it as if every wait had begun long ago, and reports whether there was one.
func ageWaits(h *host) (found bool) {
	h.keys.mu.Lock()
	defer h.keys.mu.Unlock()
	for hold := range h.keys.holds {
		if !hold.waitsFrom.IsZero() {
			hold.waitsFrom, found = time.Now().Add(-2*time.Hour), true
		}
	}
	return found
}

// eachEnding runs a test for a client that has given the passphrase, and for one of an unlocked daemon.
// End ends the client's hold, and fails unless the keys then go.
func eachEnding(t *testing.T, test func(t *testing.T, c *Client, end func())) {
	testrun.Long(t)
	for name, ending := range endings {
		for access, passphrase := range map[string]string{"leased": "horse", "shared": ""} {
			t.Run(name+"/"+access, func(t *testing.T) {
				t.Parallel()
				cfg := newVault(t)
				cfg.AutoLock = time.Hour
				h := newHost(t, cfg)
				if passphrase == "" {
					check(t, h.keys.share(t.Context(), []byte("horse"), time.Hour), nil)
				}
				test(t, newClient(t, cfg, Brief, passphrase), func() {
					ending(t, cfg, h)
					waitUntilLocked(t, h)
				})
			})
		}
	}
}

func TestALockWithdrawsAnInvitation(t *testing.T) {
	eachEnding(t, func(t *testing.T, c *Client, end func()) {
		_, err := Invite.Stream(t.Context(), c, ops.None{}, ops.Streams{Out: &pager{stalled: end}})
		check(t, err, keystead.ErrLocked)
	})
}

// stalledPipe calls itself, and then ends.
type stalledPipe func()

func (stalled stalledPipe) Read([]byte) (int, error) {
	stalled()
	return 0, io.EOF
}

func TestALockEndsACallThatWaitsForItsInput(t *testing.T) {
	eachEnding(t, func(t *testing.T, c *Client, end func()) {
		_, err := ops.Attach.Stream(t.Context(), c, ops.FileName{Path: "mail", Name: "file"}, ops.Streams{In: stalledPipe(end)})
		check(t, err, keystead.ErrLocked)
	})
}

func TestALockEndsAnExportThatIsNotRead(t *testing.T) {
	eachEnding(t, func(t *testing.T, c *Client, end func()) {
		// Each is a batch of its own, and more than a socket holds.
		for _, path := range []string{"a", "b"} {
			_, err := ops.Import.Call(t.Context(), c, ops.Importing{Entries: []keystead.Entry{
				{Path: path, Files: []keystead.File{{Name: path, Data: make([]byte, 4<<20)}}},
			}})
			check(t, err, nil)
		}
		_, err := Export.Stream(t.Context(), c, false, ops.Streams{Out: &pager{stalled: end}})
		check(t, err, ErrInterrupted)
	})
}

func TestALockEndsAnIdleLeaseAndVoidsItsPassphrase(t *testing.T) {
	for name, ending := range endings {
		t.Run(name, func(t *testing.T) {
			cfg := newVault(t)
			cfg.AutoLock = time.Hour
			h := newHost(t, cfg)
			c := newClient(t, cfg, Brief, "horse")
			given := Now(t.Context(), cfg)
			check(t, get(t, c), nil)
			if given.LockedSince(t.Context(), cfg) {
				t.Error("the passphrase is void with no lock")
			}

			ending(t, cfg, h)
			waitUntilLocked(t, h)
			if name == "auto-lock" {
				given.at = given.at.Add(-2 * time.Hour)
			}
			if !given.LockedSince(t.Context(), cfg) {
				t.Error("the passphrase outlasts the lock")
			}
			c.cfg.Passphrase = giving("")
			check(t, get(t, c), keystead.ErrLocked)
			c.cfg.Passphrase = giving("horse")
			check(t, get(t, c), nil)
		})
	}
}

func TestALockOutlastsItsDaemon(t *testing.T) {
	cfg := newVault(t)
	h := newHost(t, cfg)
	given := Now(t.Context(), cfg)
	h.keys.lock()
	if check(t, h.close(), nil); !given.LockedSince(t.Context(), cfg) {
		t.Error("stopping the daemon undid the lock")
	}
	if newHost(t, cfg); !given.LockedSince(t.Context(), cfg) {
		t.Error("restarting the daemon undid the lock")
	}
}

// After a sleep the wall clock has moved on and the timer has not fired.
func TestAnAnswerThatComesAfterALongSleepIsRefused(t *testing.T) {
	cfg := newVault(t)
	cfg.AutoLock = time.Hour
	h := newHost(t, cfg)
	asleep := stalledPipe(func() {
		for !ageWaits(h) {
			time.Sleep(time.Millisecond)
		}
	})
	_, err := ops.Attach.Stream(t.Context(), newClient(t, cfg, Brief, "horse"), ops.FileName{Path: "mail", Name: "file"}, ops.Streams{In: asleep})
	check(t, err, keystead.ErrLocked)
}

func TestADaemonThatWaitedThroughALockStartsLocked(t *testing.T) {
	cfg := newVault(t)
	holder, err := keystead.Open(t.Context(), cfg.Options)
	check(t, err, nil)
	waiting := cfg
	waiting.Waiting = func() {
		if err := errors.Join(NoteLock(cfg), holder.Close()); err != nil {
			t.Error(err)
		}
	}
	ended := make(chan error, 1)
	go func() { ended <- Run(t.Context(), waiting, []byte("horse")) }()
	t.Cleanup(func() { check(t, <-ended, nil) })
	for !Runs(t.Context(), cfg) && len(ended) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	check(t, get(t, newGuest(t, cfg)), keystead.ErrLocked)
}
