package keystead_test

import (
	"bytes"
	"testing"

	"keystead.example/keystead"
)

// Nothing tells whether the phone wrote before the recovery or after, so its password is no plain answer.
func TestAnErasedEditPastARecoverysCutIsInDoubtUntilAcknowledged(t *testing.T) {
	t.Parallel()
	w, laptop, nas, phone := offlineTrio(t)
	exchange := func(a, b *device) {
		for range 3 {
			w.sendBundle(a, b)
			w.sendBundle(b, a)
		}
	}
	rescued := w.blank()
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase, KeepOthers: true, Keep: []string{w.status(nas).Device}}
	var err error
	rescued.Vault, err = keystead.Recover(w.context(rescued), rescued.options, recovery, bytes.NewReader(w.backupOf(laptop)))
	w.ok(err)

	w.set(phone, "bank", "late")
	w.set(phone, "junk", "x")
	w.purge(phone, "junk")
	w.eventually("the nas has erased", func() bool {
		exchange(phone, nas)
		exchange(laptop, nas)
		return len(w.atticFiles(nas)) > 0
	})
	exchange(rescued, nas)
	for _, d := range []*device{rescued, nas} {
		w.expect(d, "bank", "late")
		w.doubtsEverywhere(d, keystead.DoubtPastCut)
	}

	var short bytes.Buffer
	w.is(nas.Backup(&short), keystead.ErrPartial)
	w.doubtsEverywhere(w.recoverFrom(w.blank(), short.Bytes()), keystead.DoubtPastCut)

	w.ok(rescued.Acknowledge(w.finding(rescued, keystead.FindingContested).ID))
	exchange(rescued, nas)
	w.doubtsEverywhere(rescued)
	w.doubtsEverywhere(nas)
}
