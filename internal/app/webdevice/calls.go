package webdevice

import (
	"cmp"
	"context"
	"io"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// with runs work on the open vault.
func (d *Device) with(work func(*held) error) error {
	h := d.current.Load()
	if h == nil {
		return keystead.ErrClosed
	}
	h.lockIfIdle()
	return work(h)
}

// Call implements page.Host.
func (d *Device) Call(ctx context.Context, r ops.Request) error {
	return d.with(func(h *held) error {
		if r.Op.Has(ops.NeedsKeys) && h.use(r.Peek) == nil {
			return keystead.ErrLocked
		}
		if r.Op.Has(ops.LeavesSecrets) {
			defer d.news.Forget()
		}
		stream := struct {
			io.Reader
			io.Writer
		}{cmp.Or[io.Reader](r.Streams.In, strings.NewReader("")), io.Discard}
		if r.Streams.Out != nil {
			stream.Writer = r.Streams.Out
		}
		return r.Op.Run(ctx, ops.Session{Vault: h.vault, Stream: stream}, r.In, r.Out)
	})
}

// Unlock implements page.Host.
func (d *Device) Unlock(_ context.Context, passphrase []byte) error {
	defer d.news.Forget()
	return d.with(func(h *held) error { return h.unlock((*keystead.Vault).Unlock, passphrase, false) })
}

// CheckPassphrase implements page.Host.
func (d *Device) CheckPassphrase(_ context.Context, passphrase []byte) error {
	defer d.news.Forget()
	return d.with(func(h *held) error { return h.unlock((*keystead.Vault).Unlock, passphrase, true) })
}

// Lock implements page.Host.
func (d *Device) Lock() error {
	if h := d.current.Load(); h != nil {
		h.lock()
	}
	return nil
}

// Invite implements page.Host. A lock withdraws the code. A device that has been confirmed needs no keys to get the vault.
func (d *Device) Invite(ctx context.Context, s ops.Streams) (newcomer keystead.Newcomer, err error) {
	err = d.with(func(h *held) error {
		open := h.use(false)
		if open == nil {
			return keystead.ErrLocked
		}
		invitation, err := h.vault.Invite()
		if err != nil {
			return err
		}
		defer context.AfterFunc(open, invitation.Close)()
		_, _ = s.Out.Write([]byte(invitation.Code)) // If the page has gone, ctx ends.
		newcomer, err = invitation.Wait(ctx, s.Confirm)
		return err
	})
	return newcomer, err
}

func (d *Device) unlockByKey(key []byte, _ io.Reader) (ops.None, error) {
	return ops.None{}, d.with(func(h *held) error { return h.unlock((*keystead.Vault).UnlockWithKey, key, false) })
}

func (d *Device) newUnlockKey(ops.None, io.Reader) (key []byte, err error) {
	err = d.with(func(h *held) error { key, err = h.vault.NewUnlockKey(); return err })
	return key, err
}

func (d *Device) removeUnlockKey(none ops.None, _ io.Reader) (ops.None, error) {
	return none, d.with(func(h *held) error { return h.vault.RemoveUnlockKey() })
}
