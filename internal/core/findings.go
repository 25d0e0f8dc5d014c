package core

import (
	"cmp"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/membership"
)

// Kind is the kind of a finding.
type Kind string

// The kinds of finding.
const (
	Diverged     Kind = "diverged"
	Equivocation Kind = "equivocation"
	ServerFault  Kind = "server-fault"
	ServerReset  Kind = "server-reset"
	Stale        Kind = "stale"
	Contested    Kind = "contested"
	Disputed     Kind = "disputed"
	Restored     Kind = "restored"
	Unpaired     Kind = "removed"
	Membership   Kind = "membership"
)

// Severity says how much a finding matters.
type Severity uint8

// The severities, in rising order.
const (
	Info Severity = iota
	Warning
	Alarm
)

// Severity returns how much findings of this kind matter.
func (k Kind) Severity() Severity {
	switch k {
	case Diverged, Membership:
		return Info
	case Stale, ServerReset:
		return Warning
	default:
		return Alarm
	}
}

// Finding is something noticed. There is one for each kind and subject, however often it recurs.
type Finding struct {
	ID   string `cbor:"1,keyasint"`
	Kind Kind   `cbor:"2,keyasint"`
	// For Membership and Contested, Devices are the signer and then the target.
	Devices []format.DeviceID `cbor:"3,keyasint,omitempty"`
	Server  string            `cbor:"4,keyasint,omitempty"`
	// Detail is the kind of a membership change, or "left" for a server reset twice.
	Detail       string `cbor:"5,keyasint,omitempty"`
	Proof        []byte `cbor:"6,keyasint,omitempty"`
	First        int64  `cbor:"7,keyasint"`
	Last         int64  `cbor:"8,keyasint"`
	Count        int    `cbor:"9,keyasint"`
	Acknowledged bool   `cbor:"10,keyasint,omitempty"`
	Resolved     bool   `cbor:"11,keyasint,omitempty"`
	// Confessed says that an equivocation was first shown by its author's own statement.
	Confessed bool `cbor:"12,keyasint,omitempty"`
}

func (f *Finding) id() string {
	return format.Sum("finding", format.Encode([]any{f.Kind, f.Devices, f.Server, f.Detail})).String()[:16]
}

func (c *Core) finding(id string) *Finding {
	for _, f := range c.findings {
		if f.ID == id {
			return f
		}
	}
	return nil
}

func (c *Core) about(kind Kind, device format.DeviceID) *Finding {
	if len(c.findings) == 0 {
		return nil
	}
	return c.finding((&Finding{Kind: kind, Devices: []format.DeviceID{device}}).id())
}

func (c *Core) raised(kind Kind, device format.DeviceID) bool {
	f := c.about(kind, device)
	return f != nil && !f.Resolved
}

func (c *Core) saveFinding(f *Finding) {
	c.put(kv.Findings, []byte(f.ID), format.Encode(f))
	c.out.StatusChanged = true
}

func (c *Core) find(found Finding) {
	found.ID = found.id()
	f := c.finding(found.ID)
	if f == nil {
		c.makeRoom()
		found.First, f = c.wall, &found
		c.findings = append(c.findings, f)
	} else if f.Kind == ServerFault {
		return // More evidence against a server that the vault has left is no news.
	}
	// Devices that are merging diverge again with each statement, which is not worth a write.
	repeat := f.Kind == Diverged && f.Count > 0 && !f.Acknowledged && f.Last/60_000 == c.wall/60_000
	f.Count++
	if f.Last, f.Acknowledged, f.Resolved = c.wall, false, false; !repeat {
		c.saveFinding(f)
	}
	c.out.Findings = append(c.out.Findings, *f)
}

// makeRoom forgets the least important finding when there are too many.
func (c *Core) makeRoom() {
	if len(c.findings) < MaxFindings {
		return
	}
	weight := func(f *Finding) int {
		if f.Acknowledged || f.Resolved {
			return 2 * int(f.Kind.Severity())
		}
		return 2*int(f.Kind.Severity()) + 3
	}
	least := slices.MinFunc(c.findings, func(a, b *Finding) int { return cmp.Or(weight(a)-weight(b), cmp.Compare(a.Last, b.Last)) })
	c.findings = slices.DeleteFunc(c.findings, func(f *Finding) bool { return f == least })
	c.put(kv.Findings, []byte(least.ID), nil)
}

func (c *Core) resolve(kind Kind, device format.DeviceID) {
	if f := c.about(kind, device); f != nil && !f.Resolved {
		f.Resolved = true
		c.saveFinding(f)
	}
}

// Findings returns every finding, newest first.
func (c *Core) Findings() []Finding {
	all := make([]Finding, len(c.findings))
	for i, f := range c.findings {
		all[i] = *f
	}
	slices.SortFunc(all, func(a, b Finding) int { return cmp.Or(cmp.Compare(b.Last, a.Last), cmp.Compare(a.ID, b.ID)) })
	return all
}

// Acknowledge silences a finding until it recurs.
func (c *Core) Acknowledge(id string) error {
	f := c.finding(id)
	if f == nil {
		return fmt.Errorf("finding %q: %w", id, ErrNotFound)
	}
	f.Acknowledged = true
	c.saveFinding(f)
	return nil
}

// announceAct tells the owner of a newly stored act. What happened before a device
// joined is not news to it.
func (c *Core) announceAct(r *format.Revision) {
	change := func(target format.DeviceID) {
		if c.roster.Get(target) != nil {
			c.find(Finding{Kind: Membership, Devices: []format.DeviceID{r.Author, target}, Detail: r.Kind.String()})
		}
	}
	switch {
	case c.state.Joining != nil:
	case r.Kind == format.Admit:
		change(r.Op.Device.ID())
	case r.Kind == format.Approve:
		change(*r.Op.Target)
	case r.Kind == format.Remove:
		for _, cut := range r.Op.Cuts {
			change(cut.Device)
		}
	}
}

// standingChanged raises the alarms that a new roster calls for, and ends those that it settles.
func (c *Core) standingChanged(before *membership.Roster) {
	for _, m := range c.roster.Members {
		if m.Standing() == removed {
			c.resolve(Stale, m.ID)
			c.resolve(Equivocation, m.ID)
			c.resolve(Disputed, m.ID)
		}
		for _, a := range c.roster.Contested(m) {
			f := Finding{Kind: Contested, Devices: []format.DeviceID{a.Author, m.ID}}
			if (m.ID == c.id || c.roster.Get(a.Author).RemovedBy(m.ID)) && c.state.Joining == nil && c.finding(f.id()) == nil {
				c.find(f)
			}
		}
	}
	switch was, is := before.Get(c.id), c.me(); {
	case was == nil || was.Standing() == is.Standing():
	case is.Paired():
		c.resolve(Unpaired, c.id)
		c.newRound = true
	default:
		c.find(Finding{Kind: Unpaired, Devices: []format.DeviceID{c.id}})
	}
}
