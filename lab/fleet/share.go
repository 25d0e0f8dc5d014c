package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/report"
	"keystead.example/keystead/lab/workload"
)

// Roles must be passed to child.Main by any program that runs a share.
func Roles() []child.Role { return []child.Role{host.Role, workerRole, lightRole} }

// Share is one machine's part of a run.
type Share struct {
	Workload *workload.Workload
	// Layout may be left without Hosts, to run everything on this machine.
	Layout
	Index int // this machine's place in Hosts
	// Start is the run's time zero. On one machine it may be left to the lab.
	Start time.Time
	// Out receives the records. Data, by default Out, holds stores during the run.
	Out, Data string
	// Resume carries on with the stores and records of a share that was cut short.
	Resume   bool
	KeepData bool
	// Force skips the check that the machine is large enough.
	Force bool
	// Fsync makes devices sync their writes even if very many share the disk.
	// Latencies then include the flush. It is off for over 500 devices on one machine, where it measures the lab's
	// disk: with 2,136, an edit's median to a peer was 738 ms with it and 4.3 without (journal/lab-fleet.md).
	// Turn it on if the disk can keep up.
	Fsync bool
	// Profile has each process write profiles under Out.
	// They show where the processor's time goes. It is off because profiling takes some of that time; how much
	// was not measured. Turn it on to explain a slow run, as in journal/lab-fleet.md.
	Profile bool
}

// Records is the folder that receives the share's records.
func (s *Share) Records() string {
	return filepath.Join(s.Out, "records", fmt.Sprint("share-", s.Index))
}

func (s *Share) data() string {
	return filepath.Join(cmp.Or(s.Data, s.Out), fmt.Sprint("keystead-lab-data-", s.Index))
}

func (s *Share) deviceDisk(i int) disk { return disk(filepath.Join(s.data(), deviceName(i))) }
func (s *Share) serverDisk(i int) disk {
	return disk(filepath.Join(s.data(), fmt.Sprint("server-", i)))
}

// manifestFile, among a share's records, says which run they belong to.
const manifestFile = "share.json"

type manifest struct {
	Version      int                `json:"version"`
	Workload     *workload.Workload `json:"workload"`
	Index        int                `json:"index"`
	Machines     int                `json:"machines"`
	ServerHosts  int                `json:"server_hosts"`
	MailboxHosts int                `json:"mailbox_hosts,omitempty"`
	WholeVaults  bool               `json:"whole_vaults,omitempty"`
	Start        time.Time          `json:"start"`
	Load         load               `json:"load"`
	Resumed      []time.Duration    `json:"resumed,omitempty"`
}

// supervisor runs a share.
type supervisor struct {
	*placement
	share    *Share
	progress io.Writer
	log      *recorder
	history  history
	resumed  []time.Duration
	fail     context.CancelCauseFunc
	listed   light.Edition

	mu          sync.Mutex
	load        load
	workers     []*workerProcess       // of real devices and of light ones
	connections map[int]int            // by server
	running     map[int]*child.Process // likewise, while they run
}

// Run carries out the share, and returns once all that it started has ended.
// It does not judge the run: Merge does.
func (s Share) Run(ctx context.Context, progress io.Writer) (err error) {
	release, err := s.claimData()
	if err != nil {
		return err
	}
	defer release()
	sup, err := s.prepare(progress)
	if err != nil {
		return err
	}
	// An interrupted share of a larger run keeps its stores, to be resumed.
	defer func() {
		if !s.KeepData && (err == nil || s.alone()) {
			err = errors.Join(err, removeDisks(s.data()))
		}
	}()
	ctx, sup.fail = context.WithCancelCause(ctx)
	defer sup.fail(nil)
	defer sup.stopWorkers()
	if err := sup.seed(ctx); err != nil {
		return err
	}
	if s.Start.IsZero() {
		s.Start = time.Now().Add(warmUp(sup.placement) + time.Second)
	}
	if err := sup.writeManifest(); err != nil {
		return err
	}
	w, err := record.Create(s.Records(), s.Index)
	if err != nil {
		return err
	}
	sup.log = &recorder{out: w, clock: newClock(s.Start), eager: !s.alone()}
	if err := sup.run(ctx); err != nil {
		return errors.Join(err, sup.log.flush())
	}
	return errors.Join(sup.log.close(), sup.writeManifest())
}

// claimData keeps a second run from erasing this one's stores.
func (s *Share) claimData() (release func(), err error) {
	if err := os.MkdirAll(filepath.Dir(s.data()), 0o750); err != nil {
		return nil, err
	}
	lock := flock.New(s.data() + ".lock")
	if ok, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !ok {
		return nil, fmt.Errorf("another run is using %s\nhint: give each run its own --out and --data", s.data())
	}
	return func() { _, _ = os.Remove(lock.Path()), lock.Close() }, nil // a file that stays does no harm
}

// prepare checks the share and makes its folders.
func (s *Share) prepare(progress io.Writer) (*supervisor, error) {
	s.Port = cmp.Or(s.Port, DefaultPort)
	if len(s.Hosts) == 0 {
		s.Hosts = []string{loopback()}
	}
	switch {
	case s.Index < 0 || s.Index >= len(s.Hosts):
		return nil, fmt.Errorf("the index must be between 0 and %d", len(s.Hosts)-1)
	case s.Start.IsZero() && (!s.alone() || s.Resume):
		return nil, errors.New("a share needs the run's start time")
	case !s.Start.IsZero() && !s.Resume && time.Since(s.Start) > 0:
		return nil, errors.New("the start time has passed; resume a share that has run before")
	}
	p, err := newPlacement(s.Workload, s.Layout)
	if err != nil {
		return nil, err
	}
	s.Fsync = s.Fsync || !s.alone() || len(p.Devices) <= devicesPerDisk || p.Light.All() > 0
	sup := &supervisor{placement: p, share: s, progress: progress, connections: map[int]int{}, running: map[int]*child.Process{}}
	if sup.listed, err = p.edition(); err != nil {
		return nil, err
	}
	if s.Resume {
		if err := sup.checkResumable(); err != nil {
			return nil, err
		}
		sup.history, err = readHistory(s)
		return sup, err
	}
	sup.history, sup.load.NoFsync = history{}, !s.Fsync
	if err := empty(s.data()); err != nil {
		return nil, err
	}
	if err := sup.preflight(); err != nil {
		return nil, errors.Join(err, os.Remove(s.data()))
	}
	// An earlier run's report would pass for this one's, if this one never gets to write its own.
	return sup, errors.Join(empty(s.Records()), report.Remove(s.Out))
}

func empty(dir string) error { return errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700)) }

func (s *supervisor) manifest() manifest {
	s.mu.Lock()
	defer s.mu.Unlock()
	return manifest{1, s.share.Workload, s.share.Index, len(s.Hosts), s.ServerHosts, s.MailboxHosts, s.WholeVaults, s.share.Start.UTC(), s.load, s.resumed}
}

func (s *supervisor) writeManifest() error {
	return wholefile.Write(filepath.Join(s.share.Records(), manifestFile), os.Rename, func(f *os.File) error {
		return json.NewEncoder(f).Encode(s.manifest())
	})
}

func (s *supervisor) checkResumable() error {
	old, err := readManifest(filepath.Join(s.share.Records(), manifestFile))
	if err != nil {
		return fmt.Errorf("nothing to resume: %w", err)
	}
	if !old.sameRun(s.manifest()) {
		return errors.New("cannot resume: the records are of another workload, layout or start time")
	}
	s.load, s.resumed = old.Load, old.Resumed
	s.resumed = append(s.resumed, time.Since(s.share.Start))
	return nil
}

// warmUp is how long before the start devices begin to connect. Many machines share that work.
func warmUp(p *placement) time.Duration {
	all := time.Duration(p.Seeded) * 2 * time.Millisecond
	if len(p.Hosts) == 1 {
		// A few cores need as long for their devices as many cores do for theirs.
		all = max(all, min(time.Duration(p.Seeded/runtime.NumCPU())*64*time.Millisecond, time.Minute))
	}
	return 2*time.Second + p.lightWarmUp() + max(min(all, time.Minute), all/time.Duration(len(p.Hosts)-p.ServerHosts))
}

func (s *supervisor) run(ctx context.Context) error {
	if behind := s.log.now() + warmUp(s.placement); !s.share.Resume && behind > 0 {
		s.load.LateStartS = behind.Seconds()
	}
	var background sync.WaitGroup
	watching, stopWatching := context.WithCancel(ctx)
	defer background.Wait()
	defer stopWatching()
	background.Go(func() { s.log.keepFlushing(watching) })
	background.Go(func() { s.watch(watching) })
	if !s.alone() {
		background.Go(func() {
			if err := s.compareClocks(watching); err != nil {
				s.fail(fmt.Errorf("comparing clocks: %w", err))
			}
		})
	}
	for i, at := range s.servers {
		if at.machine == s.share.Index {
			background.Go(func() { s.runServer(ctx, i) })
		}
	}
	s.runWorkers(ctx)
	s.log.wait(ctx, s.End()+serverGrace)
	return context.Cause(ctx)
}
