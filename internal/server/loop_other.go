//go:build !linux

package server

import "net"

func (s *Server) serveTCP(ln *net.TCPListener) error { return s.serveStreams(ln) }
