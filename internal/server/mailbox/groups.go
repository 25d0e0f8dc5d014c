package mailbox

import "sync"

// groups lets one goroutine do the work of all that come while it waits, so that they share an fsync or a signature.
type groups[K comparable, T any] struct {
	mu   sync.Mutex
	open map[K]*group[T]
}

type group[T any] struct {
	items []T
	done  sync.WaitGroup
}

// join adds items to key's group, and returns once that has been dealt with. The first to join runs lead, which calls
// take once, when it is ready. That closes the group, and returns its items in the order in which they came.
func (g *groups[K, T]) join(key K, items []T, lead func(take func() []T)) {
	g.mu.Lock()
	if other := g.open[key]; other != nil {
		other.items = append(other.items, items...)
		g.mu.Unlock()
		other.done.Wait()
		return
	}
	if g.open == nil {
		g.open = map[K]*group[T]{}
	}
	own := &group[T]{items: items[:len(items):len(items)]}
	own.done.Add(1)
	defer own.done.Done()
	g.open[key] = own
	g.mu.Unlock()
	lead(func() []T {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.open, key)
		return own.items
	})
}
