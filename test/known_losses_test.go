package keystead_test

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keystead.example/keystead"
)

// imageOf returns a closed copy of a device's whole disk: its folder, and its note of the head.
func (w *world) imageOf(d *device) *device {
	w.Helper()
	w.ok(d.Close())
	image := w.blank()
	w.ok(os.CopyFS(image.options.Dir, os.DirFS(d.options.Dir)))
	w.ok(os.CopyFS(image.options.StateDir, os.DirFS(d.options.StateDir)))
	w.reopen(d)
	return image
}

func (w *world) sendBundle(from, to *device) {
	w.Helper()
	w.ok(to.ReadBundle(bytes.NewReader(w.bundleFrom(from))))
}

func (w *world) bankPassword(d *device) string {
	w.Helper()
	r, err := d.Get("bank")
	w.ok(err)
	return r.Fields["password"]
}

// restoreNewest makes current the value that a record's history lists first for each field and attachment.
func (w *world) restoreNewest(d *device, path string) {
	w.Helper()
	history, err := d.History(path)
	w.ok(err)
	ids := map[string]string{}
	for _, v := range slices.Backward(history) {
		ids[v.Field] = v.ID
	}
	delete(ids, "@state")
	_, err = d.Choose(slices.Collect(maps.Values(ids))...)
	w.ok(err)
}

func TestARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments(t *testing.T) {
	virtual(t, testARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments)
}

func testARestoreThatCrossesAnEmptiedTrashKeepsOldAttachments(t *testing.T) {
	endsWellEitherWay(t, func(emptied bool) error {
		w, laptop, phone := offlinePair(t)
		w.setWithPast(laptop, "bank")
		_, err := laptop.Delete("bank")
		w.ok(err)
		w.agreeByBundles(laptop, phone)
		_, err = laptop.Undelete("bank")
		if w.ok(err); emptied {
			w.purge(phone, "bank")
			w.sendBundle(phone, laptop)
			w.restoreNewest(laptop, "bank")
		}
		w.expect(laptop, "bank", "new password")
		history, err := laptop.History("bank")
		w.ok(err)
		versions := slices.DeleteFunc(history, func(v keystead.Value) bool { return v.Field != "@file/codes" })
		if len(versions) < 2 {
			return fmt.Errorf("the history has %d of the attachment's 2 versions", len(versions))
		}
		return nil
	})
}

// writeOver puts a folder's files back in place, so that they stay the same files, as when a disk is rolled back.
func (w *world) writeOver(dir, from string) {
	w.Helper()
	w.ok(fs.WalkDir(os.DirFS(from), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := fs.ReadFile(os.DirFS(from), name)
		w.ok(err)
		return os.WriteFile(filepath.Join(dir, name), data, 0o600)
	}))
}

func TestAWholeDiskThatIsPutBackDestroysNothingAndDoubtsAtTheFirstSign(t *testing.T) {
	virtual(t, testAWholeDiskThatIsPutBackDestroysNothingAndDoubtsAtTheFirstSign)
}

func testAWholeDiskThatIsPutBackDestroysNothingAndDoubtsAtTheFirstSign(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	image := w.imageOf(laptop)
	w.set(laptop, "bank", "new")
	w.agreeByBundles(laptop, phone)
	var backup bytes.Buffer
	w.ok(laptop.Backup(&backup))
	w.ok(laptop.Close())
	w.writeOver(laptop.options.Dir, image.options.Dir)
	w.writeOver(laptop.options.StateDir, image.options.StateDir)
	w.reopen(laptop)

	if verdict, err := laptop.CompareBackup(&backup); err != nil || verdict != keystead.BackupFuller {
		t.Errorf("its later backup is %q: %v", verdict, err)
	}
	if laptop.Renew("", passphrase, false) == nil {
		t.Error("it has taken new keys before a sync")
	}
	w.sendBundle(phone, laptop)
	r, err := laptop.Get("bank")
	if w.ok(err); r.Fields["password"] != "new" && len(r.Doubts) == 0 {
		t.Error("after a peer's word, the old password is shown with no doubt")
	}
	if !slices.ContainsFunc(w.status(laptop).Alarms, func(f keystead.Finding) bool { return f.Kind == keystead.FindingRestored }) {
		t.Error("that word has raised no alarm")
	}
	w.agreeByBundles(laptop, phone)
	w.expect(laptop, "bank", "new")
}
