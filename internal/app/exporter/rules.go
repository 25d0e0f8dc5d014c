package exporter

import (
	"encoding/json"
	"maps"
	"slices"

	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/vault/site"
)

// KDBXRuleWords maps KeePassXC's switches, of an entry or a group, to the words of a record's rule.
var KDBXRuleWords = map[string]string{
	"BrowserHideEntry": site.Never, "BrowserSkipAutoSubmit": site.NoSubmit, "BrowserOnlyHttpAuth": site.HTTPAuthOnly, "BrowserNotHttpAuth": site.FormsOnly,
}

// KDBXRules spells a record's rules as KeePassXC's settings. A rule that those cannot hold takes the stricter reading.
func KDBXRules(fields map[string]string) (settings []kdbx.Pair) {
	rules := site.RulesOf(fields)
	for _, key := range slices.Sorted(maps.Keys(KDBXRuleWords)) {
		if word := KDBXRuleWords[key]; rules.Says(word) || word == site.Never && hiddenInKDBX(fields) || word == site.NoSubmit && rules.Says(site.OnRequest) {
			settings = append(settings, kdbx.Pair{Key: key, Value: "true"})
		}
	}
	var denied []string
	for _, address := range rules.Blocked() {
		if blocked, err := site.Parse(address); err == nil {
			denied = append(denied, blocked.Host())
		}
	}
	if denied != nil {
		text, _ := json.Marshal(map[string][]string{"Deny": denied}) // Strings cannot fail.
		settings = append(settings, kdbx.Pair{Key: site.KeePassXCSettings, Value: string(text)})
	}
	return settings
}

// hiddenInKDBX reports whether KeePassXC would otherwise fill a login in at a page that Keystead withholds it from.
func hiddenInKDBX(fields map[string]string) bool { return site.RulesOf(fields).NarrowsAddresses() }

// csvRules returns the fields that govern filling and have no column, or nil.
func csvRules(fields map[string]string) (rules map[string]string) {
	for name, value := range fields {
		if name != "url" && value != "" && site.Governs(name, value) {
			if rules == nil {
				rules = map[string]string{}
			}
			rules[name] = value
		}
	}
	return rules
}

// hasRules reports whether anything but its addresses says where a login is filled in.
func hasRules(fields map[string]string) bool {
	for name := range csvRules(fields) {
		if !site.IsField(name) {
			return true
		}
	}
	return false
}
