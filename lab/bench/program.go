package bench

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/proto/format"
)

// program returns the keystead command for the folder of device i, with no passphrase.
func (r *rig) program(i int, command string) *exec.Cmd {
	cmd := exec.CommandContext(r.ctx, r.keystead, command, "--dir", filepath.Join(r.deviceDir(i), "vault"))
	network := "servers-only"
	if r.direct {
		network = ""
	}
	cmd.Env = append(os.Environ(), "XDG_STATE_HOME="+r.deviceDir(i), "KEYSTEAD_NETWORK="+network, "KEYSTEAD_PASSPHRASE_FILE=")
	return cmd
}

// hasHead returns a test of whether device i has stored the head in s. It reads the
// second copy of the head, which is written once the store has been flushed.
func (r *rig) hasHead(i int, s *keystead.Status) func() bool {
	var id format.DeviceID
	for _, d := range s.Devices {
		if d.Name == deviceName(i) {
			_, err := hex.Decode(id[:], []byte(d.ID))
			r.fail(err)
		}
	}
	return func() bool { return store.Marks(stateDir(r.deviceDir(i))).Read(id).Head.String() == s.Head }
}

// timedSync runs "keystead sync" on the closed device i, and returns how long it took to
// store all that the first device holds, and to exit. The first is up to a poll too long.
func (r *rig) timedSync(i int) (stored, whole time.Duration) {
	const poll = 100 * time.Microsecond
	status := r.do(0, "status").Status
	if !r.ok() {
		return 0, 0
	}
	current, cmd, done := r.hasHead(i, status), r.program(i, "sync"), make(chan struct{})
	if current() {
		r.fail(errors.New("the device has missed nothing"))
	}
	var stderr bytes.Buffer
	var err error
	cmd.Stderr = &stderr
	start := time.Now()
	go func() {
		err = cmd.Run()
		whole = time.Since(start)
		close(done)
	}()
	for running := true; running && !current(); {
		select {
		case <-done:
			running = false
		case <-time.After(poll):
		}
	}
	stored = time.Since(start)
	if <-done; err == nil && !current() {
		err = errors.New("it left edits behind")
	}
	if err != nil {
		r.fail(fmt.Errorf("keystead sync: %w: %s", err, &stderr))
	}
	return min(stored, whole), whole
}
