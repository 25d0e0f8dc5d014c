package daemon

import (
	"cmp"
	"context"
	"time"

	"keystead.example/keystead"
)

// The inputs of the operations on the device that take more than one value.
type (
	// Unlocking opens a daemon to every command until it goes unused for AutoLock:
	// for good if that is zero, and for the daemon's own setting if it is nil.
	Unlocking struct {
		Passphrase []byte
		AutoLock   *time.Duration
	}
	// Rekeying replaces the passphrase.
	Rekeying struct{ Old, New []byte }
	// Overruling removes a device with the paper key.
	Overruling struct {
		Device, PaperKey string
		Keep             []string
	}
	// Planning asks what a removal would do.
	Planning struct {
		Device   string
		Overrule bool
		Keep     []string
	}
	// Renewing gives the device a new identity.
	Renewing struct {
		Name       string
		Passphrase []byte
		KeepOld    bool
	}
)

// Operations on who may read the vault.
var (
	lease = define("lease", worksLocked, func(ctx context.Context, s *session, passphrase []byte) (None, error) {
		if s.leased {
			return None{}, errProtocol
		}
		err := s.keys.lease(ctx, passphrase)
		s.leased = err == nil
		return None{}, err
	})
	// Unlock opens a daemon to every command of its owner, and returns the auto-lock time.
	Unlock = define("unlock", worksLocked, func(ctx context.Context, s *session, in Unlocking) (time.Duration, error) {
		if s.role != resident {
			return 0, ErrNoDaemon
		}
		autoLock := *cmp.Or(in.AutoLock, &s.autoLock)
		return autoLock, s.keys.share(ctx, in.Passphrase, autoLock)
	})
	// Lock undoes Unlock.
	Lock = define("lock", worksLocked, func(_ context.Context, s *session, _ None) (None, error) {
		s.keys.unshare()
		return None{}, nil
	})
	// ChangePassphrase wraps this device's keys anew.
	ChangePassphrase = define("change-passphrase", needsKeys, func(_ context.Context, s *session, in Rekeying) (None, error) {
		defer s.keys.trim()
		defer clear(in.Old)
		defer clear(in.New)
		return None{}, s.vault.ChangePassphrase(in.Old, in.New)
	})
)

// Operations on membership and servers.
var (
	RemoveDevice   = action("remove-device", needsKeys, (*keystead.Vault).RemoveDevice)
	ApproveDevice  = action("approve-device", needsKeys, (*keystead.Vault).ApproveDevice)
	ConfirmRemoval = action("confirm-removal", worksLocked, (*keystead.Vault).ConfirmRemoval)
	SetServers     = action("set-servers", needsKeys, (*keystead.Vault).SetServers)
	ReplaceServers = action("replace-servers", needsKeys, (*keystead.Vault).ReplaceServers)
	Servers        = define("servers", worksLocked, func(_ context.Context, s *session, _ None) ([]byte, error) {
		return s.vault.Servers()
	})
	PlanRemoval = define("plan-removal", worksLocked, func(_ context.Context, s *session, in Planning) (keystead.Removal, error) {
		return s.vault.PlanRemoval(in.Device, in.Overrule, in.Keep...)
	})
	OverruleDevice = define("overrule-device", needsKeys, func(_ context.Context, s *session, in Overruling) ([]string, error) {
		return s.vault.OverruleDevice(in.Device, in.PaperKey, in.Keep...)
	})
	Renew = define("renew", needsKeys, func(_ context.Context, s *session, in Renewing) (None, error) {
		defer s.keys.trim()
		defer clear(in.Passphrase)
		return None{}, s.vault.Renew(in.Name, in.Passphrase, in.KeepOld)
	})
	// Invite writes a one-time code to the output stream, confirms the newcomer
	// that uses it, and returns once that device holds the vault.
	Invite = define("invite", needsKeys, func(ctx context.Context, s *session, _ None) (keystead.Newcomer, error) {
		invitation, err := s.vault.Invite()
		if err != nil {
			return keystead.Newcomer{}, err
		}
		_, _ = s.Write([]byte(invitation.Code)) // if the client has gone, ctx ends and withdraws the invitation
		newcomer, err := invitation.Wait(ctx, s.confirm)
		if err != nil && s.closing.Err() != nil {
			err = ErrInterrupted
		}
		return newcomer, err
	})
)

// Operations on syncing and its findings. None needs the passphrase.
var (
	Verify = define("verify", worksLocked, func(_ context.Context, s *session, _ None) (None, error) {
		return None{}, s.vault.Verify()
	})
	// Status reports the vault as locked unless it is open to every command.
	Status = define("status", worksLocked, func(_ context.Context, s *session, _ None) (keystead.Status, error) {
		status, err := s.vault.Status()
		status.Locked = s.keys.locked()
		return status, err
	})
	// Sync does one round, which ends by the given time. The host stays connected, so
	// that Status can tell which paths worked.
	Sync = define("sync", worksLocked, func(ctx context.Context, s *session, deadline time.Time) (None, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		s.vault.Connect()
		return None{}, s.againIfClosing(s.vault.Sync(ctx))
	})
	Doctor = define("doctor", worksLocked, func(ctx context.Context, s *session, deadline time.Time) ([]keystead.Check, error) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		checks := s.vault.Doctor(ctx)
		return checks, s.againIfClosing(nil)
	})
	Findings = define("findings", worksLocked, func(_ context.Context, s *session, _ None) ([]keystead.Finding, error) {
		return s.vault.Findings(), nil
	})
	Acknowledge = action("acknowledge", worksLocked, (*keystead.Vault).Acknowledge)
	Proof       = define("proof", worksLocked, func(_ context.Context, s *session, id string) ([]byte, error) {
		return s.vault.Proof(id)
	})
	WriteBundle = define("write-bundle", worksLocked, func(_ context.Context, s *session, all bool) (None, error) {
		return None{}, s.vault.WriteBundle(s, all)
	})
	ReadBundle = define("read-bundle", worksLocked, func(_ context.Context, s *session, _ None) (None, error) {
		return None{}, s.vault.ReadBundle(s)
	})
	Backup = define("backup", worksLocked, func(_ context.Context, s *session, _ None) (None, error) {
		return None{}, s.vault.Backup(s)
	})
)

func action[In any](name string, a access, m func(*keystead.Vault, In) error) Op[In, None] {
	return define(name, a, func(_ context.Context, s *session, in In) (None, error) { return None{}, m(s.vault, in) })
}

// againIfClosing sends network work that the host's closing cut short to the next host.
func (s *session) againIfClosing(err error) error {
	if s.closing.Err() != nil {
		return errAgain
	}
	return err
}
