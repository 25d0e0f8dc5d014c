package link

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"keystead.example/keystead/lab/gauge"
	"keystead.example/keystead/lab/person"
	"keystead.example/keystead/lab/rig"
	"keystead.example/keystead/lab/uplink"
)

const isolatedVariable = "KEYSTEAD_LAB_ISOLATED"

var jobs = map[string]func(*world){
	"first": (*world).first, "start": (*world).start, "bulk": (*world).bulk, "files": (*world).files,
	"drawer": (*world).drawer, "asleep": (*world).asleep, "fault": (*world).failing, "idle": (*world).idle, "listing": (*world).listing,
	"survey": (*world).survey,
}

// world is what every job has. Its methods end the job at the first error, by way of check.
type world struct {
	settings
	ctx    context.Context
	out    io.Writer
	dir    string
	wire   *uplink.Link
	owner  *person.Person
	random *rand.Rand
}

type failure struct{ error }

func check(err error) {
	if err != nil {
		panic(failure{err})
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// run starts this program again in namespaces of its own, whose end also ends all that it started.
func run(ctx context.Context, s settings, out io.Writer) (err error) {
	defer func() {
		if caught := recover(); caught != nil {
			f, ours := caught.(failure)
			if !ours {
				panic(caught)
			}
			err = f.error
		}
	}()
	if os.Getenv(isolatedVariable) == "" {
		args := []string{"--net", "--pid", "--fork", "--mount-proc", "--kill-child"}
		if os.Getuid() != 0 {
			args = append(args, "--map-root-user")
		}
		cmd := rig.Command(ctx, "unshare", append(append(args, must(os.Executable())), os.Args[1:]...)...)
		cmd.Env = []string{isolatedVariable + "=1", "PATH=" + os.Getenv("PATH") + ":/usr/sbin:/sbin", "TMPDIR=" + os.TempDir()}
		cmd.Stdout, cmd.Stderr = out, os.Stderr
		return cmd.Run()
	}
	s.bin = must(filepath.Abs(s.bin))
	w := &world{settings: s, ctx: ctx, out: out, owner: person.New(s.seed), random: rand.New(rand.NewPCG(s.seed, 2))}
	w.wire, w.dir = must(uplink.New(ctx, s.seed)), must(os.MkdirTemp("", "keystead-link"))
	defer func() { err = errors.Join(err, w.end()) }()
	if s.link == "reno" {
		check(w.wire.Sysctl(ctx, "ipv4/tcp_congestion_control", "reno"))
	}
	jobs[s.job](w)
	return nil
}

func (w *world) end() error {
	w.wire.Close()
	if !w.keep {
		_ = os.RemoveAll(w.dir) // Servers are still writing, and a temporary file that is left is no failure.
		return nil
	}
	var list []byte
	for _, p := range w.wire.Between(time.Time{}, time.Now()) {
		list = fmt.Appendf(list, "%s %s %s %d %d\n", p.At.Format("15:04:05.0000"), [...]string{"up", "down"}[p.Way], map[bool]string{true: "udp", false: "tcp"}[p.UDP], p.Port, p.Size)
	}
	fmt.Fprintln(w.out, "kept", w.dir)
	return os.WriteFile(filepath.Join(w.dir, "packets"), list, 0o600)
}

// shape slows the link, which is fast while a job sets up. A rate of 0 leaves it to --link.
func (w *world) shape(kbit int) {
	shape := uplink.Shape{RoundTrip: w.roundTrip, Kbit: kbit}
	if w.link != "clean" {
		if shape.Loss, shape.Jitter = .02, 60*time.Millisecond; kbit == 0 {
			shape.Kbit = 8000
		}
	}
	w.wire.Change(func(s *uplink.Shape) { *s = shape })
	// The kernel would otherwise start each connection with what it learnt of the last.
	for _, far := range []bool{false, true} {
		_ = w.command(far, "ip", "tcp_metrics", "flush", "all").Run() // Only the machine's root may, and others do without.
	}
}

func (w *world) unshape() { w.wire.Change(func(s *uplink.Shape) { *s = uplink.Shape{} }) }

func (w *world) command(behindLink bool, program string, args ...string) *exec.Cmd {
	if behindLink {
		return w.wire.Command(w.ctx, program, args...)
	}
	return rig.Command(w.ctx, program, args...)
}

func (w *world) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-w.ctx.Done():
		check(w.ctx.Err())
	}
}

func (w *world) path(parts ...any) string { return filepath.Join(w.dir, fmt.Sprint(parts...)) }

// sample is one try of a job.
type sample struct {
	from, to time.Time
	cpu      time.Duration // of the phone's process, if measured
}

// report prints the median and worst of each figure, and every time.
func (w *world) report(job string, samples []sample) {
	var seconds, down, up, all, cpu []float64
	for _, s := range samples {
		packets := w.wire.Between(s.from, s.to)
		d, u := float64(packets.Bytes(uplink.Down))/1000, float64(packets.Bytes(uplink.Up))/1000
		seconds, cpu = append(seconds, s.to.Sub(s.from).Seconds()), append(cpu, s.cpu.Seconds()*1000)
		down, up, all = append(down, d), append(up, u), append(all, d+u)
	}
	spread := func(format string, values []float64) string {
		return fmt.Sprintf(format, gauge.Percentile(values, 50), gauge.Percentile(values, 100))
	}
	parts := []string{spread("%.3f s (%.3f)", seconds), spread("%.1f kB (%.1f)", all),
		fmt.Sprintf("%.1f down, %.1f up", gauge.Percentile(down, 50), gauge.Percentile(up, 50))}
	if cpu[0] > 0 {
		parts = append(parts, spread("processor %.0f ms (%.0f)", cpu))
	}
	fmt.Fprintf(w.out, "%s: %s; all %.2f\n", job, strings.Join(parts, ", "), seconds)
}

// afresh returns a world on the same link, with new folders and another owner.
func (w *world) afresh() *world {
	next := *w
	next.dir, next.owner = must(os.MkdirTemp(w.dir, "")), person.New(w.random.Uint64())
	return &next
}
