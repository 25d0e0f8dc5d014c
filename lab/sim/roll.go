package sim

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
)

// This file plays the owner who names the members for the paper key, and checks his rolls. The checks go by what was really
// on each signer's disk, and not by what an act says that it has seen.

// overrule has the paper key remove the banished devices again. The owner keeps the devices that the line names after "keep",
// or else those of his own that are paired here, or that only the thief has put out.
func (d *device) overrule(l *line) error {
	named := l.optional("") == "keep"
	kept := l.devices
	if named {
		kept = l.someDevices()
	}
	return d.command(func(c *core.Core) error {
		keep := []format.DeviceID{d.ID}
		for _, o := range kept {
			if m := c.Replica.Roster().Get(o.ID); m != nil && (named || !o.Stolen && !l.model.Thiefs[o.ID] && !l.model.OwnerRemoved(m)) {
				keep = append(keep, o.ID)
			}
		}
		i := slices.IndexFunc(l.model.Banished, func(id format.DeviceID) bool { return c.Replica.Roster().Get(id) != nil })
		if i < 0 {
			return errors.New("it knows no banished device")
		}
		_, err := c.Replica.Overrule(l.model.Paper, l.model.Banished[i], keep...)
		return err
	})
}
