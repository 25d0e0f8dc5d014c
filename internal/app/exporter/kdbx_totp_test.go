package exporter_test

import (
	"bytes"
	"testing"
	"time"

	kp "github.com/tobischo/gokeepasslib/v3"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/testrun"
)

func TestKeePassIsNotLeftAnOldOneTimeCodeKey(t *testing.T) {
	testrun.Long(t)
	const hex = "48656c6c6f21deadbeef" // JBSWY3DPEHPK3PXP
	at := time.Unix(1e9, 0).UTC()
	for key, wantKept := range map[string]bool{
		"otpauth://totp/x?secret=JBSWY3DPEHPK3PXP&digits=8&algorithm=SHA256": true,
		"otpauth://totp/x?secret=GEZDGNBVGY3TQOJQ&digits=8&algorithm=SHA256": false,
		"JBSWY3DPEHPK3PXP": false,
		"":                 false, // removed
	} {
		fields := map[string]string{"totp": key, "TimeOtp-Secret-Hex": hex, "TimeOtp-Length": "8", "TimeOtp-Algorithm": "HMAC-SHA-256"}
		if key == "" {
			delete(fields, "totp")
		}
		entries := []keystead.Entry{{Path: "bank", Created: at, Modified: at, Fields: fields}}
		var file bytes.Buffer
		if err := exporter.KDBX(&file, entries, []byte(secret)); err != nil {
			t.Fatal(err)
		}
		db := kp.NewDatabase()
		db.Credentials = kp.NewPasswordCredentials(secret)
		if err := kp.NewDecoder(bytes.NewReader(file.Bytes())).Decode(db); err != nil {
			t.Fatal(err)
		}
		if kept := db.Content.Root.Groups[0].Entries[0].Get("TimeOtp-Secret-Hex") != nil; kept != wantKept {
			t.Errorf("beside %s, KeePass finds its own key: %v", key, kept)
		}
		same(t, read(t, file.Bytes()), entries)
	}
}
