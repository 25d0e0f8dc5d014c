// Package probe is one device, driven by lines of JSON. It uses only the public library, so that it also builds against an earlier release.
package probe

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"runtime/pprof"
	"sync"
	"time"

	"keystead.example/keystead"
)

// Passphrase is that of every device.
const Passphrase = "correct horse battery"

// patience bounds every wait.
const patience = 5 * time.Minute

// Request is one call. Which fields count depends on the operation.
type Request struct {
	Op, Path, Text string
	Size           int64
	Changes        []keystead.Change
	Pause          time.Duration // after each change
}

// Reply has times from the machine's clock, so that no pipe is timed.
type Reply struct {
	Op         string
	Start, End time.Time
	Err, Text  string
	Count      int
	Passwords  map[string]string
}

type device struct {
	*keystead.Vault
	invitation *keystead.Invitation
	last       keystead.Edit
}

// Serve answers until its input ends. Requests run side by side, so that a waiting device can still be told of a new network.
func Serve(in io.Reader, out io.Writer) {
	var (
		d       device
		writing sync.Mutex
	)
	requests, replies := json.NewDecoder(in), json.NewEncoder(out)
	for {
		var q Request
		if requests.Decode(&q) != nil {
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), patience)
			defer cancel()
			r := Reply{Op: q.Op, Start: time.Now()}
			if err := d.do(ctx, q, &r); err != nil {
				r.Err = err.Error()
			}
			r.End = time.Now()
			writing.Lock()
			defer writing.Unlock()
			_ = replies.Encode(r) // If the caller has gone, so has the input.
		}()
	}
}

func options() keystead.Options {
	o := keystead.Options{Dir: os.Getenv("KEYSTEAD_DIR")}
	o.Network = keystead.Network{NoDiscovery: true, NoPunching: true, TCPOnly: os.Getenv("PROBE_TCP_ONLY") != ""}
	if os.Getenv("PROBE_LOG") != "" {
		o.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	return o
}

func (d *device) do(ctx context.Context, q Request, r *Reply) (err error) {
	switch q.Op {
	case "open":
		d.Vault, err = keystead.Open(context.Background(), options())
	case "wake": // An app's start, with the vault locked.
		if d.Vault, err = keystead.Open(context.Background(), options()); err == nil {
			d.Connect()
			err = d.awaitHead(ctx, q.Text)
		}
	case "await-head":
		err = d.awaitHead(ctx, q.Text)
	case "await-password":
		err = d.await(ctx, func() bool { record, _ := d.Get(q.Path); return record.Fields["password"] == q.Text })
	case "await-file":
		err = d.await(ctx, func() bool { return d.ReadAttachment(q.Path, "file", io.Discard) == nil })
	case "unlock":
		err = d.Unlock([]byte(Passphrase))
	case "connect":
		d.Connect()
	case "network-changed":
		d.NetworkChanged()
	case "sync":
		// With every peer away, an edit that is left in the mailboxes is all that a round can do.
		if err = d.Sync(ctx); errors.Is(err, keystead.ErrLocalOnly) && !errors.Is(err, keystead.ErrBehind) && !errors.Is(err, keystead.ErrUnreached) {
			err = nil
		}
	case "close":
		err = d.Close()
	case "put":
		for _, c := range q.Changes {
			if d.last, err = d.Put(c); err != nil {
				return err
			}
			time.Sleep(q.Pause)
		}
	case "attach":
		d.last, err = d.Attach(q.Path, "file", io.LimitReader(rand.Reader, q.Size))
	case "purge":
		d.last, err = d.Purge(q.Path)
	case "synced":
		err = d.WaitSynced(ctx, d.last)
	case "head":
		s, err := d.Status()
		r.Text = s.Head
		return err
	case "invite":
		if d.invitation, err = d.Invite(); err == nil {
			r.Text = d.invitation.Code
		}
	case "admit":
		_, err = d.invitation.Wait(ctx, func(keystead.Newcomer) bool { return true })
	case "list":
		all, err := d.List(false)
		r.Count = len(all)
		return err
	case "passwords":
		all, err := d.Export()
		r.Passwords = map[string]string{}
		for _, e := range all {
			r.Passwords[e.Path] = e.Fields["password"]
		}
		return err
	case "make-key":
		key, err := d.NewUnlockKey()
		return errors.Join(err, os.WriteFile(q.Path, key, 0o600))
	case "fill":
		r.Count, err = fill(ctx, q.Path, q.Text)
	case "profile":
		return profile(q.Path)
	default:
		err = fmt.Errorf("no operation %q", q.Op)
	}
	return err
}

// await looks again at each event, and four times a second.
func (d *device) await(ctx context.Context, done func() bool) error {
	events := d.Events(ctx)
	for !done() {
		select {
		case <-events:
		case <-time.After(250 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (d *device) awaitHead(ctx context.Context, head string) error {
	return d.await(ctx, func() bool { s, _ := d.Status(); return s.Head == head && s.MissingChunks == 0 })
}

// fill is the whole life of an autofill extension.
func fill(ctx context.Context, keyFile, address string) (int, error) {
	key, err := os.ReadFile(keyFile)
	if err != nil {
		return 0, err
	}
	reader, err := keystead.OpenReader(ctx, options())
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	if err := reader.UnlockWithKey(key); err != nil {
		return 0, err
	}
	logins, err := reader.Logins(address)
	return len(logins), err
}

// profile begins a CPU profile in a file, or with no name ends it.
func profile(file string) error {
	if file == "" {
		pprof.StopCPUProfile()
		return nil
	}
	f, err := os.Create(file)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(f)
}
