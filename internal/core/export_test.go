package core

// GoOnline is SetOnline with every path wanted at once.
func (c *Core) GoOnline() {
	c.SetOnline(true)
	c.woke = 0
}
