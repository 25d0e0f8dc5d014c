package bench

import (
	"os"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/child"
)

func TestMain(m *testing.M) {
	child.Main(Roles()...)
	os.Exit(m.Run())
}

func TestEveryBenchmarkRuns(t *testing.T) {
	testrun.Long(t)
	for args, want := range map[string]string{
		"edit --count 5 --no-relays":      "n 5, p50",
		"edit --count 5 --fault tamper":   "n 5, p50",
		"reconnect --count 1":             "n 1, p50",
		"wake --count 1":                  "at the socket",
		"push --count 1 --round-trip 2ms": "n 4, p50",
		"join --count 1 --separate":       "n 1, p50",
		"large --count 1":                 "after a checkpoint",
		"history --count 150":             "after 150 edits",
		"year --count 1 --after 1":        "day 2: disk",
		"attachment --size 2000000":       "n 1, p50",
		"restart --count 1 --outage 10ms": "n 1, p50",
	} {
		t.Run(args, func(t *testing.T) {
			var out strings.Builder
			cmd := Command()
			cmd.SetOut(&out)
			cmd.SetArgs(append(strings.Fields(args), "--records", "20", "--settle", "10ms", "--data", t.TempDir()))
			if err := cmd.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), want) {
				t.Fatalf("error %v, output %q, want %q", err, out.String(), want)
			}
		})
	}
}

// With two records, every device changes the one that is read, also after the weighed device's last visit.
func TestADeviceIsWeighedWithThePasswordThatItLastSaw(t *testing.T) {
	testrun.Long(t)
	var out strings.Builder
	err := measureYear(t.Context(), settings{data: t.TempDir(), records: 2, count: 1}, &out)
	if err != nil || !strings.Contains(out.String(), "day 1: disk") {
		t.Fatalf("error %v, output %q", err, out.String())
	}
}

func TestMoreLoggedEditsThanCanBeMadeAreRefused(t *testing.T) {
	cmd := Command()
	cmd.SilenceErrors, cmd.SilenceUsage = true, true
	cmd.SetArgs([]string{"reconnect", "--count", "1", "--settle", "10ms", "--records", "20", "--logged", "21", "--data", t.TempDir()})
	if err := cmd.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), "--logged") {
		t.Fatalf("got %v", err)
	}
}

func TestAWrongPasswordIsNoticed(t *testing.T) {
	err := settings{data: t.TempDir(), records: 3}.with(t.Context(), func(r *rig) {
		r.serve(1, 0)
		r.found(request{Op: "import"})
		r.pair()
		r.change(1)
		r.verify()
	})
	if err == nil || !strings.Contains(err.Error(), "wrong password") {
		t.Fatalf("got %v", err)
	}
}
