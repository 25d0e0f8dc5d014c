package records_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

func TestASettledAddressGetsNothingOfTheOtherSiteAfterAPurgeOfHistory(t *testing.T) {
	for want, answer := range map[string]edit.Change{
		"":    {Path: "login", Unset: []string{"totp"}},
		"key": {Path: "login", Set: map[string]string{"totp": "key"}},
	} {
		a, _ := saveAndMeet(t, []string{"a url=bank.test password=one totp=key", "b url=forum.test password=two", "meet", "a url=forum.test password=two"})
		_, err := edit.PurgeHistory(a.State, a.Now, a.Random, recordstest.Must(a.Get("login")).Version)
		recordstest.Equal(t, "refused", errors.Is(err, records.ErrInvalid), true)
		a.Save(edit.Put(a.State, a.Now, a.Random, answer))
		a.PurgeHistory("login")
		recordstest.Equal(t, "the forum's key", a.Logins(recordstest.Must(site.ParsePage("forum.test")))[0].Fields["totp"], want)
	}
}
