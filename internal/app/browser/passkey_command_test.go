package browser

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/release"
)

// command runs the real one against the rig's daemon, with no terminal, and with a passphrase if one is typed.
func (r *rig) command(typed string, code int, says string, args ...string) {
	r.Helper()
	home := r.TempDir()
	cmd := exec.Command("keystead", append([]string{"browser"}, args...)...)
	cmd.Env = append(os.Environ(), "HOME="+home, "KEYSTEAD_DIR="+r.cfg.Options.Dir, "KEYSTEAD_NO_PROMPT=1")
	if file := filepath.Join(home, "passphrase"); typed != "" {
		r.ok(os.WriteFile(file, []byte(typed), 0o600))
		cmd.Env = append(cmd.Env, "KEYSTEAD_PASSPHRASE_FILE="+file)
	}
	if out, err := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != code || !strings.Contains(string(out), says) {
		r.Fatalf("%q gave %v: %s\nwant %d and %q", args, err, out, code, says)
	}
}

func TestApprovingPasskeysByCommand(t *testing.T) {
	r := newDevice(t)
	phone := r.pair("phone")
	r.cfg.Options.Version = "keystead " + release.Build()
	r.start()
	x := r.approved()

	answer := x.begin(actionRegister, bankOrigin, nil)
	path := r.waiting(1)[0].Saves
	r.command("", 0, "make a passkey for "+bankOrigin, "list")
	r.command("", 0, "local-only", "approve")
	if answer(0).Response.Data[32]&verified != 0 {
		t.Error("verified with no passphrase")
	}

	answer = x.begin(actionSignIn, bankOrigin, fields{"userVerification": "required"})
	r.waiting(1)
	r.command("", 1, "needs you to give the passphrase", "approve")
	r.command("wrong", 3, "passphrase", "approve")
	r.command(passphrase, 0, "sign in to "+bankOrigin, "approve")
	if answer(0).Response.Data[32]&verified == 0 {
		t.Error("not verified")
	}

	answer = x.begin(actionSignIn, bankOrigin, nil)
	r.command("", 0, "refused", "revoke", r.waiting(1)[0].Name)
	answer(codeCanceled)

	r.carry(phone)
	r.put(path, set{"KPEX_PASSKEY_USERNAME": "ann"})
	_, err := phone.Put(keystead.Change{Path: path, Set: set{"KPEX_PASSKEY_USERNAME": "bob"}})
	r.ok(err)
	r.carry(phone)
	answer = x.begin(actionSignIn, bankOrigin, nil)
	r.waiting(1)
	r.command("", 1, "[conflict]", "approve")
	r.command("", 0, "[conflict]", "approve", "--passkey", path)
	answer(0)

	otherPath, other := x.register()
	answer = x.begin(actionSignIn, bankOrigin, nil)
	r.waiting(1)
	r.command("", 1, "several passkeys fit", "approve")
	r.command("", 6, "not one of", "approve", "--passkey", "web/none")
	r.command("", 0, "approved", "approve", "--passkey", otherPath)
	if got := answer(0).ID; got.String() != other.ID.String() {
		t.Errorf("signed with %s, want %s", got, other.ID)
	}

	answer = x.begin(actionSignIn, bankOrigin, nil)
	r.waiting(1)
	do(r, ops.Delete, otherPath)
	r.command("", 1, "nothing was signed", "approve", "--passkey", otherPath)
	answer(codeCanceled)
}
