package fleet

import (
	"io"
	"runtime"
	"testing"

	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/report"
)

func TestAStormWithLightDevices(t *testing.T) {
	wholeRun(t)
	s := Share{Out: t.TempDir(), Workload: parse(t, `{"duration": "18s", "vaults": 3, "devices_per_vault": {"3": 1}, "relays": 3, "mailboxes": 3,
		"light": {"vaults": 20, "edits_per_second": 1}, "no_udp": 0.2, "gateways": true, "storm": {"at": "1s", "for": "6s", "over": "1s", "with_edit": 0.3},
		"malicious": [{"role": "mailbox", "fraction": 0.3, "behaviour": "tamper"}],
		"events": [{"at": "7.5s", "do": "kill", "target": "mailbox", "fraction": 0.3, "for": "2s", "silent": true}]}`)}
	if err := s.Run(t.Context(), io.Discard); err != nil {
		t.Fatal(err)
	}
	r, err := Merge(s.Out, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	if err := r.Summarize(t.Output()); err != nil || !r.Passed() || r.ReturnToCurrent.N == 0 {
		t.Fatal("the run failed", err)
	}
	if n := r.Light.Counts; n[light.Devices] != 40 || n[light.Receipts] < 80 || n[light.Lies] == 0 {
		t.Errorf("the light devices counted %v", n)
	}
	if r.Light.Counts[light.Forwarded] == 0 {
		t.Error("nothing went through a gateway")
	}
	if spans := r.Time.Offered["returning: datagrams of requests"]; len(spans) < 3 || spans[1] != 0 || spans[2] < 40 {
		t.Errorf("the returns offered %v", spans)
	}
	kinds := 0
	for _, kind := range r.Time.Kinds {
		kinds += kind.Devices
	}
	if current := r.Time.Phases[2]; current.Name != string(light.Current) || current.Devices != 40 || kinds != 40 || current.DoneMS[3] < current.WaitMS[3] {
		t.Errorf("the returns were timed as %+v, and %d by kind", current, kinds)
	}
	if rates := r.Time.Machines[0].Rates; rates[report.User] <= 0 && runtime.GOOS == "linux" {
		t.Errorf("the machine was measured as %v", rates)
	}
	for i, use := range r.EachServer {
		if use.PeakRSSBytes == 0 && runtime.GOOS == "linux" {
			t.Errorf("server %d was not measured", i)
		}
	}
	if r.Light.Counts[light.Wrong]++; r.Passed() {
		t.Error("a run passes with a wrong answer to a light device")
	}
}
