package doorbell

import (
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/wire"
)

const (
	leaseLife = 5 * Every
	maxLeases = 1_000_000
)

// Server adds leases to a mailbox.
type Server struct {
	server.Handler
	socket *net.UDPConn

	mu    sync.Mutex
	byID  map[[8]byte]*held
	byBox map[wire.Name][]*held
}

type held struct {
	wire.Watch
	addr    netip.AddrPort // of the latest ask
	askedAt int64
	number  uint32
	changed bool
}

// Listen answers asks for a mailbox until ctx ends.
func Listen(ctx context.Context, socket *net.UDPConn, mailbox server.Handler) *Server {
	s := &Server{Handler: mailbox, socket: socket, byID: map[[8]byte]*held{}, byBox: map[wire.Name][]*held{}}
	go s.answerAll()
	go func() {
		defer socket.Close()
		for sweeps := time.Tick(leaseLife); ; {
			select {
			case <-ctx.Done():
				return
			case <-sweeps:
				s.sweep()
			}
		}
	}()
	return s
}

// Serve implements server.Handler.
func (s *Server) Serve(c server.Client, request wire.Message) wire.Message {
	watch, ok := request.(*wire.Watch)
	if !ok {
		return s.Handler.Serve(ringer{c, s}, request)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if box := c.Channel(); s.byID[watch.ID] == nil && len(s.byID) < maxLeases {
		if leases := s.byBox[box]; len(leases) == wire.MaxSlots {
			delete(s.byID, leases[0].ID)
			s.byBox[box] = slices.Delete(leases, 0, 1)
		}
		h := &held{Watch: *watch, askedAt: time.Now().Unix()}
		s.byID[h.ID], s.byBox[box] = h, append(s.byBox[box], h)
	}
	return nil
}

// ringer passes a mailbox's notices on to leases as well as connections.
type ringer struct {
	server.Client
	s *Server
}

func (r ringer) Notify(m wire.Message) {
	r.Client.Notify(m)
	r.ring()
}

// Intercept makes a packet for the whole channel ring too, unless it is only a call for an absent device.
func (s *Server) Intercept(c server.Client) server.Interceptor { return ringer{c, s} }

func (r ringer) Inbound(m wire.Message) wire.Message {
	const callSize = 256
	if p, ok := m.(*wire.Packet); ok && p.Peer == 0 && len(p.Data) > callSize {
		r.ring()
	}
	return m
}

func (ringer) Outbound(m wire.Message) wire.Message { return m }
func (ringer) Closed()                              {}

func (r ringer) ring() {
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	for _, h := range r.s.byBox[r.Channel()] {
		if !h.changed && h.addr.IsValid() {
			_, _ = r.s.socket.WriteToUDPAddrPort(h.reply(Ring), h.addr)
		}
		h.changed = true
	}
}

func (h *held) reply(kind Kind) []byte {
	return datagram([]byte{byte(kind)}, h.number, tag(&h.Key, kind, h.number))
}

func (s *Server) answerAll() {
	buffer := make([]byte, askSize+1)
	for {
		n, from, err := s.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if reply := s.answer(buffer[:n], from); reply != nil {
			_, _ = s.socket.WriteToUDPAddrPort(reply, from)
		}
	}
}

func (s *Server) answer(in []byte, from netip.AddrPort) []byte {
	if len(in) != askSize {
		return nil
	}
	id, number, proof := [8]byte(in), binary.BigEndian.Uint32(in[8:]), in[12:]
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.byID[id]
	if h == nil {
		return datagram([]byte{byte(Unknown)}, number, proof)
	}
	if number <= h.number || !hmac.Equal(proof, tag(&h.Key, ask, number)) {
		return nil
	}
	h.number, h.addr, h.askedAt = number, from, time.Now().Unix()
	switch {
	case h.changed:
		return h.reply(Ring)
	case number&wantsReply != 0:
		return h.reply(Nothing)
	}
	return nil
}

func (s *Server) sweep() {
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := time.Now().Add(-leaseLife).Unix()
	for box, leases := range s.byBox {
		s.byBox[box] = slices.DeleteFunc(leases, func(h *held) bool {
			if h.askedAt < oldest {
				delete(s.byID, h.ID)
			}
			return h.askedAt < oldest
		})
		if len(s.byBox[box]) == 0 {
			delete(s.byBox, box)
		}
	}
}
