package liar

import (
	"context"
	"crypto/ed25519"
	"slices"
	"sort"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

const tickEvery = 50 * time.Millisecond

// Server puts a Liar between a real server and its connections. Give the server
// Intercept and, on a mailbox, WrapHandler, and call Run. Lies are timed by the
// machine's clock, however skewed the server's own may be.
type Server struct {
	*Liar
	links sync.Map // Conn to *link
}

// NewServer returns a Server.
func NewServer(c Config) (*Server, error) {
	l, err := New(c)
	if err != nil {
		return nil, err
	}
	return &Server{Liar: l}, nil
}

// Run sends the liar's unprompted messages until ctx ends.
func (s *Server) Run(ctx context.Context) {
	tick := time.NewTicker(tickEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		for _, d := range s.Tick(time.Now()) {
			if k, ok := s.links.Load(d.To); ok {
				k.(*link).client.Send(d.Message)
			}
		}
	}
}

// WrapHandler returns a mailbox that lies about honest, and signs with its key.
func (s *Server) WrapHandler(honest server.Handler, key ed25519.PrivateKey) server.Handler {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.config.Key = key
	return handler{honest, s.Liar}
}

type handler struct {
	server.Handler
	liar *Liar
}

func connOf(c server.Client) Conn { return Conn{c.Channel(), c.ID()} }

func (h handler) Serve(c server.Client, request wire.Message) wire.Message {
	reply := h.liar.Serve(time.Now(), connOf(c), request, func(m wire.Message) wire.Message { return h.Handler.Serve(c, m) })
	if server.TakesBatches(c) {
		return InBatch(h.liar.config.Key, reply)
	}
	return reply
}

// InBatch returns a reply as a busy mailbox would have signed it, among others. A bad signature stays bad.
func InBatch(key ed25519.PrivateKey, reply wire.Message) wire.Message {
	shown, ok := reply.(*wire.CheckedIn)
	if !ok || !shown.Receipt.Verify(wire.Key(key[ed25519.SeedSize:])) {
		return reply
	}
	again, draw := *shown, shown.Receipt.Nonce
	batch := slices.Repeat([]*wire.Receipt{new(wire.Receipt)}, 2+int(draw[0])%(wire.MaxBatch-1))
	batch[int(draw[1])%len(batch)] = &again.Receipt
	wire.SignBatch(key, batch)
	return &again
}

// Intercept is for server.Config.
func (s *Server) Intercept(c server.Client) server.Interceptor { return &link{server: s, client: c} }

// link is one connection, with the deliveries that are not yet due.
type link struct {
	server *Server
	client server.Client

	mu       sync.Mutex
	queue    []Delivery // by time
	draining bool
	wake     chan struct{}
	closed   bool
}

func (k *link) Inbound(m wire.Message) wire.Message { return m }

func (k *link) Outbound(m wire.Message) wire.Message {
	k.mu.Lock()
	defer k.mu.Unlock()
	now, c := time.Now(), connOf(k.client)
	if k.closed {
		return nil
	}
	switch m := m.(type) {
	case *wire.Welcome:
		k.server.Open(now, c, 0)
		k.server.links.Store(c, k)
	case *wire.Refusal:
		if m.Code != wire.RefusedFull {
			return m
		}
	}
	out := k.server.Outbound(now, c, m)
	if len(out) == 1 && !out[0].At.After(now) && !k.draining {
		return out[0].Message
	}
	for _, d := range out {
		i := sort.Search(len(k.queue), func(i int) bool { return k.queue[i].At.After(d.At) })
		k.queue = slices.Insert(k.queue, i, d)
	}
	if !k.draining {
		k.draining, k.wake = true, make(chan struct{}, 1)
		go k.drain(k.wake)
	}
	select {
	case k.wake <- struct{}{}:
	default:
	}
	return nil
}

// drain sends each delivery when it is due, and ends when there are none.
func (k *link) drain(wake chan struct{}) {
	for {
		k.mu.Lock()
		if len(k.queue) == 0 {
			k.draining = false
			k.mu.Unlock()
			return
		}
		d := k.queue[0]
		wait := time.Until(d.At)
		if wait <= 0 {
			k.queue = k.queue[1:]
		}
		k.mu.Unlock()
		if wait <= 0 {
			k.client.Send(d.Message)
			continue
		}
		select {
		case <-wake:
		case <-time.After(wait):
		}
	}
}

func (k *link) Closed() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.closed, k.queue = true, nil
	if c := connOf(k.client); k.server.links.CompareAndDelete(c, k) {
		k.server.Close(c)
	}
}
