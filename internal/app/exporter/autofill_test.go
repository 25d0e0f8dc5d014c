package exporter_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
)

func TestAnAutofillCopyHasNothingThatARuleLimits(t *testing.T) {
	type set = map[string]string
	const plain, gone = "map[password:p url:a.example]", ""
	for _, c := range []struct {
		more  set
		want  string
		named bool
	}{
		{set{"notes": "n", "pin": "1", "url match": "domain", "totp": "no key!"}, plain, false},
		{set{"url pattern": "b"}, plain, true},
		{set{"url": "", "url pattern": "b", "username": "ann"}, gone, true},
		{set{"email": "ann@a.example"}, "map[password:p url:a.example username:ann@a.example]", false},
		{set{"fill rule": "on-request forms-only"}, gone, true},
		{set{"fill rule": "never"}, gone, true},
		{set{"fill rule": "http-auth-only"}, gone, true},
		{set{"fill rule": "unheard-of"}, gone, true},
		{set{"fill rule": "no-submit"}, "map[fill rule:no-submit password:p url:a.example]", false},
		{set{"expires": "2020-01-01T00:00:00Z"}, gone, true},
		{set{"expires": "2040-01-01T01:00:00+01:00"}, "map[expires:2040-01-01T00:00:00Z password:p url:a.example]", false},
		{set{"never fill on2": "forum.a.example"}, gone, true},
		{set{"never fill on pattern": "forum"}, gone, true},
		{set{"url match": "host"}, gone, true},
		{set{"url match": "unheard-of"}, gone, true},
		{set{"url": "https://a.example/shop/*"}, gone, true},
		{set{"url match": "never", "url2": "b.example"}, "map[password:p url:b.example]", true},
		{set{"url3": "c.example"}, "map[password:p url:a.example url2:c.example]", false},
		{set{"KeePassXC-Browser Settings": `{"Deny": ["forum.a.example"]}`}, gone, true},
		{set{"category": "card"}, plain, false},
		{set{"category": "card", "url": "", "username": "ann"}, gone, false},
		{set{"url": ""}, gone, false},
		{set{"url": "", "username": "ann"}, "map[password:p username:ann]", false},
	} {
		fields := set{"password": "p", "url": "a.example"}
		maps.Copy(fields, c.more)
		logins, losses := exporter.AutofillLogins([]keystead.Entry{{Path: "bank", Fields: fields}}, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
		got := gone
		if logins != nil {
			got = fmt.Sprint(logins[0].Fields)
		}
		if got != c.want || strings.Contains(fmt.Sprint(losses), `"bank"`) != c.named {
			t.Errorf("with %v the copy has %q, and says %q; want %q", c.more, got, losses, c.want)
		}
	}
}
