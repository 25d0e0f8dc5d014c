package browser

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
)

// ApprovalKind is the Kind of a browser's request in the daemon's queue.
const ApprovalKind = "browser"

// maxPending bounds the clicks on Connect that wait for one answer.
const maxPending = 16

// admit fails unless the browser is approved for the vault now. A lookup or a ceremony brings its keys. Other requests bring none, and rest
// on the key that was last given in the session.
func (h *host) admit(c call, vault string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if c.Action != "get-logins" && c.Action != actionRegister && c.Action != actionSignIn {
		return h.stillApproved(c, vault)
	}
	var keys [][]byte
	for _, k := range c.Keys {
		keys = append(keys, k.Key)
	}
	_, err := h.prove(c, vault, keys...)
	return err
}

// prove returns the name of the browser that has one of the keys, and keeps that key for the session. It needs mu.
func (h *host) prove(c call, vault string, keys ...[]byte) (name string, err error) {
	name, c.session.key, err = h.approved.find(vault, c.unknown != nil, keys...)
	return name, err
}

// stillApproved reads the list again, so that a browser is out as soon as it is revoked. It needs mu.
func (h *host) stillApproved(c call, vault string) error {
	_, _, err := h.approved.find(vault, c.unknown != nil, c.session.key)
	return err
}

func (h *host) testApproval(c call) (fields, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.state.closed != nil {
		return nil, h.state.closed
	}
	name, err := h.prove(c, h.state.vault, c.Key)
	return fields{"id": name, "hash": h.state.vault}, err
}

// askApproval puts the browser in the daemon's queue. Further clicks on Connect share that request,
// since the extension would take a refusal of the first for the answer to all.
func (h *host) askApproval(ctx context.Context, c call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch s := c.session; {
	case h.state.closed != nil:
		h.answer(c, nil, h.state.closed)
	case len(c.IDKey) != keySize:
		h.answer(c, nil, errKeys)
	case len(s.pending) == maxPending:
		h.answer(c, nil, errNotApproved)
	default:
		if s.pending = append(s.pending, c); len(s.pending) == 1 {
			go h.awaitOwner(ctx, s, h.state.vault, c.unknown)
		}
	}
}

// requestName lets the owner tell a request from others of its kind.
func requestName(kind string) string { return kind + "-" + strings.ToLower(rand.Text()[:4]) }

func (h *host) awaitOwner(ctx context.Context, s *session, vault string, unknown error) {
	name := requestName(h.family)
	client := daemon.NewGuest(h.daemon)
	defer client.Release() //nolint:errcheck // only closing a vault can fail
	request := daemon.Approval{Kind: ApprovalKind, Name: name, Unlisted: errors.Is(unknown, errUnlisted)}
	if unknown != nil {
		request.Caution = caution(unknown)
	}
	_, err := daemon.AwaitApproval.Peek(ctx, client, request)
	if errors.Is(err, keystead.ErrDeclined) || errors.Is(err, keystead.ErrExpired) {
		err = errDeclined
	}

	h.mu.Lock()
	defer h.mu.Unlock()
	if key := s.pending[len(s.pending)-1].IDKey; err == nil { // Each click makes a key, and the extension keeps the last.
		if err = h.approved.add(vault, name, key, unknown != nil); err == nil {
			s.key = key // Not every version of the extension goes on to test it.
		}
	}
	for _, c := range s.pending {
		h.answer(c, fields{"id": name, "hash": vault}, err)
	}
	s.pending = nil
}
