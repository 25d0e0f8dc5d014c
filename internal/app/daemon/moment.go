package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"time"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/driver"
)

// A Moment is when a command got a passphrase or some records. It must not use them after a lock.
type Moment struct {
	at  time.Time
	era string // the keyring's, or with no daemon, that of the last NoteLock
}

type eraReport struct {
	Era     string
	Overdue bool // the time asked about is longer ago than auto-lock
}

var askEra = define("era", ops.WorksLocked, func(_ context.Context, s *session, since time.Time) (eraReport, error) {
	s.keys.mu.Lock()
	defer s.keys.mu.Unlock()
	waiting := hold{idleLimit: s.autoLock, waitsFrom: since}
	return eraReport{s.keys.era, waiting.overdue()}, nil
})

func era(ctx context.Context, cfg Config, since time.Time) (eraReport, error) {
	c := NewGuest(cfg)
	report, err := askEra.Call(ctx, c, since)
	if errors.Is(err, ErrNoDaemon) {
		waiting := hold{idleLimit: cfg.AutoLock, waitsFrom: since}
		report, err = eraReport{lastLock(cfg), waiting.overdue()}, nil
	}
	return report, errors.Join(err, c.Release())
}

func lockNote(cfg Config) (file string, err error) {
	dir := cfg.Options.StateDir
	if dir == "" {
		dir, err = driver.DefaultStateDir()
	}
	return filepath.Join(dir, "locked"), err
}

// lastLock changes with each NoteLock.
func lastLock(cfg Config) string {
	file, _ := lockNote(cfg)
	noted, _ := os.ReadFile(file) // There is none before the first lock.
	return string(noted)
}

// NoteLock ends the moments that were taken with no daemon, since there is then no process to tell.
func NoteLock(cfg Config) error {
	file, err := lockNote(cfg)
	if err != nil {
		return err
	}
	return cmp.Or(os.MkdirAll(filepath.Dir(file), 0o700), os.WriteFile(file, []byte(rand.Text()), 0o600))
}

// Now returns the present moment.
func Now(ctx context.Context, cfg Config) Moment {
	at := time.Now()
	report, _ := era(ctx, cfg, at) // An era that is not known matches no daemon's.
	return Moment{at, report.Era}
}

// LockedSince reports whether there has been a lock since, a daemon has started or stopped, or the auto-lock time has passed.
func (m Moment) LockedSince(ctx context.Context, cfg Config) bool {
	report, err := era(ctx, cfg, m.at)
	return err != nil || report.Era != m.era || report.Overdue
}
