package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"keystead.example/keystead/lab/uplink"
)

var errNotIsolated = errors.New("this needs a network namespace with only loopback\n" +
	"hint: unshare -rn sh -c 'ip link set lo mtu 1500 up && keystead-lab bench ...'")

// numberAfter reads the number that follows a label in a file under /proc.
func (r *rig) numberAfter(file, label string) (n int64) {
	data, err := os.ReadFile(file)
	if err == nil {
		_, rest, _ := strings.Cut(string(data), label)
		_, err = fmt.Sscan(rest, &n)
	}
	r.fail(err)
	return n
}

// ipBytes counts all that has crossed loopback, if nothing else can have.
func (r *rig) ipBytes() int64 {
	if !uplink.Isolated() {
		return 0
	}
	return r.numberAfter("/proc/net/dev", "lo:")
}

// measureIdle runs the real program, whose own size is part of the result.
func measureIdle(ctx context.Context, s settings, out io.Writer) error {
	if !uplink.Isolated() {
		return errNotIsolated
	}
	return s.with(ctx, func(r *rig) {
		r.serve(relayCount, mailboxCount)
		r.standard()
		r.all("close")
		var daemons []*exec.Cmd
		for i := 0; i < deviceCount && r.ok(); i++ {
			cmd := r.program(i, "daemon")
			if r.fail(cmd.Start()); r.err == nil {
				defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
				daemons = append(daemons, cmd)
			}
		}
		r.sleep(30 * r.settle)
		for i := 0; i < r.count && r.ok(); i++ {
			before := r.ipBytes()
			r.sleep(r.pause)
			var resident []int64
			for _, d := range daemons {
				resident = append(resident, r.numberAfter(fmt.Sprintf("/proc/%d/status", d.Process.Pid), "VmRSS:"))
			}
			if bytes := r.ipBytes() - before; r.ok() {
				fmt.Fprintf(out, "idle for %v: %d IP bytes for each daemon, resident KiB %v\n", r.pause, bytes/deviceCount, resident)
			}
		}
	})
}
