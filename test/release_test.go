package keystead_test

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// The data in testdata/release-1 was stored by release 0.1.0, with its clock at
// releaseTime. Its server list has these addresses, which release.dial redirects.
var (
	releaseTime    = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
	releaseServers = map[wire.Role]string{wire.Relay: "127.0.0.1:1", wire.Mailbox: "127.0.0.1:2"}
	releasePaired  = []string{"laptop", "desk", "nas", "tablet"}
)

// release is a folder of devices, servers and files that share a clock.
type release struct {
	*world
	dir     string
	now     func() time.Time
	serving map[string]string
}

func newRelease(t *testing.T, later time.Duration) *release {
	started := time.Now()
	return &release{
		world: &world{TB: t}, dir: t.TempDir(), serving: map[string]string{},
		now: func() time.Time { return releaseTime.Add(later + time.Since(started)) },
	}
}

// unpackRelease returns a copy of the stored data, some time after it was stored.
func unpackRelease(t *testing.T, later time.Duration) *release {
	r := newRelease(t, later)
	packed, err := os.ReadFile("testdata/release-1/data.zip.zst")
	r.ok(err)
	data, err := unpack(packed)
	r.ok(err)
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	r.ok(err)
	r.ok(os.CopyFS(r.dir, archive))
	r.list, r.paper = r.file("servers.json"), string(r.file("paper-key"))
	return r
}

// unpack is zstd.DecodeTo without its shared decoder, whose channels would belong to one bubble.
func unpack(packed []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil)
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(packed, nil)
}

func (r *release) file(name string) []byte {
	r.Helper()
	data, err := os.ReadFile(filepath.Join(r.dir, name))
	r.ok(err)
	return data
}

// run starts a server on its stored folder. It must come before any device connects.
func (r *release) run(role wire.Role) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	go func() {
		done <- r.runServer(ctx, servercmd.Options{
			Role: role, Dir: filepath.Join(r.dir, role.String()), Listen: "127.0.0.1:0", Now: r.now, Ready: func(s wire.Server) { ready <- s },
		})
		close(ready)
	}()
	stop = sync.OnceFunc(func() { cancel(); r.ok(<-done) })
	r.Cleanup(stop)
	if r.serving[releaseServers[role]] = (<-ready).Addr; len(done) > 0 {
		stop()
	}
	return stop
}

func (r *release) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	if r.serving[addr] == "" {
		return nil, fmt.Errorf("%s is down", addr)
	}
	return r.world.dial(ctx, network, r.serving[addr])
}

func (r *release) folder(name string) *device {
	d := r.blank()
	d.options.Dir, d.options.StateDir = filepath.Join(r.dir, name, "vault"), filepath.Join(r.dir, name, "state")
	d.options.Now = r.now
	d.dialBy(r.dial)
	return d
}

func (r *release) open(name string) *device {
	r.Helper()
	d := r.folder(name)
	var err error
	d.Vault, err = keystead.Open(r.context(d), d.options)
	r.ok(err)
	return d
}

// standing is what a locked device says of itself.
func (r *release) standing(d *device) string {
	var b strings.Builder
	s := r.status(d)
	fmt.Fprintf(&b, "vault %s\nhead %s\n%s, restored %t, %d local-only, %d chunks missing\n", s.Vault, s.Head, s.Standing, s.Restored, s.LocalOnly, s.MissingChunks)
	for _, p := range s.Devices {
		fmt.Fprintf(&b, "device %s %s %s, added by %q, removed by %q\n", p.Name, p.ID, p.State, p.AddedBy, p.RemovedBy)
	}
	for _, f := range slices.SortedFunc(slices.Values(d.Findings()), func(a, b keystead.Finding) int { return strings.Compare(a.ID, b.ID) }) {
		fmt.Fprintf(&b, "finding %s %s %v, proof %t, acknowledged %t\n", f.ID, f.Kind, f.Devices, f.HasProof, f.Acknowledged)
	}
	return b.String()
}

// contents is every record of an unlocked device, with its history, conflicts and files.
func (r *release) contents(d *device) string {
	r.Helper()
	var b strings.Builder
	values := func(kind string, all []keystead.Value, err error) {
		r.ok(err)
		for _, v := range all {
			fmt.Fprintf(&b, "  %s %s %s %s=%q by %s at %d, current %t\n", kind, v.ID, v.Path, v.Field, v.Value, v.Device, v.Time.UnixMilli(), v.Current)
		}
	}
	list, err := d.List(true)
	r.ok(err)
	for _, listed := range list {
		record, err := d.Inspect(listed.Path)
		r.ok(err)
		fmt.Fprintf(&b, "record %s %s %q, archived %t, trashed %t\n", record.Path, record.ID, record.Fields, record.Archived, record.Trashed)
		for _, a := range record.Attachments {
			sum := sha256.New()
			r.ok(d.ReadAttachment(record.Path, a.Name, sum))
			fmt.Fprintf(&b, "  file %s %d %x\n", a.Name, a.Size, sum.Sum(nil))
		}
		history, err := d.History(record.Path)
		values("value", history, err)
	}
	conflicts, err := d.Conflicts()
	r.ok(err)
	for _, c := range conflicts {
		fmt.Fprintf(&b, "conflict %s %s\n", c.Path, c.Field)
		values("value", c.Values, nil)
	}
	held, err := d.Held()
	fmt.Fprintf(&b, "held %d\n", len(held))
	values("value", held, err)
	return b.String()
}

// same compares text with what the release itself read from the same data.
func (r *release) same(got, name string) {
	r.Helper()
	if want := string(r.file("expected/" + name)); got != want {
		r.Errorf("%s is now:\n%s\nThe release read:\n%s", name, got, want)
	}
}

// sameStanding is same for all that an upgrade does not change. It gives the device a new
// head, and a warning for each peer that has yet to be upgraded.
func (r *release) sameStanding(d *device, name string) {
	r.Helper()
	head, warning := regexp.MustCompile(`(?m)^head .*\n`), regexp.MustCompile(`(?m)^finding \w+ outdated \[(\w+)\].*\n`)
	got, want := r.standing(d), string(r.file("expected/"+name+".standing"))
	var warned, peers []string
	for _, match := range warning.FindAllStringSubmatch(got, -1) {
		warned = append(warned, match[1])
	}
	if slices.Contains(releasePaired, name) {
		peers = slices.DeleteFunc(slices.Sorted(slices.Values(releasePaired)), func(peer string) bool { return peer == name })
	}
	if slices.Sort(warned); !slices.Equal(warned, peers) {
		r.Errorf("%s says to upgrade %v, want %v", name, warned, peers)
	}
	if got = warning.ReplaceAllString(got, ""); head.ReplaceAllString(got, "") != head.ReplaceAllString(want, "") {
		r.Errorf("%s stands now as:\n%s\nThe release read:\n%s", name, got, want)
	}
}

func TestReleaseFoldersOpenWhole(t *testing.T) {
	testrun.Long(t)
	for _, name := range append([]string{"lost"}, releasePaired...) {
		subtest(t, name, func(t *testing.T) {
			r := unpackRelease(t, time.Hour)
			d := r.open(name)
			r.sameStanding(d, name)
			r.ok(d.Unlock(passphrase))
			r.same(r.contents(d), name+".contents")
			r.reopen(d) // What this version has stored over it must read the same.
			r.same(r.contents(d), name+".contents")
		})
	}
}

func TestReleaseFoldersSyncAndWrite(t *testing.T) {
	testrun.Long(t)
	for name, later := range map[string]time.Duration{"an hour later": time.Hour, "two years later": 2 * 365 * 24 * time.Hour} {
		subtest(t, name, func(t *testing.T) {
			r := unpackRelease(t, later)
			r.run(wire.Relay)
			r.run(wire.Mailbox)
			var all []*device
			for _, name := range releasePaired {
				d := r.open(name)
				r.ok(d.Unlock(passphrase))
				d.Connect()
				all = append(all, d)
			}
			r.converge(all...)
			want := map[string]string{
				"bank": "third", "mail/home": "pässwörd\n2", "archive/old": "archived", "trash/early": "early", "trash/late": "late",
				"conflict/early": "laptop", "conflict/late": "desk", "phone": "before its removal", "tablet/before": "before the restore",
				"tablet/after": "waiting", "desk/before": "one branch", "desk/after": "another", "only/mailbox": "deposited",
				"only/bundle": "carried", "only/tail": "unflushed",
			}
			r.agree(all, want)

			// A purge makes a new checkpoint over the stored ones, and a newcomer rests on it.
			for i, d := range all {
				r.set(d, "new/"+releasePaired[i], "written")
				want["new/"+releasePaired[i]] = "written"
			}
			r.converge(all...)
			_, err := all[0].Purge("archive/old")
			r.ok(err)
			delete(want, "archive/old")
			r.awaitCheckpoint(all...)
			all = append(all, r.pair(all[1], r.folder("new"), "new"))
			r.converge(all...)
			r.agree(all, want)
		})
	}
}

// awaitCheckpoint confirms the removals, as an owner does after an upgrade. It returns once each device has erased all its edits.
func (r *release) awaitCheckpoint(all ...*device) {
	r.Helper()
	for _, d := range all {
		r.ok(d.ConfirmEveryRemoval())
	}
	r.eventually("the checkpoint is adopted", func() bool { return !slices.ContainsFunc(all, (*device).HoldsEdits) })
	r.converge(all...)
}

// agree checks that the devices hold just these passwords, and the stored conflicts, held edit and files.
func (r *release) agree(all []*device, want map[string]string) {
	r.Helper()
	for _, d := range all {
		exported, err := d.ExportPartial(false)
		if r.ok(err); len(exported.Warnings) != 1 || !strings.Contains(exported.Warnings[0], "held") {
			r.Errorf("the export warns of %q", exported.Warnings)
		}
		got := map[string]string{}
		for _, e := range exported.Entries {
			if got[e.Path] = e.Fields["password"]; e.Trashed != strings.HasPrefix(e.Path, "trash/") {
				r.Errorf("%s: trashed is %t", e.Path, e.Trashed)
			}
		}
		if s := r.status(d); !maps.Equal(got, want) || s.Conflicts != 2 || s.Held != 1 {
			r.Errorf("%s has %d conflicts, %d held edits and\n%q, want\n%q", s.Device, s.Conflicts, s.Held, got, want)
		}
		r.expectFile(d, "bank", noise(17000))
		r.expectFile(d, "mail/home", noise(100))
	}
}

func TestReleaseMailboxDelivers(t *testing.T) { virtual(t, testReleaseMailboxDelivers) }

func testReleaseMailboxDelivers(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	r.run(wire.Mailbox)
	nas := r.open("nas")
	r.ok(nas.Unlock(passphrase))
	nas.Connect()
	r.eventually("the stored deposit arrives", func() bool { _, err := nas.Get("only/mailbox"); return err == nil })
	r.expect(nas, "only/mailbox", "deposited")
	if found(nas, "server-reset") != nil || found(nas, "server-fault") != nil {
		t.Errorf("the mailbox has lost what it signed for: %+v", nas.Findings())
	}
}

func TestReleaseFilesOpen(t *testing.T) { virtual(t, testReleaseFilesOpen) }

func testReleaseFilesOpen(t *testing.T) {
	r := unpackRelease(t, time.Hour)

	nas := r.open("nas")
	r.ok(nas.ReadBundle(bytes.NewReader(r.file("bundle"))))
	r.ok(nas.Unlock(passphrase))
	r.expect(nas, "only/bundle", "carried")

	if list, err := nas.Servers(); err != nil || !bytes.Equal(list, r.list) {
		t.Errorf("the vault's server list is %s (%v)", list, err)
	}
	r.ok(r.create("fresh").Close()) // It checks the list's signature.

	for _, name := range []string{"device.proof", "mailbox.proof"} {
		said, err := keystead.VerifyProof(r.file(name))
		if accused := string(r.file("expected/" + name)); err != nil || !strings.Contains(said, accused) {
			t.Errorf("%s proves %q (%v), want a charge against %s", name, said, err, accused)
		}
	}
}

func TestReleaseBackupRecovers(t *testing.T) { virtual(t, testReleaseBackupRecovers) }

func testReleaseBackupRecovers(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	d := r.folder("recovered")
	var err error
	d.Vault, err = keystead.Recover(r.context(d), d.options, vouched(keystead.Recovery{PaperKey: r.paper, Name: "recovered", Passphrase: passphrase}), bytes.NewReader(r.file("backup")))
	r.ok(err)
	r.same(r.contents(d), "laptop.contents")
	r.set(d, "bank", "fourth")
	r.expect(d, "bank", "fourth")
}

func TestReleaseSecondHeadExposesARollback(t *testing.T) {
	virtual(t, testReleaseSecondHeadExposesARollback)
}

func testReleaseSecondHeadExposesARollback(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	r.ok(os.Remove(filepath.Join(r.dir, "desk", "vault", "vault.tail")))
	if !r.status(r.open("desk")).Restored {
		t.Error("the folder has lost its last edit, and does not notice")
	}
}
