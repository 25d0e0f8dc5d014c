package browser

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/passkey"
	"keystead.example/keystead/internal/vault/records"
)

const (
	bankOrigin = "https://www.bank.example"

	// Flags: present and eligible for backup, and the two that vary.
	always, verified, backedUp = 0x09, 0x04, 0x10
)

type passkeyAnswer struct {
	passkey.Credential
	ErrorCode int
}

// begin asks for the bank's passkey, and returns a function that waits for the answer.
func (x *extension) begin(action, origin string, more fields) func(code int) passkey.Credential {
	options := fields{"challenge": "AQID", "rpId": "bank.example", "rp": fields{"id": "bank.example"}, "user": fields{"id": "BAU", "name": "ada"}}
	maps.Copy(options, more)
	nonce := x.post(action, fields{"origin": origin, "publicKey": options, "keys": []fields{{"key": x.key}}})
	return func(code int) passkey.Credential {
		x.Helper()
		got := x.want(x.receive(nonce), 0).Response
		if got.ErrorCode != code || (code == 0) != (got.ID != nil) {
			x.Fatalf("got %+v, want code %d", got, code)
		}
		return got.Credential
	}
}

func (r *rig) waiting(count int) (all []daemon.Approval) {
	r.Helper()
	r.until(fmt.Sprint(count, " requests wait"), func() bool { all = do(r, daemon.Approvals, ops.None{}); return len(all) == count })
	return all
}

// allow answers the one request that waits, after trying a passphrase if one is given.
func (r *rig) allow(path, typed string) error {
	c := daemon.NewGuest(r.cfg)
	if typed != "" {
		_, _ = daemon.CheckPassphrase.Call(r.ctx, c, []byte(typed))
	}
	_, err := daemon.Decide.Call(r.ctx, c, daemon.Decision{ID: r.waiting(1)[0].ID, Allow: true, Path: path})
	return errors.Join(err, c.Release())
}

func (x *extension) register() (path string, made passkey.Credential) {
	x.Helper()
	answer := x.begin(actionRegister, bankOrigin, nil)
	path = x.waiting(1)[0].Saves
	x.ok(x.allow("", ""))
	return path, answer(0)
}

// signsIn checks a signature as the site would, against the key that was registered.
func (x *extension) signsIn(path, typed string, made passkey.Credential, flags byte) {
	x.Helper()
	answer := x.begin(actionSignIn, "https://login.bank.example:8443", nil)
	x.ok(x.allow(path, typed))
	used := answer(0).Response
	public, err := x509.ParsePKIXPublicKey(made.Response.PublicKey)
	x.ok(err)
	client := sha256.Sum256(used.ClientData)
	signed := sha256.Sum256(slices.Concat(used.Data, client[:]))
	if good := ecdsa.VerifyASN1(public.(*ecdsa.PublicKey), signed[:], used.Signature); !good || used.Data[32] != flags {
		x.Fatalf("the signature holds: %t; the flags are %#x, want %#x", good, used.Data[32], flags)
	}
}

func listing(id passkey.Bytes) []fields { return []fields{{"type": "public-key", "id": id}} }

func TestANewPasskeyOverwritesNothingAndStaysHidden(t *testing.T) {
	x := newRig(t).approved()
	x.put("web/bank.example/ada", set{"url": bankOrigin, "username": "ada", "password": "old"})
	firstPath, first := x.register()
	secondPath, second := x.register()
	x.signsIn(firstPath, "", first, always)
	x.signsIn(secondPath, "", second, always)
	if got := x.logins(bankOrigin); len(got) != 1 || got[0].Password != "old" {
		t.Errorf("the logins are %+v", got)
	}
	line := strings.Split(do(x.rig, ops.Get, firstPath).Fields[records.FieldPasskey], "\n")[2]
	if found := do(x.rig, ops.Search, line); len(found) > 0 || !records.IsSecret(records.FieldPasskey) {
		t.Errorf("the private key is shown, or finds %v", found)
	}
	x.stop()
	if log := string(x.log.text); strings.Contains(log, "bank.example") {
		t.Errorf("the log names the site: %s", log)
	}
}

func TestPasskeyRequestsThatNeverReachTheOwner(t *testing.T) {
	x := newRig(t).approved()
	x.register()
	for _, action := range []string{actionRegister, actionSignIn} {
		x.connect().begin(action, bankOrigin, nil)(errNotApproved.code)
		x.begin(action, "https://mybank.example", nil)(28)
		x.begin(action, "http://bank.example", nil)(26)
	}
	x.begin(actionSignIn, bankOrigin, fields{"challenge": strings.Repeat("A", 700_000)})(32)
}

func TestASiteLearnsWhichPasskeysThereAreOnlyFromTheOwner(t *testing.T) {
	x := newRig(t).approved()
	path, made := x.register()
	refused := func(action string, more fields, why refusal) {
		t.Helper()
		for allow, code := range map[bool]int{false: codeCanceled, true: why.code} {
			answer := x.begin(action, bankOrigin, more)
			x.decide(allow)
			answer(code)
		}
	}
	refused(actionSignIn, fields{"rpId": "www.bank.example", "allowCredentials": listing(made.ID)}, errNoLogins)
	refused(actionSignIn, fields{"allowCredentials": listing(random(32))}, errNoLogins)
	refused(actionRegister, fields{"excludeCredentials": listing(made.ID)}, errExcluded)
	x.put(path, set{records.FieldPasskey: "damaged"})
	refused(actionSignIn, nil, errNoLogins)
}

func TestAPasskeyKeepsTheBackupFlagOfItsRegistration(t *testing.T) {
	x, phone := newPair(t)
	path, made := x.register()
	x.put(path, set{"KPEX_PASSKEY_FLAG_BE": "0"})
	x.carry(phone)
	x.carry(phone)
	x.signsIn(path, "", made, 0x01)
}

func TestVerificationIsClaimedOnlyAfterThePassphrase(t *testing.T) {
	x := newRig(t).approved()
	path, made := x.register()
	x.signsIn(path, passphrase, made, always|verified)
	x.signsIn(path, "wrong", made, always)
	answer := x.begin(actionSignIn, bankOrigin, fields{"userVerification": "required"})
	for _, err := range []error{x.allow(path, ""), x.allow(path, "wrong"), x.allow("", passphrase)} {
		if !errors.Is(err, keystead.ErrInvalid) {
			t.Fatalf("an answer without the passphrase or the record gave %v", err)
		}
	}
	c := daemon.NewGuest(x.cfg)
	_, err := daemon.CheckPassphrase.Call(x.ctx, c, []byte(passphrase))
	x.ok(err)
	_, err = daemon.Decide.Call(x.ctx, c, daemon.Decision{ID: x.waiting(1)[0].ID, Allow: true, Path: path})
	x.ok(err)
	answer(0)
	answer = x.begin(actionRegister, bankOrigin, fields{"authenticatorSelection": fields{"userVerification": "required"}})
	if _, err = daemon.Decide.Call(x.ctx, c, daemon.Decision{ID: x.waiting(1)[0].ID, Allow: true}); !errors.Is(err, keystead.ErrInvalid) {
		t.Fatalf("one passphrase for two requests gave %v", err)
	}
	x.ok(c.Release())
	x.decide(false)
	answer(codeCanceled)
}

func TestWhatEndsTheWaitForAPasskey(t *testing.T) {
	for _, action := range []string{actionRegister, actionSignIn} {
		x := newRig(t).approved()
		path, _ := x.register()

		first := x.begin(action, bankOrigin, nil)
		id := x.waiting(1)[0].ID
		x.want(x.lookUp(bankOrigin), errNoLogins.code) // Other pages are served meanwhile.
		second := x.begin(action, bankOrigin, nil)
		first(codeCanceled)
		x.until("the second request waits", func() bool { return x.waiting(1)[0].ID != id })

		do(x.rig, daemon.Lock, ops.None{})
		second(codeLocked)
		x.begin(action, bankOrigin, nil)(codeLocked)
		x.unlock(0)
		x.untilOpen()
		x.waiting(0)

		answer := x.begin(action, bankOrigin, nil)
		x.waiting(1)
		list := Approved{x.cfg.Options.Dir}
		all, err := list.read()
		x.ok(errors.Join(err, list.Revoke(all[0].Name), x.allow(path, "")))
		answer(errNotApproved.code)
		if paths := do(x.rig, ops.Paths, true); len(paths) != 1 {
			t.Errorf("the vault has %q", paths)
		}
	}
}

func TestPagesCannotFillTheQueue(t *testing.T) {
	x := newRig(t).approved()
	for i := range maxCeremonies {
		x.begin(actionRegister, fmt.Sprintf("https://n%d.bank.example", i), nil)
	}
	x.begin(actionRegister, bankOrigin, nil)(codeCanceled)
	x.waiting(maxCeremonies)
	x.ok(x.in.Close())
	x.waiting(0)
}

func TestAPasskeyOnTwoDevices(t *testing.T) {
	r := newDevice(t)
	phone := r.pair("phone")
	r.start()
	x := r.approved()
	path, made := x.register()
	if flags := made.Response.Data[32]; flags&(backedUp|verified) != 0 {
		t.Errorf("the flags are %#x", flags)
	}
	r.carry(phone)
	r.carry(phone)
	x.signsIn(path, "", made, always|backedUp)

	const handle = "KPEX_PASSKEY_USER_HANDLE"
	r.put(path, set{handle: "AQ"})
	_, err := phone.Put(keystead.Change{Path: path, Set: set{handle: "Ag"}})
	r.ok(err)
	answer := x.begin(actionSignIn, bankOrigin, nil)
	r.waiting(1)
	r.carry(phone) // The conflict comes after the owner was shown none.
	r.ok(r.allow(path, ""))
	answer(codeCanceled)
	x.begin(actionSignIn, bankOrigin, nil)
	if got := r.waiting(1)[0].Options; !slices.Equal(got, []daemon.Option{{Path: path, User: "ada", Doubt: "conflict"}}) {
		t.Errorf("the owner is shown %+v", got)
	}
}

func TestAPasskeySurvivesKDBX(t *testing.T) {
	old, x := newRig(t).approved(), newRig(t).approved()
	path, made := old.register()
	file := do(old.rig, ops.ExportFile, ops.FileExport{Format: "kdbx", Password: "export"})
	if got := do(x.rig, ops.ImportFile, ops.FileImport{Data: file.Data, Password: "export"}); len(got.Warnings) > 0 {
		t.Errorf("the warnings are %q", got.Warnings)
	}
	if !maps.Equal(do(old.rig, ops.Get, path).Fields, do(x.rig, ops.Get, path).Fields) {
		t.Error("the fields differ")
	}
	x.signsIn(path, "", made, always)
}
