package keystead

import (
	"context"
	"errors"
	"slices"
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
	switch err := v.Sync(ctx); {
	case errors.Is(err, ErrUnreached) || errors.Is(err, ErrBehind):
		plan.Shortfall = err.Error()
	case err != nil && !errors.Is(err, ErrLocalOnly):
		return RenewalPlan{}, err
	}
	known, seen := map[string]bool{}, map[Edit]bool{}
	for _, d := range devices {
		known[d.ID] = !d.Self
	}
	for _, e := range log {
		seen[e.Edit] = true
	}
	if devices, log, err = v.devicesAndLog(); err != nil {
		return RenewalPlan{}, err
	}
	plan.Paired = slices.DeleteFunc(devices, func(d Device) bool { return d.Self || known[d.ID] || d.State != Paired })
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
