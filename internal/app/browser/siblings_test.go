package browser

import (
	"maps"
	"testing"

	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/ops"
)

func TestASiblingsLoginIsMarkedAndNeedsAClick(t *testing.T) {
	x := newRig(t).approved()
	x.put("shop", set{"url": "https://www.shop.example/in", "username": "ada", "password": "old"})
	var got []entry
	// The extension can fill in, unasked, the UUID that was last chosen in the tab.
	uuids := map[string]bool{x.logins("https://www.shop.example")[0].UUID: true}
	for _, page := range []string{"https://shop.example", "https://login.shop.example/in"} {
		got = x.logins(page)
		if len(got) != 2 || got[0].Name != ofSiblings || got[0].Login+got[0].Password != "" ||
			got[1].Name != "[for www.shop.example] shop" || got[1].Password != "old" || got[1].SkipAutoSubmit != "true" {
			t.Fatalf("%s got %+v", page, got)
		}
		if uuids[got[1].UUID] {
			t.Errorf("a click at another host would count at %s", page)
		}
		uuids[got[1].UUID] = true
	}
	x.want(x.ask("get-logins", fields{"url": "https://shop.example", "httpAuth": "true", "keys": []fields{{"key": x.key}}}), errNoLogins.code)

	// The sibling cannot change it, and with a login of its own is filled in at one click.
	x.want(x.save(got[1].UUID, "https://login.shop.example", "ada", "new"), 0)
	if got := x.logins("https://login.shop.example"); len(got) != 1 || got[0].Password != "new" || do(x.rig, ops.Get, "shop").Fields["password"] != "old" {
		t.Errorf("after an update it got %+v", got)
	}
}

func TestWhatIsNoSibling(t *testing.T) {
	x := newRig(t).approved()
	for page, saved := range map[string]set{
		"https://bob.github.io":       {"url": "https://ann.github.io"},
		"https://github.io":           {"url": "https://ann.github.io"},
		"https://amazonaws.com":       {"url": "https://ann.s3.amazonaws.com"},
		"https://a.example":           {"url": "https://www.nota.example"},
		"http://b.example":            {"url": "https://www.b.example"},
		"https://c.example:8443":      {"url": "https://www.c.example"},
		"https://0.0.1":               {"url": "https://10.0.0.1"},
		"androidapp://bank":           {"url": "androidapp://com.bank"},
		"https://d.example":           {"url": "https://www.d.example", "url match": "host"},
		"https://e.example":           {"url": "https://www.e.example", "fill rule": "never"},
		"https://f.example":           {"url": "https://www.f.example", "never fill on": "f.example"},
		"https://g.example/in/1":      {"url": "https://www.g.example/in/*"},
		"https://h.example":           {"url": "https://www.h.example", "url2": "h.example", "url2 match": "never"},
		"https://i.example":           {"url": "https://www.i.example", "expires": "2001-01-01T00:00:00Z"},
		"https://j.example":           {"url": "https://www.j.example", "fill rule": "http-auth-only"},
		"https://k.example/elsewhere": {"url": "https://www.k.example:8443", "url pattern": `^https://www\.k\.example/`},
	} {
		maps.Copy(saved, set{"password": "p"})
		x.put(autofill.PathPart(page), saved)
		if got := x.lookUp(page); got.ErrorCode != errNoLogins.code {
			t.Errorf("%s got %+v, saved as %v", page, got.Entries, saved)
		}
	}
}
