package site

import "testing"

func TestMaskFindsSecretsWhereverAnAddressHasThem(t *testing.T) {
	for address, want := range map[string]string{
		"smb://CORP/ann:secret@files.example/share":             "smb://CORP/ann:*@files.example/share",
		"ssh://ann#1:secret@host/":                              "ssh://ann#1:*@host/",
		"ftp://ann://secret@host/":                              "ftp://ann:*@host/",
		"https://gw.example/?to=ftp://ann:secret@files.example": "https://gw.example/?to=ftp://ann:*@files.example",
		"Server=db; User Id=ann; Password = secret":             "Server=db; User Id=ann; Password =*",
		"password=secret host=db":                               "password=*",
		"https://a.example/?user[password]=secret":              "https://a.example/?user[password]=*",
		"https://a.example/?user%5Bpassword%5D=secret":          "https://a.example/?user%5Bpassword%5D=*",
		"http://cam/shot.cgi?u=ann&p=secret&size=2":             "http://cam/shot.cgi?u=ann&p=*&size=2",
		"https://a.example/reset?code=secret&pin=1234":          "https://a.example/reset?code=*&pin=*",
		"https://a.example/?page=2&zipcode=7":                   "https://a.example/?page=2&zipcode=7",
		"https://a.example/ServiceLogin":                        "https://a.example/ServiceLogin",
		"https://a.example/MyOrganization/grafana-prod-2":       "https://a.example/MyOrganization/grafana-prod-2",
		"https://a.example/s/kqZrtBwXnmPa":                      "https://a.example/s/*",
		"https://a.example/s/4711-0815-1234":                    "https://a.example/s/*",
	} {
		if got := Mask(address, "*"); got != want {
			t.Errorf("%q is shown as %q, want %q", address, got, want)
		}
	}
}
