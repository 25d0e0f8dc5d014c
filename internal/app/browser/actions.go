package browser

import (
	"context"
	"slices"
	"time"

	"keystead.example/keystead/internal/app/autofill"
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

// actions are what an approved browser may ask for. A save puts off auto-lock, and so does a page that gets a login or a code.
var actions = map[string]func(vault, call) (fields, error){
	"get-logins":          vault.getLogins,
	"get-totp":            vault.getCode,
	"set-login":           vault.setLogin,
	"get-database-groups": vault.getFolders,
	"create-new-group":    vault.newFolder,
	"generate-password":   vault.generate,
	"lock-database":       vault.lock,
}

// given returns what a page was given, under the ID that its record has now.
func (v vault) given(c call) (g autofill.Given, err error) {
	g, ok := c.session.given[c.UUID]
	if !ok {
		return g, errNotGiven
	}
	return g.Follow(v.ctx, v.client)
}

func (v vault) getLogins(c call) (fields, error) {
	page, err := site.Parse(c.URL)
	if err != nil || origin.Is(page) {
		return nil, errNoLogins
	}
	at := autofill.Place{Address: c.URL, HTTPAuth: c.HTTPAuth == "true"}
	offers, err := at.Offers(v.ctx, v.client)
	if err != nil {
		return nil, err
	}
	entries := entriesOf(offers, time.Now())
	if (len(entries) == 0 || !offers[0].IsOwn()) && autofill.MayLack(v.ctx, v.client) {
		entries = slices.Insert(entries, 0, noticeOf(unsure))
	}
	if len(entries) == 0 {
		return nil, errNoLogins
	}
	for _, o := range offers {
		c.session.given[o.UUID] = o.GivenTo(at)
	}
	if len(offers) > 0 && !offers[0].IsSibling() {
		_, err = daemon.Filled.Peek(v.ctx, v.client, ops.None{})
	}
	return fields{"entries": entries, "count": len(entries)}, err
}

// getCode looks the page up again, since its record may have changed or left the site. A code that has become doubtful
// is refused: the owner has seen no warning.
func (v vault) getCode(c call) (fields, error) {
	g, err := v.given(c)
	if err != nil {
		return nil, err
	}
	offers, err := g.Offers(v.ctx, v.client)
	if err != nil {
		return nil, err
	}
	for _, o := range offers {
		if o.Record.ID == g.ID && (o.Doubt == "" || o.UUID == c.UUID && !g.Sure) {
			_, err = daemon.Filled.Peek(v.ctx, v.client, ops.None{})
			return fields{"totp": o.Code(time.Now())}, err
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
