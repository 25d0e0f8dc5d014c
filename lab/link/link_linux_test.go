package link

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// The jobs that are left out only wait longer, and use the same parts.
func TestTheJobsRunAndCheckTheirAnswers(t *testing.T) {
	testrun.Long(t)
	if err := exec.CommandContext(t.Context(), "unshare", "--net", "ip", "tuntap", "add", "mode", "tun").Run(); err != nil {
		if os.Getenv("KEYSTEAD_NATLAB") == "require" {
			t.Fatal(err)
		}
		t.Skip("needs root, and TUN devices: ", err)
	}
	bin := t.TempDir()
	if err := rig.Build(t.Context(), "", bin, "cmd/keystead", "cmd/keystead-server", "cmd/keystead-lab", "lab/link/probe/keystead-probe"); err != nil {
		t.Fatal(err)
	}
	for args, want := range map[string]string{
		"start --many 3 --long-count 1":                   "3 missed: ",
		"start --many 3 --long-count 1 --peer git-sealed": "3 missed: ",
		"bulk --many 30 --author-off":                     "30 records at 256 kbit/s: ",
		"files --size 3000":                               "a file up",
		"fault --fault told --quiet 1ms":                  "told, a save on the phone: ",
		"idle --for 1s":                                   "wakes of the radio",
		"survey":                                          "ms  paper-key replace",
		"listing":                                         "its memory: ",
	} {
		t.Run(args, func(t *testing.T) {
			t.Parallel()
			all := append(strings.Fields("link "+args), "--bin", bin, "--records", "20", "--count", "1", "--round-trip", "10ms")
			if out, err := rig.Output(rig.Command(t.Context(), filepath.Join(bin, "keystead-lab"), all...), ""); err != nil || !strings.Contains(out, want) {
				t.Fatalf("error %v, output %q, want %q", err, out, want)
			}
		})
	}
}
