package keystead_test

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestARecoveryInPlaceKeepsTheDoubtOfAFolderThatIsBehind(t *testing.T) {
	t.Parallel()
	w, laptop, phone := offlinePair(t)
	for i := range 10 {
		large := make([]byte, 100_000)
		_, _ = rand.Read(large)
		w.set(laptop, fmt.Sprint("key", i), hex.EncodeToString(large))
	}
	whole := w.bundleFrom(laptop)
	if phone.ReadBundle(bytes.NewReader(whole[:len(whole)/2])) == nil {
		t.Fatal("half a bundle passes for a whole one")
	}
	w.is(phone.Backup(io.Discard), keystead.ErrPartial)
	w.ok(phone.Close())
	var err, wrong error
	phone.Vault, err = keystead.Recover(w.context(phone), phone.options, keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase}, nil)
	if w.ok(err); phone.Backup(io.Discard) == nil {
		wrong = errors.New("its backup passes for whole")
	}
	knownbug.Shows(t, "a-recovery-in-place-ends-a-doubt", wrong)
}
