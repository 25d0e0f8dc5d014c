package fleet

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

// A step is one moment of a node's script. Steps at one time run in the order of their kinds.
type step struct {
	at    time.Duration
	kind  stepKind
	fault workload.Fault
}

type stepKind int

const (
	takeCopy stepKind = iota
	strike
	heal
	look // nothing but a change of the wanted state, such as waking
)

// script lists a node's steps after time since, grouped by time.
func script(n *workload.Node, since time.Duration, looks ...time.Duration) [][]step {
	var steps []step
	for _, f := range n.Faults {
		steps = append(steps, step{f.From, strike, f})
		if f.Until != workload.Never {
			steps = append(steps, step{f.Until, heal, f})
		}
		if f.Do == workload.RestoreOldDisk {
			steps = append(steps, step{f.Snapshot, takeCopy, f})
		}
	}
	for _, at := range looks {
		steps = append(steps, step{at: at, kind: look})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kind, b.kind)) })
	var groups [][]step
	for i, s := range steps {
		switch {
		case s.at <= since:
		case i > 0 && s.at == steps[i-1].at:
			groups[len(groups)-1] = append(groups[len(groups)-1], s)
		default:
			groups = append(groups, []step{s})
		}
	}
	return groups
}

// crashes reports whether the fault ends the node's program.
func crashes(f workload.Fault) bool { return f.Do != workload.Pause && f.Do != workload.Offline }

// faultLog records one node's faults, and remembers when its disk was copied.
type faultLog struct {
	log    *recorder
	node   record.Node
	disk   disk
	copied map[time.Duration]time.Duration // the moment that each copy shows, by planned time
	// restored is the moment that the disk shows, from a restore until a program next runs on it.
	restored *time.Duration
}

func (l *faultLog) takeCopy(f workload.Fault, freeze func(bool)) error {
	if l.disk.hasCopy(f) {
		return nil
	}
	at, err := l.disk.snapshot(f, l.log.clock, freeze)
	if l.restored != nil {
		at = *l.restored
	}
	if l.copied == nil {
		l.copied = map[time.Duration]time.Duration{}
	}
	l.copied[f.Snapshot] = at
	return err
}

// kind names a fault for the record. Restoring a device that had no disk yet is only a kill.
func (l *faultLog) kind(f workload.Fault) string {
	if f.Do == workload.RestoreOldDisk && !l.disk.hasCopy(f) {
		return record.Kill
	}
	return string(f.Do)
}

func (l *faultLog) struck(f workload.Fault) {
	event := &record.Fault{Kind: l.kind(f)}
	if event.Kind == record.Restore {
		event.By = cmp.Or(l.copied[f.Snapshot], f.Snapshot)
		l.restored = new(event.By)
	}
	l.log.addDurably(l.node, event)
}

// started notes that a program runs on the disk.
func (l *faultLog) started() { l.restored = nil }

func (l *faultLog) healed(f workload.Fault) { l.log.add(l.node, &record.Healed{Kind: l.kind(f)}) }
