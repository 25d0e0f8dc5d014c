package transfer_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestAHiddenAttachmentMakesNoNewRecord(t *testing.T) {
	a, b := recordstest.Pair(t)
	for _, d := range []*recordstest.Device{a, b} {
		d.Save(edit.Attach(d.State, d.Now, d.Random, "site", "scan", recordstest.ChunkStore{}.Seal(d, []byte{byte(d.Random.Uint64())})))
	}
	recordstest.Meet(a, b)
	recordstest.Equal(t, "attachments", len(transfer.Export(a.State)[0].Files), 2)
	recordstest.WantOwnExportSkipped(t, a.State)
}

func TestTheTrashIsExportedUnderItsOwnPaths(t *testing.T) {
	a := recordstest.NewDevice(t, 1)
	for _, password := range []string{"1", "2"} {
		a.Set("site", "password", password)
		a.Save(edit.Delete(a.State, a.Now, a.Random, "site"))
	}
	a.Set("site", "password", "3")
	var paths []string
	for _, e := range transfer.Export(a.State) {
		paths = append(paths, e.Path)
	}
	recordstest.Equal(t, "paths", paths, []string{"site", "site", "site"})
	recordstest.WantOwnExportSkipped(t, a.State)
}
