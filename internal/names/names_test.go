package names

import (
	"slices"
	"testing"
)

const composed, decomposed = "caf\u00e9", "cafe\u0301"

func TestFindPrefersTheExactSpelling(t *testing.T) {
	for _, c := range []struct {
		typed, want string
		stored      []string
	}{
		{composed, decomposed, []string{"cafe", decomposed}},
		{composed, composed, []string{decomposed, composed}},
		{decomposed, decomposed, []string{composed, decomposed}},
		{composed, "", []string{"cafe", "Caf\u00e9"}},
	} {
		if got, found := Find(c.typed, slices.Values(c.stored)); got != c.want || found != (c.want != "") {
			t.Errorf("Find(%+q, %+q) = %+q, %v", c.typed, c.stored, got, found)
		}
	}
}

func TestFold(t *testing.T) {
	for text, want := range map[string]string{
		composed: "cafe", decomposed: "cafe", "ŁÓDŹ": "lodz", "Straße": "strasse", "İzmir": "izmir", "ＡＢ": "ab", "Bank": "bank",
	} {
		if got := Fold(text); got != want {
			t.Errorf("Fold(%q) = %q, want %q", text, got, want)
		}
	}
}

func TestNear(t *testing.T) {
	paths := []string{"a", "bank/" + composed, "github", "gitlab", "work/github", "work/mail"}
	for typed, want := range map[string][]string{
		"GitHub": {"github", "work/github"}, "gihtub": {"github", "work/github"}, "cafe": {"bank/" + composed},
		"wrk/mial": {"work/mail"}, "b": nil, "something else": nil, "": nil,
	} {
		if got := Near(typed, paths); !slices.Equal(got, want) {
			t.Errorf("Near(%q) = %q, want %q", typed, got, want)
		}
	}
}
