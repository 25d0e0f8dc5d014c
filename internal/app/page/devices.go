package page

import (
	"errors"
	"slices"

	qrcode "github.com/skip2/go-qrcode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// overview is all that the page shows but the records.
type overview struct {
	keystead.Status
	Moved *keystead.Move `json:"moved"`
	// Changes are the pairings, removals and new server lists that this device has heard of.
	Changes []keystead.Finding `json:"changes"`
	askers
}

func (c *call) overview(none ops.None) (o overview, err error) {
	if o.Status, err = ops.Status.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	if o.Moved, err = ops.KnownMove.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	if o.Changes, err = ops.Findings.Call(c.ctx, c.client, none); err != nil {
		return o, err
	}
	o.Changes = slices.DeleteFunc(o.Changes, func(f keystead.Finding) bool { return f.Kind != keystead.FindingMembership })
	o.askers, err = c.askers(o.Vault)
	return o, err
}

// invite shows a code, asks about the device that uses it, and returns once that holds the vault.
func (c *call) invite(ops.None) (keystead.Newcomer, error) {
	return c.client.Invite(c.ctx, ops.Streams{
		Out: writerFunc(func(code []byte) error {
			qr, err := qrcode.New(string(code), qrcode.Low)
			if err != nil {
				return err
			}
			return c.step(map[string]any{"code": string(code), "qr": qr.Bitmap()})
		}),
		Confirm: func(n keystead.Newcomer) bool { return c.ask("newcomer", n) },
	})
}

// remove signs all the removals at once, since each device that is still paired may pass on a thief's edits.
// So one that fails does not spare the rest, and one that is removed already, as at a second try, is no failure.
//
// The owner has had a box to tick for each browser that the first one hosts. Those of the others go with them.
func (c *call) remove(ids []string) (ops.None, error) {
	var failures error
	var keep []string
	if len(ids) > 0 {
		first, _ := ops.PlanRemoval.Call(c.ctx, c.client, ops.Planning{Device: ids[0]}) // Its removal fails too then.
		for _, d := range first.Hosted {
			if !slices.Contains(ids, d.ID) {
				keep = append(keep, d.ID)
			}
		}
	}
	for _, id := range ids {
		if _, err := ops.RemoveDevices.Call(c.ctx, c.client, ops.Removing{Devices: []string{id}, Keep: keep}); err != nil && !c.isRemoved(id) {
			failures = errors.Join(failures, err)
		}
	}
	return ops.None{}, failures
}

func (c *call) isRemoved(id string) bool {
	status, err := ops.Status.Call(c.ctx, c.client, ops.None{})
	return err == nil && slices.ContainsFunc(status.Devices, func(d keystead.Device) bool { return d.ID == id && d.State == keystead.Removed })
}

func (c *call) renew(in struct {
	Name, Passphrase string
	KeepOld, Anyway  bool
}) (ops.None, error) {
	return ops.Renew.Call(c.ctx, c.client, ops.Renewing{Name: in.Name, Passphrase: []byte(in.Passphrase), KeepOld: in.KeepOld, Anyway: in.Anyway})
}
