package records_test

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/site"
)

func TestASettledAddressGetsNothingOfTheOtherSiteAfterAPurgeOfHistory(t *testing.T) {
	a, _ := saveAndMeet(t, []string{"a url=bank.test password=one totp=key", "b url=forum.test password=two", "meet", "a url=forum.test password=two"})
	forum := recordstest.Must(site.Parse("forum.test"))
	recordstest.Equal(t, "before the purge", a.Logins(forum)[0].Fields["totp"], "")
	a.PurgeHistory("login")
	var wrong error
	if a.Logins(forum)[0].Fields["totp"] != "" {
		wrong = errors.New("the forum gets the bank's one-time key")
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
