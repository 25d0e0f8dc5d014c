package fleet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/report"
)

// loopback returns an address of its own for this run, so that runs side by side keep their ports apart.
func loopback() string {
	return fmt.Sprintf("127.%d.%d.%d", 2+rand.IntN(250), rand.IntN(256), 1+rand.IntN(250))
}

// manyLoopbacks says that all of 127.0.0.0/8 is this machine's.
const manyLoopbacks = true

// dialer gives each device a loopback address of its own, as servers would see it. The search
// for a free port also slows down long before one address runs out of them.
func dialer(addr string, device int) *net.Dialer {
	if !strings.HasPrefix(addr, "127.") {
		return transport.NetDialer()
	}
	return light.DialerFrom(netip.AddrFrom4([4]byte{127, 1, byte(device / 250), byte(1 + device%250)}))
}

// measureMachine reads what this machine has to offer. What it cannot read stays unlimited.
func measureMachine(dir string) resources {
	r := unlimited
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) == nil {
		r.disk = float64(disk.Bavail) * float64(disk.Frsize)
	}
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) == nil {
		r.files = float64(limit.Cur)
	}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if m, err := fs.Meminfo(); err == nil && m.MemAvailableBytes != nil {
			r.memory = float64(*m.MemAvailableBytes)
		}
	}
	r.memory = min(r.memory, containerMemory(os.DirFS("/sys/fs/cgroup")))
	return r
}

// measureProcess returns nil if the process is gone.
func measureProcess(pid int) *record.Usage {
	p, err := procfs.NewProc(pid)
	if err != nil {
		return nil
	}
	stat, err := p.Stat()
	if err != nil {
		return nil
	}
	files, _ := p.FileDescriptorsLen() // 0 means unknown
	return &record.Usage{RSS: stat.ResidentMemory(), CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Files: files}
}

// measureCPU returns the idle and total seconds so far of the processors that this process may use.
func measureCPU() (idle, total float64) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := fs.Stat()
	var allowed unix.CPUSet
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	for n, c := range stat.CPU {
		if allowed.IsSet(int(n)) {
			idle += c.Idle + c.Iowait
			total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return idle, total
}

// readCounters leaves at zero what it cannot read.
func readCounters() counters {
	c := counters{}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return c
	}
	if stat, err := fs.Stat(); err == nil {
		t := stat.CPUTotal
		c[report.User], c[report.Kernel], c[report.Packets] = t.User+t.Nice, t.System, t.IRQ+t.SoftIRQ
		c[report.Disk], c[report.Stolen], c[report.Idle] = t.Iowait, t.Steal, t.Idle
	}
	if self, err := fs.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.Udp.RcvbufErrors != nil {
			c[report.DatagramsIn], c[report.DatagramsOut] = *snmp.Udp.InDatagrams, *snmp.Udp.OutDatagrams
			c[report.Dropped], c[report.SegmentsIn], c[report.SegmentsOut] = *snmp.Udp.RcvbufErrors, *snmp.InSegs, *snmp.OutSegs
			c[report.Resent] = *snmp.RetransSegs
		}
	}
	return c
}

// queuedTime is how long a process's threads have been ready to run, and waited for a processor.
func queuedTime(pid int) (sum time.Duration) {
	threads, _ := procfs.AllThreads(pid) // none, if it has ended
	for _, t := range threads {
		stat, _ := t.Schedstat()
		sum += time.Duration(stat.WaitingNanoseconds)
	}
	return sum
}

// threadTime returns the calling thread's processor time so far.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // zero means unknown
	return time.Duration(t.Nano())
}
