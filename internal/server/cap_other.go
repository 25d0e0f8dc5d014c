//go:build !linux

package server

import "net"

// deafen does nothing here, so each dial is accepted and closed.
func (*Server) deafen(*net.TCPListener, bool) {}
