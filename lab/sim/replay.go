package sim

import (
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/lab/sim/env"
	"keystead.example/keystead/lab/sim/model"
)

// This file holds a device's records against a merge of the whole history, which knows nothing of checkpoints.

// inspect checks the records on each disk that has changed. It opens the disk apart from the
// device, since reading a running one would change what it does.
func (w *world) inspect() {
	for _, d := range w.devices {
		if !d.uninspected || !w.model.Honest(d.Device) {
			continue
		}
		d.uninspected = false
		cfg := d.config()
		cfg.Rand = w.env.Stream("inspector")
		c := env.Must(core.Open(cfg))
		lockedWarns := model.Warns(c)
		c.Replica.Unlock(w.model.Keys[c.Replica.ID()].Author)
		if mustWarn := w.model.CheckRecords(d.Device, c); mustWarn && !lockedWarns {
			env.Fail("warning", "%s, when locked, does not say that it stores values which it does not show: %s", d.Name, model.Summary(env.Must(c.Replica.Records())))
		}
	}
}
