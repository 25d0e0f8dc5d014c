package uplink

import "net"

// Isolated reports whether loopback is this namespace's only interface.
func Isolated() bool {
	all, err := net.Interfaces()
	return err == nil && len(all) == 1 && all[0].Flags&net.FlagLoopback != 0
}
