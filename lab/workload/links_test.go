package workload

import (
	"maps"
	"strings"
	"testing"
)

func TestEachClassOfLinkGetsItsShare(t *testing.T) {
	p := plan(t, `, "links": [{"name": "far", "fraction": 0.1, "round_trip": "600ms"}, {"name": "slow", "fraction": 0.3, "kbit": 64}]`)
	got := map[string]int{}
	for _, d := range p.Devices {
		if d.Link != nil {
			got[d.Link.Name]++
		}
	}
	if want := map[string]int{"far": 50, "slow": 150}; !maps.Equal(got, want) {
		t.Errorf("got %v of %d devices, want %v", got, len(p.Devices), want)
	}
}

func TestBadLinksAreRefused(t *testing.T) {
	for links, want := range map[string]string{
		`{"fraction": 0.6}, {"fraction": 0.6}`: "more than 1",
		`{"fraction": -1}`:                     "links[0]: fraction",
		`{"round_trip": "-1s"}`:                "links[0]: round_trip",
		`{}, {"up_kbit": -1}`:                  "links[1]: a rate",
	} {
		_, err := Parse([]byte("{" + minimal + `, "links": [` + links + "]}"))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", links, err, want)
		}
	}
}
