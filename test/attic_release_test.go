package keystead_test

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/kv"
)

// unpackAttics returns a copy of testdata/release-4-attic, soon after it was stored.
func unpackAttics(t *testing.T) *release {
	r := newRelease(t, time.Date(2027, 1, 6, 8, 0, 0, 0, time.UTC).Sub(releaseTime))
	archive, err := zip.OpenReader("testdata/release-4-attic/data.zip")
	r.ok(err)
	defer archive.Close()
	r.ok(os.CopyFS(r.dir, archive))
	r.paper = string(r.file("paper-key"))
	return r
}

// lengthenAtticNote gives a folder the note that release 0.4.0 wrote after erasing some number of
// attachment chunks, and could not read past 32,768. A real folder of that kind is too large to keep.
func (r *release) lengthenAtticNote(d *device, chunks uint16) {
	folder, err := store.Lock(d.options.Dir, false)
	r.ok(err)
	disk, err := folder.Open()
	r.ok(err)
	note, err := disk.Get(kv.Meta, []byte("attic"))
	r.ok(err)
	const name = "20270106T074500Z-0123456789abcdef"
	note[0]++ // one more entry: [name, age, [hash]]
	note = append(append(note, 0x83, 0x78, byte(len(name))), name...)
	note = binary.BigEndian.AppendUint16(append(note, 0x19, 0x20, 0x00, 0x99), chunks)
	for i := range chunks {
		note = binary.BigEndian.AppendUint16(append(append(note, 0x58, 32), make([]byte, 30)...), i)
	}
	r.ok(disk.Commit([]kv.Write{{Table: kv.Meta, Key: []byte("attic"), Value: note}}))
	r.ok(disk.Close())
	r.ok(folder.Unlock())
}

func TestAFolderThatALargeErasureRuinedOpensWhole(t *testing.T) {
	virtual(t, testAFolderThatALargeErasureRuinedOpensWhole)
}

func testAFolderThatALargeErasureRuinedOpensWhole(t *testing.T) {
	r := unpackAttics(t)
	r.lengthenAtticNote(r.folder("laptop"), 33_600)
	d := r.open("laptop")
	r.ok(d.Unlock(passphrase))
	var backup bytes.Buffer
	r.ok(d.Backup(&backup))
	recovered := r.blankBeside(d)
	var err error
	recovery := keystead.Recovery{PaperKey: r.paper, Name: "new", Passphrase: passphrase}
	recovered.Vault, err = keystead.Recover(r.context(recovered), recovered.options, vouched(recovery), &backup)
	r.ok(err)
	r.reopen(recovered)
	for _, d := range []*device{d, recovered} {
		if paths, err := d.Paths(true); err != nil || !slices.Equal(paths, []string{"bank", "kept", "shop"}) {
			t.Errorf("the records are %q: %v", paths, err)
		}
		r.expect(d, "bank", "new-bank")
	}
	_, err = d.Unpurge(keystead.Unpurging{PaperKey: r.paper, Paths: []string{"mail"}})
	r.ok(err)
	r.expect(d, "mail", "mail-password")
}

func TestAnAtticOfRelease040GivesBackItsRecordsOnce(t *testing.T) {
	virtual(t, testAnAtticOfRelease040GivesBackItsRecordsOnce)
}

func testAnAtticOfRelease040GivesBackItsRecordsOnce(t *testing.T) {
	r := unpackAttics(t)
	d := r.open("laptop")
	r.ok(d.Unlock(passphrase))
	r.unpurge(d, "bank", "mail") // That release has brought back the third.
	r.unpurge(d)
	r.expect(d, "bank", "new-bank")
	r.expect(d, "bank (2)", "second")
	r.expect(d, "mail", "mail-password")
	history, err := d.History("bank (2)")
	if r.ok(err); !slices.ContainsFunc(history, func(v keystead.Value) bool { return v.Value == "first" }) {
		t.Errorf("the history is %+v", history)
	}
	if codes := r.attached(d, "bank (2)", "codes.txt"); codes != "recovery codes\n" {
		t.Errorf("the attachment is %q", codes)
	}
}

func TestPurgesThatRelease040MadeFinalSpareLaterOnes(t *testing.T) {
	virtual(t, testPurgesThatRelease040MadeFinalSpareLaterOnes)
}

func testPurgesThatRelease040MadeFinalSpareLaterOnes(t *testing.T) {
	r := unpackAttics(t)
	d := r.open("phone")
	r.ok(d.Unlock(passphrase))
	r.unpurge(d)
	r.ok(d.RemoveDevice("laptop"))
	r.purgeAndErase([]*device{d}, "kept", "shop")
	r.unpurge(d, "kept", "shop")
	r.expect(d, "kept", "kept-password")
	r.expect(d, "shop", "shop-password")
}
