package mobile

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

type backupFile struct{ file }

func (f *backupFile) Write(data []byte) error {
	_, err := f.Buffer.Write(data)
	return err
}

type owner struct {
	shown   keystead.BackupOrigin
	refusal error
}

func (o *owner) CheckBackup(origin string) error {
	return errors.Join(json.Unmarshal([]byte(origin), &o.shown), o.refusal)
}

func TestAnAppLearnsWhoSignedABackupAndCanRefuseIt(t *testing.T) {
	created, err := Create(NewOptions(t.TempDir(), t.TempDir()), "laptop", []byte("passphrase"), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer created.Vault.Close()
	o, asked := NewOptions(t.TempDir(), t.TempDir()), &owner{refusal: errors.New("not mine")}
	o.BackupChecker = asked
	recoverIt := func() (*Vault, error) {
		backup := new(backupFile)
		if err := created.Vault.Backup(backup); err != nil {
			t.Fatal(err)
		}
		return Recover(o, created.PaperKey, "phone", []byte("passphrase"), false, backup)
	}
	if _, err := recoverIt(); !errors.Is(err, asked.refusal) {
		t.Fatalf("a refused backup: %v", err)
	}
	if !asked.shown.Signed || asked.shown.Device != "laptop" || asked.shown.DeviceID == "" {
		t.Errorf("the app was shown %+v", asked.shown)
	}
	if _, err := Open(o); ErrorCode(err) != "no-vault" {
		t.Fatalf("after the refusal: %v", err)
	}
	asked.refusal, o.Signer = nil, strings.Repeat("0", 24)
	if _, err := recoverIt(); ErrorCode(err) != "signer" {
		t.Fatalf("with another signer's ID: %v", err)
	}
	o.Signer = asked.shown.DeviceID
	v, err := recoverIt()
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
}

func TestARecordSaysThatItMayBeOutdated(t *testing.T) {
	for _, r := range []keystead.Record{{}, {Doubts: keystead.Doubts{{Reason: keystead.DoubtBehind}}}} {
		text, err := ops.Get.JSON(r, nil)
		if err != nil || strings.Contains(text, `"may_be_outdated":true`) != (r.Doubts != nil) {
			t.Errorf("%s, %v", text, err)
		}
	}
}
