package browser

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/vault/site"
)

// maxEntryBytes is the JSON that still fits in a message once it is sealed and in base64.
const maxEntryBytes = maxMessage*3/4 - 4096

// entry is an offer as the extension takes it.
type entry struct {
	UUID           string              `json:"uuid"`
	Name           string              `json:"name"`
	Login          string              `json:"login"`
	Password       string              `json:"password"`
	TOTP           string              `json:"totp,omitempty"`
	StringFields   []map[string]string `json:"stringFields"`
	SkipAutoSubmit string              `json:"skipAutoSubmit,omitempty"`
}

// entryOf fails for a value that is not text, which JSON would change.
func entryOf(o autofill.Offer, now time.Time) (e entry, ok bool) {
	e = entry{UUID: o.UUID, Name: o.Record.Path, Login: o.Login(), Password: o.Fields["password"], TOTP: o.Code(now), StringFields: []map[string]string{}}
	if rules := site.RulesOf(o.Record.Fields); rules.Says(site.NoSubmit) || rules.Says(site.OnRequest) {
		e.SkipAutoSubmit = "true"
	}
	if o.Doubt != "" { // first, since the extension cuts a long name short
		e.Name, e.SkipAutoSubmit = "["+strings.TrimSuffix(o.Doubt+": "+o.Side, ": ")+"] "+e.Name, "true"
	}
	for _, name := range slices.Sorted(maps.Keys(o.Fields)) {
		if strings.HasPrefix(name, autofill.ExtraField) {
			e.StringFields = append(e.StringFields, map[string]string{name: o.Fields[name]})
		}
	}
	return e, o.IsText()
}

// entriesOf lists the offers that have something to fill in. The extension fills a lone entry, and in some settings
// the first, without showing its name. So if anything is amiss, or a login is only filled in on request, the list begins with a notice that fills in nothing.
func entriesOf(offers []autofill.Offer, now time.Time) []entry {
	var entries []entry
	notice, room, onRequest := "", maxEntryBytes, false
	for _, o := range offers {
		e, ok := entryOf(o, now)
		if ok && o.Doubt == "" && e.Login+e.Password+e.TOTP == "" && len(e.StringFields) == 0 {
			continue
		}
		encoded, _ := json.Marshal(e) // Strings cannot fail.
		if !ok || len(encoded) >= room {
			notice = "[!] Left out: a login too long, or not text"
			continue
		}
		if o.IsSibling() {
			notice = cmp.Or(notice, ofSiblings)
		} else if o.Doubt != "" {
			notice = cmp.Or(notice, unsure)
		}
		onRequest = onRequest || site.RulesOf(o.Record.Fields).Says(site.OnRequest)
		entries, room = append(entries, e), room-len(encoded)-1
	}
	if onRequest {
		notice = cmp.Or(notice, "Choose a login")
	}
	if notice == "" {
		return entries
	}
	return slices.Insert(entries, 0, noticeOf(notice))
}

const (
	unsure     = "[!] Keystead is unsure: see `keystead status`"
	ofSiblings = "[!] Saved for other hosts: is this the same site?"
)

func noticeOf(notice string) entry {
	return entry{UUID: noticeUUID, Name: notice, StringFields: []map[string]string{}, SkipAutoSubmit: "true"}
}

// noticeUUID is no record's, so the notice cannot be updated.
const noticeUUID = "00000000000000000000000000000000"
