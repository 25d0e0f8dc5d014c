package core

// These guard the steps after which nobody reads a device's mailbox slots. They are here so that the simulator runs them.

// HasReadSlots reports whether the latest round has read enough for the device to retire. It counts the slots of earlier
// keys too. A peer's answer does not stand in for a mailbox here, as it does for a sync.
func (c *Core) HasReadSlots() bool {
	return (c.Scheduler.LastVerdict().ReadOwnSlots || !c.Scheduler.LeavesInMailboxes()) && !c.hasUnreadSlots()
}

func (c *Core) hasUnreadSlots() bool {
	return c.Replica.Places.HasUnreadAbandoned() || c.Replica.HasUnopenedFinds()
}

// MayLeaveSlots reports whether a move to a new vault would leave behind no edit that only the mailboxes have.
// A device that is out of the vault stores nothing from its own slots, and the others sweep those.
func (c *Core) MayLeaveSlots() bool {
	return c.HasReadSlots() || !c.Replica.Self().Paired() && !c.hasUnreadSlots()
}
