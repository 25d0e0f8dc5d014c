package server

// TakesBatches reports whether c's receipt may share its signature. Only a datagram has room for the path.
func TakesBatches(c Client) bool {
	_, byDatagram := c.(*visitor)
	return byDatagram
}
