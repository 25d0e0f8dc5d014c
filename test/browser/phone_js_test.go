package browser

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
)

var persistent = &keystead.Browser{Persistent: func() bool { return true }}

// reopen waits for the lock, which the browser frees a moment after the last worker has ended.
func reopen(t *testing.T, dir string) *keystead.Vault {
	t.Helper()
	for ctx := bounded(t); ; time.Sleep(20 * time.Millisecond) {
		v, err := keystead.Open(ctx, keystead.Options{Dir: dir, Browser: persistent})
		if errors.Is(err, keystead.ErrInUse) && ctx.Err() == nil {
			continue
		}
		must(0, err)
		must(0, v.Unlock(passphrase))
		t.Cleanup(func() { must(0, v.Close()) })
		if status := must(v.Status()); len(status.Alarms) > 0 || status.Restored {
			t.Fatalf("%+v", status)
		}
		return v
	}
}

func TestPairs(t *testing.T) {
	setup := keystead.Setup{Name: "phone", Passphrase: passphrase}
	v := must(keystead.Join(bounded(t), keystead.Options{Dir: "phone", Browser: persistent}, setup, os.Getenv("CODE"), nil))
	has(t, v, beforePairing)
	must(0, v.WaitSynced(bounded(t), must(save(v, phoneLive))))
	awaitRecord(t, v, laptopLive)
	must(0, v.Sync(bounded(t)))
	must(0, v.Close())
}

func TestOpensAgain(t *testing.T) {
	v := reopen(t, "phone")
	has(t, v, beforePairing, phoneLive, laptopLive)
	if _, err := keystead.Open(t.Context(), keystead.Options{Dir: "phone"}); !errors.Is(err, keystead.ErrInUse) {
		t.Fatalf("a second Open: %v", err)
	}
	v.Connect()
	awaitRecord(t, v, laptopLeft)
	must(save(v, phoneLeft))
	leave(t, v)

	reader := must(keystead.OpenReader(t.Context(), keystead.Options{Dir: "phone"}))
	defer reader.Close()
	must(0, reader.Unlock(passphrase))
	has(t, reader, laptopLeft, phoneLeft)
}

func withConfirmed(t *testing.T) (v *keystead.Vault, confirmed int) {
	v, confirmed = reopen(t, "phone"), must(strconv.Atoi(os.Getenv("CONFIRMED")))
	for n := range confirmed {
		has(t, v, strconv.Itoa(n+1))
	}
	return v, confirmed
}

func TestHasWhatWasConfirmed(t *testing.T) { withConfirmed(t) }

func TestSavesUntilItIsEnded(t *testing.T) {
	v, n := withConfirmed(t)
	for ctx := bounded(t); ctx.Err() == nil; {
		n++
		must(save(v, strconv.Itoa(n)))
		fmt.Print(confirmation(n))
	}
}

func create(ctx context.Context, dir string) (v *keystead.Vault, paperKey string) {
	v, paperKey, err := keystead.Create(ctx, keystead.Options{Dir: dir}, keystead.Setup{Name: dir, Passphrase: passphrase})
	return must(v, err), paperKey
}

func TestMovesAndRecovers(t *testing.T) {
	v, paperKey := create(bounded(t), "alone")
	must(save(v, "bank"))
	must(0, v.ReplacePaperKey(bounded(t), passphrase, func(next string) error { paperKey = next; return nil }))
	var backup bytes.Buffer
	must(0, reopen(t, "alone").Backup(&backup))
	if found := must(keystead.VerifyBackup(bounded(t), paperKey, bytes.NewReader(backup.Bytes()))); found.Records != 1 {
		t.Fatalf("%+v", found)
	}
	recovery := keystead.Recovery{PaperKey: paperKey, Name: "recovered", Passphrase: passphrase, AnySigner: true}
	must(0, must(keystead.Recover(bounded(t), keystead.Options{Dir: "recovered"}, recovery, &backup)).Close())
	has(t, reopen(t, "recovered"), "bank")
}

func TestTakesTheLaterEdition(t *testing.T) {
	setup := keystead.Setup{Name: "phone", Passphrase: passphrase, Servers: []byte(os.Getenv("LIST"))}
	v, _, err := keystead.Create(bounded(t), keystead.Options{Dir: "stranded"}, setup)
	defer must(v, err).Close()
	for ctx := bounded(t); strconv.FormatUint(must(serverlist.Parse(must(v.Servers()))).Serial, 10) != os.Getenv("SERIAL"); time.Sleep(100 * time.Millisecond) {
		if err := v.Sync(ctx); ctx.Err() != nil {
			t.Fatalf("it is still on its first edition: %v", err)
		}
	}
}

const files, fileSize = 10, 10 << 20

func file(n int) io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{byte(n)}), fileSize) }

// memory returns all that Go has taken from the browser, which it never gives back.
func memory() int {
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return int(m.Sys)
}

func grewBy(t *testing.T, what string, before, most int) {
	t.Helper()
	if t.Logf("%s: from %d MiB to %d", what, before>>20, memory()>>20); memory()-before > most {
		t.Errorf("that is more than %d MiB", most>>20)
	}
}

func TestAttaches(t *testing.T) {
	v, _ := create(bounded(t), "files")
	must(save(v, "scans"))
	before := memory()
	for n := range files {
		must(v.Attach("scans", strconv.Itoa(n), file(n)))
		t.Log("attached", n)
	}
	grewBy(t, "attaching", before, files*fileSize/2) // Each batch of chunks is in memory a few times over.
	must(0, v.Close())
}

func TestReadsItsAttachments(t *testing.T) {
	before := memory()
	v := reopen(t, "files")
	grewBy(t, "opening", before, fileSize)
	for n := range files {
		got, want := sha256.New(), sha256.New()
		must(io.Copy(want, file(n)))
		if must(0, v.ReadAttachment("scans", strconv.Itoa(n), got)); !bytes.Equal(got.Sum(nil), want.Sum(nil)) {
			t.Fatal("an attachment has changed")
		}
		t.Log("read", n)
	}
	grewBy(t, "reading all", before, 2*fileSize)
}
