//go:build linux

package upgrade

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

func TestRestartEndsAnEarlierReleasesDaemonAndKeepsItsFlags(t *testing.T) {
	forEachGated(t, func(t *testing.T, release string) {
		_, all := newVault(t, release, "laptop")
		d := all[0]
		d.set("bank", "one")
		d.daemon()
		d.upgrade()
		if _, said, err := d.run("", "get", "bank"); err == nil || !strings.Contains(said, "keystead daemon restart") {
			t.Fatalf("beside the earlier daemon: %v: %s", err, said)
		}
		for range 2 { // The second ends today's.
			_, said, err := d.run("", "daemon", "restart")
			started := regexp.MustCompile(`as process (\d+)`).FindStringSubmatch(said)
			if err != nil || started == nil {
				t.Fatalf("%v: %s", err, said)
			}
			pid, _ := strconv.Atoi(started[1])
			process, err := os.FindProcess(pid)
			d.ok(err)
			t.Cleanup(func() { _ = process.Signal(syscall.SIGKILL) })
			if line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); !strings.Contains(string(line), "--servers-only") {
				t.Errorf("the new daemon runs as %q", line)
			}
			var status struct{ Daemon, Locked bool }
			if d.withoutPassphrase().ask(&status, "status"); !status.Daemon || !status.Locked || d.must("", "get", "bank") != "one" {
				t.Errorf("afterwards: %+v", status)
			}
		}
	})
}
