package daemon

import (
	"cmp"
	"context"
	"time"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/host/transport"
)

// define adds to the table an operation that only a host can run, since it needs the session.
func define[In, Out any](name string, t ops.Traits, run func(context.Context, *session, In) (Out, error)) ops.Op[In, Out] {
	return ops.Define(name, t, func(ctx context.Context, s ops.Session, in In) (Out, error) {
		return run(ctx, s.Stream.(handOut).session, in)
	})
}

// Unlocking opens a daemon to every command until it goes unused for AutoLock:
// for good if that is zero, and for the daemon's own setting if it is nil.
type Unlocking struct {
	Passphrase []byte
	AutoLock   *time.Duration
}

// Operations on who may read the vault, and on the host itself.
var (
	lease = define("lease", ops.WorksLocked, func(ctx context.Context, s *session, passphrase []byte) (ops.None, error) {
		if s.lease != nil {
			return ops.None{}, errProtocol
		}
		var err error
		s.lease, err = s.keys.lease(ctx, passphrase, s.autoLock)
		return ops.None{}, err
	})
	// Unlock opens a daemon to every command of its owner, and returns the auto-lock time.
	Unlock = define("unlock", ops.WorksLocked, func(ctx context.Context, s *session, in Unlocking) (time.Duration, error) {
		if s.role != resident {
			return 0, ErrNoDaemon
		}
		autoLock := *cmp.Or(in.AutoLock, &s.autoLock)
		return autoLock, s.keys.share(ctx, in.Passphrase, autoLock)
	})
	// CheckPassphrase fails unless the daemon is unlocked and this is its passphrase. It is for a client
	// that wants to know that the owner is still the one at the screen. It vouches for the session's next Decide.
	CheckPassphrase = define("check-passphrase", ops.NeedsKeys|ops.LeavesSecrets, func(ctx context.Context, s *session, passphrase []byte) (ops.None, error) {
		err := s.keys.unlock(ctx, passphrase, func() {})
		s.verified = err == nil
		return ops.None{}, err
	})
	// Lock undoes Unlock, and ends every lease.
	Lock = define("lock", ops.WorksLocked, func(_ context.Context, s *session, _ ops.None) (ops.None, error) {
		s.keys.lock()
		return ops.None{}, nil
	})
	// Filled says that a page has been given a login, which puts off auto-lock for a limited time.
	Filled = define("filled", ops.WorksLocked, func(_ context.Context, s *session, _ ops.None) (ops.None, error) {
		s.keys.filled()
		return ops.None{}, nil
	})
	// SetProxy changes the host's proxy setting.
	SetProxy = define("set-proxy", ops.WorksLocked, func(_ context.Context, s *session, choice string) (ops.None, error) {
		return ops.None{}, s.vault.SetProxy(choice)
	})
	// Proxy returns the proxy in the host's environment, without its password, or "" if it has none.
	Proxy = define("proxy", ops.WorksLocked, func(context.Context, *session, ops.None) (string, error) {
		_, proxy := transport.DescribeProxy()
		return proxy, nil
	})
)
