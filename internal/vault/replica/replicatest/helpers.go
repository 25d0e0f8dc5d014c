package replicatest

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/recovery"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/lab/memdisk"
)

func (d *Device) StoresEdits() bool {
	return slices.ContainsFunc(d.Graph().Log(), func(n *history.Node) bool { return n.Kind == format.Edit })
}

// ExpectWaitFor requires a checkpoint that only one device has yet to agree to, and that nothing is erased.
func (d *Device) ExpectWaitFor(absent *Device) {
	d.World.Helper()
	if wait := d.Eraser.ErasingWait(); !slices.Equal(wait.Devices, []format.DeviceID{absent.ID()}) || wait.Removals != nil || d.Attic.Lasts() != 0 {
		d.World.Errorf("%s has erased, or does not wait for %s alone: %+v", d.Self().Name, absent.Self().Name, wait)
	}
}

// PurgeAmong writes a purge and its checkpoint, and has some devices meet each week for a year.
func (d *Device) PurgeAmong(all ...*Device) {
	d.Put("junk")
	d.Purge("junk")
	d.Background.WriteCheckpoint()
	d.Step()
	for i := range 365 {
		d.World.Wall += 24 * 3600_000
		for _, each := range all {
			each.RequestUpkeep()
			each.Step()
		}
		if i%7 == 0 {
			Meet(all...)
		}
	}
}

// ImportFiles gives the device records of ten small attachments each, and returns their chunks.
func (d *Device) ImportFiles(count int) (chunks []format.Hash) {
	entries := make([]transfer.Entry, count/10)
	for i := range entries {
		entries[i].Path = fmt.Sprint(d.Self().Name, "/", i)
		for j := range 10 {
			data := []byte(fmt.Sprint(entries[i].Path, "/", j))
			file := records.File{Digest: sha256.Sum256(data), Size: 1, Chunks: []format.Hash{d.Wanted.PutChunk(data)}}
			chunks = append(chunks, file.Chunks...)
			entries[i].Files = append(entries[i].Files, transfer.NamedFile{Name: fmt.Sprint(j), File: file})
		}
	}
	d.importAll(entries)
	return chunks
}

func (d *Device) FetchAll(from *Device) {
	d.World.Helper()
	var chunks [][]byte
	for _, h := range d.Wanted.MissingChunks() {
		chunks = append(chunks, from.Readback.ChunkData(h))
	}
	d.TakeChunks(chunks...)
	if d.Step(); d.Newcomers.Missing() > 0 {
		d.World.Fatalf("%s lacks %d items", d.Self().Name, d.Newcomers.Missing())
	}
}

// HearsRemovals gives a device the removals that another holds, and no statement.
func (d *Device) HearsRemovals(from *Device) {
	from.Send(d, from.Enclose(new(format.Letter), from.Roster().Of(format.Remove), nil))
}

func (d *Device) HasKept() bool { return len(d.Roster().Of(format.Keep)) > 0 }

// TellRemovals gives a device the removals that ride along in a letter, and none of the history that leads to them.
func (d *Device) TellRemovals(to *Device) {
	d.Send(to, d.Enclose(new(format.Letter), d.Offers.UrgentActs([]*replica.Peer{d.Peer(to)}), nil))
}

func (d *Device) ExpectHeld(paths ...string) {
	d.World.Helper()
	state, err := d.Records()
	d.World.OK(err)
	var held []string
	for _, v := range state.Held() {
		held = append(held, v.Path)
	}
	if slices.Sort(held); !slices.Equal(slices.Compact(held), paths) {
		d.World.Errorf("%s holds %v, not %v", d.Keys.Identity.Name, held, paths)
	}
}

func (d *Device) ExpectUndoable(want ...string) {
	v := d.World
	v.Helper()
	vanished, _, err := d.Past.Vanished(v.Paper, slices.Values(d.AtticFiles))
	v.OK(err)
	_, found, err := vanished.Unpurge(v.Wall, rand.Reader, transfer.Unpurging{Holds: d.Wanted.HoldsChunk})
	v.OK(err)
	if !slices.EqualFunc(found, want, func(r transfer.Unpurged, path string) bool { return r.To == path }) {
		v.Errorf("%+v would come back, want %q", found, want)
	}
}

// ChangeOften replaces a password more often than an earlier release's snapshot remembers, and leaves such a checkpoint to erase to.
func (d *Device) ChangeOften(path string) {
	d.ReplaceOften(path)
	state, err := d.Records()
	d.World.OK(err)
	state.KeepFormerDepth()
	d.Background.WriteCheckpoint()
}

func (d *Device) ReplaceOften(path string) {
	for i := range records.FormerDepth + 2 {
		d.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, d.World.Wall, rand.Reader, edit.Change{Path: path, Set: map[string]string{"password": fmt.Sprint("new", i)}})
		})
	}
	d.Purge("leaked")
}

func (d *Device) ConflictError() error {
	state, err := d.Records()
	d.World.OK(err)
	if _, conflicts, _ := state.Counts(); conflicts > 0 {
		return fmt.Errorf("%d records are in conflict", conflicts)
	}
	return nil
}

// AdmitsAgain admits new keys for a folder, and names the devices that it has been.
func (d *Device) AdmitsAgain(was ...format.DeviceID) format.DeviceID {
	d.World.Helper()
	heir := crypt.NewDevice(rand.Reader, "heir")
	d.World.OK(d.Admit(heir.Identity, heir.Consent(d.Vault().Hint(), format.Hash{1}), was...))
	d.Step()
	return heir.Identity.ID()
}

func WrongIf(wrong bool, what string) error {
	if wrong {
		return errors.New(what)
	}
	return nil
}

func (d *Device) Removes(id format.DeviceID) {
	d.World.Helper()
	d.Tick()
	d.World.OK(d.Remove(id))
	d.Step()
}

func (d *Device) Overrules(id format.DeviceID) { d.OverrulesKeeping(id) }

func (d *Device) OverrulesKeeping(id format.DeviceID, keep ...format.DeviceID) {
	d.World.Helper()
	_, err := d.Overrule(d.World.Paper, id, keep...)
	d.World.OK(err)
	d.Step()
}

// ExpectEveryValue requires the first value of a record, and all those of ReplaceOften.
func (d *Device) ExpectEveryValue(path string) {
	d.World.Helper()
	state, err := d.Records()
	d.World.OK(err)
	history, err := state.History(path)
	d.World.OK(err)
	if want := records.FormerDepth + 3; len(history) != want {
		d.World.Errorf("%s lists %d values, want %d", d.Self().Name, len(history), want)
	}
}

// SettleOldValues requires that some devices erase their history, stop writing checkpoints, and keep every value.
func SettleOldValues(path string, all ...*Device) {
	v := all[0].World
	v.Helper()
	round := func() {
		for _, d := range all {
			d.Step()
			d.Background.WriteCheckpoint()
			d.Step()
			Meet(all...)
		}
	}
	round()
	round()
	frontier := all[0].Graph().Frontier()
	if round(); !slices.Equal(all[0].Graph().Frontier(), frontier) {
		v.Error("checkpoints go on")
	}
	for _, d := range all {
		if d.Reopened().ExpectEveryValue(path); d.StoresEdits() {
			v.Errorf("%s has not erased", d.Self().Name)
		}
	}
}

func WithMail(t *testing.T, n int) []*Device {
	_, all := NewVault(t, n)
	all[0].Put("leaked")
	all[0].Put("mail")
	Meet(all...)
	return all
}

func (d *Device) SendDismissal(to *Device) {
	m, err := to.Envelopes.Open(d.Meeting.Dismissal(to.Keys.Identity.LinkDH, d.Roster().Get(to.ID()).Removals))
	if d.World.OK(err); to.Vet(m, true) {
		to.Take(m)
	}
	to.Step()
}

func (d *Device) Purge(path string) {
	d.World.Helper()
	d.Edit(func(s *records.State) (records.Draft, error) { return edit.Purge(s, d.World.Wall, rand.Reader, path) })
}

// ForgeRemoval signs a removal as a thief's own program would.
func (d *Device) ForgeRemoval(op *format.Op) *format.Revision {
	secret, header := crypt.NewSecret(rand.Reader), d.Forge(format.Header{Kind: format.Remove, Parents: d.Graph().Frontier(), Op: op}).Header
	return format.NewRevision(d.Vault(), header, secret[:], d.Keys.Author.Sign)
}

// ManyActs is more than a cut lists of the acts that decide nothing.
const ManyActs = 460

// Relist has the device adopt so many server lists, and returns the serial of the last.
func (d *Device) Relist(times int) (serial uint64) {
	d.World.Helper()
	for range times {
		serial = d.Editions.Servers().Serial + 1
		list := serverlist.List{Serial: serial, Mailboxes: []wire.Server{{Addr: fmt.Sprint("mailbox.invalid:", serial), Key: wire.Key{1}}}}
		d.World.OK(d.SetServers(list.Marshal()))
	}
	d.Step()
	return serial
}

func (d *Device) Recovers() {
	d.World.Helper()
	d.Keys = crypt.NewDevice(rand.Reader, d.Keys.Identity.Name)
	d.World.OK(d.Recover(d.World.Paper, d.Keys, crypt.Wrapped{}, true))
	d.Step()
}

func (d *Device) ExpectNo(path string) {
	d.World.Helper()
	state, err := d.Records()
	d.World.OK(err)
	if _, err := state.Get(path); err == nil {
		d.World.Errorf("%s shows %s", d.Self().Name, path)
	}
}

// At does something with the clock set wrong.
func (v *Vault) At(skew time.Duration, do func()) {
	v.Wall += skew.Milliseconds()
	do()
	v.Wall -= skew.Milliseconds()
}

func (d *Device) AlarmsOfCrossedRolls() bool {
	return slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Detail == findings.CrossedRolls && !f.Resolved })
}

// Rot flips a bit of a chunk on the device's disk.
func (d *Device) Rot(h format.Hash) {
	data, err := d.Disk.Get(kv.Chunks, h[:])
	d.World.OK(err)
	data = bytes.Clone(data)
	data[len(data)/2] ^= 1
	d.Disk.Apply(kv.Write{Table: kv.Chunks, Key: h[:], Value: data})
}

func (d *Device) StoredChunks() (chunks []format.Hash) {
	d.World.OK(d.Disk.Sizes(kv.Chunks, func(key []byte, _ int) {
		if len(key) == len(format.Hash{}) {
			chunks = append(chunks, format.Hash(key))
		}
	}))
	return chunks
}

// TellWithoutChunks is tell with the sender's wants, and no attachment.
func (d *Device) TellWithoutChunks(to *Device) {
	d.World.Helper()
	d.Letters.Paginate(d.Offers.ActsFor(d.Peer(to)), d.Offers.RevisionsFor(d.Peer(to)), -1, func(letter *format.Letter, _ bool) { d.Send(to, letter) })
	d.Restate()
	m, err := to.Envelopes.Open(d.Envelopes.Seal(&format.Letter{Statement: d.Statement().Raw, Want: d.Offers.WantedChunks()}, to.Keys.Identity.LinkDH))
	d.World.OK(err)
	if to.Vet(m, true) {
		to.Take(m)
		to.Offers.TakeWants(to.Peer(d), m)
	}
	to.Step()
}

func ActBytes(d *Device) (size int) {
	for _, a := range d.Roster().Acts {
		size += trust.ActSize(a)
	}
	return size
}

func (d *Device) RecoveredAs(name string, keepOthers bool) *Device {
	n := d.BackupFor(name)
	d.World.OK(n.Recover(d.World.Paper, n.Keys, crypt.Wrapped{}, keepOthers))
	n.Step()
	return n
}

func (d *Device) BackupFor(name string) *Device {
	v, disk := d.World, new(memdisk.Tables)
	v.OK(recovery.Dump(d.Disk, func(w kv.Write) error { disk.Apply(w); return nil }))
	n := v.Device(crypt.NewDevice(rand.Reader, name), disk)
	v.OK(n.LoadBackup())
	return n
}

// ShowsChain sends all of a device's admissions, in pages if they are many, and its removals.
func (d *Device) ShowsChain(to *Device) {
	for _, page := range d.Meeting.ChainPages([]*replica.Peer{peers.Asker(new(format.SignedStatement), nil)}) {
		m, err := to.Envelopes.Open(d.Envelopes.Seal(page, to.Keys.Identity.LinkDH))
		d.World.OK(err)
		if to.Gate.IsChainPage(m) {
			to.TakeChainPage(m)
		}
	}
	d.Send(to, d.Enclose(new(format.Letter), append(d.Roster().Chain(d.Self()), d.Roster().Of(format.Remove)...), nil))
}

func (d *Device) ExpectWaiting(want ...string) {
	d.World.Helper()
	var got []string
	for _, m := range d.Reopened().Strangers.Unapproved() {
		if got = append(got, m.Name); d.Roster().Get(m.ID).Paired() {
			d.World.Errorf("%s waits, and is paired", m.Name)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		d.World.Errorf("%q wait for approval, want %q", got, want)
	}
}

const FolderSize = 3000

func (d *Device) importAll(entries []transfer.Entry) {
	d.World.Helper()
	d.Edit(func(s *records.State) (records.Draft, error) {
		draft, _, err := transfer.Import(s, d.World.Wall, rand.Reader, entries)
		return draft, err
	})
}

// MoveLargeFolder returns two devices, and the pages of an edit by the first that the second has yet to get.
func MoveLargeFolder(t *testing.T) (laptop, phone *Device, pages []*format.Letter) {
	laptop, phone = LargeFolder(t)
	return laptop, phone, laptop.MoveFolderFor(phone)
}

func LargeFolder(t *testing.T) (laptop, phone *Device) {
	_, d := NewVault(t, 2)
	laptop, phone = d[0], d[1]
	entries := make([]transfer.Entry, FolderSize)
	letters := base64.NewEncoding("ABCDEFGHIJKLMN+PQRSTUVWXYZabcdefghijklmn,pqrstuvwxyz0123456789-_") // With no "o", a search for "own" finds none.
	for i := range entries {
		name := "" // It must not compress, or the move would fit one page.
		for part := range 5 {
			sum := sha256.Sum256(fmt.Append(nil, i, part))
			name += letters.EncodeToString(sum[:])
		}
		entries[i] = transfer.Entry{Path: fmt.Sprint("old/", name, i), Fields: map[string]string{"password": "p"}}
	}
	laptop.importAll(entries)
	Meet(d...)
	return laptop, phone
}

func (d *Device) MoveFolderFor(peer *Device) (pages []*format.Letter) {
	d.Edit(func(s *records.State) (records.Draft, error) {
		return edit.MoveFolder(s, d.World.Wall, rand.Reader, "old", "new")
	})
	d.Letters.Paginate(nil, d.Offers.RevisionsFor(d.Peer(peer)), -1, func(page *format.Letter, _ bool) { pages = append(pages, page) })
	if len(pages) < 2 {
		d.World.Fatal("the edit fits one page")
	}
	return pages
}

// ExpectUnder checks how many records a device shows in a folder, and whether it warns that more is to come.
func (d *Device) ExpectUnder(folder string, want int, warns bool) {
	d.World.Helper()
	state, err := d.Shown()
	d.World.OK(err)
	if got := strings.Count(strings.Join(state.Paths(false), " "), folder); got != want || (d.Reporter.Unread().Absent > 0) != warns {
		d.World.Errorf("%d records are under %s, want %d; %+v", got, folder, want, d.Reporter.Unread())
	}
}

func (d *Device) ExpectCut(want bool) {
	d.World.Helper()
	if slices.ContainsFunc(d.Findings.Newest(), func(f findings.Finding) bool { return f.Kind == findings.CutEdit && !f.Resolved }) != want {
		d.World.Errorf("an alarm for a cut edit is due: %v; the findings are %+v", want, d.Findings.Newest())
	}
}
