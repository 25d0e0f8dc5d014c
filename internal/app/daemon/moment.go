package daemon

import (
	"context"
	"errors"
	"time"

	"keystead.example/keystead/internal/app/ops"
)

// A Moment is when a command got a passphrase or some records. It must not use them after a lock.
type Moment struct {
	at  time.Time
	era string // the keyring's, or "" with no daemon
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
		err = nil
	}
	return report, errors.Join(err, c.Release())
}

// Now returns the present moment.
func Now(ctx context.Context, cfg Config) Moment {
	at := time.Now()
	report, _ := era(ctx, cfg, at) // An era that is not known matches no daemon's.
	return Moment{at, report.Era}
}

// LockedSince reports whether the daemon has been locked, started or stopped since, or its auto-lock time has passed.
func (m Moment) LockedSince(ctx context.Context, cfg Config) bool {
	report, err := era(ctx, cfg, m.at)
	return err != nil || report.Era != m.era || report.Overdue
}
