package core

import "time"

// roomCheck is how soon a device notices that its disk has room again.
const roomCheck = 10 * time.Second

// watchRoom asks for attachments again once there is room for them.
func (c *Core) watchRoom() {
	lacks := c.WaitsForRoom()
	if lacks {
		c.due(c.now + roomCheck)
	}
	if lacks == c.lackedRoom {
		return
	}
	c.lackedRoom, c.out.StatusChanged = lacks, true
	if !lacks {
		c.retryAll()
		c.newRound = true
	}
}
