package fleet

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"

	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

// What a run needs, as measured on the shipped workloads and rounded up.
const (
	filesPerDevice    = 18  // a store and its lock, a UDP socket, and servers when its search is at its widest
	devicesPerDisk    = 500 // beyond this, devices mostly wait for each other's fsyncs
	devicesPerWorker  = 1000
	memoryPerDevice   = 1200 << 10
	memoryPerProcess  = 24 << 20
	seedingCopies     = 6         // of a vault's fields in memory while it is seeded
	seedingBuffers    = 128 << 20 // for its attachments, of which only a few are in memory at a time
	diskPerDevice     = 192 << 10
	diskPerRecord     = 150 // besides its fields
	diskPerEdit       = 1024
	relaysPerVault    = 2
	mailboxesPerVault = 3
)

// resources are bytes of disk and memory, and descriptors for one process.
type resources struct{ disk, memory, files float64 }

var (
	unlimited = resources{math.MaxInt32 << 20, math.MaxInt32 << 20, math.MaxInt32}
	fileLimit = sync.OnceValue(func() float64 { return measureMachine(".").files })
)

func size(bytes float64) string { return report.Size(int(bytes)) }

// workerCount keeps each worker within the open-file limit, with a tenth to spare.
func (s *supervisor) workerCount() int {
	most := max(1, min(devicesPerWorker, int(0.9*fileLimit()/filesPerDevice)))
	devices := s.count(s.devices)
	// Several workers also keep one collector's pauses from all devices at once.
	return max((devices+most-1)/most, min(runtime.GOMAXPROCS(0)/2, (devices+99)/100))
}

func (s *supervisor) needs() resources {
	perRecord := s.RecordBytes.Mean() + diskPerRecord + s.Attachments.Fraction*s.Attachments.Size().Mean()
	edited := make([]float64, len(s.Vaults))
	var deposits float64
	for _, e := range s.Edits {
		edited[s.Devices[e.Device].Vault] += float64(e.Bytes + diskPerEdit)
		deposits += float64(e.Bytes+diskPerEdit) * mailboxesPerVault
	}
	servers := float64(s.count(s.servers))
	need := resources{disk: deposits * servers / float64(max(1, len(s.Servers)))}
	seeding := make([]float64, len(s.Vaults))
	for i, d := range s.Devices {
		if s.devices[i].machine != s.share.Index {
			continue
		}
		copies := 1.0
		for _, f := range d.Faults {
			if f.Do == workload.RestoreOldDisk {
				copies++
			}
		}
		v := s.Vaults[d.Vault]
		seeded := float64(v.Records) * perRecord
		need.disk += copies * (diskPerDevice + seeded + edited[d.Vault])
		need.memory += memoryPerDevice
		fields := float64(v.Records) * (s.RecordBytes.Mean() + diskPerRecord)
		seeding[d.Vault] = seedingCopies*fields + min(seedingCopies*(seeded-fields), seedingBuffers)
	}
	need.memory = max(need.memory, s.seedingMemory(seeding)) + (servers+float64(s.workerCount()))*memoryPerProcess
	need.memory += s.lightMemory()
	for i, server := range s.Servers {
		each, all := relaysPerVault, s.Relays
		if server.Role == workload.Mailboxes {
			each, all = mailboxesPerVault, s.Mailboxes
		}
		if s.servers[i].machine == s.share.Index {
			connections, disk := s.lightOn(server.Role)
			need.files, need.disk = max(need.files, connections+float64(len(s.Devices)*min(each, all)/all)), need.disk+disk
		}
	}
	return need
}

// seedingMemory adds up the largest vaults, as many as are seeded at once.
func (s *supervisor) seedingMemory(vaults []float64) (sum float64) {
	slices.Sort(vaults)
	workers := s.workerCount()
	for _, bytes := range vaults[max(0, len(vaults)-workers*(threads(workers)+1)):] {
		sum += bytes
	}
	return sum
}

// containerMemory is the limit that a container's control group sets, which the machine's own figures leave out.
func containerMemory(cgroups fs.FS) float64 {
	for _, name := range []string{"memory.max", "memory/memory.limit_in_bytes"} {
		text, _ := fs.ReadFile(cgroups, name) // neither that nor "max" is a number
		if limit, err := strconv.ParseFloat(strings.TrimSpace(string(text)), 64); err == nil {
			return limit
		}
	}
	return unlimited.memory
}

// preflight refuses a share that this machine cannot hold.
func (s *supervisor) preflight() error {
	need, have := s.needs(), measureMachine(s.share.data())
	s.sayf("%s: %d devices and %d servers here; about %s of disk and %s of memory",
		s.Name, s.count(s.devices), s.count(s.servers), size(need.disk), size(need.memory))
	if n := s.lightCount(); n > 0 {
		s.sayf("and about %.0f light devices online, in %d processes", s.lightOnline(), n)
	}
	if !s.share.Fsync {
		s.sayf("so many devices share one disk that they will not fsync; mailboxes will (--fsync overrides)")
	}
	for i, hits := range s.Hits {
		if hits == 0 {
			s.sayf("warning: events[%d] (%s) has nothing that it can apply to", i, s.Events[i].Do)
		}
	}
	for i, m := range s.Malicious {
		if !slices.ContainsFunc(s.Servers, func(server workload.Server) bool { return server.Tells(i) }) {
			s.sayf("warning: no %s tells the lie of malicious[%d] (%s)", m.Role, i, m.Behaviour)
		}
	}
	var problems []error
	if need.disk > have.disk {
		problems = append(problems, fmt.Errorf("the run needs about %s of disk, and %s has %s free", size(need.disk), s.share.data(), size(have.disk)))
	}
	if need.memory > have.memory {
		problems = append(problems, fmt.Errorf("the run needs about %s of memory, and %s is available", size(need.memory), size(have.memory)))
	}
	if need.files > have.files {
		s.sayf("warning: a server would hold about %.0f connections, and may open only %.0f files; it will refuse the rest", need.files, have.files)
	}
	if len(problems) > 0 && !s.share.Force {
		return fmt.Errorf("%w\nhint: use a smaller workload, another --data folder or more machines; --force runs it anyway", errors.Join(problems...))
	}
	if err := s.probePorts(); err != nil {
		return fmt.Errorf("%w\nhint: choose other ports with --port", err)
	}
	return nil
}

func (s *supervisor) probePorts() error {
	for _, at := range s.servers {
		if at.machine == s.share.Index {
			ln, err := net.Listen("tcp", s.listenAddr(at))
			if err != nil {
				return err
			}
			_ = ln.Close() // only a probe
		}
	}
	for i, at := range s.devices {
		if at.machine == s.share.Index && len(s.Devices[i].Direct) > 0 {
			conn, err := net.ListenPacket("udp4", s.listenAddr(at))
			if err != nil {
				return err
			}
			_ = conn.Close() // likewise
		}
	}
	return nil
}
