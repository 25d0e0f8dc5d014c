package keystead

import (
	"context"
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/history"
)

// RenewalPlan says what a round has shown of the identity that Renew is about to remove.
type RenewalPlan struct {
	// Paired lists the devices of which the round brought word. Edits lists the changes and purges that it brought,
	// by those devices or under this device's keys, newest first. After a restore they are the owner's own. If a copy
	// of the folder is in other hands they may be a thief's, and a renewal leaves them in force.
	Paired []Device   `json:"paired"`
	Edits  []LogEntry `json:"edits"`
	// Shortfall is empty, or says why the device may lack some of its own past. What it lacks would be held, and a device
	// that it has paired and forgotten would be suspended. Ask the owner before renewing.
	Shortfall string `json:"shortfall"`
}

// PlanRenewal syncs, so that a Renew which removes the old identity covers what that did after this disk was copied
// or backed up. It needs the vault unlocked. A clone whose original stays in use should not call it: nothing
// is removed then, and a sync under the shared keys would only raise alarms.
func (v *Vault) PlanRenewal(ctx context.Context) (RenewalPlan, error) {
	devices, log, err := v.devicesAndLog()
	if err != nil {
		return RenewalPlan{}, err
	}
	var plan RenewalPlan
	if plan.Shortfall, err = v.fetchOwnPast(ctx); err != nil {
		return RenewalPlan{}, err
	}
	known, seen := map[string]bool{}, map[Edit]bool{}
	for _, d := range devices {
		known[d.ID] = !d.Self
	}
	for _, e := range log {
		seen[e.Edit] = true
	}
	now, log, err := v.devicesAndLog()
	if err != nil {
		return RenewalPlan{}, err
	}
	plan.Paired = pairedSince(devices, now)
	plan.Edits = slices.DeleteFunc(log, func(e LogEntry) bool { return seen[e.Edit] || known[e.DeviceID] })
	slices.SortStableFunc(plan.Edits, func(a, b LogEntry) int { return b.Time.Compare(a.Time) })
	return plan, nil
}

func (v *Vault) devicesAndLog() ([]Device, []LogEntry, error) {
	log, err := v.Log(0)
	if err != nil {
		return nil, nil, err
	}
	purges, purgesErr := v.Purges()
	status, err := v.Status()
	return status.Devices, append(append([]LogEntry{}, log...), purges...), errors.Join(purgesErr, err)
}

// RecoverySync says what a round has brought before a recovery. After a restore that is the owner's own work. If a copy
// of the folder is in other hands it may be a thief's, and the recovery leaves it in force.
type RecoverySync struct {
	// Paired and Shortfall are as in a RenewalPlan.
	Paired    []Device
	Shortfall string
	// Forgotten says that the folder's keys had signed changes which it lacked. It is still locked, and cannot list them.
	Forgotten bool
}

// syncsFirst reports whether the recovery removes nobody else, and the folder can sync under its old keys. It needs the lock.
func (r Recovery) syncsFirst(v *Vault, paper *crypt.Device) bool {
	folder := v.core.Replica
	able := !folder.Joining() && folder.Self().Paired() && !v.guard.Missing()
	return r.SyncFor > 0 && r.KeepOthers && len(r.Keep) == 0 && able && paper.Identity.ID() == folder.Roster().Paper.ID
}

// sync is to a recovery what PlanRenewal is to a renewal.
func (r Recovery) sync(ctx context.Context, v *Vault) error {
	before, tipsBefore, err := v.devicesAndOwnTips()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.SyncFor)
	defer cancel()
	shortfall, err := v.fetchOwnPast(ctx)
	if errors.Is(err, ErrNotPaired) { // The paper key takes back a removed folder too.
		shortfall, err = err.Error(), nil
	}
	if err != nil {
		return err
	}
	devices, tips, err := v.devicesAndOwnTips()
	if err == nil && r.Synced != nil {
		r.Synced(RecoverySync{Paired: pairedSince(before, devices), Shortfall: shortfall, Forgotten: !slices.Equal(tips, tipsBefore)})
	}
	return err
}

func (v *Vault) devicesAndOwnTips() (devices []Device, tips []format.Ref, err error) {
	err = v.view(func(c *core.Core) error {
		devices = mapped(c.Status().Devices, v.device)
		tips = history.Of(format.TipsOf(c.Replica.Draft().Rows), c.Replica.ID())
		return nil
	})
	return devices, tips, err
}

// fetchOwnPast does a round, and says why the device may still lack something that its keys have signed.
func (v *Vault) fetchOwnPast(ctx context.Context) (shortfall string, err error) {
	switch err = v.Sync(ctx); {
	case errors.Is(err, ErrUnreached) || errors.Is(err, ErrBehind):
		return err.Error(), nil
	case errors.Is(err, ErrLocalOnly):
		return "", nil
	}
	return "", err
}

// pairedSince returns those of some devices that are paired, and are not in an earlier list.
func pairedSince(before, now []Device) []Device {
	known := map[string]bool{}
	for _, d := range before {
		known[d.ID] = true
	}
	return slices.DeleteFunc(now, func(d Device) bool { return known[d.ID] || d.State != Paired })
}
