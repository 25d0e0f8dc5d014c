package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/record"
)

// workerProcess is the supervisor's handle on a worker.
type workerProcess struct {
	*child.Process
	light  bool
	latest bulletin      // guarded by the supervisor's lock
	ready  chan struct{} // closed once it has seeded
	gone   chan struct{} // closed once it has exited
}

// count says how many of the places are on this machine.
func (s *supervisor) count(places []place) (n int) {
	for _, at := range places {
		if at.machine == s.share.Index {
			n++
		}
	}
	return n
}

func (s *supervisor) sayf(format string, args ...any) { fmt.Fprintf(s.progress, format+"\n", args...) }

// seed starts the workers and waits until their vaults are on disk.
func (s *supervisor) seed(ctx context.Context) error {
	began, n := time.Now(), s.workerCount()
	if err := s.seedServers(ctx); err != nil {
		return err
	}
	// Thousands of devices share each collector, so it gets what memory the machine can spare.
	forLight := s.lightMemory()
	limit := max(s.needs().memory-forLight, (measureMachine(s.share.data()).memory-forLight)/2) / float64(max(n, 1))
	err := errors.Join(s.startWorkers(lightRole, s.lightCount(), processors(1)),
		s.startWorkers(workerRole, n, processors(threads(n)), "GOGC=300", fmt.Sprintf("GOMEMLIMIT=%.0f", limit), "QUIC_GO_DISABLE_RECEIVE_BUFFER_WARNING=true"))
	if err != nil {
		return err
	}
	tick := time.NewTicker(progressEvery)
	defer tick.Stop()
	for i := 0; i < len(s.workers); {
		select {
		case <-s.workers[i].ready:
			i++
		case <-s.workers[i].gone:
			return fmt.Errorf("seeding failed: %w", s.workers[i].Wait())
		case <-tick.C:
			s.sayf("seeding: %d of %d devices", s.totals().Seeded, s.count(s.devices[:s.Seeded]))
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	if !s.share.Resume {
		s.load.SeedingS = time.Since(began).Seconds()
		s.sayf("seeded %d devices in %.1f s", s.totals().Seeded, s.load.SeedingS)
	}
	return nil
}

func (s *supervisor) startWorkers(role child.Role, n int, env ...string) error {
	for i := range n {
		p, err := role.Start(assignment{*s.share, i, n}, env...)
		if err != nil {
			return err
		}
		w := &workerProcess{Process: p, light: role.Name == lightRole.Name, ready: make(chan struct{}), gone: make(chan struct{})}
		s.workers = append(s.workers, w)
		go s.listen(w)
	}
	return nil
}

func (s *supervisor) listen(w *workerProcess) {
	defer close(w.gone)
	for {
		var b bulletin
		if w.Receive(&b) != nil {
			return
		}
		if b.Ready {
			close(w.ready)
		}
		s.mu.Lock()
		w.latest = b
		s.mu.Unlock()
	}
}

func (s *supervisor) totals() (sum bulletin) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sum.Work, sum.Light = new(work), new(light.Tally)
	for _, w := range s.workers {
		sum.Seeded += w.latest.Seeded
		sum.Edits += w.latest.Edits
		sum.Unmade += w.latest.Unmade
		sum.Inspected += w.latest.Inspected
		sum.Late.Merge(w.latest.Late)
		if w.latest.Light != nil {
			sum.Light.Add(w.latest.Light)
		}
		if w.latest.Work != nil {
			sum.Work.add(*w.latest.Work, 1)
		}
	}
	return sum
}

// runWorkers gives the start time and waits for the workers to finish.
func (s *supervisor) runWorkers(ctx context.Context) {
	exits := make(chan error, len(s.workers))
	for _, w := range s.workers {
		_ = w.Send(s.share.Start) // if it has died, Wait says how
		go func() {
			<-w.gone
			exits <- w.Wait()
		}()
	}
	for range s.workers {
		select {
		case err := <-exits:
			if err != nil {
				s.sayf("a process of devices died: %v", err)
				s.log.add(record.Nobody, &record.Exit{Reason: fmt.Sprint("a process of devices died: ", err)})
			}
		case <-ctx.Done():
			return
		}
	}
	totals := s.totals()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.load.Light.Tally = *totals.Light; totals.Light.Counts[light.Exhausted] > 0 {
		s.log.add(record.Nobody, &record.Exit{Reason: "light devices ran out of descriptors or ports"})
	}
	s.load.Late.Merge(totals.Late)
	s.load.Unmade += totals.Unmade
	s.load.Work.add(*totals.Work, 1)
}

func (s *supervisor) stopWorkers() {
	var all sync.WaitGroup
	for _, w := range s.workers {
		all.Go(w.Kill)
	}
	all.Wait()
}

func (s *supervisor) measure(p *child.Process) *record.Usage {
	usage := measureProcess(p.PID())
	if usage == nil {
		return &record.Usage{}
	}
	usage.FileLimit = int(fileLimit())
	return usage
}

const progressEvery = 5 * time.Second

// watch measures the machine and the workers, and shows progress.
func (s *supervisor) watch(ctx context.Context) {
	lastIdle, lastTotal := measureCPU()
	for n := 1; s.log.wait(ctx, s.log.now()+time.Second); n++ {
		idle, total := measureCPU()
		busy := 0.0
		if total > lastTotal {
			busy = 1 - (idle-lastIdle)/(total-lastTotal)
		}
		lastIdle, lastTotal = idle, total
		var cpu, lightCPU time.Duration
		var rss, lightRSS, connections int
		for _, w := range s.workers {
			usage := s.measure(w.Process)
			if w.light {
				lightCPU, lightRSS = lightCPU+usage.CPU, lightRSS+usage.RSS
			} else if cpu, rss = cpu+usage.CPU, rss+usage.RSS; n%10 == 0 {
				s.log.add(record.Nobody, usage)
			}
		}
		now := s.log.now()
		s.readMachine(now, cpu+lightCPU)
		s.mu.Lock()
		if now >= 0 && now < s.End() {
			s.load.observe(busy, cpu, rss)
			s.load.Light.observe(lightCPU, lightRSS)
		}
		for _, c := range s.connections {
			connections += c
		}
		s.mu.Unlock()
		if time.Duration(n)*time.Second%progressEvery == 0 {
			s.sayf("%5.0f s  %-22s %7d edits %7d connections  %3.0f%% CPU  devices use %s",
				now.Seconds(), s.phase(now), s.totals().Edits, connections, 100*busy, size(float64(rss+lightRSS)))
		}
	}
}

func (s *supervisor) phase(now time.Duration) string {
	switch {
	case now < 0:
		return "warming up"
	case now < s.Duration.D():
		return fmt.Sprintf("running to %.0f s", s.Duration.D().Seconds())
	case now < s.End():
		return fmt.Sprintf("settling to %.0f s", s.End().Seconds())
	}
	return fmt.Sprintf("read %d stores", s.totals().Inspected)
}
