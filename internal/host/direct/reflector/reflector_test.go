package reflector

import (
	"net"
	"runtime"
	"testing"
	"time"
)

func TestAnswersOnlyWholeRequests(t *testing.T) {
	server, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	go Serve(server)
	client, err := new(net.Dialer).DialContext(t.Context(), "udp", server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()

	answer := Request(ID{3})
	answer[0] = kindAnswer // or two relays could be set answering each other
	for _, packet := range [][]byte{Request(ID{1})[:size-1], append(Request(ID{2}), 0), answer, Request(ID{4})} {
		if _, err := client.Write(packet); err != nil {
			t.Fatal(err)
		}
	}
	b := make([]byte, 100)
	_ = client.SetReadDeadline(time.Now().Add(10 * time.Second))
	n, err := client.Read(b)
	id, observed, ok := ParseAnswer(b[:n])
	if !ok || id != (ID{4}) || observed.String() != client.LocalAddr().String() || n > len(Request(id)) {
		t.Fatalf("got %v %v %v", id, observed, err)
	}
}

func TestAnswersFromTheAddressThatWasAsked(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs a second loopback address")
	}
	for _, network := range []string{"udp", "udp4"} {
		server, err := net.ListenUDP(network, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer server.Close()
		go Serve(server)
		// A connected socket, like a NAT, takes packets only from the address that it wrote to.
		client, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 2), Port: server.LocalAddr().(*net.UDPAddr).Port})
		if err != nil {
			t.Fatal(err)
		}
		defer client.Close()
		// The first request may arrive before Serve has asked to be told of addresses.
		for try := 0; ; try++ {
			_, _ = client.Write(Request(ID{1}))
			_ = client.SetReadDeadline(time.Now().Add(200 * time.Millisecond))
			if _, err := client.Read(make([]byte, size)); err == nil {
				break
			} else if try == 50 {
				t.Fatalf("%s: %v", network, err)
			}
		}
	}
}
