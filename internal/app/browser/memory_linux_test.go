package browser

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/release"
)

// inMemory reports whether a process has a text where it can write.
func (r *rig) inMemory(pid int, text string) bool {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", pid))
	if os.IsPermission(err) {
		r.Skip("only root can read the host's memory")
	}
	r.ok(err)
	defer memory.Close()
	regions, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
	r.ok(err)
	for line := range strings.Lines(string(regions)) {
		var start, end int64
		if _, err := fmt.Sscanf(line, "%x-%x rw", &start, &end); err != nil || end-start > 1<<28 { // or the race detector's shadow
			continue
		}
		if data, _ := io.ReadAll(io.NewSectionReader(memory, start, end-start)); bytes.Contains(data, []byte(text)) {
			return true
		}
	}
	return false
}

func TestALockLeavesNoSavedPasswordInTheHost(t *testing.T) {
	r := newDevice(t)
	r.cfg.Options.Version = "keystead " + release.Build()
	r.start()
	host, pid := exec.Command("keystead", "browser", "host", "--dir", r.cfg.Options.Dir), make(chan int, 1)
	host.Env = append(os.Environ(), "HOME="+t.TempDir())
	x := r.approve(r.connectTo(func(in io.Reader, out io.Writer) error {
		host.Stdin, host.Stdout = in, out
		if err := host.Start(); err != nil {
			return err
		}
		pid <- host.Process.Pid
		return host.Wait()
	}))
	// It repeats itself, so that any part of it shows.
	part := hex.EncodeToString(random(10))
	password := strings.Repeat(part, 200)
	x.want(x.save("", bank, "ada", password), 0)
	id := <-pid
	if !r.inMemory(id, r.cfg.Options.Dir) {
		t.Fatal("the search does not even find the host's folder")
	}
	do(r, daemon.Lock, ops.None{})
	r.until("the host has forgotten the password", func() bool { return !r.inMemory(id, password[:512]) })
	if r.inMemory(id, part) { // Only now and then, so its absence proves nothing.
		knownbug.Shows(t, "browser-host-may-keep-a-short-remnant", errors.New("20 bytes of the password have outlasted the lock"))
	}
}
