package records

import "testing"

// salvagedLine returns a device that has salvaged three passwords of one record, and the one that wrote them.
func salvagedLine(t *testing.T) (a, b *device) {
	a, b = newDevice(t, 1), newDevice(t, 2)
	for _, password := range []string{"first", "second", "third"} {
		b.set("bank", "password", password)
	}
	a.Salvage(throughSnapshot(b), everything, everything)
	return a, b
}

func throughSnapshot(d *device) *State {
	snapshot, _ := d.Snapshot()
	return load(d.t, nil, Base{Snapshot: snapshot})
}

func passwordsInHistory(d *device) (passwords []string) {
	for _, v := range must(d.History("bank")) {
		if v.Field == "password" {
			passwords = append(passwords, v.Value)
		}
	}
	return passwords
}

func TestAcceptingSalvagedValuesBringsTheirHistory(t *testing.T) {
	a, _ := salvagedLine(t)
	a.State = throughSnapshot(a)
	a.accept(a.Held()...)
	a.State = throughSnapshot(a)
	a.want("bank", "password", "third")
	equal(t, "conflicts", len(a.Conflicts()), 0)
	equal(t, "history", passwordsInHistory(a), []string{"third", "second", "first"})
}

func TestReplacedSalvagedValuesStayInTheHistoryUntilPurged(t *testing.T) {
	for _, whole := range []bool{false, true} {
		a, b := salvagedLine(t)
		a.accept(a.Held()[0])
		a.State = throughSnapshot(a)
		equal(t, "history", passwordsInHistory(a), []string{"third", "second", "first"})

		history := must(a.History("bank"))
		a.save(a.Choose(a.now, a.random, history[len(history)-1].ID))
		a.want("bank", "password", "first")

		if whole {
			a.purge("bank")
		} else {
			a.save(a.PurgeHistory(a.now, a.random, must(a.Get("bank")).Version))
		}
		for range 2 {
			equal(t, "it is remembered", remembers(a.State, "second"), false)
			a.State = throughSnapshot(a)
			a.Salvage(throughSnapshot(b), everything, everything)
		}
	}
}
