package settings

import (
	"regexp"
	"testing"

	"keystead.example/keystead/internal/app/cli/prose"
)

var goTerms = regexp.MustCompile(`Go |unmarshal|strconv|time: |cli\.|map\[`)

func TestSettingsErrorsGiveTheLine(t *testing.T) {
	const start = "{\n\"version\": 1,\n\"settings\": {\n"
	for text, want := range map[string]string{
		start + `"no-discovery": true` + "\n}}":    `^line 4: .*in quotes`,
		start + `"no-discovery": "yes"` + "\n}}":   `^line 4: no-discovery must be true or false`,
		start + `"auto-lock": "5"` + "\n}}":        `^line 4: auto-lock must be a length of time`,
		start + `"no-discovry": "true"` + "\n}}":   `^line 4: unknown setting`,
		start + `"no-discovery": "true",` + "\n}}": `^line 5: invalid character`,
		"{\n\"version\": 2}":                       `^line 2: version 2 needs a newer`,
		"[]":                                       `^line 1: expected`,
		"":                                         `^line 1: unexpected end`,
	} {
		_, err := parseSettingsFile([]byte(text))
		if err == nil || !regexp.MustCompile(want).MatchString(err.Error()) || goTerms.MatchString(err.Error()) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzSettingsFile(f *testing.F) {
	f.Add([]byte("\ufeff" + `{"version": 1, "settings": {"peer": "a:1,b:2", "auto-lock": "1h"}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if saved, err := parseSettingsFile(prose.AsUTF8(data)); err == nil && new(Settings).Fill(saved) != nil {
			t.Fatalf("%q is read, but cannot be used", data)
		}
	})
}
