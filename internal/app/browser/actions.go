package browser

import (
	"context"
	"crypto/sha256"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/page/origin"
	"keystead.example/keystead/internal/app/passgen"
	"keystead.example/keystead/internal/vault/site"
)

// vault is the daemon for the length of one request.
type vault struct {
	ctx    context.Context
	client *daemon.Client
}

// actions are what an approved browser may ask for. Only a save puts off auto-lock.
var actions = map[string]func(vault, call) (fields, error){
	"get-logins":          vault.getLogins,
	"get-totp":            vault.getCode,
	"set-login":           vault.setLogin,
	"get-database-groups": vault.getFolders,
	"create-new-group":    vault.newFolder,
	"generate-password":   vault.generate,
	"lock-database":       vault.lock,
}

// place is what asks for a login. A record's rules may depend on all of its address.
type place struct {
	address  string
	httpAuth bool
}

func (v vault) logins(p place) ([]keystead.Record, error) {
	if p.httpAuth {
		return ops.HTTPLogins.Peek(v.ctx, v.client, p.address)
	}
	return ops.Logins.Peek(v.ctx, v.client, p.address)
}

// given is what the host remembers of an offer that it has sent. It outlasts a lock, since a
// banner that offers an update does, and so it has no value in the clear.
type given struct {
	place
	id, path, version string
	sure              bool
	// settled has a digest of each field that an update can change, unless that field has a conflict.
	settled map[string][sha256.Size]byte
}

func (o offer) settled() map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	for field, value := range map[string]string{"username": o.login(), "password": o.fields["password"]} {
		if !slices.Contains(o.record.Conflicts, field) {
			digests[field] = digest(value)
		}
	}
	return digests
}

// given returns what a page was given, under the ID that its record has now.
func (v vault) given(c call) (g given, err error) {
	g, ok := c.session.given[c.UUID]
	if !ok {
		return g, errNotGiven
	}
	g.id, err = ops.PresentID.Peek(v.ctx, v.client, g.version)
	return g, err
}

// offers returns the ways to fill in a page. The library decides which records those are.
func (v vault) offers(p place) ([]offer, error) {
	records, err := v.logins(p)
	if err != nil {
		return nil, err
	}
	var offers []offer
	for _, r := range slices.DeleteFunc(records, isOnlyPasskey) {
		offers = append(offers, offersOf(r)...)
	}
	return offers, nil
}

func (v vault) getLogins(c call) (fields, error) {
	page, err := site.Parse(c.URL)
	if err != nil || origin.Is(page) {
		return nil, errNoLogins
	}
	at := place{c.URL, c.HTTPAuth == "true"}
	offers, err := v.offers(at)
	if err != nil {
		return nil, err
	}
	entries := entriesOf(offers, time.Now())
	if len(entries) == 0 {
		// The login may be held, or not have come back since a restore.
		if doubts, _ := ops.Doubts.Peek(v.ctx, v.client, ops.None{}); len(doubts.About()) == 0 {
			return nil, errNoLogins
		}
		entries = []entry{noticeOf(unsure)}
	}
	for _, o := range offers {
		r := o.record
		c.session.given[o.uuid] = given{at, r.ID, r.Path, r.Version, o.doubt == "", o.settled()}
	}
	return fields{"entries": entries, "count": len(entries)}, nil
}

// getCode looks the page up again, since its record may have changed or left the site. A code that has become doubtful
// is refused: the owner has seen no warning.
func (v vault) getCode(c call) (fields, error) {
	g, err := v.given(c)
	if err != nil {
		return nil, err
	}
	offers, err := v.offers(g.place)
	if err != nil {
		return nil, err
	}
	for _, o := range offers {
		if o.record.ID == g.id && (o.doubt == "" || o.uuid == c.UUID && !g.sure) {
			return fields{"totp": o.code(time.Now())}, nil
		}
	}
	return nil, errNotGiven
}

func (vault) generate(call) (fields, error) {
	password, err := passgen.Password(passgen.Options{Length: passgen.DefaultLength})
	return fields{"password": password}, err
}

func (v vault) lock(call) (fields, error) {
	_, err := daemon.Lock.Peek(v.ctx, v.client, ops.None{})
	return fields{}, err
}
