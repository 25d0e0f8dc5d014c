//go:build linux

package cli_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
)

func TestStatusCheckFailsForASilentDeviceUntilTheOwnerHasAnswered(t *testing.T) {
	t.Parallel()
	h := newHouseholdAt(t, -8*24*time.Hour)
	phone := h.pair(h.laptop, "phone", h.now)
	h.set(phone, "bank", "old")
	h.ok(phone.Sync(h.ctx))
	h.ok(h.laptop.Sync(h.ctx))
	h.ok(phone.Close())

	said, err := h.try("status", "--check")
	if failed, is := errors.AsType[*exec.ExitError](err); !is || failed.ExitCode() != 7 || !strings.Contains(said, `no word from "phone"`) {
		t.Fatalf("after eight days, status --check ends with %v:\n%s", err, said)
	}
	_, hint, _ := strings.Cut(said[strings.LastIndex(said, "hint:"):], "keystead forks ack ")
	id, _, _ := strings.Cut(hint, "`")
	h.run("forks", "ack", id)
	if said := h.run("status", "--check"); strings.Contains(said, keystead.FindingStale) {
		t.Errorf("once it is answered, status says:\n%s", said)
	}
}
