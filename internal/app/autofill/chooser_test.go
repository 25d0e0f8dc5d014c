package autofill

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/vault/site"
)

// The native host's tests cover the conflicts and updates that the two share.

const bank = "https://bank.example/login"

type rig struct {
	*testing.T
	Chooser
	vault *keystead.Vault
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newRig(t *testing.T) rig {
	t.Parallel()
	ctx := labhook.With(t.Context(), &labhook.Hooks{CheapKDF: true})
	v, _, err := keystead.Create(ctx, keystead.Options{Dir: t.TempDir(), StateDir: t.TempDir()}, keystead.Setup{Name: "phone", Passphrase: []byte("a test passphrase")})
	must(0, err)
	t.Cleanup(func() { _ = v.Close() })
	r := rig{t, Chooser{ctx, ops.Local{Vault: v}}, v}
	r.put("Bank", "url", "bank.example", "username", "ann", "password", "first secret", "totp", "JBSWY3DPEHPK3PXP")
	return r
}

func (r rig) put(path string, pairs ...string) {
	set := map[string]string{}
	for i := 0; i < len(pairs); i += 2 {
		set[pairs[i]] = pairs[i+1]
	}
	must(r.vault.Put(keystead.Change{Path: path, Set: set}))
}

func (r rig) only(f Form) *Choice {
	r.Helper()
	list := must(r.List(f)).List
	if len(list) != 1 {
		r.Fatalf("the choices are %+v", list)
	}
	return &list[0]
}

func TestAListHasNoSecretAndAChoiceFillsOnlyItsOwnSite(t *testing.T) {
	r := newRig(t)
	r.put("Own page", "url", "http://127.0.0.1:61000", "password", "x")
	r.put("Rule", "url", "bank.example", "password", "x", "never fill on", bank)
	choice := r.only(Form{Address: bank})
	if text := string(must(json.Marshal(choice))); strings.Contains(text, "secret") || strings.Contains(text, "JBSW") || !choice.HasCode {
		t.Error(text)
	}
	if got := must(r.Fill(Form{Address: bank, Choice: choice})); got.Login != "ann" || got.Password != "first secret" || len(got.Code) != 6 {
		t.Error(got)
	}
	for _, other := range []string{"https://firstbank.example", "https://bank.example.evil.example", "http://bank.example", "https://bank.example:8443", "http://127.0.0.1:61000"} {
		f := Form{Address: other, Choice: choice, Password: "another"}
		got, err := r.Fill(f)
		if _, saveErr := r.Save(f); err == nil || saveErr == nil || got != (Filling{}) || must(r.List(f)).List != nil {
			t.Errorf("%s got %+v: %v, %v", other, got, err, saveErr)
		}
	}
	if _, err := r.Fill(Form{Address: bank}); err == nil {
		t.Error("it filled with no choice")
	}
}

func TestAChoiceEndsWithItsVersion(t *testing.T) {
	r := newRig(t)
	f := Form{Address: bank, Login: "ann", Password: "typed", Choice: r.only(Form{Address: bank})}
	r.put("Bank", "password", "newer")
	_, fillErr := r.Fill(f)
	if _, err := r.Save(f); !errors.Is(err, errChanged) || !errors.Is(fillErr, errChanged) {
		t.Fatal(err, fillErr)
	}
	if f.Choice = r.only(f); f.Choice.Saved {
		t.Error("it is not saved yet")
	}
	must(r.Save(f))
	if got := must(r.vault.Get("Bank")); got.Fields["password"] != "typed" || len(got.Conflicts) > 0 || !r.only(f).Saved {
		t.Error(got)
	}
}

func TestANewLoginIsSavedOnceAndWithItsSiteAlone(t *testing.T) {
	r := newRig(t)
	f := Form{Address: "https://shop.example/reset?token=1", Login: "a/b", Password: "typed"}
	must(r.Save(f))
	must(r.Save(f))
	if got := must(r.vault.Get("web/shop.example/a_b")); got.Fields["url"] != "https://shop.example" || !r.only(f).Saved {
		t.Error(got)
	}
}

func TestWhatIsNotTextIsLeftOut(t *testing.T) {
	r := newRig(t)
	r.put("Bank", "password", "\xff")
	if got := must(r.List(Form{Address: bank})); got.List != nil || !got.LeftOut {
		t.Error(got)
	}
}

func TestAGeneratedPasswordIsInTheVaultUntilAnotherRecordHasIt(t *testing.T) {
	r := newRig(t)
	f := Form{Address: bank, Login: "ann", Longest: 16, Choice: r.only(Form{Address: bank})}
	refused, taken, noted := must(r.Generate(f)), must(r.Generate(f)), must(r.Generate(Form{Address: bank, Longest: 1}))
	if len(taken) != 16 || len(noted) != 24 {
		t.Errorf("it made %q and %q", taken, noted)
	}
	r.put("generated/bank.example", "notes", "the owner's own")
	f.Password = taken
	must(r.Save(f))
	must(r.Save(Form{Address: bank, Login: "bob", Password: noted}))
	for path, want := range map[string]string{
		"Bank": taken, "generated/bank.example/ann": refused, "generated/bank.example/ann (2)": "", "generated/bank.example": noted,
	} {
		if got, _ := r.vault.Get(path); got.Fields["password"] != want {
			t.Errorf("%s has %v", path, got.Fields)
		}
	}
}

func TestEachSideOfAConflictIsAMarkedChoice(t *testing.T) {
	r := newRig(t)
	base := must(r.vault.Get("Bank")).Version
	r.put("Bank", "password", "one")
	must(r.vault.Put(keystead.Change{Path: "Bank", Base: base, Set: map[string]string{"password": "two"}}))
	filled := map[string]bool{}
	for _, choice := range must(r.List(Form{Address: bank, Password: "two"})).List {
		if choice.Doubt != "conflict" || choice.Side == "" || choice.Saved {
			t.Errorf("%+v", choice)
		}
		filled[must(r.Fill(Form{Address: bank, Choice: &choice})).Password] = true
		choice.Doubt = ""
		if _, err := r.Fill(Form{Address: bank, Choice: &choice}); !errors.Is(err, errChanged) {
			t.Errorf("with no warning it gave %v", err)
		}
	}
	if !filled["one"] || !filled["two"] {
		t.Error(filled)
	}
}

func TestASiblingsLoginIsMarkedAndCannotBeUpdated(t *testing.T) {
	r := newRig(t)
	r.put("Shop", "url", "www.shop.example", "username", "ann", "password", "old")
	f := Form{Address: "https://shop.example", Login: "ann", Password: "old"}
	if f.Choice = r.only(f); !f.Choice.Sibling || f.Choice.Doubt != "for www.shop.example" || f.Choice.Saved || must(r.Fill(f)).Password != "old" {
		t.Errorf("the choice is %+v", f.Choice)
	}
	if _, err := r.Fill(Form{Address: "https://blog.shop.example", Choice: f.Choice}); !errors.Is(err, errChanged) {
		t.Errorf("the choice counts at another host: %v", err)
	}
	f.Password = "new"
	must(r.Save(f))
	if got := r.only(f); got.Sibling || !got.Saved || must(r.vault.Get("Shop")).Fields["password"] != "old" {
		t.Errorf("after a save the choice is %+v", got)
	}
}

func TestADraftIsNeverTakenForTheLogin(t *testing.T) {
	r := newRig(t)
	r.put("Shop", "url", "www.shop.example", "username", "ann", "password", "a sibling's")
	for address, login := range map[string]string{"https://www.bank.example": "Bank", "https://shop.example": "Shop"} {
		f := Form{Address: address, Login: "ann"}
		must(r.Generate(f))
		if list := must(r.List(f)).List; len(list) != 2 || list[0].Path != login || !list[1].Draft {
			t.Errorf("%s is offered %+v", address, list)
		}
		for _, record := range must(r.vault.HTTPLogins(address)) {
			if record.Path != login {
				t.Errorf("git would get %s", record.Path)
			}
		}
		for _, record := range must(r.vault.Logins(address)) {
			if record.Path != login && !site.RulesOf(record.Fields).Says(site.OnRequest) {
				t.Errorf("an app would fill in %s unasked", record.Path)
			}
		}
	}
}

func TestAnUpdateOfOneAccountInAConflictKeepsTheOther(t *testing.T) {
	r := newRig(t)
	base := must(r.vault.Get("Bank")).Version
	r.put("Bank", "password", "ann's")
	must(r.vault.Put(keystead.Change{Path: "Bank", Base: base, Set: map[string]string{"username": "bob", "password": "bob's"}}))
	for _, choice := range must(r.List(Form{Address: bank})).List {
		if choice.Login == "ann" {
			must(r.Save(Form{Address: bank, Login: "ann", Password: "ann's next", Choice: &choice}))
		}
	}
	filled := map[Filling]bool{}
	for _, choice := range must(r.List(Form{Address: bank})).List {
		got := must(r.Fill(Form{Address: bank, Choice: &choice}))
		filled[Filling{Login: got.Login, Password: got.Password}] = true
	}
	if !filled[Filling{Login: "bob", Password: "bob's"}] || !filled[Filling{Login: "ann", Password: "ann's next"}] {
		t.Error(filled)
	}
}
