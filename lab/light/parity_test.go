package light

import (
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/workload"
)

// The same plan is played by real devices and by light ones, and the servers count what each brings them.
// If this fails after a change to the scheduler, make the same change to dial.go, talk.go, box.go or deposit.go.
func TestLightDevicesLoadServersAsRealOnesDo(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	const tolerance, pairs = 0.15, 2 // Real devices' own traffic varies by 5% from run to run.
	var mu sync.Mutex
	var playing sync.WaitGroup
	want, got := map[string]int{}, map[string]int{}
	for range pairs {
		playing.Go(func() {
			t.Run("", func(t *testing.T) {
				ofReal, ofLight := playBoth(t)
				mu.Lock()
				defer mu.Unlock()
				for what, n := range ofReal {
					want[what], got[what] = want[what]+n, got[what]+ofLight[what]
				}
			})
		})
	}
	playing.Wait()
	for _, what := range []string{"mailbox reads", "mailbox check-ins", "mailbox datagrams", "relay datagrams", "handshakes", "bytes"} {
		off := float64(got[what])/float64(want[what]) - 1
		if t.Logf("%s: %d real, %d light, %+.0f%%", what, want[what], got[what], 100*off); !(math.Abs(off) <= tolerance) {
			t.Fail()
		}
	}
}

// playBoth returns what the servers count of each kind of device.
func playBoth(t *testing.T) (ofReal, ofLight map[string]int) {
	t.Helper()
	const length = 50 * time.Second
	var ranked map[[32]byte][]int
	traffic := func(isReal bool) (counts map[string]int) {
		synctest.Test(t, func(t *testing.T) {
			f := plan(t, `"seed": 3, "devices_per_vault": {"4": 0, "5": 1}, "presence": {"always_on": 1}, "relays": 5, "mailboxes": 6, "no_udp": 0.3,
				"light": {"vaults": 8, "standing_vaults": 3, "standing_online": 0.4}, "storm": {"for": "1ms", "over": "10s", "with_edit": 0.1}`)
			f.Distance.Least, f.ranked = 80*time.Millisecond, ranked
			for i := len(f.Servers) - 2; i < len(f.Servers); i++ {
				f.Servers[i].Faults = []workload.Fault{{Span: workload.Span{From: 3 * time.Second, Until: time.Hour}, Do: workload.Offline}}
			}
			p, start := servePool(t, f, nil), time.Now().Add(outageFor+30*time.Second)
			time.AfterFunc(time.Until(start), func() { p.take() })
			time.AfterFunc(time.Until(start)+length, func() { counts = p.take() })
			if isReal {
				ranked = playTwins(t, f, p, start)
				time.Sleep(time.Until(start) + length + time.Second)
			} else if got := play(t, f, p, start, length+time.Second); got.Counts[Wrong]+got.Counts[Behind]+got.Counts[Unstored] > 0 {
				t.Errorf("%+v", got)
			}
		})
		return counts
	}
	return traffic(true), traffic(false)
}
