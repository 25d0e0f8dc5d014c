package transport

// Progress is what the kernel knows of a connection. It is all zero where the kernel does not tell.
type Progress struct {
	Received, Acked uint64 // bytes
	Pending         bool   // some that were written have not been acknowledged
}

// Progress asks the kernel.
func (c *Conn) Progress() Progress { return progressOf(c.socket) }
