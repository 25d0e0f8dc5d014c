package workload

import (
	"fmt"
	"math/rand/v2"
	"time"

	"keystead.example/keystead/lab/liar"
)

// Draw makes a small workload from a seed. Any field, lie and event may turn up, in any combination.
// Its links are fast enough for its data, so that the checker's deadlines can always be met.
func Draw(seed int64) *Workload {
	for attempt := 0; ; attempt++ {
		w := &Workload{Name: fmt.Sprint("random-", seed), Seed: seed}
		dice{w.random("draw", attempt)}.fill(w)
		if w.validate() != nil {
			continue
		}
		if _, err := w.Plan(); err == nil { // lies that overlap may need more servers than there are
			return w
		}
	}
}

type dice struct{ *rand.Rand }

func oneOf[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }

// fraction favours the ends, where special cases are.
func (d dice) fraction() float64 { return oneOf(d, 0, 1, d.percent(), d.percent()) }

func (d dice) percent() float64 { return float64(d.IntN(101)) / 100 }

func (d dice) upTo(limit Duration) Duration {
	return Duration(time.Duration(d.Int64N(int64(limit) + 1)).Truncate(time.Millisecond))
}

func (d dice) size(medians ...int) Size {
	median := oneOf(d, medians...)
	return Size{median, median * oneOf(d, 0, 1, 4, 10)}
}

func (d dice) fill(w *Workload) {
	const second = Duration(time.Second)
	w.Duration = 5*second + d.upTo(20*second)
	w.Vaults = 1 + d.IntN(4)
	w.DevicesPerVault = map[int]float64{}
	for range 1 + d.IntN(3) {
		w.DevicesPerVault[oneOf(d, 1, 2, 2, 3, 3, 4, 5, 6, 8, 12)] = float64(1 + d.IntN(5))
	}
	w.RecordsPerVault, w.RecordBytes = d.size(0, 1, 5, 50, 200), d.size(0, 30, 500, 2000)
	files := d.size(0, 1000, 30_000)
	w.Attachments = Attachments{oneOf(d, 0, 0.02, 0.1), files.Median, files.Max}
	w.Edits = Edits{
		PerSecond: oneOf(d, 0, 0.5, 2, 5, 10, 20), VaultZipf: 2 * d.fraction(), RecordZipf: 2 * d.fraction(),
		Mix: Mix{float64(d.IntN(8)), float64(d.IntN(4)), float64(d.IntN(3))},
	}
	w.Presence = Presence{AlwaysOn: d.fraction(), OnlineMean: d.upTo(10 * second), OfflineMean: d.upTo(10 * second)}
	w.DirectFraction, w.RecordedInFull = d.fraction(), oneOf(d, 0, 0, 0, 0.5)
	w.Relays, w.Mailboxes = oneOf(d, 0, 1, 2, 3, 5), oneOf(d, 0, 1, 3, 4, 6)
	for range oneOf(d, 0, 0, 1, 2) {
		w.Links = append(w.Links, LinkClass{
			Fraction: d.percent() / 2, RoundTrip: d.upTo(second / 2), Kbit: oneOf(d, 0, 20_000), UpKbit: oneOf(d, 0, 10_000),
		})
	}
	for range d.IntN(4) {
		w.Malicious = append(w.Malicious, d.lie(w.Duration))
	}
	for range d.IntN(8) {
		w.Events = append(w.Events, d.event(w.Duration))
	}
}

func (d dice) lie(duration Duration) Malicious {
	m := Malicious{
		Role: oneOf(d, Relays, Mailboxes), Fraction: max(d.fraction(), 0.01),
		Behaviour: string(oneOf(d, liar.Behaviours()...)), From: oneOf(d, 0, d.upTo(duration)),
	}
	m.Until = oneOf(d, 0, m.From+d.upTo(duration))
	m.OneVictim = m.Behaviour == string(liar.Stale) && d.IntN(2) == 0
	return m
}

func (d dice) event(duration Duration) Event {
	const hour = Duration(time.Hour)
	e := Event{
		At: d.upTo(duration), Fraction: d.fraction(), Target: Devices,
		Do: oneOf(d, Kill, Pause, Wipe, RestoreOldDisk, Offline, BurstEdits, PairDevice, RemoveDevice, SkewClock, AdvanceClock),
	}
	switch e.Do {
	case Kill, Pause, Wipe, RestoreOldDisk, Offline:
		e.Target, e.For = oneOf(d, Devices, Devices, Relays, Mailboxes), d.upTo(duration/2)
		if e.Do == RestoreOldDisk {
			e.By = d.upTo(duration)
		}
	case BurstEdits:
		e.Count = oneOf(d, 1, 5, 30)
	case SkewClock:
		e.Target = oneOf(d, Devices, Devices, Relays, Mailboxes)
		e.By = oneOf(d, d.upTo(hour/60), d.upTo(hour), d.upTo(400*24*hour)) * oneOf[Duration](d, 1, -1)
	case AdvanceClock:
		e.Target, e.By = "", oneOf(d, d.upTo(hour), d.upTo(10*24*hour), d.upTo(400*24*hour))
	case PairDevice, RemoveDevice:
	}
	return e
}
