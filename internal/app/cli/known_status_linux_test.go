package cli_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestStatusCountsARecordInConflictOnce(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	phone := h.pair(h.laptop, "phone", h.now)
	h.set(phone, "bank", "old")
	h.laptop.Disconnect()
	phone.Disconnect()
	for value, d := range map[string]*keystead.Vault{"the laptop's": h.laptop, "the phone's": phone} {
		_, err := d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": value, "pin": value}})
		h.ok(err)
	}
	var bundle bytes.Buffer
	h.ok(phone.WriteBundle(&bundle, false))
	h.ok(h.laptop.ReadBundle(&bundle))
	h.ok(h.laptop.Close())

	said := h.run("status")
	if !strings.Contains(said, "conflict") {
		t.Fatalf("status names no conflict:\n%s", said)
	}
	var wrong error
	if strings.Contains(said, "2 records") {
		wrong = errors.New("status counts two records in conflict, in a vault of one")
	}
	knownbug.Shows(t, "status-counts-fields-as-records", wrong)
}

func TestStatusKnowsTheBackupFolderAfterANewPaperKey(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	h.run("config", "set", "backup-folder", "backups")
	saysOff := func() error {
		if strings.Contains(h.run("status"), "off on this device") {
			return errors.New("status says that backups are off, though their folder is set")
		}
		return nil
	}
	h.ok(saysOff())
	h.run("paper-key", "replace", "--yes", "--no-sync")
	knownbug.Shows(t, "status-misjudges-backups-with-no-daemon", saysOff())
}
