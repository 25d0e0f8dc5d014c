package sim

import (
	"errors"
	"slices"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/replica"
)

// Copies and restores may end in an alarm. The owner then takes the next step that it names, and that must work.

// removeAwaited removes the gone peers for which a restored device waits, and reports whether there was any.
// It goes first, since the same device may have an alarm about a copy too.
func (w *world) removeAwaited() (acted bool) {
	for _, d := range slices.Backward(w.survivors()) {
		if !w.awaitsOnlyGone(d) {
			continue
		}
		for _, p := range d.Core.Replica.AwaitedSources() {
			acted = d.command(func(c *core.Core) error { return c.Remove(p.ID) }) == nil || acted
		}
	}
	return acted
}

// followAlarms takes the other steps, and reports whether there was any.
func (w *world) followAlarms() (acted bool) {
	for _, d := range slices.Backward(w.survivors()) {
		switch {
		case !d.raised(findings.Restored, "", true):
		case len(w.foldersOf(d.ID)) > 1:
			acted = d.command(func(c *core.Core) error { return c.Replica.Renew(d.nextKeys(), crypt.Wrapped{}, true) }) == nil || acted
			w.env.Stats["copies renewed"]++
		case d.Core.Replica.Rollback.Copy() != 0 || slices.ContainsFunc(w.survivors(), d.seemsCopiedTo):
			acted = d.disown() == nil || acted
		}
	}
	return acted
}

// disown acknowledges the alarm `restored`.
func (d *device) disown() error {
	return d.command(func(c *core.Core) error {
		for _, f := range c.Replica.Findings.Newest() {
			if f.Kind == findings.Restored && f.Devices[0] == d.ID {
				return c.Replica.Acknowledge(f.ID)
			}
		}
		return errors.New("it has no such alarm")
	})
}

func (d *device) seemsCopiedTo(o *device) bool {
	return o.Core.Replica.Findings.Raised(findings.Copied, d.ID)
}

func (w *world) foldersOf(id format.DeviceID) []*device {
	return slices.DeleteFunc(w.survivors(), func(d *device) bool { return d.ID != id })
}

// awaitsOnlyGone reports whether a device is restored, and all the peers that it says it waits for are gone.
func (w *world) awaitsOnlyGone(d *device) bool {
	return d.Core.Replica.IsRestored() && !slices.ContainsFunc(d.Core.Replica.AwaitedSources(), func(p *replica.Peer) bool { return len(w.foldersOf(p.ID)) > 0 })
}

// awaitsGoneCopy reports whether a device warns of a peer's copies, and one of those is no more.
func (w *world) awaitsGoneCopy(d *device) bool {
	return !w.alarmsFollowed && slices.ContainsFunc(d.Core.Replica.Peers.All(), func(p *replica.Peer) bool {
		gone := func(c peers.Copy) bool {
			return !slices.ContainsFunc(w.foldersOf(p.ID), func(o *device) bool { return o.Core.Replica.Rollback.Copy() == c.Number })
		}
		return d.Core.Replica.Findings.Raised(findings.Copied, p.ID) && slices.ContainsFunc(p.Copies, gone)
	})
}

// mayPassForCopied reports whether a key was cloned, or went from image to image as two copies in turn would. That takes three restores.
func (w *world) mayPassForCopied(id format.DeviceID) bool {
	restores := slices.DeleteFunc(slices.Clone(w.restored), func(o format.DeviceID) bool { return o != id })
	return slices.Contains(w.cloned, id) || len(restores) >= 3
}
