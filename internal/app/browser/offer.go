package browser

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/site"
)

const (
	// maxEntryBytes is the JSON that still fits in a message once it is sealed and in base64.
	maxEntryBytes = maxMessage*3/4 - 4096
	// extraField begins the names of the fields that the extension fills into a page's further inputs.
	extraField = "KPH: "
)

// An offer is one way to fill in a record. A record with a conflict has several.
type offer struct {
	record keystead.Record
	fields map[string]string // the record's, with one side of each conflict
	side   string            // whose values those are, if there is a conflict
	uuid   string
	doubt  string // why it may be wrong, or ""
}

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

// isFilled reports whether a field's value, or a code made from it, can reach a page.
func isFilled(field string) bool {
	return slices.Contains([]string{"username", "email", "password", "totp"}, field) || strings.HasPrefix(field, extraField)
}

// marks has short words for the commonest doubts, since the extension cuts a name short. Any other is "may be outdated".
var marks = map[keystead.DoubtReason]string{
	keystead.DoubtHeld: "held edit", keystead.DoubtRestored: "device restored", keystead.DoubtJoining: "device still joining",
	keystead.DoubtUnpaired: "device not paired", keystead.DoubtBehind: "device is behind",
}

// recordDoubt says why a record may not be the right one, or the fields that are used be wrong, or returns "".
func recordDoubt(r keystead.Record, used func(field string) bool) string {
	bears := func(field string) bool {
		return used(field) || site.IsField(field) || site.IsRule(field) || slices.Contains([]string{keystead.FieldState, keystead.FieldArchived, keystead.FieldPath}, field)
	}
	switch {
	case slices.ContainsFunc(r.Conflicts, bears):
		return "conflict"
	case len(r.Doubts) > 0:
		return cmp.Or(marks[r.Doubts[0].Reason], "may be outdated")
	}
	return ""
}

// offersOf returns the ways to fill in a record: one, or one for each side of its conflicts that fills in something else.
func offersOf(r keystead.Record) []offer {
	var offers []offer
	add := func(fields map[string]string, side string) {
		fields = maps.Clone(fields)
		maps.DeleteFunc(fields, func(name, _ string) bool { return !isFilled(name) })
		if slices.ContainsFunc(offers, func(o offer) bool { return maps.Equal(o.fields, fields) }) {
			return
		}
		// The UUID names the version, so an update says which one its page was given, whatever has been looked up since.
		uuid := digest(fmt.Sprintf("%s %q", r.Version, fields))
		offers = append(offers, offer{r, fields, side, hex.EncodeToString(uuid[:16]), recordDoubt(r, isFilled)})
	}
	for _, s := range r.Sides {
		add(s.Fields, s.Device+" "+s.Time.Local().Format("2 Jan 15:04"))
	}
	if offers == nil {
		add(r.Fields, "")
	} else if len(offers) == 1 {
		offers[0].side = ""
	}
	return offers
}

func (o offer) login() string { return cmp.Or(o.fields["username"], o.fields["email"]) }

// code returns the one-time code, or "" if the record has no key that gives one.
func (o offer) code(now time.Time) string {
	key, err := totp.Parse(o.fields["totp"])
	if err != nil {
		return ""
	}
	code, _ := key.Code(now)
	return code
}

// entry fails for a value that is not text, which JSON would change.
func (o offer) entry(now time.Time) (e entry, ok bool) {
	e = entry{UUID: o.uuid, Name: o.record.Path, Login: o.login(), Password: o.fields["password"], TOTP: o.code(now), StringFields: []map[string]string{}}
	if rules := site.RulesOf(o.record.Fields); rules.Says(site.NoSubmit) || rules.Says(site.OnRequest) {
		e.SkipAutoSubmit = "true"
	}
	if o.doubt != "" { // first, since the extension cuts a long name short
		e.Name, e.SkipAutoSubmit = "["+strings.TrimSuffix(o.doubt+": "+o.side, ": ")+"] "+e.Name, "true"
	}
	for _, name := range slices.Sorted(maps.Keys(o.fields)) {
		if isFilled(name) && !utf8.ValidString(o.fields[name]) {
			return entry{}, false
		}
		if strings.HasPrefix(name, extraField) {
			e.StringFields = append(e.StringFields, map[string]string{name: o.fields[name]})
		}
	}
	return e, true
}

// entriesOf lists the offers that have something to fill in. The extension fills a lone entry, and in some settings
// the first, without showing its name. So if anything is amiss, or a login is only filled in on request, the list begins with a notice that fills in nothing.
func entriesOf(offers []offer, now time.Time) []entry {
	var entries []entry
	notice, room, onRequest := "", maxEntryBytes, false
	for _, o := range offers {
		e, ok := o.entry(now)
		if ok && o.doubt == "" && e.Login+e.Password+e.TOTP == "" && len(e.StringFields) == 0 {
			continue
		}
		encoded, _ := json.Marshal(e) // Strings cannot fail.
		if !ok || len(encoded) >= room {
			notice = "[!] Left out: a login too long, or not text"
			continue
		}
		if o.doubt != "" {
			notice = cmp.Or(notice, unsure)
		}
		onRequest = onRequest || site.RulesOf(o.record.Fields).Says(site.OnRequest)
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

const unsure = "[!] Keystead is unsure: see `keystead status`"

func noticeOf(notice string) entry {
	return entry{UUID: noticeUUID, Name: notice, StringFields: []map[string]string{}, SkipAutoSubmit: "true"}
}

// noticeUUID is no record's, so the notice cannot be updated.
const noticeUUID = "00000000000000000000000000000000"
