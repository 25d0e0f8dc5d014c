package server

import (
	"net/netip"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// Access says who may use a server.
type Access struct {
	Tokens []string       // if any, a Hello must carry one of them
	Denied []netip.Prefix // addresses that get no service
}

// tokenID is a wire.TokenID.
type tokenID = [8]byte

// rules is an Access in the form for looking things up. It is replaced, never changed.
type rules struct {
	tokens  map[tokenID]bool
	denied  map[netip.Prefix]bool
	lengths []int // of the denied prefixes, so that a long list costs no more than a short one
}

func (a Access) rules() *rules {
	r := &rules{tokens: map[tokenID]bool{}, denied: map[netip.Prefix]bool{}}
	for _, token := range a.Tokens {
		r.tokens[wire.TokenID(token)] = true
	}
	for _, p := range a.Denied {
		if r.denied[p.Masked()] = true; !slices.Contains(r.lengths, p.Bits()) {
			r.lengths = append(r.lengths, p.Bits())
		}
	}
	return r
}

func (r *rules) admits(token tokenID) bool { return len(r.tokens) == 0 || r.tokens[token] }

// withdraws reports whether r refuses a token that old admits.
func (r *rules) withdraws(old *rules) bool {
	for token := range old.tokens {
		if !r.admits(token) {
			return true
		}
	}
	return len(old.tokens) == 0 && len(r.tokens) > 0
}

func (r *rules) denies(addr netip.Addr) bool {
	return slices.ContainsFunc(r.lengths, func(bits int) bool {
		p, err := addr.Unmap().Prefix(bits)
		return err == nil && r.denied[p]
	})
}

// SetAccess replaces the server's Access, and ends the connections that it would not let in.
func (s *Server) SetAccess(a Access) {
	r := a.rules()
	if r.withdraws(s.rules.Swap(r)) {
		// A lease does not remember its token, so every holder must show his ticket again.
		s.datagrams.Load().tellAll(s.draining, &wire.Refusal{Code: wire.RefusedToken})
	}
	for _, c := range s.gate.list(nil) {
		c.enforce(r)
	}
}

func (c *conn) enforce(r *rules) {
	if refused := &c.server.metrics.refused; r.denies(c.addr.Addr()) {
		c.abort(refused.denied)
	} else if c.joined.Load() && !r.admits(c.token) {
		c.refuse(wire.RefusedToken, refused.token)
	}
}
