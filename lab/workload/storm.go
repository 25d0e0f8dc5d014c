package workload

import (
	"math/rand/v2"
	"time"
)

// Storm cuts a whole fleet off, and lets it return together. The first device of each vault stays for a while, makes an edit, and is
// then gone until the run settles. So every device that returns has missed an edit, which at first only the mailboxes can give it.
type Storm struct {
	At  Duration `json:"at"`
	For Duration `json:"for"`
	// Over is the time from the first return to the last.
	Over Duration `json:"over,omitempty"`
	// WithEdit is the share of devices that return with an edit of their own.
	WithEdit float64 `json:"with_edit,omitempty"`
}

// Begins is when the first device may return.
func (s *Storm) Begins() time.Duration { return s.At.D() + s.For.D() }

// draw returns when one device is back, and whether it brings an edit.
func (s *Storm) draw(r *rand.Rand) (back time.Duration, withEdit bool) {
	return s.Begins() + within(r, s.Over), r.Float64() < s.WithEdit
}

func (w *Workload) validateStorm(p *problems) {
	if s := w.Storm; s != nil {
		p.need(s.At >= 0 && s.For > 0 && s.Over >= 0 && max(s.At, s.For, s.Over) <= w.Duration && s.At+s.For+s.Over < w.Duration,
			"storm: it must last for some time, and be over within the duration")
		p.fraction("storm.with_edit", s.WithEdit)
	}
}

// planStorm spreads the edits over the middle of the outage, which leaves time to deposit them.
func (p *Plan) planStorm() error {
	s, r := p.Storm, p.random("storm", 0)
	if s == nil {
		return nil
	}
	for i := range p.Devices {
		d := &p.Devices[i]
		back, edits := s.draw(r)
		away := Span{s.At.D(), back}
		if i == p.Vaults[d.Vault].Devices[0] {
			away, edits = Span{s.Begins() - s.For.D()/10, p.Duration.D()}, true
		}
		d.Faults = append(d.Faults, Fault{Span: away, Do: Offline, Told: true})
		if edits {
			p.Edits = append(p.Edits, Edit{Due: s.At.D() + s.For.D()/10 + within(r, s.For*2/5), Device: i})
		}
	}
	return nil
}
