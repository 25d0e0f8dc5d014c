package importer

import (
	"bytes"
	"encoding/csv"
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

func TestResavedCSVReadsTheSame(t *testing.T) {
	const plain = "name,url,username,password,note\nCafé,https://a.example,ann,\" p,;\"\"w \",\"one\ntwo\"\n"
	want := describe(Read([]byte(plain), Options{}))
	if !bytes.Contains(want, []byte(`"password":" p,;\"w "`)) {
		t.Fatalf("the plain file reads as %s", want)
	}
	with := func(comma, end string) string {
		return strings.Join([]string{"name", "url", "username", "password", "note"}, comma) + end +
			strings.Join([]string{"Café", "https://a.example", "ann", `" p,;""w "`, "\"one\ntwo\""}, comma) + end
	}
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with("\t", "\r\n"))
	for name, text := range map[string]string{
		"byte order mark": "\ufeff" + plain,
		"semicolons":      with(";", "\r\n"),
		"sep line":        "sep=;\r\n" + with(";", "\r\n"),
		"Unicode text":    utf16,
		"old Mac":         with(",", "\r"),
		"padded":          ",,,,,,\n" + with(",", ",,\n") + ",,,,,,\n\n",
		"no final break":  strings.TrimSuffix(plain, "\n"),
		"header restyled": strings.Replace(plain, "name,url,username", "Name ,URL,User Name", 1),
		"columns moved":   "password,note,name,url,username\n\" p,;\"\"w \",\"one\ntwo\",Café,https://a.example,ann\n",
	} {
		if got := describe(Read([]byte(text), Options{})); !bytes.Equal(got, want) {
			t.Errorf("%s:\n%s", name, got)
		}
	}
	if got := mustRead(t, []byte(with(", ", "\n")), Options{}); got.Entries[0].Fields["password"] != ` p,;"w ` || len(got.Warnings) != 1 {
		t.Errorf("a space after each comma: %+v", got)
	}
}

func TestEveryValueIsExact(t *testing.T) {
	text := rapid.StringOfN(rapid.RuneFrom([]rune("ab \t,;|\"'\\\r\n=é🔑")), 1, 12, -1)
	property.Check(t, func(t *rapid.T) {
		want := map[string]string{"username": text.Draw(t, "user"), "password": text.Draw(t, "password"), "notes": text.Draw(t, "notes")}
		var file bytes.Buffer
		w := csv.NewWriter(&file)
		w.Comma = rapid.SampledFrom([]rune(",;\t")).Draw(t, "comma")
		if err := w.WriteAll([][]string{{"name", "url", "username", "password", "note"}, {"a", "", want["username"], want["password"], want["notes"]}}); err != nil {
			t.Fatal(err)
		}
		got, err := Read(file.Bytes(), Options{})
		if err != nil || len(got.Entries) != 1 || !maps.Equal(got.Entries[0].Fields, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestSplitURLs(t *testing.T) {
	for joined, want := range map[string]string{
		"https://a.example,https://b.example/x": "https://a.example https://b.example/x",
		"a.example/,b.example, androidapp://c":  "a.example/ b.example androidapp://c",
		"https://a.example/@1,2,3,https://b":    "https://a.example/@1,2,3 https://b",
		"https://a.example/?a,to=https://b":     "https://a.example/?a,to=https://b",
	} {
		addresses, _ := splitURLs(joined)
		if got := strings.Join(addresses, " "); got != want {
			t.Errorf("splitURLs(%q) = %q", joined, got)
		}
	}
}

// Whatever encoding/csv accepts, the scanner reads alike, carriage returns aside.
func FuzzScanner(f *testing.F) {
	f.Add("a,\"b\"\"\n\",\n\nc,")
	f.Fuzz(func(t *testing.T, text string) {
		var got [][]string
		var err error
		for s := (scanner{text: text, comma: ','}); s.more() && err == nil; {
			var cells []string
			cells, _, err = s.next()
			got = append(got, cells)
		}
		r := csv.NewReader(strings.NewReader(text))
		r.FieldsPerRecord = -1
		want, refused := r.ReadAll()
		if refused != nil || strings.Contains(text, "\r") || len(text) >= maxColumns {
			return
		}
		if err != nil || !slices.EqualFunc(slices.DeleteFunc(got, blank), slices.DeleteFunc(want, blank), slices.Equal) {
			t.Errorf("got %q, %v; want %q", got, err, want)
		}
	})
}
