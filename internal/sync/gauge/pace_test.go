package gauge

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

const (
	ms    = time.Millisecond
	began = time.Hour
)

// way serves ranges one after another. Each takes a fixed time, and its bytes' time if there is a rate.
type way struct {
	trip, each time.Duration
	rate       int
}

// carry returns how long some bytes take, and the longest that a range of the second half has taken.
func (w way) carry(p *Pace, size int) (took, longest time.Duration) {
	var f Flight
	var due []time.Duration
	now, free, held := began, began, 0
	for held < size {
		for {
			next, room := f.Next(p, format.Item{Size: uint32(size)}, held, now)
			if next.size() == 0 || !room {
				break
			}
			if free = max(free, now) + w.each; w.rate != 0 {
				free += timeFor(next.size(), w.rate)
			}
			f.Add(next)
			due = append(due, free+w.trip)
		}
		now, due, held = due[0], due[1:], f.Spans[0].End
		if held > size/2 {
			longest = max(longest, now-f.Spans[0].At)
		}
		f.Answered(p, now)
	}
	return now - began, longest
}

func TestTheWindowFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	for _, c := range []struct {
		name string
		way
		upload, queued bool
		most, longest  time.Duration
	}{
		{"64 kbit/s", way{trip: 300 * ms, rate: 8_000}, false, true, 255 * time.Second, 2200 * ms},
		{"64 kbit/s up", way{trip: 300 * ms, rate: 8_000}, true, true, 255 * time.Second, 2200 * ms},
		{"256 kbit/s", way{trip: 150 * ms, rate: 32_000}, false, true, 64 * time.Second, 1100 * ms},
		{"256 kbit/s from afar", way{trip: 1200 * ms, rate: 32_000}, false, true, 67 * time.Second, 3 * time.Second},
		{"two satellites", way{trip: 1200 * ms}, false, false, 6 * time.Second, 1200 * ms},
		{"servers that are 5 s late", way{trip: 10 * time.Second}, false, false, 50 * time.Second, 10 * time.Second},
		{"a disk that takes 300 ms", way{trip: ms, each: 300 * ms}, true, true, 8 * time.Second, 1500 * ms},
		{"a disk that takes a second", way{trip: ms, each: time.Second}, true, true, 30 * time.Second, 5 * time.Second},
	} {
		t.Run(c.name, func(t *testing.T) {
			var p Pace
			if p.Reached(c.trip); c.upload {
				p = Upload(c.trip)
			}
			if took, longest := c.carry(&p, 2_000_000); took > c.most || longest > c.longest || p.Queued() != c.queued {
				t.Errorf("2 MB took %v, one range %v, and queued is %v", took, longest, p.Queued())
			}
		})
	}
}

func TestOthersQueuesOnAFullLinkAreNotTakenForDistance(t *testing.T) {
	var p Pace
	p.SetCrowded(true)
	way{trip: 5 * time.Second, rate: 8_000}.carry(&p, 100_000)
	if p.Window() != minWindow {
		t.Errorf("the window is %d", p.Window())
	}
}

func TestASourceThatDripsIsNotSparedATrial(t *testing.T) {
	var p Pace
	took, _ := way{trip: 50 * ms, rate: 1000}.carry(&p, 32<<10)
	if p.Rising(began+took) || p.EndsSoon(1<<20, time.Hour) {
		t.Errorf("rising: %v; ends soon: %v", p.Rising(began+took), p.EndsSoon(1<<20, time.Hour))
	}
}

func TestALateAnswerLengthensTheWaitWithinBounds(t *testing.T) {
	for took, want := range map[time.Duration]time.Duration{8 * time.Second: 12 * time.Second, time.Hour: 18 * time.Second} {
		var p Pace
		if p.Late(took, began); p.Wait(time.Second) != want {
			t.Errorf("after %v the wait is %v", took, p.Wait(time.Second))
		}
	}
}
