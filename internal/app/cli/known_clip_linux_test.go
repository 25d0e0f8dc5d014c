package cli_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// clearerIn returns the detached process that works in dir and clears the clipboard after delay, or zero.
func clearerIn(dir, delay string) int {
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		if cwd, _ := os.Readlink(process + "/cwd"); cwd != dir {
			continue
		}
		if args, _ := os.ReadFile(process + "/cmdline"); strings.Contains(string(args), "clear-clipboard\x00"+delay) {
			pid, _ := strconv.Atoi(filepath.Base(process))
			return pid
		}
	}
	return 0
}

func TestASecondCopyOutlastsTheFirstOnesTimer(t *testing.T) {
	t.Parallel()
	sh := unlockedVault(t)
	dir := strings.TrimSpace(output(t, sh("pwd -P")))
	t.Cleanup(func() {
		if pid := clearerIn(dir, "1h"); pid != 0 {
			_ = syscall.Kill(pid, syscall.SIGKILL)
		}
	})
	// This xclip holds the first clearer back until the second copy has been made.
	output(t, sh(`set -e
		echo '#!/bin/sh
			[ "$3" = -out ] || exec cat >clipboard
			while [ -e hold ]; do sleep 0.02; done
			cat clipboard' >xclip
		chmod +x xclip
		touch hold
		export PATH="$PWD:$PATH" DISPLAY=none
		echo hunter2 | keystead set bank
		keystead get bank --clip --clear-after 1ms
		keystead get bank --clip --clear-after 1h
		grep -q hunter2 clipboard
		rm hold`))
	if !poll(func() bool { return clearerIn(dir, "1ms") == 0 }) {
		t.Fatal("the first clearer did not end")
	}
	var wrong error
	if output(t, sh("cat clipboard")) != "hunter2" {
		wrong = errors.New("the first timer has cleared the second copy")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
