//go:build !linux

package light

import (
	"errors"
	"net"
	"net/netip"
)

func listenOnLoopback() (*net.UDPConn, error) { return nil, errors.ErrUnsupported }

// DialerFrom leaves the choice of an address to the system.
func DialerFrom(netip.Addr) *net.Dialer { return &net.Dialer{KeepAlive: -1} }
