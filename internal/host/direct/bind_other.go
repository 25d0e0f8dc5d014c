//go:build !linux

package direct

import "net"

// bindGroup binds the group's port on every address, shared with other responders. Windows cannot
// bind a multicast address, and a socket that is bound to one may not be able to send on the BSDs.
func bindGroup(_ *net.Interface, group *net.UDPAddr) (net.PacketConn, error) {
	if group == groupV4 {
		return net.ListenPacket("udp4", group.String())
	}
	return net.ListenPacket("udp6", group.String())
}
