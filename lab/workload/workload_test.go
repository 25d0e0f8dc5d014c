package workload

import (
	"encoding/json"
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

const minimal = `"duration": "100s", "vaults": 100, "devices_per_vault": {"2": 20, "5": 60, "8": 20}, "relays": 9, "mailboxes": 6`

func plan(t *testing.T, fields string) *Plan {
	t.Helper()
	w, err := Parse([]byte("{" + minimal + fields + "}"))
	if err != nil {
		t.Fatal(err)
	}
	p, err := w.Plan()
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestBadFilesAreRefused(t *testing.T) {
	for fields, want := range map[string]string{
		`"colour": 1`:                                     `unknown field "colour"`,
		`"edits": {"mix": {"rename": 1}}`:                 `unknown field "rename"`,
		`"duration": "soon"`:                              "invalid duration",
		`"duration": 5`:                                   "duration",
		"\n\n":                                            "line 3",
		`"vaults": 0`:                                     "vaults must be",
		`"devices_per_vault": {"33": 1}`:                  "1 to 32 devices",
		`"direct_fraction": 1.5`:                          "direct_fraction must be",
		`"edits": {"per_second": 1e300}`:                  "edits.per_second",
		`"record_bytes": {"max": 3}`:                      "record_bytes: the median",
		`"events": [{"do": "explode"}]`:                   `events[0]: unknown action "explode"`,
		`"events": [{"do": "kill"}]`:                      "events[0]: target",
		`"events": [{"do": "burst_edits"}]`:               "events[0]: count",
		`"malicious": [{"role": "device"}]`:               "malicious[0]: role",
		`"name": "a"} {"name": "b"`:                       "text follows",
		`"events": [{"do": "pair_device", "at": "101s"}]`: "within the duration",
	} {
		if _, err := Parse([]byte("{" + minimal + "," + fields + "}")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", fields, err, want)
		}
	}
}

func TestShippedWorkloadsPlan(t *testing.T) {
	paths, _ := filepath.Glob("../../lab/workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workloads")
	}
	for _, path := range paths {
		w, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		p, err := w.Plan()
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		liars := len(slices.DeleteFunc(slices.Clone(p.Servers), func(s Server) bool { return len(s.Lies) == 0 }))
		if 10*liars < len(p.Servers) || slices.Contains(p.Hits, 0) {
			t.Errorf("%s: %d liars among %d servers; events hit %v", path, liars, len(p.Servers), p.Hits)
		}
	}
}

func TestDistributions(t *testing.T) {
	p := plan(t, `, "records_per_vault": {"median": 3000, "max": 10000}, "record_bytes": {"median": 500, "max": 8000},
		"edits": {"per_second": 200, "vault_zipf": 1, "mix": {"update": 7, "create": 2, "delete": 1}},
		"presence": {"always_on": 0.4, "online_mean": "3s", "offline_mean": "1s"}, "direct_fraction": 0.3`)
	if len(p.Devices) != 500 || len(p.Edits) != 20000 {
		t.Fatalf("%d devices and %d edits", len(p.Devices), len(p.Edits))
	}
	near := func(name string, got, want float64) {
		if math.Abs(got-want) > 0.1*want {
			t.Errorf("%s is %.3f, want about %.3f", name, got, want)
		}
	}
	var sizes []int
	var first, creates, awake, links float64
	for _, e := range p.Edits {
		sizes = append(sizes, e.Bytes)
		if p.Devices[e.Device].Vault == 0 {
			first++
		}
		if e.Kind == Create {
			creates++
		}
	}
	for _, d := range p.Devices {
		if links += float64(len(d.Direct)); d.Awake(50 * time.Second) {
			awake++
		}
	}
	slices.Sort(sizes)
	near("median size", float64(sizes[10000]), 500)
	near("size at one sigma", float64(sizes[16827]), 500*math.Cbrt(16))
	near("largest size", float64(sizes[19999]), 8000)
	near("share of the first vault", first/20000, 1/5.187)
	near("share of creates", creates/20000, 0.2)
	near("share awake", awake/500, 0.4+0.6*0.75)
	near("share of direct pairs", links/(20*2+60*20+20*56), 0.3)
}

func TestEveryServerCanLieAtOnce(t *testing.T) {
	var entries []string
	behaviours := strings.Fields("replay withhold reorder tamper forge split_view stale slow flood")
	for _, b := range behaviours {
		entries = append(entries, `{"role": "relay", "fraction": 0.2, "behaviour": "`+b+`"}`)
	}
	told := map[string]bool{}
	for _, s := range plan(t, `, "malicious": [`+strings.Join(entries, ",")+`]`).Servers[:9] {
		told[s.Lies[0].Behaviour] = true
	}
	if len(told) != len(behaviours) {
		t.Errorf("nine relays tell only %v", told)
	}
}

func randomWorkload(t *rapid.T) *Workload {
	seconds := rapid.Map(rapid.IntRange(0, 20), func(n int) Duration { return Duration(n) * Duration(time.Second) })
	fraction := rapid.SampledFrom([]float64{0, 0.1, 0.5, 1})
	return &Workload{
		Seed: rapid.Int64().Draw(t, "seed"), Duration: Duration(20 * time.Second), Vaults: rapid.IntRange(1, 4).Draw(t, "vaults"),
		DevicesPerVault: map[int]float64{1: 1, rapid.IntRange(1, 20).Draw(t, "size"): 2}, Relays: rapid.IntRange(0, 3).Draw(t, "relays"), Mailboxes: 2,
		RecordsPerVault: Size{Median: rapid.IntRange(0, 5).Draw(t, "records")}, Edits: Edits{PerSecond: 5, Mix: Mix{1, 1, 1}},
		Presence: Presence{fraction.Draw(t, "on"), seconds.Draw(t, "online"), seconds.Draw(t, "offline"), 0}, DirectFraction: 0.5,
		Events: rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Event {
			e := Event{At: seconds.Draw(t, "at"), For: seconds.Draw(t, "for"), By: seconds.Draw(t, "by"), Fraction: fraction.Draw(t, "fraction"), Count: 2, Target: Devices}
			e.Do = rapid.SampledFrom([]Action{BurstEdits, PairDevice, RemoveDevice, Kill, Pause, Wipe, RestoreOldDisk, Offline, SkewClock, AdvanceClock}).Draw(t, "do")
			if e.Do != BurstEdits && e.Do != PairDevice && e.Do != RemoveDevice {
				e.Target = rapid.SampledFrom([]Target{Devices, Relays, Mailboxes}).Draw(t, "target")
			}
			return e
		}), 0, 8).Draw(t, "events"),
	}
}

func TestAnyCombinationGivesOneSoundPlan(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		text, _ := json.Marshal(randomWorkload(t))
		var plans [2]*Plan
		for i := range plans {
			w, err := Parse(text)
			if err == nil {
				plans[i], err = w.Plan()
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		p := plans[0]
		if !reflect.DeepEqual(p, plans[1]) {
			t.Fatal("one file gave two plans")
		}
		for v := range p.Vaults {
			if n := len(p.members(v)); n < 1 || n > 32 {
				t.Fatalf("vault %d ends with %d members", v, n)
			}
		}
		for _, e := range p.Edits {
			if d := p.Devices[e.Device]; !e.Burst && !d.able(e.Due) || e.Record >= p.Vaults[d.Vault].Total {
				t.Fatalf("impossible edit %+v", e)
			}
		}
		for _, d := range p.Devices {
			if d.Sponsor >= 0 && p.Devices[d.Sponsor].Vault != d.Vault || !d.Awake(p.Duration.D()) || d.Down(p.Duration.D()) != (d.Wiped != Never) {
				t.Fatalf("impossible device %+v", d)
			}
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte("{" + minimal + `, "events": [{"do": "pair_device", "at": "1s"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		w, err := Parse(data)
		if err != nil {
			return
		}
		text, _ := json.Marshal(w)
		if _, err := Parse(text); err != nil {
			t.Fatalf("%s does not read back: %v", text, err)
		}
	})
}

func TestAWipedDevicePairsAgainThoughItsSponsorIsLostMeanwhile(t *testing.T) {
	w, err := Parse([]byte(`{"duration": "30s", "vaults": 100, "devices_per_vault": {"8": 1}, "events": [
		{"at": "1s", "do": "wipe", "target": "device", "fraction": 0.2, "for": "20s"},
		{"at": "5s", "do": "wipe", "target": "device", "fraction": 0.1, "for": "1s"},
		{"at": "9s", "do": "remove_device", "fraction": 0.1}]}`))
	if err != nil {
		t.Fatal(err)
	}
	p, err := w.Plan()
	if err != nil || len(p.Devices) < p.Seeded+200 {
		t.Fatal("too few devices pair again", err)
	}
	for i, d := range p.Devices[p.Seeded:] {
		if sponsor := p.Devices[d.Sponsor]; !sponsor.exists(d.Born) || sponsor.Removed < d.Born {
			t.Errorf("newcomer %d is due at %v, and its sponsor is gone by then", i, d.Born)
		}
	}
}

func TestAValueOfTheWrongTypeIsExplained(t *testing.T) {
	for text, want := range map[string]string{
		`{"duration": 5}`:                    `line 1: duration takes a duration such as "90s"`,
		"{\n\"events\": [{\"count\": 1.5}]}": "line 2: events.count takes a whole number",
		`{"record_bytes": 500}`:              "line 1: record_bytes takes an object",
	} {
		if _, err := Parse([]byte(text)); err == nil || err.Error() != want {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}
