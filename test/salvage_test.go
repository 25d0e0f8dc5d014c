package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

// files is the contents of a folder.
type files map[string][]byte

func (w *world) filesOf(d *device) files {
	all := files{}
	entries, err := os.ReadDir(d.options.Dir)
	w.ok(err)
	for _, e := range entries {
		if data := w.fileOf(d, e.Name()); len(data) > 0 {
			all[e.Name()] = data
		}
	}
	return all
}

// spoiled returns the files with damage at a random place that is in use. Half of those are near the start of a page.
func (f files) spoiled(random *rand.Rand, spoil func(data []byte, at int)) (bad files, where string) {
	names := slices.Sorted(maps.Keys(f))
	name := append(names, "vault.db", "vault.db")[random.IntN(len(names)+2)]
	data := bytes.Clone(f[name])
	at := random.IntN(len(data))
	for data[at] == 0 {
		at = random.IntN(len(data))
	}
	if random.IntN(2) == 0 {
		at = min(at/4096*4096+random.IntN(16<<random.IntN(5)), len(data)-1)
	}
	spoil(data, at)
	bad = maps.Clone(f)
	bad[name] = data
	return bad, fmt.Sprintf("byte %d of %s", at, name)
}

// usedFolder is that of a device which was killed, so that it has a tail.
type usedFolder struct {
	own, peer files // peer is nil for a vault's only device
	want      []keystead.Entry
	acts      int
	synced    map[string]string
}

func passwordsOf(entries []keystead.Entry) map[string]string {
	all := map[string]string{}
	for _, e := range entries {
		all[e.Path] = e.Fields["password"]
	}
	return all
}

// useFolder gives a device erased history, an attachment, a large record, a removal, and edits that no other has.
func (w *world) useFolder(withPeer bool) (u usedFolder) {
	all := w.fleet(3)
	d := all[0]
	edit := func(from, to int) {
		for i := from; i < to; i++ {
			w.set(d, fmt.Sprint("site/", i%25), fmt.Sprint("value ", i))
		}
	}
	gone := all[1:]
	if all = all[:1]; withPeer {
		all, gone = all[:2], gone[1:]
	}
	for _, other := range gone {
		w.set(other, "from/"+w.status(other).Device, "theirs")
		w.converge(d, other)
		w.ok(errors.Join(d.RemoveDevice(w.status(other).Device), other.Close()))
	}
	edit(0, 5)
	w.set(d, "junk", "x")
	w.purge(d, "junk")
	w.eventually("erasing", func() bool { return len(w.atticFiles(d)) > 0 })
	w.attach(d, "scan", 20_000)
	w.set(d, "large", fmt.Sprintf("%x", noise(12_000)))
	edit(5, 30)
	if withPeer {
		w.set(all[1], "from/peer", "theirs")
		w.converge(all...)
		w.ok(all[1].Close())
		entries, err := d.Export()
		w.ok(err)
		u.peer, u.synced = w.filesOf(all[1]), passwordsOf(entries)
	}
	edit(30, 40)
	w.reopen(d)
	edit(40, 44)
	var err error
	u.want, err = d.Export()
	w.ok(err)
	u.acts = w.actsOf(d)
	d.hooks.Crash()
	u.own = w.filesOf(d)
	return u
}

func (w *world) openCopy(f files) (*device, error) {
	d := w.copyOf(f)
	v, err := keystead.Open(w.context(d), d.options)
	if err == nil {
		d.Vault, err = v, v.Unlock(passphrase)
	}
	return d, err
}

func (w *world) discard(all ...*device) {
	for _, d := range all {
		if d.Vault != nil {
			_ = d.Close()
		}
		w.ok(os.RemoveAll(d.options.Dir))
	}
}

func eachUsedFolder(t *testing.T, test func(*world, usedFolder, *rand.Rand)) {
	testrun.Long(t)
	t.Parallel()
	for name, withPeer := range map[string]bool{"alone": false, "with a peer": true} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			test(w, w.useFolder(withPeer), rand.New(rand.NewPCG(5, 6)))
		})
	}
}

func TestOneWrongByteCostsNothing(t *testing.T) {
	eachUsedFolder(t, func(w *world, u usedFolder, random *rand.Rand) {
		salvaged := 0
		for round := range 150 {
			bad, where := u.own.spoiled(random, func(data []byte, at int) { data[at] ^= []byte{1 << random.IntN(8), 0xff}[round%4/3] })
			d, err := w.openCopy(bad)
			if err != nil {
				w.Errorf("%s: %v", where, err)
				continue
			}
			got, err := d.ExportPartial(false)
			if err != nil || !reflect.DeepEqual(got.Entries, u.want) {
				w.Errorf("%s: the export has %d records of %d, or other ones (%v)", where, len(got.Entries), len(u.want), err)
			}
			if alarm := found(d, "restored"); alarm != nil {
				if salvaged++; !strings.HasPrefix(alarm.Safe, "Nothing is missing") {
					w.Errorf("%s: %s %s", where, alarm.What, alarm.Safe)
				}
			}
			w.set(d, "fresh", "new")
			w.reopen(d)
			w.expect(d, "fresh", "new")
			// The save may have gone onto pages that a damaged list calls free.
			got, err = d.ExportPartial(false)
			if rest := slices.DeleteFunc(got.Entries, func(e keystead.Entry) bool { return e.Path == "fresh" }); err != nil || !reflect.DeepEqual(rest, u.want) {
				w.Errorf("%s: after a save the export has %d records of %d, or other ones (%v)", where, len(rest), len(u.want), err)
			}
			if slices.ContainsFunc(w.status(d).Devices, func(p keystead.Device) bool {
				return p.State == "paired" && (p.Name == "d2" || p.Name == "d1" && u.peer == nil)
			}) {
				w.Errorf("%s: a removed device is paired again", where)
			}
			if err := d.Backup(io.Discard); err != nil && (!errors.Is(err, keystead.ErrPartial) || !w.status(d).Restored) {
				w.Errorf("%s: the backup gives %v", where, err)
			}
			w.discard(d)
		}
		if salvaged < 30 {
			w.Errorf("only %d flips hit anything", salvaged)
		}
	})
}

func TestALostSectorCostsWhatWasInItAndNeverInSilence(t *testing.T) {
	eachUsedFolder(t, func(w *world, u usedFolder, random *rand.Rand) {
		const rounds = 40
		short, refused := 0, 0
		for range rounds {
			bad, where := u.own.spoiled(random, func(data []byte, at int) { clear(data[at/512*512 : min(at/512*512+512, len(data))]) })
			w.Log(where)
			d, err := w.openCopy(bad)
			var got keystead.Exported
			if err == nil {
				got, err = d.ExportPartial(true)
			}
			if err != nil {
				w.Log(err)
				w.is(err, keystead.ErrDamaged)
				refused++
				w.discard(d)
				continue
			}
			shown := passwordsOf(got.Entries)
			if !maps.Equal(shown, passwordsOf(u.want)) {
				if short++; len(w.status(d).Doubts) == 0 || found(d, "restored") == nil {
					w.Errorf("%s: %d records of %d, or older ones, with no doubt or alarm", where, len(shown), len(u.want))
				}
			}
			if u.peer != nil || w.actsOf(d) >= u.acts { // Without a lost admission, no newcomer can check the history.
				w.handOn(d, u, shown)
			}
			w.discard(d)
		}
		if w.Logf("%d were short, and %d refused", short, refused); short == 0 || refused > rounds/4 {
			w.Fail()
		}
	})
}

// actsOf counts a device's acts, without the hand-over that may follow a salvage.
func (w *world) actsOf(d *device) (count int) {
	w.ok(d.hooks.Inside.View(func(inside any) error {
		if c, ok := inside.(*core.Core); ok {
			count = len(c.Replica.Roster().Acts) - len(c.Replica.Roster().Of(format.HandOver))
		}
		return nil
	}))
	return count
}

// handOn checks that another device gets all that a salvaged one shows, and that this gets back all that had been synced.
func (w *world) handOn(d *device, u usedFolder, shown map[string]string) {
	var other *device
	if d.Connect(); u.peer == nil {
		other = w.copyOf(nil)
		w.pair(d, other, "new")
	} else {
		var err error
		other, err = w.openCopy(u.peer)
		w.ok(err)
		other.Connect()
	}
	defer w.discard(other)
	w.eventually("one head", func() bool {
		s := w.status(d)
		return !s.Restored && s.Head == w.status(other).Head && (s.LocalOnly == 0 || s.MissingChunks > 0)
	})
	for path, latest := range passwordsOf(u.want) {
		if shown[path] == latest || u.synced[path] == latest {
			w.eventuallyShows(d, path, latest)
			w.eventuallyShows(other, path, latest)
		}
	}
	if f := found(other, "equivocation"); f != nil {
		w.Errorf("a number was used twice: %s", f.What)
	}
}

// losing returns a closed device's files, with the stored body of its latest edit but one beyond repair.
func (w *world) losing(d *device, path string) files {
	w.set(d, path, "lost")
	w.ok(d.Close())
	body := w.lastBody(d)
	w.reopen(d)
	w.set(d, "later", "only here")
	w.ok(d.Close())
	f := w.filesOf(d)
	f["vault.db"] = bytes.ReplaceAll(f["vault.db"], body, make([]byte, len(body)))
	return f
}

func TestALostEditIsInDoubtUntilTheOwnerHasSeenTheAlarm(t *testing.T) {
	virtual(t, testALostEditIsInDoubtUntilTheOwnerHasSeenTheAlarm)
}

func testALostEditIsInDoubtUntilTheOwnerHasSeenTheAlarm(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "older")
	bad := w.losing(d, "bank")
	d, err := w.openCopy(bad)
	w.ok(err)
	w.reopen(d)
	w.expect(d, "later", "only here")
	alarm := found(d, "restored")
	if r, _ := d.Get("bank"); len(r.Doubts) != 1 || r.Doubts[0].Reason != keystead.DoubtLost || !strings.Contains(alarm.What, "It has lost 1 change.") {
		t.Fatalf("the doubts are %+v, and the alarm says: %s", r.Doubts, alarm.What)
	}
	w.is(d.Backup(io.Discard), keystead.ErrPartial)
	w.ok(d.Acknowledge(alarm.ID))
	w.expect(w.recoverFrom(w.blank(), w.backupOf(d)), "later", "only here")
}

func TestADamagedFolderCanBeRecoveredOrPairedAgain(t *testing.T) {
	virtual(t, testADamagedFolderCanBeRecoveredOrPairedAgain)
}

func testADamagedFolderCanBeRecoveredOrPairedAgain(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	all[0].Disconnect()
	bad := w.losing(all[0], "bank")
	d := w.copyOf(bad)
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase}, nil)
	w.ok(err)
	if w.expect(d, "later", "only here"); len(w.status(d).Doubts) == 0 {
		t.Error("new keys have ended the doubt")
	}
	w.discard(d)
	w.converge(w.pair(all[1], w.copyOf(bad), "again"), all[1])
	w.acceptAll(all[1])
	w.expect(all[1], "later", "only here")
}

func TestDamagedFilesAreKeptForAMonthWithoutAnEndedPassphrase(t *testing.T) {
	virtual(t, testDamagedFilesAreKeptForAMonthWithoutAnEndedPassphrase)
}

func testDamagedFilesAreKeptForAMonthWithoutAnEndedPassphrase(t *testing.T) {
	w := newWorld(t, 0, 0)
	bad := w.losing(w.create("only"), "bank")
	for name, end := range map[string]func(*device){
		"a final purge": func(d *device) { w.ok(d.ForgetPurged()) },
		"a month": func(d *device) {
			for day := range 31 {
				if len(w.keptFiles(d, ".damaged")) == 0 && day < 30 {
					t.Fatalf("after a step of the clock, it is gone on day %d", day)
				}
				w.ok(d.Close())
				d.options.Now = func() time.Time { return time.Now().Add(time.Duration(60+day) * 24 * time.Hour) }
				w.openLocked(d)
			}
		},
	} {
		d, err := w.openCopy(bad)
		w.ok(err)
		w.reopen(d)
		kept := filepath.Base(w.keptFiles(d, ".damaged")[0])
		if !bytes.Equal(w.fileOf(d, kept), bad["vault.db"]) {
			t.Error("the damaged store was written to")
		}
		w.ok(d.ChangePassphrase(passphrase, []byte("another")))
		_, err = w.openCopy(files{"vault.db": w.fileOf(d, kept)})
		w.is(err, keystead.ErrDamaged)
		if end(d); len(w.keptFiles(d, ".damaged")) > 0 {
			t.Errorf("it outlasts %s", name)
		}
	}
}

func TestARecoveryEndsThePassphraseOfDamagedFiles(t *testing.T) {
	virtual(t, testARecoveryEndsThePassphraseOfDamagedFiles)
}

func testARecoveryEndsThePassphraseOfDamagedFiles(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.recoverFrom(w.copyOf(w.losing(w.create("only"), "bank")), nil)
	_, err := w.openCopy(files{"vault.db": w.fileOf(d, filepath.Base(w.keptFiles(d, ".damaged")[0]))})
	w.is(err, keystead.ErrDamaged)
}

func TestThePaperKeyOpensAFolderWhoseOwnKeysAreLost(t *testing.T) {
	virtual(t, testThePaperKeyOpensAFolderWhoseOwnKeysAreLost)
}

func testThePaperKeyOpensAFolderWhoseOwnKeysAreLost(t *testing.T) {
	w := newWorld(t, 0, 0)
	wrong := w.paperOfNewVault()
	d := w.create("only")
	w.set(d, "bank", "only here")
	w.ok(d.Close())
	bad := w.filesOf(d)
	for _, key := range []string{"identity", "state"} {
		bad["vault.db"] = bytes.ReplaceAll(bad["vault.db"], []byte(key), make([]byte, len(key)))
	}
	d, err := w.openCopy(bad)
	if w.is(err, keystead.ErrDamaged); !reflect.DeepEqual(w.filesOf(d), bad) {
		t.Error("a folder that does not open was written to")
	}
	_, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: wrong, Name: "back", Passphrase: passphrase}, nil)
	w.is(err, keystead.ErrPassphrase)
	w.reopen(w.recoverFrom(d, nil))
	w.expect(d, "bank", "only here")
}

func TestAnExportCanLeaveOutADamagedAttachment(t *testing.T) {
	virtual(t, testAnExportCanLeaveOutADamagedAttachment)
}

func testAnExportCanLeaveOutADamagedAttachment(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.attach(d, "scan", 20_000)
	w.ok(d.Close())
	w.rot(d, func([]byte) bool { return true }, false)
	w.reopen(d)
	if got, err := d.ExportPartial(true); err != nil || len(got.Entries) != 1 || len(got.Warnings) != 1 {
		t.Errorf("%d records, with the warnings %q and the error %v", len(got.Entries), got.Warnings, err)
	}
}

func TestASalvagedDeviceNeverUsesACounterAgain(t *testing.T) {
	virtual(t, testASalvagedDeviceNeverUsesACounterAgain)
}

func testASalvagedDeviceNeverUsesACounterAgain(t *testing.T) {
	w := newWorld(t, 1, 0)
	d := w.fleet(2)[0]
	state := func(d *device) (s *format.SignedStatement) {
		w.ok(d.hooks.Inside.Do(func(inside any) error {
			if c, ok := inside.(*core.Core); ok {
				s = c.Replica.Statement()
			}
			return nil
		}))
		return s
	}
	used := state(d).Counter
	w.ok(d.Close())
	d, err := w.openCopy(files{"vault.db": bytes.ReplaceAll(w.fileOf(d, "vault.db"), []byte("state"), make([]byte, len("state")))})
	w.ok(err)
	if s := state(d); s.Counter <= used || !s.Restored {
		t.Errorf("after counter %d it says %+v", used, s.Statement)
	}
}

func TestBundlesMendARottedSnapshot(t *testing.T) { virtual(t, testBundlesMendARottedSnapshot) }

func testBundlesMendARottedSnapshot(t *testing.T) {
	w := newWorld(t, 1, 0)
	all, large := w.fleet(2), fmt.Sprintf("%x", noise(6000))
	d, peer := all[0], all[1]
	w.set(d, "large", large)
	w.aged(all)
	w.rot(d, func(chunk []byte) bool { return len(chunk) > 5000 }, false)
	w.openLocked(d)
	_ = d.Unlock(passphrase) // It may be the first to meet the damage.
	_, err := d.Get("large")
	w.is(err, keystead.ErrDamaged)
	w.openLocked(peer)
	w.ok(peer.ReadBundle(bytes.NewReader(w.bundleFrom(d))))
	w.reopen(peer)
	w.ok(d.ReadBundle(bytes.NewReader(w.bundleFrom(peer))))
	w.reopen(d)
	w.expect(d, "large", large)
}

func TestVerifyReportsAndRewritesAChunkWithOneWrongByte(t *testing.T) {
	virtual(t, testVerifyReportsAndRewritesAChunkWithOneWrongByte)
}

func testVerifyReportsAndRewritesAChunkWithOneWrongByte(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.attach(d, "scan", 20_000)
	w.ok(d.Close())
	var chunk []byte
	w.rewrite(d, kv.Chunks, func(last []byte) []byte { chunk = bytes.Clone(last); return last })
	d, err := w.openCopy(files{"vault.db": bytes.ReplaceAll(w.fileOf(d, "vault.db"), chunk, append([]byte{^chunk[0]}, chunk[1:]...))})
	w.ok(err)
	w.is(d.Verify(), keystead.ErrDamaged)
	w.ok(d.Verify())
	w.reopen(d)
	w.ok(d.Verify())
}

func TestAMoveEndsTheKeysInDamagedFiles(t *testing.T) { virtual(t, testAMoveEndsTheKeysInDamagedFiles) }

func testAMoveEndsTheKeysInDamagedFiles(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, err := w.openCopy(w.losing(w.create("only"), "bank"))
	w.ok(err)
	w.ok(d.ReplacePaperKey(w.context(d), passphrase, func(string) error { return nil }))
	d.options.Dir = filepath.Join(d.options.Dir, "moved-from")
	_, err = w.openCopy(files{"vault.db": w.fileOf(d, filepath.Base(w.keptFiles(d, ".damaged")[0]))})
	w.is(err, keystead.ErrDamaged)
}
