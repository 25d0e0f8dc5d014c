package pool

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/lab/child"
	"keystead.example/keystead/lab/liar"
)

// Role must be passed to child.Main.
var Role = child.Role{Name: "pool-program", Run: runProgram}

// calendar is the machine's clock, and some whole days.
type calendar struct{ days atomic.Int64 }

func (c *calendar) now() time.Time {
	return time.Now().Round(0).Add(time.Duration(c.days.Load()) * 24 * time.Hour)
}

// fault is what is wrong with a server: one of these, or a liar.Behaviour.
type fault string

const (
	dead    fault = "dead"
	hangs   fault = "hangs"
	refuses fault = "refuses writes"
)

// program is a server, or with no Role the keeper. It answers with the address that it prints, and is then told of each new day.
type program struct {
	Role        wire.Role
	Dir, Listen string
	Today       int64
	ProbeEvery  time.Duration
	Key         ed25519.PrivateKey
	Operator    string
	Join        servercmd.Join
	Fault       fault
}

func (p program) start(today int64) (_ *child.Process, address string, err error) {
	p.Today = today
	process, err := Role.Start(p, "GOMAXPROCS=1")
	if err == nil && process.Receive(&address) != nil {
		process.Kill()
		return nil, "", fmt.Errorf("the program in %s did not start: %w", p.Dir, process.Wait())
	}
	return process, address, err
}

func runProgram(parent *child.Pipe) error {
	var p program
	if err := parent.Receive(&p); err != nil {
		return err
	}
	var c calendar
	c.days.Store(p.Today)
	go func() {
		for today := int64(0); parent.Receive(&today) == nil; {
			c.days.Store(today)
		}
	}()
	log, err := os.OpenFile(p.Dir+".log", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(log, nil))
	ctx := context.Background() // It ends by being killed.
	ready := func(address string) { _ = parent.Send(address) }
	if p.Role == 0 {
		return servercmd.RunPool(ctx, servercmd.PoolOptions{
			Dir: p.Dir, Listen: p.Listen, ProbeEvery: p.ProbeEvery, MetricsListen: ownAddress(), AllowPrivate: true, Logger: logger, Ready: ready, Now: c.now,
		})
	}
	o := servercmd.Options{
		Role: p.Role, Dir: p.Dir, Listen: p.Listen, Key: p.Key, Operator: p.Operator, Join: p.Join, Logger: logger, Now: c.now,
		GatewayAllow: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}, Ready: func(s wire.Server) { ready(s.Addr) },
	}
	switch p.Fault {
	case "":
	case refuses:
		o.WrapHandler = func(h server.Handler, _ ed25519.PrivateKey) server.Handler { return full{h} }
	default:
		l, err := liar.NewServer(liar.Config{Role: p.Role, Lies: []liar.Lie{{Behaviour: liar.Behaviour(p.Fault), From: time.Now(), Until: time.Now().AddDate(1, 0, 0)}}})
		if err != nil {
			return err
		}
		if o.Intercept = l.Intercept; p.Role == wire.Mailbox {
			o.WrapHandler = l.WrapHandler
		}
		go l.Run(ctx)
	}
	return servercmd.Run(ctx, o)
}

// full is a mailbox with no room.
type full struct{ server.Handler }

func (f full) Serve(c server.Client, m wire.Message) wire.Message {
	if _, deposit := m.(*wire.CheckIn); deposit {
		return &wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitDisk}
	}
	return f.Handler.Serve(c, m)
}
