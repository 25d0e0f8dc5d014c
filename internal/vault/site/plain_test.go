package site

import (
	"strings"
	"testing"
)

func FuzzAPlainHostNeedsNoMapping(f *testing.F) {
	for _, host := range []string{"a.example", "-a-.1", "xn--a.example", "a..b", ".a", "a.", "", "0x7f.1", strings.Repeat("a", maxHost), strings.Repeat("a", maxHost+1)} {
		f.Add(host)
	}
	f.Fuzz(func(t *testing.T, host string) {
		if isPlainHost(host) && (mapHost(host) != host || !hostAndPort().MatchString(host)) {
			t.Errorf("%q maps to %q", host, mapHost(host))
		}
	})
}
