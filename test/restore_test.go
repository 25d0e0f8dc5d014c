package keystead_test

import (
	"bytes"
	"os"
	"testing"

	"keystead.example/keystead"
)

func TestAFolderSwappedBackAcrossNewIdentitiesIsNoticed(t *testing.T) {
	t.Parallel()
	renew := func(w *world, d, _ *device) { w.ok(d.RenewAnyway("", passphrase)) }
	renewBeside := func(w *world, d, _ *device) { w.ok(d.Renew("beside", passphrase, true)) }
	recoverIt := func(w *world, d, _ *device) {
		w.ok(d.Close())
		var err error
		d.Vault, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: "back", Passphrase: passphrase}, nil)
		w.ok(err)
	}
	pairAgain := func(w *world, d, sponsor *device) {
		w.ok(d.Close())
		w.ok(os.RemoveAll(d.options.Dir))
		w.pair(sponsor, d, "again")
	}
	for name, steps := range map[string][]func(*world, *device, *device){
		"renew": {renew}, "renew beside": {renewBeside}, "recover": {recoverIt}, "pair again": {pairAgain},
		"several": {renew, pairAgain, renew, recoverIt},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 1, 0)
			all := w.fleet(2)
			d, dir := all[1], all[1].options.Dir
			w.reopen(d)
			w.ok(os.CopyFS(dir+".old", os.DirFS(dir)))
			for _, step := range steps {
				step(w, d, all[0])
				w.reopen(d)
				w.quiet(d)
			}
			w.ok(d.Close())
			w.ok(os.RemoveAll(dir))
			w.ok(os.Rename(dir+".old", dir))
			w.reopen(d)
			if found(d, "restored") == nil {
				t.Error("the swap raised no alarm")
			}
		})
	}
}

func TestBundlesReachADiskThatIsPutBackToBeforeItsPeersRenewal(t *testing.T) {
	virtual(t, testBundlesReachADiskThatIsPutBackToBeforeItsPeersRenewal)
}

func testBundlesReachADiskThatIsPutBackToBeforeItsPeersRenewal(t *testing.T) {
	w, laptop, phone := offlinePair(t)
	image := w.imageOf(phone)
	w.ok(laptop.RenewAnyway("", passphrase))
	w.set(laptop, "bank", "new")
	w.agreeByBundles(laptop, phone)
	w.openLocked(image)
	for range 3 {
		_ = laptop.ReadBundle(bytes.NewReader(w.bundleFrom(image))) // The first is for keys that are gone.
		w.reopen(laptop)
		_ = image.ReadBundle(bytes.NewReader(w.bundleFrom(laptop)))
	}
	w.reopen(image)
	w.expect(image, "bank", "new")
}
