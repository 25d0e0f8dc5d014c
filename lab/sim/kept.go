package sim

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/device/wording"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/status"
)

// mostRemedies is how often the owner does what a device says, for the sake of one left edit.
const mostRemedies = 5

// kept heals the world, runs all devices together, and requires that no left edit is lost.
func (w *world) kept() {
	w.heal(w.servers)
	for _, d := range w.survivors() {
		if d.Core.Replica.Editions.Serial() != 0 {
			_ = d.follow(nil) // Most have the latest edition already.
		}
	}
	w.rewire()
	w.pass(convergeWithin)
	w.checkLeft()
}

// checkLeft requires that each member comes to have every edit that is promised, if need be by the steps that it names.
// Those may change the members.
func (w *world) checkLeft() {
	if len(w.promises) == 0 {
		return
	}
	if w.moved {
		w.checkMoved()
		return
	}
	lacking := func() error {
		if d, _ := w.firstLacking(); d != nil {
			return errBusy
		}
		return nil
	}
	for tries := 0; w.await(convergeWithin, lacking) != nil; tries++ {
		d, p := w.firstLacking()
		doubt := w.firstDoubt()
		switch {
		case doubt == "":
			w.breach(p, "left-lost", "no device has a doubt, but "+d.Name+" lacks")
		case tries >= mostRemedies || !w.takeRemedy():
			w.breach(p, "left-doubted", doubt+", and "+d.Name+" lacks")
		}
	}
}

// checkMoved requires that each edit has gone to the new vault, or is on a device that can still follow.
func (w *world) checkMoved() {
	w.pass(convergeWithin)
	for _, p := range w.standing() {
		if !p.moved && !slices.ContainsFunc(w.survivors(), func(d *device) bool { return slices.Contains(w.keptBy(d), p) }) {
			if doubt := w.firstDoubt(); doubt != "" {
				w.breach(p, "left-doubted", doubt+", and the new vault lacks")
			} else {
				w.breach(p, "left-lost", "the new vault lacks")
			}
		}
	}
}

// members returns the running devices that are owed every edit.
func (w *world) members() []*device {
	return slices.DeleteFunc(w.survivors(), func(d *device) bool { return w.isOut(d) || d.Core.Replica.Joining() })
}

func (w *world) firstLacking() (*device, *promise) {
	for _, d := range w.members() {
		if lacked := w.lackedBy(d); len(lacked) > 0 {
			return d, lacked[0]
		}
	}
	return nil, nil
}

// doubts returns the lacks that stand for something which has not come.
func (d *device) doubts() []status.Lack {
	return slices.DeleteFunc(d.Core.Lacks(), func(l status.Lack) bool { return l.Reason.IsOfSomeRecords() || l.Reason == status.Unvouched })
}

// firstDoubt describes one doubt of a member's, or is empty.
func (w *world) firstDoubt() string {
	for _, d := range w.members() {
		if doubts := d.doubts(); len(doubts) > 0 {
			return d.Name + " has the doubt " + string(doubts[0].Reason)
		}
	}
	return ""
}

// takeRemedy takes one step that a doubt's own words name, and reports whether there was any. The owner gives nothing up.
func (w *world) takeRemedy() bool {
	for _, remedy := range remedies {
		for _, d := range w.members() {
			for _, l := range d.doubts() {
				if strings.Contains(wording.Lack(d.Core, l).Next, remedy.words) && d.command(func(c *core.Core) error { return remedy.take(d, c, l) }) == nil {
					w.env.Logf("%s runs %s, for the doubt %s", d.Name, remedy.words, l.Reason)
					w.env.Stats["remedies taken for a left edit: "+remedy.words]++
					w.rewire()
					return true
				}
			}
		}
	}
	return false
}

// remedies are the commands that doubts name, the mildest first.
var remedies = []struct {
	words string
	take  func(*device, *core.Core, status.Lack) error
}{
	{"devices approve", func(d *device, c *core.Core, l status.Lack) error {
		if !d.w.isInOwnersHands(l.Device) {
			return errNoDevice
		}
		return c.Replica.Approve(l.Device)
	}},
	{"devices remove", func(d *device, c *core.Core, l status.Lack) error {
		gone := []format.DeviceID{l.Device}
		if l.Device == (format.DeviceID{}) {
			gone = lists.Map(c.Replica.Peers.All(), func(p *replica.Peer) format.DeviceID { return p.ID })
		}
		if gone = slices.DeleteFunc(gone, d.w.isInOwnersHands); len(gone) == 0 {
			return errNoDevice
		}
		return c.Remove(gone...)
	}},
	{"recover --keep-others", func(d *device, c *core.Core, _ status.Lack) error {
		d.noteRecovery(c)
		return c.Replica.Recover(d.w.model.Paper, d.nextKeys(), crypt.Wrapped{}, true)
	}},
}

func (w *world) isInOwnersHands(id format.DeviceID) bool {
	return slices.ContainsFunc(w.devices, func(d *device) bool { return d.ID == id && !d.Destroyed && !d.Stolen })
}
