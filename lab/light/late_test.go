package light

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/host/udpport"
)

const smallStorm = `"relays": 2, "mailboxes": 2, "storm": {"for": "1ms", "with_edit": 0.5}, "light": {"vaults": 12, "edits_per_second": 2}`

// divertedPort hands each datagram of the light devices to a function, in place of sending it.
type divertedPort struct {
	udpport.Port
	divert func(port udpport.Port, to udpport.Addr, b []byte)
}

func (p divertedPort) Send(to udpport.Addr, b []byte) { p.divert(p.Port, to, bytes.Clone(b)) }

func diverted(network Network, divert func(udpport.Port, udpport.Addr, []byte)) Network {
	listen := network.Listen
	network.Listen = func() (udpport.Port, error) {
		port, err := listen()
		return divertedPort{port, divert}, err
	}
	return network
}

func TestLateAndRepeatedRequestsGetNoWrongAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, random := plan(t, smallStorm), rand.New(rand.NewPCG(1, 2))
		network := diverted(servePool(t, f, nil).network(f), func(port udpport.Port, to udpport.Addr, b []byte) {
			for _, longest := range []time.Duration{time.Second, 5 * time.Second, 20 * time.Second} {
				time.AfterFunc(time.Duration(random.Int64N(int64(longest))), func() { port.Send(to, b) })
			}
		})
		if got := playOn(t, f, network, time.Now(), 0, 30*time.Second); got.Counts[CheckIns] < 20 || got.Counts[Wrong] > 0 {
			t.Errorf("%v, %q", got.Counts, got.Examples)
		}
	})
}

// Runs of one workload share their boxes, slot keys and ticket keys, so a mailbox rightly stores what an earlier run has left in the network.
func TestAnEarlierRunsCheckInsAreFound(t *testing.T) {
	t.Parallel()
	type sent struct {
		to   udpport.Addr
		data []byte
	}
	var earlier []sent
	synctest.Test(t, func(t *testing.T) {
		f := plan(t, smallStorm)
		playOn(t, f, diverted(servePool(t, f, nil).network(f), func(port udpport.Port, to udpport.Addr, b []byte) {
			earlier = append(earlier, sent{to, b})
			port.Send(to, b)
		}), time.Now(), 0, 30*time.Second)
	})
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(5 * time.Minute)
		f := plan(t, smallStorm)
		network := servePool(t, f, nil).network(f)
		port, err := network.Listen()
		if err != nil {
			t.Fatal(err)
		}
		for _, d := range earlier {
			port.Send(d.to, d.data)
			time.Sleep(10 * time.Millisecond)
		}
		if err := port.Close(); err != nil {
			t.Fatal(err)
		}
		got := playOn(t, f, network, time.Now(), 0, 30*time.Second)
		if !strings.Contains(strings.Join(got.Examples, "\n"), errNotTaken.Error()) {
			t.Errorf("want %q, got %q", errNotTaken, got.Examples)
		}
	})
}
