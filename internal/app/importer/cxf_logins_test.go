package importer

import (
	"fmt"
	"strings"
	"testing"
)

// cxfAccount is an account with no header, whose one item has some credentials.
func cxfAccount(date int64, credentials ...string) []byte {
	return fmt.Appendf(nil, `{"id":"YQ","email":"","collections":[],"items":[{"id":"Yg","title":"shop","creationAt":-11644473600,"modifiedAt":%d,
		"scope":{"urls":["https://shop.example"]},"credentials":[%s]}]}`, date, strings.Join(credentials, ","))
}

func cxfLogin(user string) string {
	return `{"type":"basic-auth","username":{"value":"` + user + `"},"password":{"value":"` + user + `'s"}}`
}

func TestEachLoginOfACXFItemHasItsOwnRecordAndCode(t *testing.T) {
	const key = `{"type":"totp","secret":"JBSWY3DPEHPK3PXP","period":30,"digits":6,"algorithm":"sha1","username":"bob"}`
	got := mustRead(t, cxfAccount(1756929501, key, cxfLogin("ann"), cxfLogin("bob")), Options{})
	if len(got.Entries) != 2 || got.Warnings != nil {
		t.Fatal(describe(got, nil))
	}
	for i, user := range []string{"ann", "bob"} {
		f := got.Entries[i].Fields
		if f["username"] != user || f["password"] != user+"'s" || f["url"] != "https://shop.example" || (f["totp"] != "") != (user == "bob") {
			t.Errorf("%s has %v", user, f)
		}
	}
}

func TestOnePasswordsCXFHasItsCodeAndItsTrueDate(t *testing.T) {
	const date, address = 1756929501, "otpauth://totp/ann?secret=JBSWY3DPEHPK3PXP"
	field := `{"type":"custom-fields","fields":[{"label":"one-time password","fieldType":"string","value":"` + address + `"}]}`
	got := mustRead(t, cxfAccount(date+appleEpoch, cxfLogin("ann"), field), Options{})
	if e := got.Entries[0]; e.Fields["totp"] != address || e.Modified.Unix() != date || got.Warnings != nil {
		t.Error(describe(got, nil))
	}
	if got = mustRead(t, cxfAccount(9e9, cxfLogin("ann")), Options{}); !strings.Contains(fmt.Sprint(got.Warnings), "last changed in 2255") {
		t.Error(describe(got, nil))
	}
}

func TestAnAddressThatIsReadMoreNarrowlyIsNamed(t *testing.T) {
	for uri, isNamed := range map[string]bool{
		`"uri":"192.168.1.1"`: true, `"uri":"nas.lan:5000","match":1`: true, `"uri":"http://192.168.5.","match":2`: true,
		`"uri":"http://192.168.1.1"`: false, `"uri":"shop.example"`: false, `"uri":"https://shop.example/in","match":2`: false,
	} {
		got := mustRead(t, []byte(`{"encrypted":false,"items":[{"type":1,"name":"router","login":{"password":"p","uris":[{`+uri+`}]}}]}`), Options{})
		if strings.Contains(fmt.Sprint(got.Warnings), `"router"`) != isNamed {
			t.Errorf("%s: %v", uri, got.Warnings)
		}
	}
}
