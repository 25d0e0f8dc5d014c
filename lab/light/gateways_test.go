package light

import (
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/lab/workload"
)

func TestDevicesWithoutUDPReturnThroughGatewaysPastADeadMailbox(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := plan(t, `"relays": 5, "mailboxes": 6, "no_udp": 1, "storm": {"for": "1ms", "over": "10s", "with_edit": 0.1}, "light": {"vaults": 8}`)
		f.WithoutUDP, f.Distance = ByGateway, Distance{Least: 80 * time.Millisecond}
		f.Servers[len(f.Servers)-1].Faults = []workload.Fault{{Span: workload.Span{From: -time.Hour, Until: time.Hour}, Do: workload.Offline}}
		p := servePool(t, f, nil)
		got := play(t, f, p, time.Now(), 40*time.Second)
		n, served := got.Counts, p.take()
		if current(got) != n[Devices] || n[Wrong]+n[Behind]+n[Unstored] > 0 || got.ToCurrent.Bound(1) > 2000 {
			t.Errorf("%+v", got)
		}
		// Each gateway proves each mailbox. Few devices dial one, and none a relay that it does not hold.
		if served["mailbox handshakes"] > 5*5+n[Devices]/2 || served["mailbox reads"] < n[Devices] {
			t.Errorf("%d devices brought the servers %v", n[Devices], served)
		}
	})
}
