package keystead_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// ending is what the devices of a story in testdata/release-5 must show once they have met.
type ending struct {
	devices   []string
	passwords map[string]string // where they differ from firstPasswords; empty if the record is purged
	held      []string
	past      []string // if given, the whole history of bank
}

var firstPasswords = map[string]string{"bank": "bank-2", "mail": "mail-1", "shop": "shop-1", "junk": "junk-1"}

func afterHoles(more ...string) ending {
	e := ending{
		devices:   append([]string{"laptop", "nas"}, more...),
		passwords: map[string]string{"junk": "", "mail": "mail-3", "laptop/local": "never left", "nas/own": "beside the thief"},
		held:      []string{"bank password=evil", "shop @state=deleted"},
	}
	if more != nil {
		e.passwords["phone/own"] = "on a spoilt base"
	}
	return e
}

var endings = map[string]ending{
	"plain": {devices: []string{"laptop", "nas", "phone"}, passwords: map[string]string{
		"junk": "", "mail": "mail-3", "binned": "binned-1", "laptop/local": "never left", "nas/local": "never left",
	}},
	"timeout": {devices: []string{"laptop", "nas", "phone"}, passwords: map[string]string{"junk": "", "bank": "bank-3", "mail": "mail-2"}},
	"keeps": {
		devices: []string{"laptop", "nas"}, held: []string{"bank password=evil"},
		passwords: map[string]string{"junk": "", "kept/erased": "in time", "mail": "in time"},
	},
	"unheard-removal": {devices: []string{"laptop", "nas"}, held: []string{"mail password=in time"}},
	"holes-to-come":   afterHoles(),
	"holes":           afterHoles(),
	"holes-newcomer":  afterHoles("phone"),
	"holes-mended":    afterHoles(),
	"overruled": {
		devices: []string{"laptop", "nas", "phone"}, held: []string{"bank password=evil"},
		passwords: map[string]string{"mail": "by the victim", "phone/local": "has heard none of it"},
	},
	"restore": {
		devices: []string{"laptop", "nas"}, passwords: map[string]string{"bank": ""},
		past: []string{"bank @file/codes=14 bytes, SHA-256 " + fmt.Sprintf("%x", sha256.Sum256([]byte("recovery codes"))), "bank @state=deleted", "bank @state=kept", "bank password=bank-1", "bank password=bank-2"},
	},
	"waiting": {devices: []string{"nas", "desk", "phone"}, passwords: map[string]string{
		"desk/local": "after the recovery", "nas/local": "has heard none of it", "phone/local": "paired after the backup",
	}},
}

// storedStory is a copy of one story, an hour after it was stored.
type storedStory struct {
	*world
	ending
	dir   string
	made  time.Time
	later atomic.Int64
}

func unpackStory(t *testing.T, story string) *storedStory {
	f := &storedStory{world: &world{TB: t}, ending: endings[story]}
	f.dir, f.made = f.unpackStored("release-5", story)
	return f
}

func forEachStory(t *testing.T, test func(f *storedStory)) {
	t.Parallel()
	for story := range endings {
		subtest(t, story, func(t *testing.T) { test(unpackStory(t, story)) })
	}
}

func (f *storedStory) file(name string) []byte {
	f.Helper()
	data, err := os.ReadFile(filepath.Join(f.dir, name))
	f.ok(err)
	return data
}

func (f *storedStory) showed(name string) (s shown) {
	f.ok(json.Unmarshal(f.file(name+".json"), &s))
	return s
}

func (f *storedStory) folder(name string) *device {
	d := f.blank()
	d.options.Dir, d.options.Network.NoServers = filepath.Join(f.dir, name, "vault"), true
	d.options.Now = func() time.Time { return f.made.Add(time.Hour + time.Duration(f.later.Load())) }
	return d
}

func (f *storedStory) open(name string) *device {
	f.Helper()
	d := f.folder(name)
	f.openLocked(d)
	f.ok(d.Unlock(passphrase))
	return d
}

// meet carries bundles among some devices until they must have settled. A refusal shows in what they hold afterwards.
func (f *storedStory) meet(all ...*device) {
	f.Helper()
	for range 4 {
		for _, from := range all {
			f.later.Add(int64(5 * time.Second))
			f.reopen(from)
			var bundle bytes.Buffer
			f.ok(from.WriteBundle(&bundle, true))
			for _, to := range all {
				if to != from {
					_ = to.ReadBundle(bytes.NewReader(bundle.Bytes()))
				}
			}
		}
	}
}

// expectKept fails if a value that was shown, in a history or held is now none of those. Only a purge excuses that.
func (f *storedStory) expectKept(who string, before, now shown) {
	f.Helper()
	kept := slices.Concat(now.Values, now.Past, now.Held)
	for _, line := range slices.Concat(before.Values, before.Past, before.Held) {
		path, _, _ := strings.Cut(line, " ")
		if password, ends := f.passwords[path]; (!ends || password != "") && !slices.Contains(kept, line) {
			f.Errorf("%s has lost %q", who, line)
		}
	}
}

func (f *storedStory) expectEnding(all []*device) {
	f.Helper()
	want := maps.Clone(firstPasswords)
	maps.Copy(want, f.passwords)
	maps.DeleteFunc(want, func(_, password string) bool { return password == "" })
	for i, d := range all {
		name, now, got := f.devices[i], f.shown(d), map[string]string{}
		for _, line := range now.Values {
			if path, password, ok := strings.Cut(line, " password="); ok {
				got[path] = password
			}
		}
		if !maps.Equal(got, want) || !slices.Equal(now.Held, f.held) {
			f.Errorf("%s shows %q and holds %q, want %q and %q", name, got, now.Held, want, f.held)
		}
		if past := slices.DeleteFunc(slices.Clone(now.Past), func(line string) bool { return !strings.HasPrefix(line, "bank ") }); f.past != nil && !slices.Equal(past, f.past) {
			f.Errorf("%s has %q in the history, want %q", name, past, f.past)
		}
		if s := f.status(d); s.Head != f.status(all[0]).Head || s.LocalOnly+s.Unreadable+s.MissingChunks > 0 || found(d, "disputed") != nil {
			f.Errorf("%s is not in step: %+v", name, s)
		}
		for _, other := range f.devices {
			f.expectKept(name+", from "+other+",", f.showed(other), now)
		}
	}
}

func TestFoldersOfRelease050OpenWhole(t *testing.T) {
	testrun.Long(t)
	forEachStory(t, func(f *storedStory) {
		for _, name := range f.devices {
			d, before := f.open(name), f.showed(name)
			if before.AwaitHistory > 0 { // That release did not list an old password which only an unusable snapshot had.
				before.Past = append(before.Past, "mail password=mail-2")
				slices.Sort(before.Past)
			}
			for range 2 { // as it was stored, and as this release has stored it
				now := f.shown(d)
				now.LocalOnly = before.LocalOnly // No peer's word counts until that is upgraded.
				if !reflect.DeepEqual(now, before) {
					f.Errorf("%s shows\n%+v, and showed\n%+v", name, now, before)
				}
				f.ok(d.Verify())
				f.reopen(d)
			}
		}
	})
}

func TestBackupsOfRelease050AreRecoveredWhole(t *testing.T) {
	testrun.Long(t)
	forEachStory(t, (*storedStory).expectWholeBackup)
}

func (f *storedStory) expectWholeBackup() {
	f.passwords = nil
	d, before := f.folder("recovered"), f.showed(f.devices[1])
	var err error
	recovery := keystead.Recovery{PaperKey: f.paper, Name: "recovered", Passphrase: passphrase}
	d.Vault, err = keystead.Recover(f.context(d), d.options, vouched(recovery), bytes.NewReader(f.file("backup")))
	f.ok(err)
	now := f.shown(d)
	if f.expectKept("the backup", before, now); !slices.Equal(now.Values, before.Values) {
		f.Errorf("the backup shows %q, want %q", now.Values, before.Values)
	}
}

func TestBundlesOfRelease050AreReadWhole(t *testing.T) {
	virtual(t, testBundlesOfRelease050AreReadWhole)
}

func testBundlesOfRelease050AreReadWhole(t *testing.T) {
	for _, story := range []string{"plain", "keeps", "holes"} {
		f := unpackStory(t, story)
		laptop := f.open("laptop")
		f.ok(laptop.ReadBundle(bytes.NewReader(f.file("nas.bundle"))))
		f.reopen(laptop)
		f.expectKept(story+": the laptop", f.showed("laptop"), f.shown(laptop))
		f.expectKept(story+": the NAS's bundle", f.showed("nas"), f.shown(laptop))
		if found(laptop, "outdated") == nil || f.status(laptop).LocalOnly == 0 {
			t.Errorf("%s: the laptop counts the word of an earlier release", story)
		}
	}
}

func TestVaultsOfRelease050SyncAndErase(t *testing.T) {
	testrun.Long(t)
	forEachStory(t, func(f *storedStory) {
		var all []*device
		for _, name := range f.devices {
			all = append(all, f.open(name))
		}
		if f.devices[1] == "desk" { // It was recovered from a lost laptop's backup.
			f.ok(all[1].ApproveDevice("phone"))
			f.ok(all[1].RemoveDevice("laptop"))
		}
		f.meet(all...)
		f.expectEnding(all)

		for _, d := range all {
			f.ok(d.ConfirmEveryRemoval())
		}
		f.set(all[0], "doomed", "soon")
		f.purge(all[0], "doomed")
		f.meet(all...)
		f.expectEnding(all)
		for i, d := range all {
			if d.HoldsEdits() {
				f.Errorf("%s has not erased its history", f.devices[i])
			}
		}
	})
}

// The laptop took a record out of the trash while the NAS emptied that. It hears so before its first unlock.
func TestARestoreOfRelease050KeepsOldPasswordsFromACrossingPurge(t *testing.T) {
	virtual(t, testARestoreOfRelease050KeepsOldPasswordsFromACrossingPurge)
}

func testARestoreOfRelease050KeepsOldPasswordsFromACrossingPurge(t *testing.T) {
	f := unpackStory(t, "restore")
	f.passwords = nil // The purge excuses no loss.
	laptop, nas := f.folder("laptop"), f.open("nas")
	f.openLocked(laptop)
	for range 4 {
		for _, way := range [][2]*device{{laptop, nas}, {nas, laptop}} {
			f.later.Add(int64(5 * time.Second))
			f.reopen(nas)
			var bundle bytes.Buffer
			f.ok(way[0].WriteBundle(&bundle, true))
			f.ok(way[1].ReadBundle(&bundle))
		}
	}
	if s := f.status(laptop); !laptop.HoldsEdits() || s.Erasing == nil || s.Erasing.Remedy != keystead.RemedyUnlock {
		t.Errorf("the laptop does not wait for its unlock: %+v", s.Erasing)
	}
	f.meet(laptop, nas)
	f.restoreNewest(nas, "bank")
	f.meet(laptop, nas)
	for _, d := range []*device{laptop, nas} {
		f.expect(d, "bank", "bank-2")
		f.expectKept("a device", f.showed("laptop"), f.shown(d))
	}
}
