package sim

import "testing"

// When every relay dies, every vault loses them at once. One that has nothing to say must leave the mailboxes alone.
func TestWhatLosingTheRelaysCosts(t *testing.T) {
	idle := "setup relays=5 mailboxes=6 latency=0 datagrams\n" + vaultOf(5) + "wait 3m\n"
	const lost = "down relays\nwait 70s\n"
	for _, s := range []situation{
		{name: "the loss", before: idle, action: lost, limits: figures{"handshakes": 0, "sent": 5}, seeds: 8},
		{name: "the return", before: idle + lost, action: "up relays\nwait 1m", limits: figures{"handshakes": 11, "sent": 23}, seeds: 8},
	} {
		t.Run(s.name, s.holdToLimits)
	}
}
