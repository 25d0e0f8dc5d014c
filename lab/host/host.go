// Package host runs one real relay or mailbox, honest or not, as a child process.
package host

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/liar"
	"keystead.example/keystead/lab/light"
	"keystead.example/keystead/lab/workload"
)

// Role must be passed to child.Main.
var Role = child.Role{Name: "server", Run: run}

// Spec describes a server. The times of its plan count from Start.
type Spec struct {
	workload.Server
	Listen, Dir string
	Key         ed25519.PrivateKey // if nil, one is kept in Dir
	Edition     light.Edition
	Start       time.Time
	Profile     string        // if set, the file for a CPU profile
	ProfileFrom time.Duration // when that begins, unless the server starts later
}

// News is what a server tells its parent: once when it listens, then every second.
type News struct {
	Entry       *wire.Server `json:",omitempty"` // in the first only
	Connections int
	Deeds       []liar.Deed `json:",omitempty"`
}

// Start returns once the server listens.
func Start(spec Spec, env ...string) (*child.Process, wire.Server, error) {
	p, err := Role.Start(spec, env...)
	if err != nil {
		return nil, wire.Server{}, err
	}
	var first News
	if err := p.Receive(&first); err != nil {
		p.Kill()
		return nil, wire.Server{}, fmt.Errorf("the %s on %s did not start: %w", spec.Role, spec.Listen, p.Wait())
	}
	return p, *first.Entry, nil
}

func run(parent *child.Pipe) error {
	var spec Spec
	if err := parent.Receive(&spec); err != nil {
		return err
	}
	ctx := context.Background() // it ends by being killed
	o := servercmd.Options{Role: wire.Relay, Dir: spec.Dir, Listen: spec.Listen, Key: spec.Key}
	if spec.Role == workload.Mailboxes {
		o.Role = wire.Mailbox
	}
	o.Now = func() time.Time { return time.Now().Round(0).Add(spec.Offset(time.Since(spec.Start))) }
	liftAddressLimits(&o)
	deeds, err := spec.corrupt(ctx, &o)
	if err := errors.Join(err, spec.Edition.Follow(&o)); err != nil {
		return err
	}
	if spec.Profile != "" {
		go func() {
			time.Sleep(time.Until(spec.Start.Add(spec.ProfileFrom)))
			if err := profile(spec.Profile); err != nil {
				fmt.Fprintln(os.Stderr, "no profile:", err)
			}
		}()
	}
	var srv *server.Server
	o.Serving = func(s *server.Server) { srv = s }
	o.Ready = func(entry wire.Server) {
		go func() {
			for news := (News{Entry: &entry}); parent.Send(news) == nil; {
				time.Sleep(time.Second)
				news = News{Connections: srv.Connections(), Deeds: deeds()}
			}
		}()
	}
	return servercmd.Run(ctx, o)
}

// liftAddressLimits treats other machines as loopback is treated: each stands for thousands of addresses.
// The limits for the server as a whole stay.
func liftAddressLimits(o *servercmd.Options) {
	const none = 1 << 30
	o.Limits = server.Limits{AddrConns: none, AddrHandshakes: none, AddrConnRate: none, AddrDatagramRate: none, AddrByteRate: none}
	o.Mailbox.BoxesPerSource = none
}

// profile covers the time in which devices return, after an outage of theirs or of the server's.
func profile(name string) error {
	var cpu bytes.Buffer
	if err := errors.Join(os.MkdirAll(filepath.Dir(name), 0o750), pprof.StartCPUProfile(&cpu)); err != nil {
		return err
	}
	time.Sleep(25 * time.Second)
	pprof.StopCPUProfile()
	return os.WriteFile(name, cpu.Bytes(), 0o600)
}

// corrupt puts a liar in front of the server, if it is ever to lie.
func (spec *Spec) corrupt(ctx context.Context, o *servercmd.Options) (deeds func() []liar.Deed, err error) {
	if len(spec.Lies) == 0 {
		return func() []liar.Deed { return nil }, nil
	}
	config := liar.Config{Role: o.Role}
	if spec.Key != nil {
		config.Seed = binary.LittleEndian.Uint64(spec.Key)
	}
	for _, lie := range spec.Lies {
		config.Lies = append(config.Lies, liar.Lie{
			Behaviour: liar.Behaviour(lie.Behaviour), OneVictim: lie.OneVictim,
			From: spec.Start.Add(lie.From), Until: spec.Start.Add(lie.Until),
		})
	}
	l, err := liar.NewServer(config)
	if err != nil {
		return nil, err
	}
	if o.Intercept = l.Intercept; o.Role == wire.Mailbox {
		o.WrapHandler = l.WrapHandler
	}
	go l.Run(ctx)
	return func() []liar.Deed { return total(l.Deeds()) }, nil
}

// total adds up deeds over channels. It leaves out those against light devices, which keep no log for the checker to read.
func total(deeds []liar.Deed) (sums []liar.Deed) {
	at := map[liar.Behaviour]int{}
	for _, d := range deeds {
		if light.Uses(d.Channel) {
			continue
		}
		i, ok := at[d.Behaviour]
		if !ok {
			i, at[d.Behaviour] = len(sums), len(sums)
			sums = append(sums, liar.Deed{Behaviour: d.Behaviour, First: d.First})
		}
		sums[i].Count += d.Count
		sums[i].Forged += d.Forged
		sums[i].Prints = append(sums[i].Prints, d.Prints...)
	}
	return sums
}
