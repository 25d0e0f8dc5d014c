//go:build !linux

package transport

import "net"

func progressOf(net.Conn) Progress { return Progress{} }
