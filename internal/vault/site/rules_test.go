package site

import (
	"strings"
	"testing"
	"time"
)

type fields = map[string]string

func allows(t *testing.T, r Rules, address string) bool {
	t.Helper()
	address, httpAuth := strings.CutPrefix(address, "auth ")
	page, err := ParsePage(address)
	if err != nil {
		t.Fatal(address, err)
	}
	page.HTTPAuth, page.Now = httpAuth, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	_, ok := r.Allow(page)
	return ok
}

func TestRules(t *testing.T) {
	for _, c := range []struct {
		fields  fields
		yes, no string // addresses, with commas between
	}{
		{fields{"url": "a.test/x"}, "a.test,www.a.test/y,auth a.test", "b.test,http://a.test"},
		{fields{"url": "a.test", "url match": "host"}, "a.test/y", "www.a.test,a.test:8443"},
		{fields{"url": "a.test/in", "url match": "prefix"}, "a.test/in,A.test:443/inside?x", "a.test,a.test/In,www.a.test/in,a.test/in/../x,a.test/in/%2e%2e/x"},
		{fields{"url": "https://a.test", "url match": "prefix"}, "a.test,a.test/x", "a.test.evil.test,a.test:1"},
		{fields{"url": "a.test/in?x", "url match": " Exact"}, "a.test/in?x", "a.test/in,a.test/in?x#y,a.test/in?xy"},
		{fields{"url": "a.test", "url match": "never", "url2": "b.test"}, "b.test", "a.test"},
		{fields{"url": "a.test", "url match": "later"}, "", "a.test"},
		{fields{"url": "a.test/in/*"}, "a.test/in/x/y", "a.test/x,www.a.test/in/x,a.test/in/../x"},
		{fields{"url": "a.test/in/*", "url match": "domain"}, "www.a.test", ""},
		{fields{"url pattern": `bank\.test`}, "bank.test,www.BANK.test/x", "bank.test.evil.test,evil.test/?bank.test,http://bank.test,https://bank.test@evil.test"},
		{fields{"url pattern2": `^https?://10\.0\.0\.\d+/`}, "http://10.0.0.7", "10.0.1.7"},
		{fields{"url pattern": `^https://www\.bank\.com`}, "www.bank.com/in", "www.bank.com-login.net,www.bank.community,www.bank.com.ru,www.bank.com.net"},
		{fields{"url pattern": `bank\.test/`}, "bank.test,a.bank.test", "notbank.test,my-bank.test"},
		{fields{"url pattern": `^https://www.bank.com.au`}, "www.bank.com.au", "wwwxbank.com.au,www.bank.com/au,www.bank/com.au"},
		{fields{"url pattern": `\b(bank|shop)\.(de|dk|com?(\.uk)?)\b.*`}, "bank.de,shop.dk,www.bank.co.uk,bank.co,shop.com", "bank.de.test,my-bank.com,bank.co.nz"},
		{fields{"url pattern": `^https://([a-z]+\.)*bank\.test(:\d+)?/`}, "bank.test,a.b.bank.test:8443", "abank.test"},
		{fields{"url pattern": `^https://bank[a-z0-9]*\.test/`}, "", "bank7.test,bankrupt.test"},
		{fields{"url pattern": `shop\.(ca|cd|cf|cg|ch|ci|cl|cm|cz)/`}, "shop.ca,shop.cz", "shop.cn"},
		{fields{"url pattern": `^https://bank\.[^/]*/`}, "", "bank.test"},
		{fields{"url pattern": `^https://.*\.github\.io/`}, "", "ann.github.io"},
		{fields{"url pattern": `^https://192\.168\.1\.1`}, "192.168.1.1", "192.168.1.100,192.168.1.1.test"},
		{fields{"url pattern": `^https://203\.0\.113\.(1|2\d)`}, "203.0.113.1", "203.0.113.17,203.0.113.25"},
		{fields{"url pattern": `.*`}, "", "a.test"},
		{fields{"url pattern": `^https://(?!x)a\.test`}, "", "a.test"},
		{fields{"url": "a.test", "never fill on2": "http://ads.a.test"}, "a.test,x.ads.a.test", "ads.a.test/x"},
		{fields{"url": "a.test", "never fill on": "a.test/forum/"}, "a.test,a.test/forums", "a.test/forum,a.test//Forum/x?y,a.test/x/../forum"},
		{fields{"url": "a.test", "never fill on": "a.test/x", "never fill on2": "a.test/y.git"}, "a.test/xy.git", "a.test/x.git,a.test/y"},
		{fields{"url": "a.test", "never fill on pattern": "/x$"}, "a.test/xy.git", "a.test/x.git"},
		{fields{"url": "a.test", "never fill on": "not one"}, "", "a.test"},
		{fields{"url": "a.test", "never fill on pattern": `/~`}, "a.test", "a.test/~ann"},
		{fields{"url": "a.test", "never fill on pattern": `(`}, "", "a.test"},
		{fields{"url": "a.test", "fill rule": "no-submit, never"}, "", "a.test,auth a.test"},
		{fields{"url": "a.test", "fill rule": "later"}, "", "a.test"},
		{fields{"url": "a.test", "fill rule": "http-auth-only"}, "auth a.test", "a.test"},
		{fields{"url": "a.test", "fill rule": "forms-only on-request"}, "a.test", "auth a.test"},
		{fields{"url": "a.test", "expires": "2029-12-31T23:59:59Z"}, "", "a.test"},
		{fields{"url": "a.test", "expires": "2030-01-01T00:00:01Z"}, "a.test", ""},
		{fields{"url": "a.test", "expires": "03/21"}, "a.test", ""},
		// As 0.7.0 imported them.
		{fields{"url": "a.test", "fill on pattern": "b.test"}, "a.test", "b.test"},
		{fields{"url": "a.test", "KPRPC JSON": `{"version":1,"hide":true}`}, "", "a.test"},
		{fields{"url": "a.test", "KPRPC JSON": `{"blockDomainOnlyMatch":true,"altURLs":["b.test"]}`}, "a.test", "www.a.test,b.test"},
		{fields{"url": "a.test", "KeePassHttp Settings": `{"Allow":["a.test"],"Deny":["x.a.test"]}`}, "a.test", "x.a.test"},
	} {
		for list, want := range map[string]bool{c.yes: true, c.no: false} {
			for address := range strings.FieldsFuncSeq(list, func(r rune) bool { return r == ',' }) {
				if allows(t, RulesOf(c.fields), address) != want {
					t.Errorf("%q at %s: want %v", c.fields, address, want)
				}
			}
		}
	}
}

func TestEverySideOfAConflictMustAgree(t *testing.T) {
	for _, r := range []Rules{
		{"url": {"a.test"}, "url match": {"domain", "host"}},
		{"url": {"a.test"}, FieldRule: {"", Never}},
	} {
		if allows(t, r, "www.a.test") {
			t.Errorf("%q allows the page", r)
		}
	}
}

// Apart from a pattern for further pages, no rule lets a login go where its address alone would not.
func FuzzRulesOnlyNarrow(f *testing.F) {
	f.Add("a.test/in*", "url match", "prefix", "https://a.test/in")
	f.Add("a.test", "KPRPC JSON", `{"regExBlockedURLs":["x"],"matcherConfigs":[{"matcherType":"Url"}]}`, `www.a.test\x`)
	f.Add("a.test", FieldPattern, `a\.test`, "android://x@a.test?#")
	f.Add("a.test", FieldBlocked, "a.test?/", "[::1]:1#/")
	f.Fuzz(func(t *testing.T, address, name, value, asking string) {
		page, err := ParsePage(asking)
		if err != nil {
			return
		}
		saved, _ := Parse(address)
		if _, ok := RulesOf(fields{name: value, "url": address}).Allow(page); ok && !page.Gets(saved) && !IsPattern(name) && !IsField(name) {
			t.Error("a rule has widened the address")
		}
	})
}
