package workload

import (
	"fmt"
	"math"
	"time"
)

const (
	maxRoundTrip = time.Minute
	maxKbit      = 100_000_000
)

// LinkClass gives a share of the devices a link of their own to the servers.
type LinkClass struct {
	Name      string   `json:"name,omitempty"`
	Fraction  float64  `json:"fraction"`
	RoundTrip Duration `json:"round_trip,omitempty"`
	Kbit      int      `json:"kbit,omitempty"`    // zero is no limit
	UpKbit    int      `json:"up_kbit,omitempty"` // towards the servers, if that differs
}

func (w *Workload) validateLinks(p *problems) {
	total := 0.0
	for i, c := range w.Links {
		name := fmt.Sprintf("links[%d]", i)
		p.fraction(name+": fraction", c.Fraction)
		p.need(c.RoundTrip >= 0 && c.RoundTrip.D() <= maxRoundTrip,
			"%s: round_trip must be between 0 and %v", name, maxRoundTrip)
		p.need(min(c.Kbit, c.UpKbit) >= 0 && max(c.Kbit, c.UpKbit) <= maxKbit,
			"%s: a rate must be between 0 and %d", name, maxKbit)
		total += c.Fraction
	}
	const rounding = 1e-9
	p.need(total <= 1+rounding, "links: the fractions add up to more than 1")
}

// planLinks gives each class its exact share of the devices, in random order. So it does for networks without UDP.
func (p *Plan) planLinks() {
	for _, i := range p.random("no udp", 0).Perm(len(p.Devices))[:int(math.Round(p.NoUDP*float64(len(p.Devices))))] {
		p.Devices[i].NoUDP = true
	}
	order := p.random("links", 0).Perm(len(p.Devices))
	dealt, sum := 0, 0.0
	for i := range p.Links {
		sum += p.Links[i].Fraction
		for ; dealt < int(math.Round(sum*float64(len(order)))); dealt++ {
			p.Devices[order[dealt]].Link = &p.Links[i]
		}
	}
}
