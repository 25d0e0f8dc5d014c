package serverlist

import (
	"bytes"
	"os"
	"testing"
)

// The files were signed by earlier releases, and the order is that which 0.7.0 gives.
func TestListsOfEarlierReleasesAreReadWrittenAndRankedAsThen(t *testing.T) {
	for _, name := range []string{"version-1.json", "version-2.json"} {
		data, err := os.ReadFile("testdata/earlier/" + name)
		if err != nil {
			t.Fatal(err)
		}
		l := mustParse(t, data)
		if !l.Signed() || !bytes.Equal(l.Marshal(), data) {
			t.Errorf("%s is written otherwise", name)
		}
		for _, l.Version = range []int{0, Version} {
			l.Publisher = [32]byte{}
			order := ""
			for _, role := range roles {
				for _, s := range mustParse(t, l.Marshal()).Rank([32]byte{1}, role, 7) {
					order += string(s.Addr[len(role.String())])
				}
				order += " "
			}
			if order != "3216547 7326451 " {
				t.Errorf("%s, as version %d, ranks %s", name, l.Version, order)
			}
		}
	}
}
