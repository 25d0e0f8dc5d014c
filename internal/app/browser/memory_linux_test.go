package browser

import (
	"encoding/hex"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/release"
	"keystead.example/keystead/internal/testrun"
)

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
	if !testrun.InMemory(t, id, r.cfg.Options.Dir) {
		t.Fatal("the search does not even find the host's folder")
	}
	do(r, daemon.Lock, ops.None{})
	r.until("the host has forgotten the password", func() bool { return !testrun.InMemory(t, id, password[:512]) })
	r.until("the host has no part of it", func() bool { return !testrun.InMemory(t, id, part) })
}
