package importer

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestACustomFieldIsNotTheLoginsAddress(t *testing.T) {
	const file = `{"encrypted":false,"items":[{"type":1,"name":"bank",
		"login":{"username":"ann","password":"secret","uris":[{"uri":"https://bank.example"}]},
		"fields":[{"name":"url","value":"https://forum.example"}]}]}`
	fields := mustRead(t, []byte(file), Options{}).Entries[0].Fields
	var wrong error
	for _, name := range []string{"url", "url2"} {
		if fields[name] == "https://forum.example" {
			wrong = fmt.Errorf("the custom field has become the address %s", name)
		}
	}
	knownbug.Shows(t, "small-faults-with-no-test", wrong)
}
