package replica_test

import (
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

// measures has a device read the clock of a peer, with each so far ahead of the true time.
func (d *device) measures(own time.Duration, peer *device, peers time.Duration) {
	say := func(from *device, at time.Duration, to *device, by time.Duration) {
		var letter []byte
		d.vault.at(at, func() {
			from.Tick()
			from.Restate()
			letter = from.Seal(&format.Letter{Statement: from.Statement().Raw}, to.keys.Identity.LinkDH)
			from.commit()
		})
		d.vault.at(by, func() { to.reads(letter) })
	}
	say(d, own, peer, peers)
	say(peer, peers, d, own)
}

func (d *device) reads(letter []byte) {
	d.Tick()
	m, err := d.Open(letter)
	d.vault.ok(err)
	if d.Vet(m, true) {
		d.Take(m)
	}
	d.commit()
}

// hearsRemovals gives a device the removals that another holds, and no statement.
func (d *device) hearsRemovals(from *device) {
	from.send(d, from.Enclose(new(format.Letter), from.Roster().Of(format.Remove), nil))
}

func (d *device) hasKept() bool { return len(d.Roster().Of(format.Keep)) > 0 }

func TestAMeasuredLeadIsTakenOffEveryKindOfRemoval(t *testing.T) {
	t.Parallel()
	const lead = 2 * time.Hour
	for name, remove := range map[string]func(*device, format.DeviceID){"plain": (*device).removes, "paper": (*device).overrules} {
		for _, late := range []bool{false, true} {
			v, d := newVault(t, 4)
			laptop, phone, nas, tablet := d[0], d[1], d[2], d[3]
			nas.measures(0, laptop, lead)
			nas.measures(0, tablet, 10*lead) // That clock has dated nothing.
			if !late {
				phone.put("bank")
				phone.tell(nas)
			}
			v.wall += time.Minute.Milliseconds()
			v.at(lead, func() { remove(laptop, phone.ID()) })
			v.wall += time.Minute.Milliseconds()
			if late {
				phone.put("bank")
				phone.tell(nas)
			}
			nas.hearsRemovals(laptop)
			if nas.reopened().hasKept() == late {
				t.Errorf("%s removal, edit after it %v: kept %v", name, late, nas.hasKept())
			}
		}
	}
}

func TestAnEditIsJudgedByTheLeadOverTheClockThatStoredIt(t *testing.T) {
	t.Parallel()
	const slip = -24 * time.Hour
	for _, c := range []struct {
		name               string
		lead               time.Duration
		late, storedInSlip bool
	}{
		{name: "synced before the slip"},
		{name: "synced in the slip", storedInSlip: true},
		{name: "a thief's, before the slip", lead: 2 * time.Hour, late: true},
		{name: "a thief's, in the slip", late: true, storedInSlip: true},
	} {
		v, d := newVault(t, 3)
		laptop, phone, nas := d[0], d[1], d[2]
		nas.measures(0, laptop, c.lead)
		edit := func() {
			phone.put("bank")
			if c.storedInSlip {
				v.at(slip, func() { phone.tell(nas) })
			} else {
				phone.tell(nas)
			}
		}
		steps := []func(){edit, func() { v.at(c.lead, func() { laptop.removes(phone.ID()) }) }}
		if c.late {
			steps[0], steps[1] = steps[1], steps[0]
		}
		for _, step := range steps {
			step()
			v.wall += time.Minute.Milliseconds()
		}
		nas.measures(slip, laptop, c.lead)
		v.at(slip, func() { nas.hearsRemovals(laptop) })
		nas = nas.reopened()
		if nas.commit(); nas.hasKept() == c.late {
			t.Errorf("%s: kept %v", c.name, c.late)
		}
	}
}

func TestTheEndOfASlipLeavesTheSkewThatARightClockMeasured(t *testing.T) {
	t.Parallel()
	const slow, step = -2 * time.Hour, 24 * time.Hour
	for name, readings := range map[string]func(laptop, phone *device){
		"before a slip": func(laptop, phone *device) {
			laptop.measures(0, phone, slow)
			laptop.vault.at(-step, laptop.commit)
		},
		"before a slip and in it": func(laptop, phone *device) {
			laptop.measures(0, phone, slow)
			laptop.measures(-step, phone, slow)
		},
		"after a fast clock was put right": func(laptop, phone *device) {
			laptop.measures(step, phone, slow)
			laptop.measures(0, phone, slow)
		},
	} {
		v, d := newVault(t, 2)
		laptop, phone := d[0], d[1]
		readings(laptop, phone)
		v.wall += 2 * step.Milliseconds()
		laptop.commit()
		made := laptop.MadeAt(records.Origin{Author: phone.ID(), Time: v.wall + slow.Milliseconds()})
		if off := time.Duration(made-v.wall) * time.Millisecond; off.Abs() > time.Second {
			t.Errorf("measured %s: an edit's time is off by %v", name, off)
		}
	}
}

func TestAMeasuredLeadOutlastsThePeerThatItWasMeasuredOf(t *testing.T) {
	t.Parallel()
	const lead = 2 * time.Hour
	heard := func(laptop, nas *device) {
		laptop.send(nas, laptop.Enclose(new(format.Letter), slices.Concat(laptop.Roster().Chain(laptop.Self()), laptop.Roster().Of(format.Remove)), nil))
	}
	for _, c := range []struct {
		name                string
		before              func(laptop, nas *device)
		putRight, overruled bool
	}{
		{name: "renewed", before: func(laptop, _ *device) { laptop.renew() }},
		{name: "renewed twice, and heard", before: func(laptop, nas *device) { laptop.renew(); laptop.renew(); heard(laptop, nas) }},
		{name: "recovered", before: func(laptop, _ *device) { laptop.recover() }},
		{name: "the measurer renewed", before: func(_, nas *device) { nas.renew() }},
		{name: "removed by the thief", before: func(_, _ *device) {}, overruled: true},
		{name: "put right between renewals", putRight: true, before: func(laptop, nas *device) {
			laptop.renew()
			heard(laptop, nas)
			nas.measures(0, laptop, 0)
			laptop.renew()
			heard(laptop, nas)
		}},
	} {
		for _, late := range []bool{false, true} {
			v, d := newVault(t, 3)
			laptop, phone, nas := d[0], d[1], d[2]
			nas.measures(0, laptop, lead)
			c.before(laptop, nas)
			nas = nas.reopened()
			ahead := lead
			if c.putRight {
				ahead = 0
			}
			steps := []func(){
				func() { phone.put("bank"); nas.tell(phone); phone.tell(nas) },
				func() { v.at(ahead, func() { laptop.removes(phone.ID()) }) },
			}
			if late {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
				v.wall += time.Minute.Milliseconds()
			}
			if c.overruled {
				phone.removes(laptop.ID())
				nas.hearsRemovals(phone)
				nas = nas.reopened()
			}
			if heard(laptop, nas); c.overruled {
				nas.overrules(phone.ID())
			}
			nas.commit()
			state, err := nas.Records()
			v.ok(err)
			if _, err := state.Get("bank"); (err == nil) == late {
				t.Errorf("%s, edit after the removal %v: %v", c.name, late, err)
			}
		}
	}
}
