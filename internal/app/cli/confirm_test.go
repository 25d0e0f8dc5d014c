//go:build linux

package cli_test

import (
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/testrun"
)

func TestStatusUrgesTheOwnerAfterThirtyDays(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for days, urges := range map[int]bool{29: false, 31: true} {
		h := newHouseholdAt(t, time.Duration(-days*24)*time.Hour)
		phone := h.pair(h.laptop, "my phone; x", h.now)
		h.ok(phone.Close())
		h.set(h.laptop, "bank", "secret")
		_, err := h.laptop.Purge("bank")
		h.ok(err)
		h.ok(h.laptop.ForgetPurged()) // This writes the checkpoint now.
		said := h.run("status")
		if strings.Contains(said, "so do it now") != urges || !strings.Contains(said, `until "my phone; x" has synced`) || strings.Contains(said, "remove my") {
			t.Errorf("after %d days, status says:\n%s", days, said)
		}
		if said, _ = h.try("doctor", "--json", "--timeout", "1s"); strings.Contains(said, "sync-or-remove") != urges {
			t.Errorf("after %d days, doctor says:\n%s", days, said)
		}
	}
}

func TestOnlyAPersonWhoUnlocksIsAskedAboutARemoval(t *testing.T) {
	t.Parallel()
	h := newHousehold(t)
	desk := h.pair(h.laptop, "desk", h.now)
	h.ok(h.pair(desk, "phone", h.now).Close())
	h.set(h.laptop, "bank", "secret")
	h.ok(desk.RemoveDevice("phone"))
	h.carry(desk, h.laptop)
	h.ok(h.laptop.Close())
	start := func(script string) *terminal {
		return startTerminal(t, h.home, "export XDG_STATE_HOME=$HOME KEYSTEAD_DIR=laptop; "+script)
	}
	const question = `"desk" removed "phone". Was that your doing? [y/N]`

	script := start("KEYSTEAD_PASSPHRASE_FILE=passphrase keystead get bank; echo end")
	script.expect("end")
	pipe := start("keystead get bank | cat; echo end")
	pipe.secret("Passphrase", "horse\n")
	pipe.expect("end")
	if strings.Contains(script.text()+pipe.text(), question) {
		t.Fatalf("a script or a pipe is asked:\n%s\n%s", script.text(), pipe.text())
	}
	for _, step := range []struct{ script, answer, result string }{
		{"exec keystead get bank", "\n", "not confirmed"},
		{"keystead daemon 2>log & until keystead status | grep -q 'running, '; do sleep 0.02; done; keystead unlock; s=$?; kill $!; wait; exit $s", "y\n", "confirmed on this device"},
	} {
		term := start(step.script)
		term.secret("Passphrase", "horse\n")
		term.expect(question)
		_, err := term.pty.WriteString(step.answer)
		h.ok(err)
		term.expect(step.result)
		term.exits(0)
	}
	if said := h.run("status"); strings.Contains(said, "to confirm") {
		t.Errorf("status says:\n%s", said)
	}
}
