package keystead

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// SyncState says whether a record would survive the loss of this device.
type SyncState string

// The sync states.
const (
	// RecordSynced: another paired device is known to hold each of the record's current values.
	RecordSynced SyncState = "synced"
	// RecordLocalOnly: some value may be on this device alone.
	RecordLocalOnly SyncState = "local-only"
)

func (e Edit) hash() (format.Hash, error) {
	hash, err := hex.DecodeString(string(e))
	if err != nil || len(hash) != len(format.Hash{}) {
		return format.Hash{}, fmt.Errorf("%w edit %.70q", ErrInvalid, e)
	}
	return format.Hash(hash), nil
}

// Synced reports whether another paired device has verified an edit that is stored on
// this one, and stored it with its attachments. A server's word never counts. It turns
// false again if that device is removed or rolled back.
func (v *Vault) Synced(e Edit) (synced bool) {
	hash, err := e.hash()
	if err != nil {
		return e == ""
	}
	_ = v.view(func(c *core.Core) error { synced = c.Replica.Acks.Synced(hash); return nil })
	return synced
}

// WaitSynced returns nil once Synced is true, and keeps the device online until then. If ctx ends first,
// the error matches both ErrLocalOnly and the context's. With no other device paired it is ErrLocalOnly at once.
func (v *Vault) WaitSynced(ctx context.Context, e Edit) error {
	if e == "" {
		return nil
	}
	hash, err := e.hash()
	if err != nil {
		return err
	}
	defer v.release(ctx)
	if err := v.use(func() { v.users++ }); err != nil {
		return err
	}
	var hopeless error
	err = v.await(ctx, func(c *core.Core) bool {
		switch {
		case c.Replica.Acks.Synced(hash):
			return true
		case !c.Replica.Self().Paired():
			hopeless = ErrNotPaired
		case len(c.Replica.Peers()) == 0:
			hopeless = fmt.Errorf("%w: no other device is paired", ErrLocalOnly)
		}
		return hopeless != nil
	})
	if err != nil && errors.Is(err, ctx.Err()) {
		return sentence{ErrLocalOnly, err}
	}
	return errors.Join(err, hopeless)
}
