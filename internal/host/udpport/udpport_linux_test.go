package udpport

import (
	"bytes"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type readerFunc func(Addr, []byte)

func (f readerFunc) Take(from Addr, b []byte) { f(from, b) }
func (readerFunc) EndTurn()                   {}

// open returns a port of so many queues, or the portable kind for 0.
func open(t *testing.T, network, host string, queues int) (Port, uint16) {
	conn, err := net.ListenUDP(network, &net.UDPAddr{IP: net.ParseIP(host)})
	if err != nil {
		t.Skip(err)
	}
	addr, port := conn.LocalAddr().(*net.UDPAddr).AddrPort(), Plain(conn)
	if queues > 0 {
		must(0, conn.Close())
		port = must(Listen(addr, queues))
	}
	t.Cleanup(func() { _ = port.Close() })
	return port, addr.Port()
}

func TestAnswersFromTheAddressThatWasAsked(t *testing.T) {
	for _, c := range [][3]string{
		{"udp4", "127.0.0.2", "127.0.0.2"}, {"udp4", "0.0.0.0", "127.0.0.2"}, {"udp", "::", "127.0.0.2"}, {"udp", "::1", "::1"}, {"udp", "::", "::1"},
	} {
		for _, queues := range []int{0, 4} {
			port, number := open(t, c[0], c[1], queues)
			go port.Serve(readerFunc(func(from Addr, _ []byte) {
				port.Send(from, []byte(from.Remote.String()))
				port.SendRun(from, []byte("onetwo3"), 3)
			}))
			// A connected socket, like a NAT, takes packets only from the address that it wrote to.
			client := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.ParseIP(c[2]), Port: int(number)}))
			defer client.Close()
			must(client.Write([]byte("?")))
			must(0, client.SetReadDeadline(time.Now().Add(20*time.Second)))
			b := make([]byte, 100)
			for _, want := range []string{client.LocalAddr().String(), "one", "two", "3"} {
				if n, err := client.Read(b); string(b[:n]) != want {
					t.Errorf("%v with %d queues: got %q, %v", c, queues, b[:n], err)
				}
			}
		}
	}
}

func TestOneAddressFillsOnlyItsOwnQueue(t *testing.T) {
	port, number := open(t, "udp4", "127.0.0.1", MaxQueues)
	send := func(host byte, n int) {
		c := must(net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 1, host, host)}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(number)}))
		defer c.Close()
		for range n {
			must(c.Write([]byte{host}))
		}
	}
	for range 200 { // from as many ports
		send(0, 1)
	}
	q := port.(*queues)
	filled := func() (n int) {
		for _, fd := range q.sockets {
			if q.in.read = nil; q.in.receive(fd, 1) == 1 {
				n++
			}
		}
		return n
	}
	if n := filled(); n != 1 {
		t.Errorf("one address reached %d queues", n)
	}
	for host := range byte(200) {
		send(host, 1)
	}
	if n := filled(); n < 2 {
		t.Errorf("200 addresses reached %d queues", n)
	}
}

func TestEachKindHasQueuesOfItsOwnAlsoFromAGateway(t *testing.T) {
	port, number := open(t, "udp4", "127.0.0.1", 8)
	kinds := slices.Concat(slices.Repeat([]datagram.Type{datagram.TypeUp}, askEighths), slices.Repeat([]datagram.Type{datagram.TypeUrgent}, urgentEighths), []datagram.Type{datagram.TypeRequest})
	const hosts = 10
	for host := range byte(hosts) {
		c := must(net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 1, host*37, host)}, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(number)}))
		defer c.Close()
		for _, kind := range kinds {
			must(c.Write([]byte{byte(kind)}))
			must(c.Write(datagram.AppendTagged(nil, datagram.TypeFromGateway, datagram.Tag{1}, []byte{byte(kind)})))
		}
	}
	q := port.(*queues)
	for left, end := 2*hosts*len(kinds), time.Now().Add(20*time.Second); left > 0; {
		if time.Now().After(end) {
			t.Fatalf("%d did not come", left)
		}
		for i, fd := range q.sockets {
			if q.in.read = nil; q.in.receive(fd, 1) == 1 {
				b := q.in.read[0].Data
				if left--; datagram.Type(b[len(b)-1]) != kinds[i] {
					t.Fatalf("queue %d has %x", i, b)
				}
			}
		}
	}
}

// Bursts of every size come while the reader works, rests and waits. Nothing else comes that could wake it.
func TestEveryBurstIsAnsweredInOrder(t *testing.T) {
	port, number := open(t, "udp4", "127.0.0.1", 1)
	go port.Serve(readerFunc(port.Send))
	client := must(net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(number)}))
	defer client.Close()
	must(0, client.SetReadDeadline(time.Now().Add(time.Minute)))
	for round := range 300 {
		burst := []byte{1, company, 1, company + 1, 2, perCall + 1, perTurn + 1}[round%7]
		for i := range burst {
			must(client.Write([]byte{i}))
		}
		for i := range burst {
			if b := make([]byte, 2); must(client.Read(b)) != 1 || b[0] != i {
				t.Fatalf("in round %d, answer %d is %v", round, i, b)
			}
		}
	}
}

func TestOneThatCannotBeSentHoldsUpNoOther(t *testing.T) {
	port, _ := open(t, "udp4", "127.0.0.1", 1)
	client := must(net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer client.Close()
	to := Addr{Remote: client.LocalAddr().(*net.UDPAddr).AddrPort()}
	port.(*queues).out.gather(true)
	port.Send(to, []byte("a"))
	port.Send(to, make([]byte, 1<<16))
	const tooLong = 129 // for the kernel to cut up
	port.SendRun(to, bytes.Repeat([]byte("b"), tooLong), 1)
	port.Send(to, []byte("c"))
	must(0, port.Close())
	must(0, client.SetReadDeadline(time.Now().Add(20*time.Second)))
	for _, want := range []byte("a" + strings.Repeat("b", tooLong) + "c") {
		if b := make([]byte, 2); must(client.Read(b)) != 1 || b[0] != want {
			t.Fatalf("got %q, not %q", b, want)
		}
	}
}
