package importer

import (
	"maps"
	"strings"
	"testing"
)

func TestNoPathHasAPartOfAnAddresssPassword(t *testing.T) {
	for _, address := range []string{
		"postgres://app:4711^x@db.example/prod", "ftp://ann:4711#x@db.example", "ftp://ann:4711/%x@db.example",
		"https://db.example/%zz?token=4711", "https://db.example/@4711",
	} {
		for _, row := range []string{address + ",,ann,x", "," + address + ",ann,x"} {
			if got := mustRead(t, []byte("name,url,username,password\n"+row+"\n"), Options{}).Entries[0].Path; got != "db.example" {
				t.Errorf("%s is at %q", row, got)
			}
		}
	}
}

func TestACustomFieldIsNotTheLoginsPassword(t *testing.T) {
	for _, file := range []string{
		`<KeePassFile><Meta/><Root><Group><Entry><String><Key>Title</Key><Value>bank</Value></String>
			<String><Key>password</Key><Value>hint</Value></String></Entry></Group></Root></KeePassFile>`,
		`{"encrypted":false,"items":[{"type":1,"name":"bank","login":{"username":"ann"},"fields":[{"name":"password","value":"hint"}]}]}`,
		"name,login_username,login_password,fields\nbank,ann,,password: hint\n",
	} {
		got := mustRead(t, []byte(file), Options{})
		if f := got.Entries[0].Fields; f["password"] != "" || f["password2"] != "hint" || !strings.Contains(strings.Join(got.Warnings, ""), `"password2"`) {
			t.Errorf("%.20s gives %v, and warns %q", file, f, got.Warnings)
		}
	}
}

func TestAHeaderMayUseAnyCommonNames(t *testing.T) {
	got := mustRead(t, []byte("Label,Login,Password,Web Site\nLibrary,ann,secret,https://library.example/\n"), Options{}).Entries[0]
	if got.Path != "Library" || !maps.Equal(got.Fields, map[string]string{"username": "ann", "password": "secret", "url": "https://library.example/"}) {
		t.Errorf("the entry is %+v", got)
	}
}

func TestAPasswordIsDatedByItsOwnChange(t *testing.T) {
	for _, rest := range []string{
		`"login":{"password":"now","passwordRevisionDate":"2019-03-01T00:00:00Z"}`,
		`"login":{"password":"now"},"passwordHistory":[{"lastUsedDate":"2019-03-01T00:00:00Z","password":"first"}]`,
	} {
		file := `{"encrypted":false,"items":[{"type":1,"name":"bank","revisionDate":"2026-01-01T00:00:00Z",` + rest + `}]}`
		past := mustRead(t, []byte(file), Options{}).Entries[0].History
		if n := len(past) - 1; n < 0 || past[n].Fields["password"] != "now" || past[n].Time.Year() != 2019 {
			t.Errorf("%s has the history %v", rest, past)
		}
	}
}

func TestALoginIsNotNamedAfterWhatFollowsItsHost(t *testing.T) {
	for address, want := range map[string]string{
		"https://nas.example:8443/login?user=ann@mail.example": "nas.example",
		"nas:8443/login?user=ann@mail.example":                 "nas",
		"http://social:8443/@ann":                              "social",
		"ssh://git.example:2222/@ann":                          "git.example",
	} {
		row := "," + address + ",ann,x"
		if got := mustRead(t, []byte("name,url,username,password\n"+row+"\n"), Options{}).Entries[0].Path; got != want {
			t.Errorf("%s is at %q", row, got)
		}
	}
}
