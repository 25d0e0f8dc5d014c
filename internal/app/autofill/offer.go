// Package autofill says what a web page may be given, and how a login that was typed there is saved. The native host and
// Keystead's own extension both go through it. Which records fit an address is for the library's Logins to say.
package autofill

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/passkey"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/site"
)

// ExtraField begins the names of the fields that KeePassXC-Browser fills into a page's further inputs.
const ExtraField = records.ExtraPrefix

// Place is what asks for a login. A record's rules may depend on all of its address.
type Place struct {
	Address  string
	HTTPAuth bool
}

func (p Place) logins(ctx context.Context, vault ops.Caller) ([]keystead.Record, error) {
	if p.HTTPAuth {
		return ops.HTTPLogins.Peek(ctx, vault, p.Address)
	}
	return ops.Logins.Peek(ctx, vault, p.Address)
}

// Offers returns the ways to fill in a page. A form that has none of its own is offered its sibling hosts', each with a doubt.
// Drafts come last, and do not count as its own.
func (p Place) Offers(ctx context.Context, vault ops.Caller) ([]Offer, error) {
	records, err := p.logins(ctx, vault)
	records = slices.DeleteFunc(records, isOnlyPasskey)
	if err == nil && !p.HTTPAuth && !slices.ContainsFunc(records, func(r keystead.Record) bool { return !isDraft(r) }) {
		var siblings []keystead.Record
		siblings, err = ops.SiblingLogins.Peek(ctx, vault, p.Address)
		records = append(slices.DeleteFunc(siblings, isOnlyPasskey), records...)
	}
	if err != nil {
		return nil, err
	}
	var offers, drafts []Offer
	for _, r := range records {
		if isDraft(r) {
			drafts = append(drafts, OffersOf(r)...)
		} else {
			offers = append(offers, OffersOf(r)...)
		}
	}
	offers = append(offers, drafts...)
	// KeePassXC-Browser can fill in, unasked, the UUID that was last chosen in the tab. A click at one host must not count at another.
	page, _ := site.Parse(p.Address)
	for i, o := range offers {
		if o.IsSibling() {
			offers[i].UUID = uuidOf(o.UUID + page.String())
		}
	}
	return offers, nil
}

// MayLack reports whether a login that is not found may be held, or not have come back since a restore.
func MayLack(ctx context.Context, vault ops.Caller) bool {
	doubts, _ := ops.Doubts.Peek(ctx, vault, ops.None{})
	return len(doubts.About()) > 0
}

// An Offer is one way to fill in a record. A record with a conflict has several.
type Offer struct {
	Record keystead.Record
	Fields map[string]string // the record's, with one side of each conflict
	Side   string            // whose values those are, if there is a conflict
	UUID   string
	Doubt  string // why it may be wrong, or ""
}

// isFilled reports whether a field's value, or a code made from it, can reach a page.
func isFilled(field string) bool {
	return slices.Contains([]string{"username", "email", "password", "totp"}, field) || strings.HasPrefix(field, ExtraField)
}

// marks has short words for the commonest doubts, since the extension cuts a name short. Any other is "may be outdated".
var marks = map[keystead.DoubtReason]string{
	keystead.DoubtHeld: "held edit", keystead.DoubtRestored: "device restored", keystead.DoubtJoining: "device still joining",
	keystead.DoubtUnpaired: "device not paired", keystead.DoubtBehind: "device is behind",
}

// RecordDoubt says why a record may not be the right one, or the fields that are used be wrong, or returns "".
func RecordDoubt(r keystead.Record, used func(field string) bool) string {
	bears := func(field string) bool {
		return used(field) || site.IsField(field) || site.IsRule(field) || slices.Contains([]string{keystead.FieldState, keystead.FieldArchived, keystead.FieldPath}, field)
	}
	switch {
	case slices.ContainsFunc(r.Conflicts, bears):
		return "conflict"
	case r.Crossed:
		return "new address"
	case len(r.Doubts) > 0:
		return cmp.Or(marks[r.Doubts[0].Reason], "may be outdated")
	}
	return ""
}

// OffersOf returns the ways to fill in a record: one, or one for each side of its conflicts that fills in something else.
func OffersOf(r keystead.Record) []Offer {
	var offers []Offer
	doubt := RecordDoubt(r, isFilled)
	if r.SavedFor != "" {
		doubt = strings.TrimPrefix(doubt+", for "+r.SavedFor, ", ")
	}
	add := func(fields map[string]string, side string) {
		fields = maps.Clone(fields)
		maps.DeleteFunc(fields, func(name, _ string) bool { return !isFilled(name) })
		if slices.ContainsFunc(offers, func(o Offer) bool { return maps.Equal(o.Fields, fields) }) {
			return
		}
		// The UUID names the version, so an update says which one its page was given, whatever has been looked up since.
		offers = append(offers, Offer{r, fields, side, uuidOf(fmt.Sprintf("%s %q", r.Version, fields)), doubt})
	}
	for _, s := range r.Sides {
		add(s.Fields, s.Device+" "+s.Time.Local().Format("2 Jan 15:04"))
	}
	if offers == nil {
		add(r.Fields, "")
	} else if len(offers) == 1 {
		offers[0].Side = ""
	}
	return offers
}

func uuidOf(text string) string {
	sum := digest(text)
	return hex.EncodeToString(sum[:16])
}

// IsSibling reports whether it was saved for another host than the page's.
func (o Offer) IsSibling() bool { return o.Record.SavedFor != "" }

// IsOwn reports whether it is neither a sibling's nor a draft. If any offer is, the first is.
func (o Offer) IsOwn() bool { return !o.IsSibling() && !isDraft(o.Record) }

// Login returns the name to sign in with.
func (o Offer) Login() string { return cmp.Or(o.Fields["username"], o.Fields["email"]) }

// Code returns the one-time code, or "" if the record has no key that gives one.
func (o Offer) Code(now time.Time) string {
	key, err := totp.Parse(o.Fields["totp"])
	if err != nil {
		return ""
	}
	code, _ := key.Code(now)
	return code
}

// IsText reports whether all of its values are text. JSON would change any other on the way to a page.
func (o Offer) IsText() bool {
	for _, value := range o.Fields {
		if !utf8.ValidString(value) {
			return false
		}
	}
	return true
}

// isOnlyPasskey reports whether a record has a passkey, and nothing to fill in but a name. It would crowd out the site's login.
func isOnlyPasskey(r keystead.Record) bool {
	for name, value := range r.Fields {
		if value != "" && isFilled(name) && name != "username" {
			return false
		}
	}
	return r.Fields[passkey.FieldParty] != "" && len(r.Conflicts)+len(r.Held) == 0
}
