// Package keysteadtest starts real servers inside a test's own process, so that an app's tests can pair and sync devices.
//
// The servers listen on loopback alone. Give each device keystead.Network{NoDiscovery: true, NoPunching: true}, and it contacts nothing else.
package keysteadtest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
)

// Servers is a relay, for devices that are online together, and a mailbox, for those that are not.
type Servers struct {
	// List is a server list that names both, for keystead.Setup.Servers.
	List []byte
	// Relay and Mailbox are their addresses, as host:port.
	Relay, Mailbox string

	dir     string
	stop    context.CancelFunc
	running []func() error // Each waits for one server's end.
}

// Start returns once both listen, on free ports and with new keys. Call Close when the test is over.
func Start() (*Servers, error) {
	dir, err := os.MkdirTemp("", "keysteadtest")
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	s := &Servers{dir: dir, stop: stop}
	relay, relayErr := s.run(ctx, wire.Relay)
	mailbox, mailboxErr := s.run(ctx, wire.Mailbox)
	if relayErr != nil || mailboxErr != nil {
		return nil, errors.Join(relayErr, mailboxErr, s.Close())
	}
	s.Relay, s.Mailbox = relay.Addr, mailbox.Addr
	s.List = (&serverlist.List{Serial: 1, Relays: []wire.Server{relay}, Mailboxes: []wire.Server{mailbox}}).Marshal()
	return s, nil
}

func (s *Servers) run(ctx context.Context, role wire.Role) (wire.Server, error) {
	ready, ended := make(chan wire.Server, 1), make(chan error, 1)
	options := servercmd.Options{Role: role, Dir: filepath.Join(s.dir, role.String()), Listen: "127.0.0.1:0", Ready: func(entry wire.Server) { ready <- entry }}
	go func() { ended <- servercmd.Run(ctx, options) }()
	select {
	case entry := <-ready:
		s.running = append(s.running, sync.OnceValue(func() error { return <-ended }))
		return entry, nil
	case err := <-ended:
		return wire.Server{}, fmt.Errorf("start a %s: %w", role, err)
	}
}

// Close stops the servers and deletes what they stored. It may be called twice, as by a test of how an app behaves offline.
func (s *Servers) Close() (err error) {
	s.stop()
	for _, wait := range s.running {
		err = errors.Join(err, wait())
	}
	return errors.Join(err, os.RemoveAll(s.dir))
}
