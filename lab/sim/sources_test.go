package sim

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/schedule"
)

// TestSources prints what B's download of an attachment costs from one source and from three. SOURCES=1 runs it.
func TestSources(t *testing.T) {
	if os.Getenv("SOURCES") == "" {
		t.Skip("an experiment")
	}
	defer func() { schedule.ChunkSources, schedule.TakeOver = 1, false }()
	const alone, phone = "stop A,C,D\n", "link B 150ms 4000\n"
	for _, c := range []struct {
		name          string
		mailboxes, mb int
		links, during string
	}{
		{"receiver 256k", 3, 2, "link B 150ms 256", ""},
		{"receiver 4M", 3, 6, phone, ""},
		{"receiver 4M, mailboxes", 3, 6, alone + phone, ""},
		{"uplinks 1M", 0, 6, "link A,C,D 40ms 20000/1000\nlink B 40ms 20000", ""},
		{"uplinks 1M, deposit", 3, 6, "link A,C,D 40ms 20000/1000\nlink B 40ms 20000", ""},
		{"uplinks uneven", 0, 6, "link A 40ms 20000/128\nlink C 40ms 20000/1000\nlink D 40ms 20000/8000\nlink B 40ms 20000", ""},
		{"mailbox drips", 3, 6, alone + phone, "wait 3s\nlie m1 drip\nstart A,C,D"},
		{"mailbox drips, alone", 3, 6, alone + phone, "wait 3s\nlie m1 drip"},
		{"password behind 256k", 3, 2, "link B 150ms 256", "wait 20s\nset C mail one"},
		{"password behind 1M", 3, 6, "link B 150ms 1000", "wait 20s\nset C mail one"},
		{"peers 100M, 1% lost", 0, 6, "link B 300ms 100000 1%", ""},
		{"mailbox freezes", 3, 6, alone + phone, "wait 3s\nlie m1 silent\nstart A,C,D"},
		{"relay drips", 0, 6, phone, "wait 3s\nlie r1 drip"},
		{"relay freezes", 0, 6, phone, "wait 3s\nlie r1 silent"},
		{"distant 100M", 3, 12, "link B 300ms 100000", ""},
		{"distant 100M, mailboxes", 3, 12, alone + "link B 300ms 100000", ""},
		{"distant 100M, 1% lost", 3, 6, alone + "link B 300ms 100000 1%", ""},
	} {
		t.Run(c.name, func(t *testing.T) {
			for _, side := range []struct {
				sources  int
				takeOver bool
			}{{1, false}, {3, false}, {3, true}} {
				var seconds, kB []float64
				for seed := range uint64(5) {
					schedule.ChunkSources, schedule.TakeOver = 1, false
					w := newWorld(t.Context(), seed+1, maxEvents, nil)
					run := func(script string) {
						if r := w.run(script); r.Failure != nil {
							t.Fatal(side, seed+1, r.Failure)
						}
					}
					run(fmt.Sprintf("setup relays=2 mailboxes=%d\nvault A B C D\nset A bank\nwait 1m\nstop B\n"+
						"attach A bank file %d000000\nwait 2m\n%s", c.mailboxes, c.mb, c.links))
					schedule.ChunkSources, schedule.TakeOver = side.sources, side.takeOver
					start, before := w.now, w.counts()
					run("start B\n" + c.during)
					if strings.HasPrefix(c.name, "password") { // Only the password is timed.
						for start = w.now; !w.device("B").disk.holds.has(w.revisions[len(w.revisions)-1]); {
							run("wait 50ms")
						}
						seconds, kB = append(seconds, (w.now-start).Seconds()), append(kB, 0)
						continue
					}
					for w.now-start < 10*time.Minute && !w.level(w.device("B")) {
						run(fmt.Sprint("wait ", max((w.now-start)/50, 50*time.Millisecond)))
					}
					seconds = append(seconds, (w.now - start).Seconds())
					run("wait 5s")
					kB = append(kB, w.counts()["B's kB"]-before["B's kB"])
				}
				slices.Sort(seconds)
				slices.Sort(kB)
				fmt.Printf("%-24s %-9v %5.1f s (%.1f to %.1f) %6.0f kB (most %.0f)\n", c.name, side, seconds[2], seconds[0], seconds[4], kB[2], kB[4])
			}
		})
	}
}
