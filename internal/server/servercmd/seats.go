package servercmd

import (
	"net"
	"net/netip"
	"slices"
	"sync"

	"keystead.example/keystead/internal/server/pool"
)

// seats bounds how many do something at once. When all are taken, the network that holds the most gives up its oldest.
// So dawdlers keep nobody out: to unseat a request that takes a second, they must bring that many new ones within it.
type seats struct {
	most int

	mu    sync.Mutex
	taken []*seat // oldest first
	held  map[string]int
}

type seat struct {
	network string
	unseat  func()
}

// take refuses only a network that holds as many as any other. unseat must end the work, and not block.
func (s *seats) take(from netip.Addr, unseat func()) (leave func(), ok bool) {
	own := &seat{pool.NetworkOf(from), unseat}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.taken) == s.most {
		fullest := 0
		for _, n := range s.held {
			fullest = max(fullest, n)
		}
		if s.held[own.network] == fullest {
			return nil, false
		}
		oldest := s.taken[slices.IndexFunc(s.taken, func(t *seat) bool { return s.held[t.network] == fullest })]
		s.free(oldest)
		oldest.unseat()
	}
	if s.held == nil {
		s.held = map[string]int{}
	}
	s.taken = append(s.taken, own)
	s.held[own.network]++
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free(own)
	}, true
}

func (s *seats) free(t *seat) {
	if i := slices.Index(s.taken, t); i >= 0 {
		s.taken = slices.Delete(s.taken, i, i+1)
		if s.held[t.network]--; s.held[t.network] == 0 {
			delete(s.held, t.network)
		}
	}
}

// seatedListener gives each connection a seat, or closes it.
type seatedListener struct {
	net.Listener
	seats *seats
}

type seatedConn struct {
	net.Conn
	leave func()
}

func (l seatedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		hangUp := func() { _ = conn.Close() }
		if leave, ok := l.seats.take(conn.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(), hangUp); ok {
			return &seatedConn{conn, leave}, nil
		}
		hangUp()
	}
}

func (c *seatedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}
