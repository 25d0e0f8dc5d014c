package relayload

import (
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

func TestMain(m *testing.M) {
	testscript.Main(m, map[string]func(){
		"keystead-server": func() { os.Exit(servercmd.Main()) },
		"relayload": func() {
			if Command().Execute() != nil {
				os.Exit(1)
			}
		},
	})
}

func TestEachMeasurementRunsAgainstARealRelay(t *testing.T) {
	testrun.Long(t)
	if _, err := exec.LookPath("taskset"); err != nil || runtime.GOOS != "linux" {
		t.Skip("needs Linux and taskset")
	}
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	cores := string(regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)[1])
	for mode, figure := range map[string]string{"cost": "w16_msgs_per_cpu_s", "herd": "round_trip_samples", "overload": "refusals_per_s"} {
		out, err := exec.Command("relayload", mode, "--cores", cores, "--clients", "50", "--pairs", "4", "--period", "1s", "--upload", "5000").Output()
		var f figures
		if err != nil || json.Unmarshal(out, &f) != nil || f[figure] <= 0 || f["broken_ends"] != 0 {
			t.Errorf("%s: %v: %s", mode, err, out)
		}
	}
}
