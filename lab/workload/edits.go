package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// pairingTime is how long a new device is left to pair before it is given edits.
const pairingTime = 5 * time.Second

// EditKind says what an edit does.
type EditKind uint8

// The kinds of edit.
const (
	Update EditKind = iota
	Create
	Delete
	Attach // an update that adds a file
)

// Edit is one scheduled change.
type Edit struct {
	Due    time.Duration
	Device int
	// Record numbers a record of the device's vault. Except for Create, a device
	// that does not show that record takes the next one that it does show.
	Record int
	Bytes  int
	Kind   EditKind
	Burst  bool
}

// able reports whether somebody could use the device at time t.
func (d *Device) able(t time.Duration) bool {
	return (d.Sponsor < 0 || d.Born+pairingTime <= t) && !d.Down(t) && !d.Under(t, Pause)
}

func (p *Plan) planEdits() {
	load, r := p.Workload.Edits, p.random("edits", 0)
	vaults, records := zipf{s: load.VaultZipf}, zipf{s: load.RecordZipf}
	for due := range evenly(load.PerSecond, p.Duration) {
		if device := p.editor(due, &vaults, r); device >= 0 {
			p.Edits = append(p.Edits, Edit{Due: due, Device: device})
		}
	}
	slices.SortStableFunc(p.Edits, func(a, b Edit) int { return cmp.Compare(a.Due, b.Due) })
	for i := range p.Edits {
		e := &p.Edits[i]
		d := &p.Devices[e.Device]
		d.Edits = append(d.Edits, i)
		v := &p.Vaults[d.Vault]
		e.Kind, e.Bytes = load.Mix.draw(r), p.RecordBytes.draw(r)
		if e.Kind == Create || v.Total == 0 {
			e.Kind, e.Record = Create, v.Total
			v.Total++
			continue
		}
		e.Record = records.draw(r, v.Total)
		if e.Kind == Update && r.Float64() < p.Attachments.Fraction {
			e.Kind, e.Bytes = Attach, p.Attachments.Size().draw(r)
		}
	}
}

// editor draws the device for an edit. It returns -1 when nearly all are down or frozen.
func (p *Plan) editor(t time.Duration, vaults *zipf, r *rand.Rand) int {
	const tries = 64
	for range tries {
		devices := p.Vaults[vaults.draw(r, len(p.Vaults))].Devices
		for _, i := range r.Perm(len(devices)) {
			if p.Devices[devices[i]].able(t) {
				return devices[i]
			}
		}
	}
	return -1
}

func (m Mix) draw(r *rand.Rand) EditKind {
	switch x := r.Float64() * (m.Update + m.Create + m.Delete); {
	case x < m.Create:
		return Create
	case x < m.Create+m.Delete:
		return Delete
	default:
		return Update
	}
}

// Content is the size of one seeded record, and of its attachment if it has one.
type Content struct {
	Bytes      int
	Attachment int
	Attached   bool
}

// Contents lists a vault's seeded records.
func (p *Plan) Contents(vault int) []Content {
	r := p.random("contents", vault)
	list := make([]Content, p.Vaults[vault].Records)
	for i := range list {
		list[i].Bytes = p.RecordBytes.draw(r)
		if list[i].Attached = r.Float64() < p.Attachments.Fraction; list[i].Attached {
			list[i].Attachment = p.Attachments.Size().draw(r)
		}
	}
	return list
}
