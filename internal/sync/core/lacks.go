package core

import "keystead.example/keystead/internal/vault/status"

// Lacks lists what the device knows that it lacks, and marks what is being fetched.
func (c *Core) Lacks() []status.Lack {
	all := c.Replica.Reporter.Lacks()
	behind, coming := 0, 0
	for i, l := range all {
		if l.Reason != status.Behind {
			continue
		}
		if behind++; c.Scheduler.Brings(l.Device) {
			all[i].Coming = true
			coming++
		}
	}
	for i, l := range all {
		switch l.Reason {
		case status.NoHistory: // as with the first parts of a large edit
			all[i].Coming = behind > 0 && coming == behind
		case status.Unswept:
			all[i].Coming = !l.Final && c.Scheduler.IsSweeping()
		case status.Attachments:
			all[i].Coming = c.Scheduler.BringsChunks()
		}
	}
	return all
}
