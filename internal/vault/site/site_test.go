package site

import (
	"net/url"
	"strings"
	"testing"

	"github.com/weppos/publicsuffix-go/net/publicsuffix"
)

var pairs = []struct {
	saved, page string
	gets        bool
}{
	{"https://firstbank.example/", "https://firstbank.example/login?a=%zz", true},
	{"https://firstbank.example/", "www.firstbank.example", true},
	{"https://firstbank.example/", "bank.example", false},
	{"https://bank.example/", "firstbank.example", false},
	{"https://bank.example/", "https://bank.example.evil.test", false},
	{"https://bank.example/", "https://bank.example@evil.test", false},
	{"https://bank.example/", `https://evil.test\@bank.example`, false},
	{"https://bank.example/", "https://evil.test/https://bank.example", false},
	{"https://bank.example/", "evil.test/?https://bank.example", false},
	{"https://bank.example/", "https://evil.test#@bank.example", false},
	{"https://www.bank.example", "https://bank.example", false},
	{"https://mail.bank.example", "https://blog.bank.example", false},
	{" HTTPS://ann:p@ss@Bank.Example./ ", "https://bank.example", true},

	{"bank.example", "https://bank.example", true},
	{"bank.example", "http://bank.example", false},
	{"https://bank.example", "http://bank.example:443", false},
	{"http://bank.example", "https://bank.example", true},
	{"http://bank.example:80", "http://bank.example", true},
	{"https://bank.example:443", "https://bank.example", true},
	{"https://bank.example:8443", "https://bank.example", false},
	{"https://bank.example", "https://bank.example:8443", false},
	{"nas:5001", "https://nas:5001", true},

	{"https://bücher.test", "https://xn--bcher-kva.test", true},
	{"https://xn--bcher-kva.test", "https://shop.BU\u0308CHER.test", true},
	{"https://bücher.test", "https://bucher.test", false},
	{"https://apple.com", "https://\u0430pple.com", false},
	{"https://straße.test", "https://strasse.test", false},
	{"https://οδος.test", "https://οδοσ.test", false},
	{"https://r3---a_b.video.test", "https://r3---a_b.video.test", true},

	{"co.uk", "https://bank.co.uk", false},
	{"bank.co.uk", "https://a.b.bank.co.uk", true},
	{"github.io", "https://evil.github.io", false},
	{"github.io", "https://github.io", true},
	{"ann.github.io", "https://evil.github.io", false},
	{"amazonaws.com", "https://evil.s3.amazonaws.com", false},
	{"nas", "https://evil.nas", false},

	{"http://192.168.1.1", "http://192.168.1.1/admin", true},
	{"http://1.1", "http://192.168.1.1", false},
	{"https://[0:0::1]:8443", "https://[::1]:8443", true},
	{"https://[::1]", "https://[::2]", false},

	{"ftp://ann:secret@files.example", "ftp://ann@files.example", true},
	{"ftp://files.example", "https://files.example", false},
	{"androidapp://com.bank", "androidapp://com.bank", true},
	{"androidapp://com.bank", "androidapp://evil.com.bank", false},
	{"android://hash@com.bank/", "android://other@com.bank/", false},
}

func TestWhichSiteGetsALogin(t *testing.T) {
	for _, c := range pairs {
		saved, err1 := Parse(c.saved)
		page, err2 := Parse(c.page)
		if err1 != nil || err2 != nil {
			t.Errorf("%q, %q: %v, %v", c.saved, c.page, err1, err2)
		} else if page.Gets(saved) != c.gets {
			t.Errorf("%q gets the login of %q: %t", c.page, c.saved, !c.gets)
		}
	}
}

func TestWhatIsNoSite(t *testing.T) {
	for _, address := range []string{
		"", "https://", "/login", ".", "a..b", ".bank.example", "my bank", "ann@bank.example", "mailto:ann@bank.example", "about:blank", "file:///etc",
		"https://a:0", "https://a:65536", "https://a:", "https://*.bank.example", "https://bank%2eexample", "https://[1.2.3.4]", "https://[::1",
		"https://a\x00b", "https://\xff", "https://bank.example\u2100", "https://evil.test\uff0fbank.example", strings.Repeat("a.", 130) + "com",
	} {
		if s, err := Parse(address); err == nil {
			t.Errorf("%q is read as %+v", address, s)
		}
	}
}

func FuzzGets(f *testing.F) {
	for _, c := range pairs {
		f.Add(c.saved, c.page)
	}
	f.Fuzz(func(t *testing.T, savedText, pageText string) {
		saved, err1 := Parse(savedText)
		page, err2 := Parse(pageText)
		if err1 != nil || err2 != nil {
			return
		}
		if again, err := Parse(page.host); err != nil || again.host != page.host || !page.Gets(page) {
			t.Fatalf("%q is read as %q, and that as %q, %v", pageText, page.host, again.host, err)
		}
		if again, err := Parse(page.String()); err != nil || again != page {
			t.Fatalf("%q is written as %q, which is read as %+v, %v", pageText, page, again, err)
		}
		// Where net/url reads a plain host too, it is the same.
		if u, err := url.Parse(strings.TrimSpace(pageText)); err == nil && u.Scheme != "" && u.Host != "" && !strings.ContainsFunc(u.Host, func(r rune) bool { return r > '~' || r == '[' }) {
			if want := strings.TrimSuffix(strings.ToLower(u.Hostname()), "."); want != page.host && !strings.Contains(want, "xn--") {
				t.Fatalf("the host of %q is %q, not %q", pageText, want, page.host)
			}
		}
		if !page.Gets(saved) {
			return
		}
		if saved.scheme == "https" && page.scheme != "https" || saved.port != page.port {
			t.Fatalf("%q gets the login of %q", pageText, savedText)
		}
		suffix, _ := publicsuffix.PublicSuffix(page.host)
		if page.host != saved.host && (!strings.HasSuffix(page.host, "."+saved.host) || len(saved.host) <= len(suffix)) {
			t.Fatalf("%q gets the login of %q", pageText, savedText)
		}
	})
}

func FuzzMask(f *testing.F) {
	f.Add("p@ss/w:o#rd", "/a?b=c@d")
	f.Fuzz(func(t *testing.T, password, path string) {
		const marker = "\x00SECRET\x00"
		if strings.Contains(password, "\n") || strings.Contains(path, "SECRET") {
			return
		}
		if got := Mask("ftp://ann:"+marker+password+marker+"@host/"+path, "*"); strings.Contains(got, marker) {
			t.Fatalf("shown as %q", got)
		}
	})
}

// A host that Of takes is all of an address's authority, so a path after it is read as one.
func FuzzOf(f *testing.F) {
	for _, host := range []string{"a.test:443", "[::1]:8", "a.test/.b.test", "a.test?", `a.test\@b.test`, "b.test@a.test"} {
		f.Add("https", host, "x/100%?y")
	}
	f.Fuzz(func(t *testing.T, scheme, host, path string) {
		address := scheme + "://" + host + "/" + url.PathEscape(path) + "?q=/#/"
		gotPath := Path(address)
		if s, err := Of(scheme, host); err == nil {
			if got, err := Parse(address); err != nil || got != s || gotPath != "/"+path {
				t.Fatalf("%q is read as %v and %q, %v", address, got, gotPath, err)
			}
		}
	})
}
