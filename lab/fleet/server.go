package fleet

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/host"
	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

const (
	// serverGrace keeps servers up a little past the end, for machines whose clocks are behind.
	serverGrace = time.Second
	// sampleEvery is how many of a server's seconds pass between samples of its usage.
	sampleEvery = 2
)

// serverRun takes one server through its script. Being offline is left to the devices' networks.
type serverRun struct {
	*supervisor
	faultLog faultLog
	index    int
	plan     *workload.Server

	process *child.Process
	frozen  bool
	killed  atomic.Bool
	heard   chan struct{} // closed once the process's last news is recorded
}

func (s *supervisor) runServer(ctx context.Context, i int) {
	r := &serverRun{supervisor: s, index: i, plan: &s.Servers[i]}
	r.faultLog = faultLog{log: s.log, node: record.ServerNode(i), disk: s.share.serverDisk(i)}
	defer r.stop()
	if err := r.follow(ctx); err != nil {
		s.fail(fmt.Errorf("server %d: %w", i, err))
	}
}

func (r *serverRun) follow(ctx context.Context) error {
	r.mu.Lock()
	since := r.history.of(r.faultLog.node).last
	r.mu.Unlock()
	groups := script(&r.plan.Node, since, r.End()+serverGrace)
	if !r.share.Resume {
		if err := r.start(); err != nil {
			return err
		}
	} else if now := r.log.now(); len(groups) > 0 && now < groups[0][0].at {
		r.reconcile(now)
	}
	for i, steps := range groups {
		if !r.log.wait(ctx, steps[0].at) {
			return nil
		}
		for _, s := range steps {
			if err := r.perform(s); err != nil {
				return err
			}
		}
		if i+1 < len(groups) && (!r.share.Resume || r.log.now() < groups[i+1][0].at) {
			r.reconcile(steps[0].at)
		}
		for _, s := range steps {
			if s.kind == heal {
				r.faultLog.healed(s.fault)
			}
		}
	}
	return nil
}

func (r *serverRun) perform(s step) error {
	switch s.kind {
	case takeCopy:
		return r.faultLog.takeCopy(s.fault, func(frozen bool) {
			if r.process != nil && !r.frozen {
				_ = r.process.Freeze(frozen) // without it the copy may fail, and then says so
			}
		})
	case strike:
		if r.faultLog.struck(s.fault); crashes(s.fault) {
			r.stop()
			return r.faultLog.disk.strike(s.fault)
		}
	case heal, look:
	}
	return nil
}

func (r *serverRun) reconcile(t time.Duration) {
	if r.process == nil && !r.plan.Down(t) {
		if err := r.start(); err != nil {
			r.log.add(r.faultLog.node, &record.Exit{Reason: err.Error()})
		}
	}
	if frozen := r.plan.Under(t, workload.Pause); r.process != nil && frozen != r.frozen {
		r.frozen = frozen
		if err := r.process.Freeze(frozen); err != nil {
			r.log.add(r.faultLog.node, &record.Exit{Reason: err.Error()})
		}
	}
}

// threads is a fair number for one of n processes on this machine.
func threads(n int) int {
	cores := runtime.GOMAXPROCS(0)
	return min(cores, max(2, 2*cores/max(n, 1)))
}

func processors(n int) string { return fmt.Sprint("GOMAXPROCS=", n) }

// cores keeps a server on a machine for servers, or with light devices, to what the capacity plan gives it: one core, or two for a mailbox.
func (r *serverRun) cores() int {
	switch {
	case r.ServerHosts == 0 && r.Light.All() == 0:
		return threads(r.count(r.servers))
	case r.plan.Role == workload.Mailboxes && !r.HalfMailboxes:
		return min(2, runtime.GOMAXPROCS(0))
	}
	return 1
}

func (r *serverRun) start() error {
	p, _, err := host.Start(host.Spec{
		Server: *r.plan, Listen: r.listenAddr(r.servers[r.index]), Dir: string(r.faultLog.disk),
		Key: r.serverKey(r.index), Edition: r.listed, Start: r.share.Start, Profile: r.profileName(), ProfileFrom: workFrom(r.Workload),
	}, processors(r.cores()))
	if err != nil {
		return err
	}
	r.process, r.frozen, r.heard = p, false, make(chan struct{})
	r.killed.Store(false)
	r.mu.Lock()
	r.running[r.index] = p
	r.mu.Unlock()
	r.faultLog.started()
	go r.listen(p, r.heard)
	return nil
}

func (r *serverRun) stop() {
	if r.process == nil {
		return
	}
	r.sample(r.process, 0)
	r.killed.Store(true)
	r.mu.Lock()
	delete(r.running, r.index)
	r.mu.Unlock()
	r.process.Kill()
	<-r.heard
	r.process = nil
}

func (r *serverRun) listen(p *child.Process, heard chan struct{}) {
	defer close(heard)
	node := r.faultLog.node
	for n := 0; ; n++ {
		var news host.News
		if p.Receive(&news) != nil {
			break
		}
		if n%sampleEvery == 0 {
			r.sample(p, news.Connections)
		}
		for _, d := range news.Deeds {
			at := d.First.Sub(r.share.Start)
			if d.Forged > 0 {
				r.log.addAt(at, node, &record.Deed{Behaviour: string(d.Behaviour), Count: d.Forged, Forged: true, Prints: d.Prints})
			}
			if d.Count > d.Forged {
				r.log.addAt(at, node, &record.Deed{Behaviour: string(d.Behaviour), Count: d.Count - d.Forged})
			}
		}
	}
	if !r.killed.Load() {
		r.log.add(node, &record.Exit{Reason: fmt.Sprint("exited by itself: ", p.Wait())})
	}
}

func (r *serverRun) sample(p *child.Process, connections int) {
	usage := r.measure(p)
	usage.Connections = connections
	r.log.add(r.faultLog.node, usage)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.connections[r.index] = connections
}
