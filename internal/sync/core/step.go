package core

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
)

// Driver is the machine that a core runs on: a real device, or a simulated one.
type Driver interface {
	// Commit makes an output's writes durable, as one transaction. There may be none.
	Commit(*Output) error
	// Flag tells the app of a step's findings, if it has any.
	Flag([]findings.Finding)
	Send(wire.Path, wire.Message)
	Drop(wire.Path)
	// Report opens and closes paths, tells the app what has changed, and arms the timer.
	Report(*Output)
	// ReadMark and WriteMark keep the second copy of the head, apart from the store.
	ReadMark(format.DeviceID) kv.Mark
	WriteMark(format.DeviceID, kv.Mark)
}

// Step is the one place where the core's work becomes real: first on disk, and only then on
// the network or to the app. After an error nothing has left, and the core must be discarded.
func (c *Core) Step(d Driver) error {
	out, err := c.Scheduler.Flush()
	if err != nil {
		return err
	}
	if err := d.Commit(&out); err != nil {
		return err
	}
	c.Replica.Written()
	if len(out.Findings) > 0 {
		d.Flag(out.Findings) // First, since on a busy machine each send may cost the step its turn on the processor.
	}
	for _, s := range out.Sends {
		d.Send(s.Path, s.Message)
	}
	for _, path := range out.Drop {
		d.Drop(path)
	}
	d.Report(&out)
	if len(out.Writes) > 0 {
		c.writeMark(d)
	}
	return nil
}

// CheckMark compares a core that has just been opened with the second copy of its head.
func (c *Core) CheckMark(d Driver) {
	c.mark = d.ReadMark(c.Replica.ID())
	c.Replica.Rollback.Compare(c.mark)
}

func (c *Core) writeMark(d Driver) {
	mark := c.Replica.Rollback.Mark()
	if mark == c.mark {
		return
	}
	// A copy of the folder from before a renewal looks under its old ID. One that is still
	// paired is another device now, and may share the place where marks are kept.
	if old := c.Replica.Roster().Get(c.mark.Device); old != nil && old.ID != c.Replica.ID() && !old.Paired() {
		d.WriteMark(old.ID, mark)
	}
	d.WriteMark(c.Replica.ID(), mark)
	c.mark = mark
}
