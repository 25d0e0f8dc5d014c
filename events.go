package keystead

import (
	"context"
	"slices"
	"sync"

	"keystead.example/keystead/internal/core"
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
}

// subscriber queues events for one reader. Like events merge, so the queue is bounded.
type subscriber struct {
	cancel context.CancelFunc
	ready  chan struct{}
	mu     sync.Mutex
	queue  []Event
}

func (s *subscriber) add(e Event) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.IndexFunc(s.queue, func(o Event) bool { return o.Kind == e.Kind && (e.Finding == nil || o.Finding.ID == e.Finding.ID) })
	if i >= 0 {
		s.queue[i] = e
		return
	}
	s.queue = append(s.queue, e)
	select {
	case s.ready <- struct{}{}:
	default:
	}
}

func (s *subscriber) deliver(ctx context.Context, to chan<- Event) {
	for {
		select {
		case <-s.ready:
		case <-ctx.Done():
			return
		}
		s.mu.Lock()
		events := s.queue
		s.queue = nil
		s.mu.Unlock()
		for _, e := range events {
			select {
			case to <- e:
			case <-ctx.Done():
				return
			}
		}
	}
}

// Events delivers events until ctx ends or the vault closes, and then closes the
// channel. A slow reader never holds up the vault: like events merge.
func (v *Vault) Events(ctx context.Context) <-chan Event {
	ctx, cancel := context.WithCancel(ctx)
	s, events := &subscriber{cancel: cancel, ready: make(chan struct{}, 1)}, make(chan Event)
	if v.view(func(*core.Core) error { v.subscribers = append(v.subscribers, s); return nil }) != nil {
		cancel()
	}
	go func() {
		s.deliver(ctx, events)
		close(events)
		v.mu.Lock()
		defer v.mu.Unlock()
		v.subscribers = slices.DeleteFunc(v.subscribers, func(o *subscriber) bool { return o == s })
	}()
	return events
}

func (v *Vault) publish(out core.Output) {
	for _, f := range out.Findings {
		if f.Kind.Severity() > core.Info && f.Count == 1 {
			v.options.Logger.Warn("finding", "kind", f.Kind, "id", f.ID, "what", v.describe(f).What)
		}
	}
	for _, s := range v.subscribers {
		if out.Changed {
			s.add(Event{Kind: Changed})
		}
		for _, f := range out.Findings {
			s.add(Event{Kind: Found, Finding: new(v.describe(f))})
		}
		if out.StatusChanged {
			s.add(Event{Kind: StatusChanged})
		}
	}
}
