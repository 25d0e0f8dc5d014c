package clipboard

import "testing"

func TestAnOldWaylandCopyGetsNoSecretForTheDisk(t *testing.T) {
	for _, c := range []struct {
		help              string
		inMemory, refused bool
	}{{"--paste-once", false, true}, {"--paste-once", true, false}, {"--sensitive", false, false}} {
		if _, err := privateWayland(Tool{}, c.help, c.inMemory); (err != nil) != c.refused {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
