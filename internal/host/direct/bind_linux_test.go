package direct

import (
	"net"
	"testing"
	"time"
)

// It joins no group and uses a port of its own, so no multicast is sent or heard.
func TestUnicastStillReachesAnotherResponder(t *testing.T) {
	responder := must(net.ListenUDP("udp4", &net.UDPAddr{IP: groupV4.IP})) // package net shares this port
	defer responder.Close()
	port := int(addrPort(responder.LocalAddr()).Port())
	ours := must(bindGroup(&net.Interface{}, &net.UDPAddr{IP: groupV4.IP, Port: port}))
	defer ours.Close()

	must(loopback(t).WriteTo([]byte("query"), &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}))
	_ = responder.SetReadDeadline(time.Now().Add(15 * time.Second))
	if _, _, err := responder.ReadFrom(make([]byte, 16)); err != nil {
		t.Fatalf("the responder got nothing: %v", err)
	}
}
