package importer

import (
	"cmp"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/vault/site"
)

// The settings of entries and groups that have no word of ours, and keys of our own for a group's two switches.
const (
	omitWWW       = "BrowserOmitWww"
	restrictKey   = "BrowserRestrictKey"
	strongboxHide = "KPEX_DoNotSuggestForAutoFill"
	searching     = "<EnableSearching>"
	autoType      = "<EnableAutoType>"
)

// inherited has the settings that groups pass down. The nearest group that has one decides.
type inherited map[string]string

func (above inherited) under(g *kdbx.Group, isBin bool) inherited {
	if isBin { // Its switches are off, which says nothing of an entry that the owner takes out again.
		return above
	}
	own := inherited{}
	maps.Copy(own, above)
	for _, data := range g.CustomData {
		if isFillSetting(data.Key) {
			own[data.Key] = data.Value
		}
	}
	for key, value := range map[string]kdbx.Bool{searching: g.EnableSearching, autoType: g.EnableAutoType} {
		if value.True() || value.False() {
			own[key] = string(value)
		}
	}
	return own
}

func isFillSetting(key string) bool {
	return exporter.KDBXRuleWords[key] != "" || key == omitWWW || key == restrictKey || key == strongboxHide || site.IsPlugIn(key)
}

// furtherURL matches the names under which KeePassDX (URL_1), Strongbox (URL-2) and KeePassium (URL 2) keep further addresses.
var furtherURL = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^URL[ _-]?\d+$`) })

// androidApp matches those of Keepass2Android (AndroidApp1) and KeePassDX (AndroidApp, AndroidApp_1).
var androidApp = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^AndroidApp(_?\d+)?$`) })

// keepassAddresses adds an entry's further addresses, in the order of their numbers.
func (it *item) keepassAddresses(urls []kdbx.Pair) {
	slices.SortStableFunc(urls, func(a, b kdbx.Pair) int {
		ours := func(p kdbx.Pair) int { return strings.Index(p.Key, exporter.KDBXExtraURL) }
		return cmp.Or(ours(b)-ours(a), len(a.Key)-len(b.Key), strings.Compare(a.Key, b.Key))
	})
	for _, s := range urls {
		address := s.Value
		_, notSite := site.Parse(address)
		switch {
		case address == "":
		case it.ours:
			it.store(exporter.KDBXAddressField(s.Key), address)
		case len(address) > 2 && address[0] == '"' && address[len(address)-1] == '"':
			it.address(address[1:len(address)-1], site.MatchExact)
		case strings.Contains(address, "*") && (notSite != nil || !site.HasWildcard(address)):
			it.rule(site.FieldPattern, globPattern(address, func(part string, inHost bool) string {
				return site.Wildcards(part, map[bool]string{true: "[^/:]*", false: ".*"}[inHost])
			}))
		default:
			it.store("url", address) // A wildcard in its path means the same here.
		}
	}
}

// rules reads what an entry and its groups say of filling it in.
func (t keepassTree) rules(it *item, e *kdbx.Entry, groups inherited) {
	// An export spells a record's rules twice. What KeePassXC has changed since is in the second spelling.
	written := exporter.KDBXRules(it.Fields)
	settings := slices.DeleteFunc(slices.Clone(e.CustomData), func(p kdbx.Pair) bool { return slices.Contains(written, p) })
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		settings = append(settings, kdbx.Pair{Key: key, Value: groups[key]})
	}
	if !t.ours {
		signed := map[string]bool{}
		for _, s := range e.Strings {
			if number, is := strings.CutPrefix(s.Key, "AndroidApp Signature"); is {
				signed["AndroidApp"+number] = s.Value != ""
			}
		}
		for _, s := range e.Strings {
			if site.IsPlugIn(s.Key) {
				settings = append(settings, s)
			} else if androidApp().MatchString(s.Key) {
				it.app(s.Value, signed[s.Key])
			}
		}
	}
	if rest, ok := withoutWWW(it.Fields["url"]); ok && kdbx.Bool(groups[omitWWW]).True() {
		it.furtherAddress(rest, "")
	}
	for _, s := range settings {
		switch on := kdbx.Bool(s.Value).True(); {
		case site.IsPlugIn(s.Key):
			it.plugIn(site.ReadPlugIn(s.Value))
		case on && exporter.KDBXRuleWords[s.Key] != "":
			it.ruleWord(exporter.KDBXRuleWords[s.Key])
		case on && s.Key == strongboxHide:
			it.ruleWord(site.Never)
		case s.Key == restrictKey && s.Value != "":
			it.neverBecause("its group is only for one of KeePassXC's browsers")
		case s.Key == searching && !on:
			it.neverBecause("its group is hidden from searches, which keeps phones' apps from filling it in")
		}
	}
	// Elsewhere that switch is only about keystrokes.
	if strings.HasPrefix(t.db.Generator, "KeePassium") && (e.AutoType.Enabled.False() || kdbx.Bool(groups[autoType]).False()) {
		it.neverBecause("auto-type is off for it, which can keep KeePassium from filling it in")
	}
	if len(t.keeMatches) > 0 {
		it.narrow(func(domain string) string { return t.keeMatches[domain] })
	}
}

// keeMatches returns the ways to match that Kee's settings for the whole database give to some domains.
func keeMatches(db *kdbx.Database) map[string]string {
	matches := map[string]string{}
	for _, data := range db.CustomData {
		var config struct{ MatchedURLAccuracyOverrides map[string]string }
		if data.Key == "KeePassRPC.Config" && json.Unmarshal([]byte(data.Value), &config) == nil {
			for domain, way := range config.MatchedURLAccuracyOverrides {
				matches[strings.ToLower(domain)] = map[string]string{"Hostname": site.MatchHost, "Exact": site.MatchExact}[way]
			}
		}
	}
	return matches
}

func withoutWWW(address string) (string, bool) {
	s, err := site.Parse(address)
	return strings.Replace(s.String(), "://www.", "://", 1), err == nil && strings.HasPrefix(s.Host(), "www.")
}

func (it *item) plugIn(p site.PlugIn) {
	for _, address := range p.Addresses {
		it.furtherAddress(address, "")
	}
	for name, values := range map[string][]string{site.FieldPattern: p.Patterns, site.FieldBlocked: p.Blocked, site.FieldBlockedPattern: p.BlockedPatterns} {
		for _, value := range values {
			it.rule(name, value)
		}
	}
	for _, word := range p.Words {
		it.ruleWord(word)
	}
	if p.Unclear {
		it.neverBecause("Keystead does not understand a browser plug-in's settings for it")
	}
	it.narrow(func(string) string { return p.Match })
}

// narrow gives each of the item's addresses the way to match of its domain, unless it has a stricter one.
func (it *item) narrow(matchFor func(domain string) string) {
	if !it.afford(fieldCost * len(it.Fields)) {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(it.Fields)) {
		if !site.IsField(name) {
			continue
		}
		saved, err := site.Parse(it.Fields[name])
		if err != nil {
			continue
		}
		hosts := saved.Hosts()
		match := matchFor(hosts[len(hosts)-1])
		if match == "" {
			continue
		}
		if had, ok := it.Fields[name+site.MatchSuffix]; !ok {
			it.store(name+site.MatchSuffix, match)
		} else if had == site.MatchDomain || had == site.MatchHost {
			it.Fields[name+site.MatchSuffix] = match
		}
	}
}
