package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/lab/seed"
)

// vault has two devices: one in the guest, and a peer in this process, which never loses power.
type vault struct {
	dir string

	mu     sync.Mutex
	names  int
	values map[item]*value
	heads  []string // those that the device has shown, in order
	inode  string   // of the device's file at the last check
	counts map[string]int
}

// item is a record's password, or its attachment. Each is written once.
type item struct {
	path string
	file bool
}

type value struct {
	data []byte
	fate fate
}

type fate int

const (
	open fate = iota // its command was cut short, or it has yet to sync
	kept
	purged
)

type load = func(context.Context, *machine, *rand.Rand) error

func newVault(dir, root string, servers *serverlist.List) (*vault, error) {
	dirs := []string{filepath.Join(root, "device"), filepath.Join(dir, "peer")}
	err := seed.Vault([32]byte{}, time.Now(), dirs, []string{"device", "peer"}, []byte(firstPassphrase), servers.Marshal(),
		slices.Values([]keystead.Entry{}))
	return &vault{dir: dir, values: map[item]*value{}, counts: map[string]int{}}, err
}

func (v *vault) String() string { return fmt.Sprint(v.counts) }

func onDevice(input []byte, args ...string) Command {
	return Command{Dir: "device", Passphrase: firstPassphrase, Args: args, Input: input}
}

// newRecord notes a record that is about to be written.
func (v *vault) newRecord(random *rand.Rand) (item, []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.names++
	it, data := item{path: fmt.Sprint("r", v.names)}, fmt.Appendf(nil, "%x", randomBytes(random, 1<<(4+random.IntN(9))))
	v.values[it] = &value{data: data}
	return it, data
}

func (v *vault) newFile(random *rand.Rand, of item) (item, []byte) {
	v.mu.Lock()
	defer v.mu.Unlock()
	it, data := item{of.path, true}, randomBytes(random, 1<<(10+random.IntN(11)))
	v.values[it] = &value{data: data}
	return it, data
}

// note records an outcome, and counts it under what.
func (v *vault) note(what string, f fate, items ...item) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.counts[what]++
	for _, it := range items {
		v.values[it].fate = f
	}
}

// excused reports whether a command may have failed only because it, or the daemon, was killed.
func excused(kills bool, err error) bool { return kills && (exitCode(err) == -1 || exitCode(err) == 1) }

func (v *vault) edit(kills bool) load {
	return func(ctx context.Context, m *machine, random *rand.Rand) (err error) {
		run := func(c Command, f fate, items ...item) error {
			if kills && random.IntN(3) == 0 {
				c.KillAfter = time.Duration(1+random.IntN(600)) * time.Millisecond
			}
			_, err := m.run(ctx, c)
			if err == nil {
				v.note(c.Args[0], f, items...)
			}
			return err
		}
		for err == nil || excused(kills, err) {
			it, data := v.newRecord(random)
			if err = run(onDevice(data, "set", it.path), kept, it); err != nil {
				continue
			}
			switch random.IntN(5) {
			case 0:
				file, data := v.newFile(random, it)
				err = run(onDevice(data, "attach", it.path, "-", "--name", "file"), kept, file)
			case 1:
				csv, items := []byte("title,password\n"), make([]item, 1+random.IntN(60))
				for i := range items {
					items[i], data = v.newRecord(random)
					csv = fmt.Appendf(csv, "%s,%s\n", items[i].path, data)
				}
				err = run(onDevice(csv, "import", "-"), kept, items...)
			case 2: // A purge brings a checkpoint, and both devices then rewrite their files.
				v.note("purge begun", open, it)
				err = run(onDevice(nil, "purge", it.path, "--yes"), purged, it)
			}
		}
		return err
	}
}

func (v *vault) daemon(kills bool) load {
	return func(ctx context.Context, m *machine, random *rand.Rand) error {
		for {
			c := onDevice(nil, "daemon", "--unlock")
			if kills {
				c.KillAfter = time.Duration(1000+random.IntN(4000)) * time.Millisecond
			}
			if _, err := m.run(ctx, c); exitCode(err) != -1 || !kills {
				return fmt.Errorf("the daemon ended: %w", err)
			}
		}
	}
}

func (v *vault) sync(ctx context.Context, m *machine, _ *rand.Rand) error {
	for {
		// It exits 1 if the command that serves it is killed.
		_, err := m.run(ctx, onDevice(nil, "sync", "--timeout", "2s"))
		if code := exitCode(err); err != nil && code != localOnly && code != notCurrent && code != 1 {
			return err
		}
		if err := pause(ctx, time.Second); err != nil {
			return err
		}
	}
}

func (v *vault) watch(kills bool) load {
	return func(ctx context.Context, m *machine, _ *rand.Rand) (err error) {
		for err == nil || excused(kills, err) {
			if err = pause(ctx, 500*time.Millisecond); err == nil {
				err = v.checkHead(ctx, m)
			}
		}
		return err
	}
}

func (v *vault) openPeer(ctx context.Context, m *machine) (*keystead.Vault, error) {
	dial := func(_ context.Context, _, address string) (net.Conn, error) {
		return m.dial(ctx, int(netip.MustParseAddrPort(address).Port()))
	}
	peer, err := keystead.Open(labhook.With(ctx, &labhook.Hooks{NoSync: true}), keystead.Options{
		Dir: filepath.Join(v.dir, "peer"), StateDir: filepath.Join(v.dir, "state"),
		Network: keystead.Network{NoDiscovery: true, NoPunching: true, Dial: dial},
	})
	if err != nil {
		return nil, err
	}
	if err := peer.Unlock([]byte(firstPassphrase)); err != nil {
		return nil, errors.Join(err, peer.Close())
	}
	peer.Connect()
	return peer, nil
}

func (v *vault) editOnPeer(ctx context.Context, m *machine, random *rand.Rand) error {
	peer, err := v.openPeer(ctx, m)
	if err != nil {
		return err
	}
	defer peer.Close()
	edits := map[item]keystead.Edit{}
	for pause(ctx, time.Duration(random.IntN(200))*time.Millisecond) == nil {
		it, data := v.newRecord(random)
		edits[it], err = peer.Put(keystead.Change{Path: it.path, Set: map[string]string{"password": string(data)}})
		if err == nil && random.IntN(20) == 0 {
			file, data := v.newFile(random, it)
			edits[file], err = peer.Attach(it.path, "file", bytes.NewReader(data))
		}
		if err != nil {
			return err
		}
	}
	for it, edit := range edits {
		if peer.Synced(edit) {
			v.note("synced from the peer", kept, it)
		}
	}
	s, err := peer.Status()
	if err = errors.Join(err, calm(s)); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// calm fails on any alarm or warning, since nobody lies here and nothing is restored.
func calm(s keystead.Status) error {
	if s.Restored || s.Fault != "" || len(s.Alarms)+len(s.Warnings) > 0 {
		return fmt.Errorf("%s shows restored: %t, fault: %q, findings: %+v", s.Device, s.Restored, s.Fault, slices.Concat(s.Alarms, s.Warnings))
	}
	return nil
}

func status(ctx context.Context, m *machine, dir string) (s keystead.Status, err error) {
	out, err := m.run(ctx, Command{Dir: dir, Passphrase: firstPassphrase, Args: []string{"status", "--json"}})
	if err == nil || exitCode(err) == alarm {
		err = errors.Join(json.Unmarshal(out, &s), calm(s))
	}
	return s, err
}

func (v *vault) checkHead(ctx context.Context, m *machine) error {
	s, err := status(ctx, m, "device")
	if err != nil {
		return err
	}
	if i := slices.Index(v.heads, s.Head); i < 0 {
		v.heads = append(v.heads, s.Head)
	} else if i < len(v.heads)-1 {
		return fmt.Errorf("the head has moved back past %d that were shown", len(v.heads)-1-i)
	}
	return nil
}

// check compares all that the device holds with the record. What it shows, it must keep from then on.
func (v *vault) check(ctx context.Context, m *machine) error {
	inode, err := call[string](ctx, m, "Guest.Inode", "/data/device/vault.db")
	if err != nil {
		return err
	}
	if v.inode != "" && inode != v.inode {
		v.counts["lives with an erasure"]++
	}
	v.inode = inode
	return verdict(errors.Join(v.checkHead(ctx, m), v.checkValues(ctx, m)))
}

// contents reads the whole device.
func (v *vault) contents(ctx context.Context, m *machine) (map[item][]byte, error) {
	out, err := m.run(ctx, onDevice(nil, "export", "-", "--format", "json"))
	if exitCode(err) == notCurrent {
		if s, err := status(ctx, m, "device"); err != nil {
			return nil, err
		} else if s.MissingChunks > 0 {
			return v.contentsSoFar(ctx, m)
		} else if len(s.Doubts) != 1 || s.Doubts[0].Reason != keystead.DoubtBehind {
			return nil, fmt.Errorf("the export is short, with the doubts %+v", s.Doubts)
		}
		err = nil // The cut came during a download, and the export has all that is stored.
	}
	var export struct{ Entries []keystead.Entry }
	if err == nil {
		err = json.Unmarshal(out, &export)
	}
	held := map[item][]byte{}
	for _, e := range export.Entries {
		held[item{path: e.Path}] = []byte(e.Fields["password"])
		for _, f := range e.Files {
			held[item{e.Path, true}] = f.Data
		}
	}
	return held, err
}

// contentsSoFar reads a device that cannot export, since an attachment is on its way. It
// reads the attachments that must be there, and leaves the passwords' bytes to a later check.
func (v *vault) contentsSoFar(ctx context.Context, m *machine) (map[item][]byte, error) {
	var records []keystead.Record
	out, err := m.run(ctx, onDevice(nil, "ls", "--json"))
	if err == nil {
		err = json.Unmarshal(out, &records)
	}
	held := map[item][]byte{}
	for _, r := range records {
		it, file := item{path: r.Path}, item{r.Path, true}
		if held[it] = nil; v.values[it] != nil {
			held[it] = v.values[it].data
		}
		if want := v.values[file]; err == nil && want != nil && want.fate == kept {
			held[file], err = m.run(ctx, onDevice(nil, "attachment", "get", r.Path, "file", "-"))
		}
	}
	return held, err
}

func (v *vault) checkValues(ctx context.Context, m *machine) error {
	held, err := v.contents(ctx, m)
	if err != nil {
		return err
	}
	var lost, wrong int
	for it, want := range v.values {
		data, found := held[it]
		switch delete(held, it); {
		case found && (want.fate == purged || !bytes.Equal(data, want.data)):
			wrong++
		case found:
			want.fate = kept
		case want.fate == kept:
			lost++
		}
	}
	if wrong += len(held); lost+wrong > 0 {
		return fmt.Errorf("the device has lost %d values that were saved, synced or shown, and has %d that it should not", lost, wrong)
	}
	return nil
}

// converge has the two devices meet once more, when each can notice that the other has gone back.
func (v *vault) converge(ctx context.Context, m *machine) error {
	peer, err := v.openPeer(ctx, m)
	if err != nil {
		return err
	}
	defer peer.Close()
	for {
		if _, err := m.run(ctx, onDevice(nil, "sync")); err != nil && exitCode(err) != notCurrent {
			return err
		}
		ours, err := status(ctx, m, "device")
		theirs, peerErr := peer.Status()
		if err := errors.Join(err, peerErr, calm(theirs)); err != nil {
			return err
		}
		if ours.Head == theirs.Head && ours.MissingChunks == 0 {
			return v.checkValues(ctx, m)
		}
	}
}
