package core

// Joined reports whether a newcomer has all that it can get. An attachment that no reachable device has must not
// keep the owner waiting, even in a vault that is too busy ever to be idle.
func (c *Core) Joined() bool {
	return c.Replica.Newcomers.Missing() == 0 || !c.Replica.Joining() && (c.Scheduler.Idle() || c.Replica.Contact.LacksOnlyLostAttachments())
}
