package peers

import (
	"time"

	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/records"
)

// IsAbsent reports whether no word of a peer has come for as long as a checkpoint waits for one.
func (pl *List) IsAbsent(p *Peer) bool { return pl.local.Since(p.Arrived).Abs() > CheckpointGrace }

// ExpectsActsOf reports whether a peer has acts that this device lacks and should wait for. One that is absent
// withholds no more than if it had never spoken of them.
func (pl *List) ExpectsActsOf(p *Peer) bool { return pl.LacksActsOf(p) && !pl.IsAbsent(p) }

// SkewLimit is the least difference between clocks that is reported.
const SkewLimit = 5 * time.Minute

// CheckpointGrace is how long a new checkpoint waits for what an absent peer has said that it holds.
const CheckpointGrace = 7 * local.Day

// SponsorWait is how long a sponsor must be silent before another peer can end a newcomer's joining.
const SponsorWait = time.Hour

// Sources returns the peers by which a newcomer judges whether it has all that it can get.
func (pl *List) Sources() []*Peer {
	if sponsor := pl.Get(pl.trust.Self().Admission.Author); sponsor != nil && pl.local.Since(sponsor.Arrived) < SponsorWait {
		return []*Peer{sponsor}
	}
	return pl.all // Its sponsor is out or gone, and may have taken the rest with it.
}

// PurgePatience is how long a purge's author has to write the checkpoint that lets it be erased.
const PurgePatience = 10 * time.Minute

func (pl *List) Speaks(p *Peer) bool {
	return p != nil && pl.local.Since(p.Arrived).Abs() <= PurgePatience
}

// Silence returns how long ago a peer last answered this device. One that never has is not given three fresh days because
// this device is new or has new keys: its silence counts from the latest statement of its that is held or echoed.
// Those bear its own clock, so they can only bring the warning forward.
// A date in the future, from a clock that was wrong, counts as just as far in the past.
func (pl *List) Silence(p *Peer) time.Duration {
	distance := func(wall int64) time.Duration { return time.UnixMilli(pl.local.Wall).Sub(time.UnixMilli(wall)).Abs() }
	known := distance(p.Known)
	if p.Echoed != 0 {
		return min(distance(p.Heard), max(known, pl.local.Since(p.Stated.Time))) // Its keys may be new only to this device.
	}
	last, told := p.Admission.Time, p.Stated.Counter != 0
	for _, other := range pl.all {
		if row := other.Stated.Row(p.ID); row != nil && other != p {
			last, told = max(last, row.EchoTime), true
		}
	}
	if !told {
		return known
	}
	return max(known, pl.local.Since(max(last, p.Stated.Time)))
}

// KnownSkew returns how far a peer's clock is ahead, if that is more than a slow link could explain.
func (p *Kept) KnownSkew() time.Duration {
	if skew := time.Duration(min(max(p.Skew, -1<<42), 1<<42)) * time.Millisecond; skew.Abs() > SkewLimit {
		return skew
	}
	return 0
}

// StampedAt returns an edit's own time, by this device's clock.
func (pl *List) StampedAt(o records.Origin) int64 {
	if p := pl.Get(o.Author); p != nil {
		return o.Time - p.KnownSkew().Milliseconds()
	}
	return o.Time
}

// StaleAfter is how long a peer may be silent without a warning.
const StaleAfter = 3 * local.Day
