package udpport

import (
	"net"
	"testing"
)

func TestAReaderIsBehindOnceItsTurnsStayFull(t *testing.T) {
	port, number := open(t, "udp4", "127.0.0.1", 1)
	client := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(number)}))
	defer client.Close()
	const burst = (behindAfter + 1) * perTurn / 4 * 3
	for range burst {
		must(client.Write([]byte("?")))
	}
	behind := make(chan bool, burst)
	go port.Serve(readerFunc(func(Addr, []byte) { behind <- port.Behind() }))
	for i := range burst {
		if got := <-behind; got != (i >= behindAfter*perTurn) {
			t.Fatalf("at datagram %d, behind: %v", i, got)
		}
	}
}
