package fleet

import (
	"net"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

func TestDatagramsMeetTheSameOutagesAndAreCounted(t *testing.T) {
	n, conn, _ := connect(t)
	_ = conn.Close()
	n.Workload = new(workload.Workload)
	far, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	n.serverAt[far.LocalAddr().String()] = record.ServerNode(0)
	near, err := n.dialUDP(t.Context(), "udp", far.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	lost := func() (up, down bool) {
		_, _ = near.Write([]byte("a"))
		_, _ = far.WriteTo([]byte("b"), near.LocalAddr())
		return silent(far), silent(near)
	}
	n.Servers[0].Faults = []workload.Fault{{Do: workload.Offline, Span: workload.Span{Until: time.Hour}}}
	if up, down := lost(); !up || !down {
		t.Error("datagrams pass while the server is offline")
	}
	n.Servers[0].Faults = nil
	n.cut(true)
	if up, down := lost(); !up || !down {
		t.Error("datagrams pass while the device is offline")
	}
	n.cut(false)
	if up, down := lost(); up || down || n.bytes.Load() != 3 {
		t.Errorf("datagrams do not pass, or %d bytes are counted", n.bytes.Load())
	}
	var links record.Links
	for i, after := range []time.Duration{0, 2 * leaseLinger} {
		if n.links(n.log.now()+after, &links); len(links.Want) != 1 || len(links.Up) != 1-i {
			t.Errorf("after %v: %+v", after, links)
		}
	}
}
