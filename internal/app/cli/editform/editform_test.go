package editform

import (
	"maps"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

func TestFormRoundTrip(t *testing.T) {
	text := rapid.OneOf(rapid.String(), rapid.StringOf(rapid.SampledFrom([]rune("a :|#\"\\\n\r\t\u00a0"))),
		rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) }))
	property.Check(t, func(t *rapid.T) {
		fields := rapid.MapOf(text, text).Draw(t, "fields")
		form := FormHelp + Format(fields)

		// What editors do to lines that nobody touched must change no value.
		var trimmed strings.Builder
		for line := range strings.Lines(form) {
			trimmed.WriteString(strings.TrimRight(line, " \n") + "\r\n")
		}
		for _, form := range []string{form, trimmed.String()} {
			if got, err := Parse(form); err != nil || !maps.Equal(got, fields) {
				t.Fatalf("%q parsed as %q, %v", form, got, err)
			}
		}
	})
}

func FuzzParseForm(f *testing.F) {
	f.Add("a: b\nnotes:\n| one\n|\n\"x:y\": \"\\t\"\n# c\n")
	f.Add("\"open: x\n| stray")
	f.Fuzz(func(t *testing.T, form string) {
		fields, err := Parse(form)
		if err != nil {
			return
		}
		if again, err := Parse(Format(fields)); err != nil || !maps.Equal(again, fields) {
			t.Fatalf("%q came back as %q, %v", fields, again, err)
		}
	})
}
