package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestALoginWithOnlyAFurtherAddressGetsNothingOfItsTwin(t *testing.T) {
	given := func(field string) string {
		a, _ := saveAndMeet(t, []string{"a url=bank.test password=one pin=1", "b " + field + "=forum.test password=two"})
		return offered(a, "forum.test")
	}
	if got := given("url"); got != "two" {
		t.Fatalf("as the first address, the forum gets %q", got)
	}
	var wrong error
	if got := given("url2"); got != "two" {
		wrong = fmt.Errorf("the forum gets %q", got)
	}
	knownbug.Shows(t, "twins-with-no-address-in-conflict-share-fields", wrong)
}
