package core

// Leave makes the next Flush send the acknowledgements that were being put off,
// because the paths are about to close.
func (c *Core) Leave() { c.hurry = true }
