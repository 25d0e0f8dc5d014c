package exporter

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	kp "github.com/tobischo/gokeepasslib/v3"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/kinds"
	"keystead.example/keystead/internal/app/totp"
	"keystead.example/keystead/internal/vault/site"
)

// An autofill copy is a KDBX file from which a phone's KeePass app fills in logins. journal/autofill-copy.md has the reasons.

// autofillCost fits in the memory that iOS gives an app's autofill. It has twice the passes of exportCost, for half the memory.
var autofillCost = cost{memory: 32 << 20, passes: 6}

// AutofillCaveat is what the owner must be told of every autofill copy.
const AutofillCaveat = "locking the vault and removing a device cannot reach this file: it opens with its own password until you delete it, " +
	"and has no later change until you save it again"

// AutofillLogins cuts what Vault.ExportLogins gave down to user names, passwords, addresses and one-time codes.
// The app knows none of the rules for filling, so it gets no address or login that one of them limits. The losses name those.
func AutofillLogins(all []keystead.Entry, now time.Time) (logins []keystead.Entry, losses []string) {
	for _, e := range all {
		addresses, dropped := openAddresses(e.Fields)
		user, hasNoSite := cmp.Or(e.Fields["username"], e.Fields["email"]), addresses == nil && dropped == 0
		_, noCodes := totp.Parse(e.Fields["totp"])
		switch {
		case hasNoSite && kinds.Of(e.Fields["category"], true) != kinds.Login: // With an address, a browser is given it whatever its kind.
			continue
		case hasNoSite && user == "" && noCodes != nil: // a bare secret, such as a script's
			continue
		case e.Fields[site.FieldRule] == site.DraftRule:
			losses = append(losses, fmt.Sprintf("%q is left out, since it is a generated password that the site may not have taken", e.Path))
			continue
		case isWithheld(e.Fields, now) || addresses == nil && dropped > 0:
			losses = append(losses, fmt.Sprintf("%q is left out, since the app could not keep its rules for filling", e.Path))
			continue
		case dropped > 0:
			losses = append(losses, fmt.Sprintf("%q goes without the addresses that have a rule, which the app could not keep", e.Path))
		}
		fields := map[string]string{"username": user, "password": e.Fields["password"]}
		for i, address := range addresses {
			fields[addressField(i)] = address
		}
		if noCodes == nil {
			fields["totp"] = KDBXOneTimeCode(e.Fields["totp"])
		}
		rules := site.RulesOf(e.Fields)
		fields[site.FieldExpires] = utcExpiry(rules[site.FieldExpires])
		fields[site.FieldRule] = strings.Join(slices.DeleteFunc([]string{site.OnRequest, site.NoSubmit, site.FormsOnly}, func(word string) bool { return !rules.Says(word) }), " ")
		maps.DeleteFunc(fields, func(_, value string) bool { return value == "" })
		logins = append(logins, keystead.Entry{
			Path: e.Path, Fields: fields, Created: e.Created.Truncate(time.Second), Modified: e.Modified.Truncate(time.Second), Source: e.Source,
		})
	}
	return logins, append(losses, KDBXLosses(logins)...)
}

func addressField(i int) string {
	if i == 0 {
		return "url"
	}
	return "url" + strconv.Itoa(i+1)
}

// utcExpiry spells an expiry in the one way that becomes KeePass's own.
func utcExpiry(values []string) string {
	for _, value := range values {
		if t, err := time.Parse(time.RFC3339, strings.TrimSpace(value)); err == nil {
			return t.UTC().Format(time.RFC3339)
		}
	}
	return ""
}

// forAllAddresses returns the rules that hold for a whole record, as if it had one address.
func forAllAddresses(fields map[string]string, address string) site.Rules {
	rules := site.RulesOf(fields)
	maps.DeleteFunc(rules, func(name string, _ []string) bool {
		return site.IsField(strings.TrimSuffix(name, site.MatchSuffix)) || site.IsPattern(name)
	})
	rules.Add("url", address)
	return rules
}

// isWithheld reports whether a rule for the whole record keeps it from any form that its addresses would fit.
func isWithheld(fields map[string]string, now time.Time) bool {
	const anywhere = "https://anywhere.example/"
	rules := forAllAddresses(fields, anywhere)
	page, _ := site.ParsePage(anywhere) // It is well formed.
	page.Now = now
	_, allowed := rules.Allow(page)
	return !allowed || rules.NarrowsAddresses() || strings.Join(rules.Blocked(), "") != ""
}

// openAddresses returns the addresses that match in the usual way, and counts the others.
func openAddresses(fields map[string]string) (open []string, dropped int) {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		address, way := fields[name], fields[name+site.MatchSuffix]
		switch {
		case address != "" && site.IsPattern(name):
			dropped++
		case !site.IsField(name) || address == "":
		case site.Rules{name + site.MatchSuffix: {way}}.NarrowsAddresses() || way == "" && site.HasWildcard(address):
			dropped++
		default:
			open = append(open, address)
		}
	}
	return open, dropped
}

// AutofillKDBX writes what AutofillLogins returned. An entry has the same UUID in every copy, since the app remembers by that which one a site gets.
func AutofillKDBX(w io.Writer, logins []keystead.Entry, password []byte) error {
	if slices.ContainsFunc(logins, func(e keystead.Entry) bool { return e.Source.ID == "" }) {
		return fmt.Errorf("%w autofill copy: its entries must come from ExportLogins", keystead.ErrInvalid)
	}
	db := database(logins, func(e keystead.Entry) kp.UUID { return stableUUID("record " + e.Source.ID) })
	db.Content.Meta.DatabaseName = "Keystead autofill copy"
	db.Content.Meta.DatabaseDescription = "A copy. What you change here does not reach Keystead, and is lost when the copy is saved again."
	return encrypt(w, db, password, autofillCost)
}

func stableUUID(of string) kp.UUID {
	sum := sha256.Sum256([]byte("keystead autofill copy 1 " + of))
	return kp.UUID(sum[:len(kp.UUID{})])
}
