package keystead

import (
	"context"
	"slices"

	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/reports/findings"
)

// EventKind says what an Event is about.
type EventKind string

// The kinds of event.
const (
	// Changed: records may have changed, here or on another device.
	Changed EventKind = "changed"
	// StatusChanged: Status would now answer differently.
	StatusChanged EventKind = "status"
	// Found: a finding was made or repeated.
	Found EventKind = "finding"
)

// Event tells an app to look again.
type Event struct {
	Kind    EventKind `json:"kind"`
	Finding *Finding  `json:"finding,omitempty"`
	// Records is set for Changed.
	Records *ChangedRecords `json:"records,omitempty"`
}

// ChangedRecords says where to look after a Changed event.
type ChangedRecords struct {
	// Paths lists, in order, where a record has come, gone or changed. A move names both paths.
	Paths []string `json:"paths,omitempty"`
	// All says that any record may have changed, and Paths is then empty. It is set while the vault is
	// locked, after a change of membership or a checkpoint, and in place of over a thousand paths.
	All bool `json:"all,omitempty"`
}

const maxChangedPaths = 1000

// mergeChanges returns a new value, since a reader may hold either.
func mergeChanges(a, b ChangedRecords) *ChangedRecords {
	paths := slices.Concat(a.Paths, b.Paths)
	slices.Sort(paths)
	if paths = slices.Compact(paths); a.All || b.All || len(paths) > maxChangedPaths {
		return &ChangedRecords{All: true}
	}
	return &ChangedRecords{Paths: paths}
}

// subscriber is one reader's queue. Like events merge, so it has room for all that can differ.
type subscriber struct {
	cancel context.CancelFunc
	events chan Event
}

// add takes back what is unread, and queues it again with e merged in. It needs the vault's lock.
// No goroutine stands between it and the reader, since each would wait its turn on a busy machine.
func (s *subscriber) add(e Event) {
	var queue []Event
	for len(s.events) > 0 {
		select {
		case unread := <-s.events:
			queue = append(queue, unread)
		default:
		}
	}
	if i := slices.IndexFunc(queue, func(o Event) bool { return o.Kind == e.Kind && (e.Finding == nil || o.Finding.ID == e.Finding.ID) }); i >= 0 {
		if e.Records != nil {
			e.Records = mergeChanges(*queue[i].Records, *e.Records)
		}
		queue[i] = e
	} else if queue = append(queue, e); len(queue) > cap(s.events) {
		oldest := slices.IndexFunc(queue, func(o Event) bool { return o.Finding != nil })
		queue = slices.Delete(queue, oldest, oldest+1)
	}
	for _, e := range queue {
		s.events <- e
	}
}

// Events delivers events until ctx ends or the vault closes, and then closes the
// channel. A slow reader never holds up the vault: like events merge.
func (v *Vault) Events(ctx context.Context) <-chan Event {
	ctx, cancel := context.WithCancel(ctx)
	s := &subscriber{cancel: cancel, events: make(chan Event, findings.MaxFindings+2)}
	if v.view(func(*core.Core) error { v.subscribers = append(v.subscribers, s); return nil }) != nil {
		cancel()
	}
	context.AfterFunc(ctx, func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.subscribers = slices.DeleteFunc(v.subscribers, func(o *subscriber) bool { return o == s })
		close(s.events)
	})
	return s.events
}

func (v *Vault) publish(out core.Output) {
	for _, f := range out.Findings {
		if f.Kind.Severity() > findings.Info && f.Count == 1 {
			v.options.Logger.Warn("finding", "kind", f.Kind, "id", f.ID, "what", v.describe(f).What)
		}
	}
	var changed ChangedRecords
	if out.Changed {
		paths, known := v.core.Replica.Current.TakeChangedPaths()
		changed = ChangedRecords{Paths: paths, All: !known}
	}
	for _, s := range v.subscribers {
		if out.Changed {
			s.add(Event{Kind: Changed, Records: mergeChanges(changed, ChangedRecords{})})
		}
		for _, f := range out.Findings {
			s.add(Event{Kind: Found, Finding: new(v.describe(f))})
		}
		if out.StatusChanged {
			s.add(Event{Kind: StatusChanged})
		}
	}
}
