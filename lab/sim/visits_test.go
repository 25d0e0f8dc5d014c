package sim

import "testing"

// TestWhatShortVisitsCost counts the bytes of a sync while the peer is away. Its round trips are bounded by "within".
func TestWhatShortVisitsCost(t *testing.T) {
	const eleven, datagrams = "setup relays=5 mailboxes=6\n", "setup datagrams\n"
	const outer = "setup relays=5 mailboxes=14\n"
	apart := func(link string) string {
		return vaultOf(2) + "link B " + link + "\nsync B\nwait 10s\nstop B\nedits A 10\nwait 1m\nstop A\nwait 2m\n"
	}
	visit := func(limit string) string { return "start B\nsync B\nwithin " + limit + " expect B done yes\n" }
	saves := visit("10s") + "offline B\nset B bank one\nstop B\nonline B\nwait 2m\n"
	current := visit("10s") + "wait 5s\nstop B\nwait 10m\n"
	for _, s := range []situation{
		{
			name:   "standby mailboxes do not repeat the backlog on TCP",
			before: eleven + apart("300ms\ncut A m4,m5,m6") + "mend A m4,m5,m6\nstart A\nwait 1m\nstop A", // Their heads are the newer.
			action: visit("10s"), limits: figures{"B's kB": 41},
		},
		{
			name:   "a backlog comes once over a narrow link",
			before: eleven + datagrams + apart("150ms 64"),
			action: visit("10s"), limits: figures{"B's kB": 36, "handshakes": 2}, seeds: 8,
		},
		{
			name:   "a new edit waits for nobody",
			before: eleven + datagrams + apart("300ms") + saves,
			action: visit("1400ms") + "start A",
		},
		{
			name:   "the wait for lost datagrams is no round trip",
			before: eleven + datagrams + apart("600ms 64") + saves + "udp B blocked",
			action: visit("10500ms") + "start A",
		},
		{
			name:   "nothing is said to an empty channel",
			before: eleven + datagrams + apart("600ms 64"),
			action: visit("20s"), limits: figures{"sent": 23}, seeds: 3,
		},
		{
			name:   "no further mailbox opens as a handshake ends",
			before: eleven + datagrams + apart("600ms 64") + "udp B blocked",
			action: visit("20s"), limits: figures{"B's kB": 47}, seeds: 3,
		},
		{
			name:   "each sync reads the outer mailboxes on TCP",
			before: outer + apart("300ms") + current,
			action: visit("10s"), limits: figures{"B's kB": 36, "mailbox fsyncs": 0}, seeds: 4,
		},
		{
			name:   "by datagram that takes no connection",
			before: outer + datagrams + apart("300ms") + current,
			action: visit("10s"), limits: figures{"B's kB": 20, "mailbox fsyncs": 0, "handshakes": 2}, seeds: 4,
		},
		{
			name:   "a holder does not read the heads of the absent",
			before: servers + datagrams + vaultOf(5) + "crash B\nwait 10s\nstop C,D,E\nwait 40s",
			action: "edits A 1", after: "wait 20s", limits: figures{"B's kB": 15},
		},
	} {
		t.Run(s.name, s.holdToLimits)
	}
}

func (s situation) holdToLimits(t *testing.T) {
	t.Parallel()
	got, err := s.average(t)
	if t.Log(got); err != nil {
		t.Fatal(err)
	}
	for name, limit := range s.limits {
		if got[name] > limit {
			t.Errorf("%s: %.1f, and the limit is %v", name, got[name], limit)
		}
	}
}
