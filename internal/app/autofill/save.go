package autofill

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/vault/site"
)

const (
	// DefaultFolder takes new logins, unless the extension's settings name another.
	DefaultFolder = "web"
	// MaxPathPart keeps a path short enough to save, whatever name a page gives.
	MaxPathPart = 100
)

var (
	errNoPassword = errors.New("the password is empty, so nothing was saved")
	errOwnPage    = errors.New("nothing is saved from Keystead's own page, since it may be the passphrase")
)

// digestKey keeps a digest from being looked up in a table of passwords.
var digestKey = []byte(rand.Text())

func digest(value string) [sha256.Size]byte {
	mac := hmac.New(sha256.New, digestKey)
	mac.Write([]byte(value))
	return [sha256.Size]byte(mac.Sum(nil))
}

// Typed is a login from a page's form.
type Typed struct {
	Address, Login, Password string
	// Folder takes it, if it becomes a new record.
	Folder string
	// rule is that record's rule for filling, if any.
	rule string
}

// Check refuses what must not be saved. Call it before Save or Update.
func (t Typed) Check() error {
	if t.Password == "" {
		return errNoPassword
	}
	if page, err := site.Parse(t.Address); err == nil && origin.Is(page) {
		return errOwnPage
	}
	return nil
}

// Save makes a new record, unless it has made just that one before.
func (t Typed) Save(ctx context.Context, vault ops.Caller) error {
	changes, err := t.creation(ctx, vault)
	if err == nil {
		_, err = ops.Put.Call(ctx, vault, changes)
	}
	return err
}

// Given is what is remembered of an offer. It may outlast a lock, since a banner that offers an update does, and so it
// has no value in the clear.
type Given struct {
	Place
	ID            string // of the record
	Sure          bool
	path, version string
	// settled has a digest of each field that an update can change, unless that field has a conflict.
	settled map[string][sha256.Size]byte
}

// GivenTo notes that a place has been given the offer.
func (o Offer) GivenTo(p Place) Given {
	return Given{p, o.Record.ID, o.Doubt == "", o.Record.Path, o.Record.Version, o.settled()}
}

func (o Offer) settled() map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for field, value := range map[string]string{"username": o.Login(), "password": o.Fields["password"]} {
		if !slices.Contains(o.Record.Conflicts, field) {
			digests[field] = digest(value)
		}
	}
	return digests
}

// Follow returns it under the ID that its record has now.
func (g Given) Follow(ctx context.Context, vault ops.Caller) (_ Given, err error) {
	g.ID, err = ops.PresentID.Peek(ctx, vault, g.version)
	return g, err
}

// Update saves a login in place of the one that was given.
func (g *Given) Update(ctx context.Context, vault ops.Caller, t Typed) error {
	changes, err := g.update(ctx, vault, t)
	if err == nil {
		_, err = ops.Put.Call(ctx, vault, changes)
	}
	if err == nil {
		g.noteSaved(ctx, vault, t)
	}
	return err
}

// noteSaved counts the record's new version as given, if its login is just what the page has sent. The page's next update
// then replaces this one. If anything fails, that update is a conflict, which loses nothing.
func (g *Given) noteSaved(ctx context.Context, vault ops.Caller, t Typed) {
	now, err := g.Follow(ctx, vault)
	if err != nil {
		return
	}
	sent := map[string][sha256.Size]byte{"username": digest(t.Login), "password": digest(t.Password)}
	if t.Login == "" {
		sent["username"] = g.settled["username"]
	}
	offers, _ := g.Offers(ctx, vault)
	for _, o := range offers {
		if o.Record.ID == now.ID && !o.Record.Mixed && maps.Equal(o.settled(), sent) {
			g.path, g.version, g.settled = o.Record.Path, o.Record.Version, sent
		}
	}
}

// update changes what differs from the version that the page was given. A value that has been saved since then, here or
// on another device, becomes a conflict. The page's address is not stored: the record's may be wider, or a better one.
//
// If the record is not one for the form's site, the login is saved as a new one. The record may have been deleted or
// moved since, and after a redirect the extension offers to update the next page's. So is one that has another site's
// login in a conflict, which the page was not given and an edit would replace, or another account's.
func (g Given) update(ctx context.Context, vault ops.Caller, t Typed) ([]keystead.Change, error) {
	at := Place{Address: t.Address}
	page, _ := site.Parse(t.Address)
	if asked, _ := site.Parse(g.Address); asked == page { // The extension cuts the address short, and a rule may need all of it.
		at = g.Place
	}
	records, err := at.logins(ctx, vault)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(records, func(r keystead.Record) bool { return r.ID == g.ID && !r.Mixed && !hasSeveralAccounts(r) })
	if i < 0 {
		return t.creation(ctx, vault)
	}
	set, now := map[string]string{}, Offer{Fields: records[i].Fields}
	if t.Password != now.Fields["password"] { // The owner is told that it was saved, even if the page was given it.
		set["password"] = t.Password
	}
	// The record has become another login. Whichever password the owner keeps, its name must be there to choose.
	if t.Login != "" && t.Login != now.Login() && digest(now.Fields["password"]) != g.settled["password"] {
		set["username"] = t.Login
	}
	for field, value := range map[string]string{"username": t.Login, "password": t.Password} {
		if value != "" && digest(value) != g.settled[field] {
			set[field] = value
			delete(g.settled, field) // The page may go back to what it was given.
		}
	}
	maps.DeleteFunc(set, func(field, value string) bool {
		return value == now.Fields[field] && !slices.Contains(records[i].Conflicts, field)
	})
	if len(set) == 0 {
		return nil, nil
	}
	return []keystead.Change{{Path: g.path, Base: g.version, Set: set}}, nil
}

// hasSeveralAccounts reports whether a conflict has passwords under different names.
func hasSeveralAccounts(r keystead.Record) bool {
	return slices.Contains(r.Conflicts, "password") && slices.ContainsFunc(r.Sides, func(s keystead.Side) bool {
		return (Offer{Fields: s.Fields}).Login() != (Offer{Fields: r.Sides[0].Fields}).Login()
	})
}

// creation makes a record at FOLDER/SITE/USER, with a number if that is taken. It stores the site alone, since
// the rest of an address may hold a token.
func (t Typed) creation(ctx context.Context, vault ops.Caller) ([]keystead.Change, error) {
	page, err := site.Parse(t.Address)
	if err != nil {
		return nil, err
	}
	set := map[string]string{"url": page.String(), "password": t.Password}
	if t.Login != "" {
		set["username"] = t.Login
	}
	if t.rule != "" {
		set[site.FieldRule] = t.rule
	}
	parts := []string{t.Folder, page.Folder(), PathPart(t.Login)}
	first := strings.Join(slices.DeleteFunc(parts, func(part string) bool { return part == "" }), "/")
	for n, path := 2, first; ; n, path = n+1, fmt.Sprintf("%s (%d)", first, n) {
		r, err := ops.Get.Peek(ctx, vault, path)
		if errors.Is(err, keystead.ErrNotFound) {
			return []keystead.Change{{Path: path, Base: keystead.NoRecord, Set: set}}, nil
		}
		if err != nil || !r.Archived && r.Fields["url"] == set["url"] && r.Fields["username"] == t.Login && r.Fields["password"] == t.Password {
			return nil, err // Without an error, it is saved already.
		}
	}
}

// PathPart makes a user's name, which is a page's to choose, fit for one part of a path.
func PathPart(name string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if r == '/' || !unicode.IsPrint(r) {
			return '_'
		}
		return r
	}, fmt.Sprintf("%.*s", MaxPathPart, name)))
}
