package names

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

// The quick test of letters must rule out nothing that Near would give.
func TestTwinsAreTheNearPathsOutsideASeries(t *testing.T) {
	noDigits := strings.NewReplacer("1", "", "2", "")
	property.Check(t, func(t *rapid.T) {
		path := rapid.StringMatching(`[a-hA-Cé12/]{1,12}`).Draw(t, "path")
		var paths []string
		for range 5 {
			other := []rune(path)
			for range rapid.IntRange(0, 3).Draw(t, "slips") {
				other[rapid.IntRange(0, len(other)-1).Draw(t, "at")] = rapid.SampledFrom([]rune("awxyZé12/")).Draw(t, "letter")
			}
			paths = append(paths, rapid.SampledFrom([]string{"", "stuvw/"}).Draw(t, "folder")+string(other))
		}
		want := Near(path, slices.DeleteFunc(slices.Clone(paths), func(p string) bool { return noDigits.Replace(p) == noDigits.Replace(path) }))
		if got := Twins(path, slices.Values(paths)); !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	})
}
