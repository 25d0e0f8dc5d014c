package keystead_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/pairing"
	"keystead.example/keystead/internal/testrun"
)

// Of five relays one works, so two codes in five rank only dead ones first. The vault itself uses no more than five.
func TestAPairingFindsTheServerThatWorks(t *testing.T) {
	virtual(t, testAPairingFindsTheServerThatWorks)
}

func testAPairingFindsTheServerThatWorks(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 0)
	live := w.serve(wire.Relay)
	list := serverlist.List{Serial: 1, Relays: []wire.Server{live}}
	for i := range 4 {
		list.Relays = append(list.Relays, wire.Server{Addr: fmt.Sprintf("gone%d.test:443", i), Key: wire.Key{byte(i + 1)}})
	}
	w.list = list.Marshal()
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr != live.Addr {
			return nil, errors.New("connection refused")
		}
		return w.dial(ctx, network, addr)
	}
	sponsor := w.blank()
	sponsor.dialBy(dial)
	var err error
	sponsor.Vault, _, err = keystead.Create(w.context(sponsor), sponsor.options, w.setup("sponsor"))
	w.ok(err)
	// A code names four servers, so the first of each form is drawn until the live one is its fifth.
	ranksLast := func(words string) bool {
		code, err := pairing.ParseCode(words)
		w.ok(err)
		return code.Paths(&list, 5)[4].Server.Addr == live.Addr
	}
	for i := range 10 {
		invitation, err := sponsor.Invite()
		for ; err == nil && i < 2 && !ranksLast(invitation.Words); invitation, err = sponsor.Invite() {
			invitation.Close()
		}
		w.ok(err)
		d, setup, code := w.blank(), w.setup(fmt.Sprint("d", i)), invitation.Words
		if d.dialBy(dial); i%2 == 0 {
			setup.Servers, code = nil, invitation.Code
		}
		done, ctx := make(chan error, 1), w.context(d)
		go func() {
			_, err := invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
			done <- err
		}()
		d.Vault, err = keystead.Join(ctx, d.options, setup, code, nil)
		w.ok(err)
		w.ok(<-done)
	}
}
