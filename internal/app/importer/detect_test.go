package importer

import (
	"errors"
	"strings"
	"testing"
)

func TestLookalikesAreRefused(t *testing.T) {
	for name, file := range map[string]string{
		"items in folders":      `{"folders":[{"name":"a","items":[{"name":"b","password":"p"}]}],"items":[]}`,
		"items of named types":  `{"encrypted":false,"folders":[],"items":[{"type":"login","name":"a","password":"p"}]}`,
		"flat numbered items":   `{"folders":[],"items":[{"type":1,"name":"a","password":"p"}]}`,
		"accounts as logins":    `{"accounts":[{"label":"a","password":"p"}]}`,
		"accounts of items":     `{"version":{"major":1},"accounts":[{"collections":[],"items":[{"title":"a","credentials":[]}]}]}`,
		"a list of vaults":      `{"vaults":[{"name":"a","items":[]}]}`,
		"vaults of flat items":  `{"vaults":{"v":{"name":"a","items":[{"title":"b","password":"p"}]}}}`,
		"vaults of entries":     `{"vaults":{"v":{"name":"a","entries":[{"title":"b"}]}}}`,
		"encrypted":             `{"encrypted":true,"data":"AAAA"}`,
		"a list":                "[\n\"title\",\"password\"\n]",
		"XML that quotes":       `<database><!-- <KeePassFile> --><entry/></database>`,
		"pairs, no header":      "shop,Username,ann,Password,p,Website,https://a.example\nmemo,text\n",
		"pairs, no address":     "shop,Username,ann,Password,p\nwiki,Username,bo,Password,q\n",
		"pairs, titled Login":   "Login,Username,ann,E-mail,,*Password,p,Website,https://a.example,\nshop,Username,bo,E-mail,,*Password,q,Website,,\n",
		"pairs above a card":    "Password,Username,ann,*Password,p\nVisa,Number,4111,CVC,123\n",
		"pairs of common words": "Name,Username,user,Password,password,PIN,7\nmemo,text\n",
		"pairs of a product":    "home,SSID,ours,Passphrase,p\nwork,SSID,theirs,Passphrase,q\n",
		"a row of common words": "town,router,username,password,https://a.example\ntown,shop,ann,p,https://b.example\n",
		"such a row lower down": "town,shop,ann,p,\ntown,router,username,password,\ntown,wiki,bo,q,\n",
		"pairs of one length":   "shop,Username,ann,Password,p\ndoor,Floor,2,Password,q\nVisa,Number,4111,CVC,123\n",
		"pairs above two cards": "shop,Username,ann,Password,p\nVisa,Number,4111,CVC,123\nAmex,Number,3782,CVC,4567\n",
		"one row of pairs":      "shop,Username,ann,Password,p\n",
	} {
		if got, err := Read([]byte(file), Options{}); !errors.Is(err, ErrUnknownFormat) {
			t.Errorf("%s: %s", name, describe(got, err))
		}
	}
}

func TestUnknownCSVIsReadByItsNames(t *testing.T) {
	got := mustRead(t, []byte("id,password,group,url,label,login\n1,password,a/b,u.example,shop,ann\n"), Options{})
	if e := got.Entries[0]; e.Path != "a/b/shop" || e.Fields["username"] != "ann" || got.Format != "CSV" || len(got.Warnings) != 1 {
		t.Errorf("got %s", describe(got, nil))
	}
}

func TestUnknownCSVMayHaveATitleOrCommonValues(t *testing.T) {
	for name, file := range map[string]string{
		"a title":            "My passwords,,\n,,\ntitle,password,pin\nshop,p,7\n",
		"a title and a date": "Export,2025-01-02\ntitle,login,password\nshop,ann,p\n",
		"names in pairs":     "title,Username,Hint,Password,Answer\nshop,ann,pet,p,Rex\nwiki,bo,car,q,\n",
		"a folder's row":     "title,password,type\nshop,,folder\nshop,p,login\n",
		"common values":      "title,user,password\nshop,ann,p\nrouter,user,password\n",
	} {
		got, err := Read([]byte(file), Options{})
		if err != nil || got.Entries[0].Path != "shop" || got.Entries[0].Fields["password"] != "p" {
			t.Errorf("%s: %s", name, describe(got, err))
		}
	}
}

func TestErrorsGiveTheLine(t *testing.T) {
	ours := func(entry string) string {
		return "{\"format\": \"keystead\", \"version\": 1, \"entries\": [\n{\"files\": [{\"name\": \"a\"}]},\n{" + entry + "}\n]}"
	}
	for file, want := range map[string]string{
		ours(`"name": "HUSH"`):                     `line 3: unknown field "name"`,
		ours(`"fields": {"pin": 7}`):               `line 3: "pin" holds the wrong kind of value`,
		ours(`"history": {}`):                      `line 3: "history" holds the wrong kind of value`,
		ours(`"history": [{"time": "HUSH"}]`):      `line 3: "time" is not a time`,
		ours(`"created": 7`):                       `line 3: "created" is not a time`,
		ours(`"files": [{"data": "HUSH!"}]`):       `line 3: "data" is not Base64`,
		ours(`"path": "a",`):                       `line 3: the JSON is damaged`,
		"{\"encrypted\":false,\"items\":[\n\n7]}":  `line 3: "items" is not a list`,
		"{\"AUTHENTIFIANT\":[],\n\n\"NOTE\":1}":    `line 3: "NOTE" is not a list`,
		"<KeePassFile>\n<Root>\n<HUSH></Root>\n\n": `line 3: the XML is damaged`,
		"<KeePassFile>\n<Root>\nHUSH & co\n\n":     `line 3: the XML is damaged`,
	} {
		_, err := Read([]byte(file), Options{})
		if err == nil || !strings.HasPrefix(err.Error(), want) || strings.Contains(err.Error(), "HUSH") {
			t.Errorf("%q: got %v, want %q", file, err, want)
		}
	}
}

func TestCircleOfFoldersIsRefused(t *testing.T) {
	const file = `{"folders":[{"uuid":"a","parent_uuid":"a"}],"items":[{"template_type":"","category":"","title":"","folders":["a"]}]}`
	if _, err := Read([]byte(file), Options{}); !errors.Is(err, errTooDeep) {
		t.Errorf("got %v", err)
	}
}
