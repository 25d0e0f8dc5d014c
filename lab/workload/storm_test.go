package workload

import (
	"math"
	"reflect"
	"testing"
	"time"
)

func TestEachDeviceReturnsFromAStormWithAnEditMissed(t *testing.T) {
	p := plan(t, `, "storm": {"at": "10s", "for": "20s", "over": "10s", "with_edit": 0.1}, "light": {"vaults": 2000}, "no_udp": 0.05`)
	returns := Span{30 * time.Second, 40 * time.Second}
	for _, v := range p.Vaults {
		author := &p.Devices[v.Devices[0]]
		due := p.Edits[author.Edits[0]].Due
		if author.Under(due, Offline) || !author.Under(returns.From, Offline) || !author.Under(returns.Until, Offline) {
			t.Fatalf("an edit is due at %v on a device with %v", due, author.Faults)
		}
		for _, i := range v.Devices[1:] {
			if f := p.Devices[i].Faults[0]; !f.Holds(due) || !returns.Holds(f.Until) {
				t.Fatalf("a device has %v", f)
			}
		}
	}
	var all, bringing, noUDP float64
	for v := range p.Light.Vaults {
		devices := p.LightVault(v)
		if devices[0].Left == 0 || devices[0].Away[0].Until != Never || !reflect.DeepEqual(devices, p.LightVault(v)) {
			t.Fatalf("a light vault has %v", devices)
		}
		for _, d := range devices[1:] {
			if all, bringing = all+1, bringing+float64(min(d.Brings, 1)); d.NoUDP {
				noUDP++
			}
			if !returns.Holds(d.Away[0].Until) {
				t.Fatalf("a light device is away for %v", d.Away)
			}
		}
	}
	if math.Abs(all/8000-1) > 0.05 || math.Abs(bringing/all-0.1) > 0.02 || math.Abs(noUDP/all-0.05) > 0.01 {
		t.Errorf("of %.0f light devices, %.0f bring an edit and %.0f have no UDP", all, bringing, noUDP)
	}
}

func TestAnEventIsSpreadEvenly(t *testing.T) {
	p := plan(t, `, "events": [{"at": "10s", "over": "50s", "do": "burst_edits", "fraction": 0.1, "count": 1}]`)
	for i, e := range p.Edits {
		if e.Due != time.Duration(10+i)*time.Second {
			t.Fatalf("edit %d is due at %v", i, e.Due)
		}
	}
	if len(p.Edits) != 50 {
		t.Errorf("%d edits", len(p.Edits))
	}
}

func TestDevicesThatTakeTurnsNeverMeet(t *testing.T) {
	p := plan(t, `, "presence": {"turn": "5s"}`)
	for _, v := range p.Vaults {
		woke := map[int]bool{}
		for at := time.Duration(0); at < p.Duration.D(); at += 100 * time.Millisecond {
			awake := 0
			for _, i := range v.Devices {
				if p.Devices[i].Awake(at) {
					woke[i], awake = true, awake+1
				}
			}
			if awake > 1 {
				t.Fatalf("%d devices of a vault are awake at %v", awake, at)
			}
		}
		if len(woke) != len(v.Devices) {
			t.Fatalf("%d of %d devices had a turn", len(woke), len(v.Devices))
		}
	}
}
