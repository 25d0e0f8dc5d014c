package workload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/lab/liar"
)

// Limits of a workload. Every process of a run holds the whole schedule in memory.
const (
	maxDevices     = 1_000_000
	maxServers     = 1000
	maxSteps       = 20_000_000 // edits, and changes of presence
	maxRecords     = 1_000_000
	maxRecordBytes = 256 << 10
	maxAttachment  = 100 << 20
	maxDuration    = 30 * 24 * time.Hour
	maxClockJump   = 100 * 365 * 24 * time.Hour
)

// problems collects everything that is wrong with a file, to report it all at once.
type problems []error

func (p *problems) need(ok bool, format string, args ...any) {
	if !ok {
		*p = append(*p, fmt.Errorf(format, args...))
	}
}

func (p *problems) fraction(name string, f float64) {
	p.need(f >= 0 && f <= 1, "%s must be between 0 and 1", name)
}

func (p *problems) size(name string, s Size, limit int) {
	p.need(s.Median >= 0 && (s.Max == 0 || s.Max >= s.Median), "%s: the median must be between 0 and the maximum", name)
	p.need(max(s.Median, s.Max) <= limit, "%s: the limit is %d", name, limit)
}

func (w *Workload) validate() error {
	var p problems
	p.need(w.Duration > 0 && w.Duration.D() <= maxDuration, "duration must be above 0 and at most %v", maxDuration)
	w.validateFleet(&p)
	w.validateLoad(&p)
	w.validateLinks(&p)
	w.validateStorm(&p)
	w.validateLight(&p)
	for i, m := range w.Malicious {
		name := fmt.Sprintf("malicious[%d]", i)
		p.need(m.Role == Relays || m.Role == Mailboxes, "%s: role must be relay or mailbox", name)
		p.need(slices.Contains(liar.Behaviours(), liar.Behaviour(m.Behaviour)), "%s: behaviour must be one of %v", name, liar.Behaviours())
		p.fraction(name+": fraction", m.Fraction)
		p.need(m.From >= 0 && (m.Until == 0 || m.Until > m.From), "%s: from must be at least 0 and before until", name)
	}
	for i := range w.Events {
		w.validateEvent(&p, fmt.Sprintf("events[%d]", i), &w.Events[i])
	}
	return errors.Join(p...)
}

func (w *Workload) validateFleet(p *problems) {
	largest, weight := 1, 0.0
	for _, n := range slices.Sorted(maps.Keys(w.DevicesPerVault)) {
		p.need(n >= 1 && n <= format.MaxPaired, "devices_per_vault: a vault has 1 to %d devices, not %d", format.MaxPaired, n)
		p.need(w.DevicesPerVault[n] >= 0 && w.DevicesPerVault[n] <= 1e12, "devices_per_vault: a weight must be between 0 and 1e12")
		largest, weight = max(largest, n), weight+w.DevicesPerVault[n]
	}
	p.need(weight > 0, "devices_per_vault needs a size with a weight above 0")
	p.need(w.Vaults >= 1 && w.Vaults <= maxDevices/largest, "vaults must be at least 1, with at most %d devices in all", maxDevices)
	p.need(w.Relays >= 0 && w.Relays <= maxServers, "relays must be between 0 and %d", maxServers)
	p.need(w.Mailboxes >= 0 && w.Mailboxes <= maxServers, "mailboxes must be between 0 and %d", maxServers)
	p.size("records_per_vault", w.RecordsPerVault, maxRecords)
	p.size("record_bytes", w.RecordBytes, maxRecordBytes)
	p.size("attachments", w.Attachments.Size(), maxAttachment)
	p.fraction("attachments.fraction", w.Attachments.Fraction)
	p.fraction("direct_fraction", w.DirectFraction)
	p.fraction("recorded_in_full", w.RecordedInFull)
}

func (w *Workload) validateLoad(p *problems) {
	e, pr := w.Edits, w.Presence
	p.need(e.PerSecond >= 0 && e.PerSecond*w.Duration.D().Seconds() <= maxSteps, "edits.per_second must be at least 0, with at most %d edits in all", maxSteps)
	p.need(e.VaultZipf >= 0 && e.RecordZipf >= 0, "edits: a Zipf exponent must be at least 0")
	p.need(min(e.Mix.Update, e.Mix.Create, e.Mix.Delete) >= 0, "edits.mix: a weight must be at least 0")
	p.fraction("presence.always_on", pr.AlwaysOn)
	p.need(pr.Turn == 0 || pr.Turn.D() >= time.Second && pr.Turn <= w.Duration, "presence.turn must be between 1s and the duration")
	p.need(min(pr.OnlineMean, pr.OfflineMean) >= 0 && max(pr.OnlineMean, pr.OfflineMean).D() <= maxDuration,
		"presence: a mean must be between 0 and %v", maxDuration)
}

func (w *Workload) validateEvent(p *problems, name string, e *Event) {
	switch e.Do {
	case Kill, Pause, Wipe, RestoreOldDisk, Offline, SkewClock:
		p.need(e.Target == Relays || e.Target == Mailboxes || e.Target == Devices, "%s: target must be relay, mailbox or device", name)
	case BurstEdits, PairDevice, RemoveDevice:
		p.need(e.Target == "" || e.Target == Devices, "%s: %s applies to devices only", name, e.Do)
		e.Target = Devices
	case AdvanceClock:
		p.need(slices.Contains([]Target{"", Relays, Mailboxes, Devices}, e.Target), "%s: target must be relay, mailbox or device", name)
	default:
		p.need(false, "%s: unknown action %q", name, e.Do)
	}
	p.need(e.At >= 0 && e.At <= w.Duration, "%s: at must lie within the duration", name)
	p.need(e.For >= 0 && e.For.D() <= maxDuration, "%s: for must be between 0 and %v", name, maxDuration)
	p.need(e.By >= 0 || e.Do == SkewClock, "%s: by may be negative only for skew_clock", name)
	p.need(e.By.D().Abs() <= maxClockJump, "%s: by must be at most 100 years", name)
	p.need(e.Count >= 0 && e.Count <= maxSteps && (e.Count > 0 || e.Do != BurstEdits), "%s: count must be between 1 and %d", name, maxSteps)
	p.need(e.Over >= 0 && e.Over <= max(w.Duration-e.At, 0), "%s: over must end within the duration", name)
	p.need(!e.Silent || e.Do == Kill && e.Target != Devices, "%s: only the kill of a server can be silent", name)
	p.fraction(name+": fraction", e.Fraction)
}
