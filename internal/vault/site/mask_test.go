package site

import (
	"strings"
	"testing"
)

func TestMaskShowsOnlyTheHost(t *testing.T) {
	for address, want := range map[string]string{
		"https://a.example":                                     "https://a.example",
		"https://[::1]:8443/":                                   "https://[::1]:8443/",
		"bücher.example":                                        "bücher.example",
		"My bank https://a.example":                             "My bank https://a.example",
		"https://share.example/s/aB3xK9":                        "https://share.example/*",
		"https://a.example/ServiceLogin":                        "https://a.example/*",
		"https://a.example?page=2":                              "https://a.example/*",
		"https://a.example/@ann":                                "https://a.example/*",
		"https://short@a.example":                               "https://*@a.example",
		"https://ann:sec@ret@a.example:81/x":                    "https://*@a.example:81/*",
		"a.example/one\nb.example#two":                          "a.example/*\nb.example/*",
		"ftp://ann@mail.example:s/e#c?r@et@files.example":       "ftp://*",
		"ann:secret@files.example":                              "*@files.example",
		"jdbc:mysql://ann:secret@db/x":                          "jdbc:mysql://*@db/*",
		"sqlserver://db;user=ann;password=secret":               "sqlserver://*",
		"https://a.example/#access_token=secret":                "https://a.example/*",
		"ann:secret":                                            "*",
		"https://ann:1234/secret@host":                          "https://*",
		"smb://CORP/ann:secret@files.example/share":             "smb://*",
		"ssh://ann#1:secret@host/":                              "ssh://*",
		"ftp://ann://secret@host/":                              "ftp://*",
		"https://gw.example/?to=ftp://ann:secret@files.example": "https://*",
		"Server=db; User Id=ann; Password = secret":             "*",
		"password=secret host=db":                               "*",
		"https://a.example/?user[password]=secret":              "https://a.example/*",
		"http://cam/shot.cgi?u=ann&p=secret&size=2":             "http://cam/*",
	} {
		if got := Mask(address, "*"); got != want {
			t.Errorf("%q is shown as %q, want %q", address, got, want)
		}
	}
}

func FuzzMaskShowsNothingBesideTheHost(f *testing.F) {
	f.Add("ann:p@ss/word", "s/token?x=1")
	f.Fuzz(func(t *testing.T, password, path string) {
		address := strings.ReplaceAll("https://ann:"+password+"SECRET@a.example/"+path+"SECRET", "\n", "")
		if shown := Mask(address, "*"); strings.Contains(shown, "SECRET") && !strings.Contains(password+path, "SECRET") {
			t.Errorf("%q is shown as %q", address, shown)
		}
	})
}
