package site

import (
	"regexp"
	"testing"
)

// However a pattern quotes one address, no page of another domain matches it.
func FuzzAPatternKeepsToItsDomain(f *testing.F) {
	for _, page := range []string{"www.bank.com-login.net", "www.bank.community", "notbank.com", "x.test/www.bank.com", "a.www.bank.com"} {
		for way := range uint8(16) {
			f.Add(page, way)
		}
	}
	f.Fuzz(func(t *testing.T, address string, way uint8) {
		page, err := ParsePage(address)
		if err != nil {
			return
		}
		pattern := []string{"", "^https://", ".*", `^https://([^/]*\.)?`}[way%4] +
			[]string{regexp.QuoteMeta("bank.com"), "www.bank.com"}[way/4%2] + []string{"", ".*"}[way/8%2]
		if hosts := page.Hosts(); page.fitsPattern(pattern) && hosts[len(hosts)-1] != "bank.com" {
			t.Errorf("%s gives the login to %s", pattern, address)
		}
		spellsOut(address, page.host) // Any text is safe as a pattern.
	})
}

func TestAProvidersCustomersAreStrangers(t *testing.T) {
	for _, provider := range []string{"github.io", "ipv64.net", "dnshome.at", "exe.xyz"} {
		if r := RulesOf(fields{"url": provider}); !allows(t, r, provider) || allows(t, r, "stranger."+provider) {
			t.Errorf("a login for %s does not go to that host alone", provider)
		}
	}
}
