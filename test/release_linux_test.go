package keystead_test

import (
	"bytes"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store/storetest"
)

func TestAReadOnlyFolderOfVersion1IsReadAndBackedUp(t *testing.T) {
	virtual(t, testAReadOnlyFolderOfVersion1IsReadAndBackedUp)
}

func testAReadOnlyFolderOfVersion1IsReadAndBackedUp(t *testing.T) {
	r := unpackRelease(t, time.Hour)
	storetest.ReadOnly(t, r.folder("desk").options.Dir)
	desk := r.upgrade("desk")
	r.same(r.contents(desk), "desk.contents")

	var backup bytes.Buffer
	r.ok(desk.Backup(&backup))
	d := r.folder("recovered")
	var err error
	d.Vault, err = keystead.Recover(r.context(d), d.options, vouched(keystead.Recovery{PaperKey: r.paper, Name: "again", Passphrase: passphrase}), &backup)
	r.ok(err)
	r.same(r.contents(d), "desk.contents")
}
