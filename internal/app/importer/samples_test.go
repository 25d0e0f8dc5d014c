package importer

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"keystead.example/keystead"
)

// samplesDir holds other projects' exports, which their licences keep out of this
// repository. Its README lists, for each, the password, the count and exact values.
// That is why the test is off. Set it after a change to an importer, to try what other programs really
// write. The coverage gained was not measured. See journal/import-export.md.
var samplesDir = os.Getenv("KEYSTEAD_IMPORT_SAMPLES")

// ourNames maps the names that the README uses to fields, where they differ by more than case.
var ourNames = map[string]string{
	"login.password": "password", "login_password": "password", "note": "notes",
	"login.totp": "totp", "otp": "totp", "otpauth": "totp",
	"card.number": "number", "creditcardnumber": "number",
}

var (
	quoted    = "(`` .*? ``|`.*?`)"
	valueSpec = regexp.MustCompile("^" + quoted + ", (.*?): " + quoted + "$")
)

func unquote(s string) string {
	if inner, ok := strings.CutPrefix(s, "`` "); ok {
		s = strings.TrimSuffix(inner, " ``")
	} else {
		s = strings.Trim(s, "`")
	}
	return strings.NewReplacer(`\|`, "|", "⏎", "\n", "␍", "\r").Replace(s)
}

func TestSamples(t *testing.T) {
	if samplesDir == "" {
		t.Skip("KEYSTEAD_IMPORT_SAMPLES names no folder of samples")
	}
	readme, err := os.ReadFile(filepath.Join(samplesDir, "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	tested := 0
	for line := range strings.Lines(string(readme)) {
		if !strings.HasPrefix(line, "| `") {
			continue
		}
		tested++
		cells := strings.Split(line[2:], " | ")
		t.Run(unquote(cells[0]), func(t *testing.T) {
			t.Parallel()
			name := filepath.Join(samplesDir, unquote(cells[0]))
			data, err := os.ReadFile(name)
			if err != nil {
				t.Fatal(err)
			}
			o := password(unquote(cells[4]))
			o.KeyFile, _ = os.ReadFile(strings.TrimSuffix(name, ".kdbx") + ".key")
			got, err := Read(data, o)
			if err != nil || strconv.Itoa(len(got.Entries)) != cells[5] {
				t.Fatalf("got %d entries, %v; want %s", len(got.Entries), err, cells[5])
			}
			for spec := range strings.SplitSeq(cells[6], "<br>") {
				m := valueSpec.FindStringSubmatch(spec)
				if !slices.ContainsFunc(got.Entries, func(e keystead.Entry) bool { return holds(e, unquote(m[1]), m[2], unquote(m[3])) }) {
					t.Errorf("no entry has %s", spec)
				}
			}
			if cells[4] != "none" {
				if _, err := Read(data, password("wrong")); !errors.Is(err, ErrWrongPassword) {
					t.Errorf("with a wrong password: %v", err)
				}
			}
		})
	}
	if tested == 0 {
		t.Fatalf("the README lists no samples: %v", err)
	}
}

func holds(e keystead.Entry, title, name, value string) bool {
	folder, last := filepath.Split(e.Path)
	if last != title && e.Fields["title"] != title && e.Fields["url"] != title {
		return false
	}
	switch lower := strings.ToLower(name); {
	case lower == "title":
		return last == value
	case lower == "group", lower == "grouping":
		return folder == strings.ReplaceAll(strings.TrimPrefix(value, "Root/"), `\`, "/")+"/"
	case lower == "fields":
		return !slices.ContainsFunc(strings.Split(value, "\r\n"), func(line string) bool {
			name, value, _ := strings.Cut(line, ": ")
			return e.Fields[name] != value
		})
	case ourNames[lower] != "":
		return e.Fields[ourNames[lower]] == value
	default:
		return e.Fields[lower] == value || e.Fields[strings.TrimPrefix(name, "fields.")] == value
	}
}
