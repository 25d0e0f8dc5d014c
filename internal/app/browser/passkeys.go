package browser

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/autofill"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/app/passkey"
)

const (
	// backupPatience is how long a new passkey is given to reach a device that is online.
	backupPatience = time.Second
	// maxUserName has room for any e-mail address. WebAuthn lets an authenticator cut a name short.
	maxUserName = 320
)

// storedKey is a record that has a passkey.
type storedKey struct {
	record keystead.Record
	key    passkey.Key
	doubt  string // why it may be wrong, or ""
}

// passkeys returns those of one relying party, outside the trash and the archive. A record's addresses play no part.
func (v vault) passkeys(party string) (found []storedKey, _ error) {
	parties, err := ops.FieldValues.Peek(v.ctx, v.client, passkey.FieldParty)
	for _, p := range parties {
		if p.Value != party {
			continue
		}
		r, err := ops.Get.Peek(v.ctx, v.client, p.Path)
		if err != nil && !errors.Is(err, keystead.ErrNotFound) {
			return nil, err
		}
		if key, err := passkey.Read(r.Fields); err == nil && !r.Archived {
			found = append(found, storedKey{r, key, autofill.RecordDoubt(r, passkey.IsField)})
		}
	}
	return found, err
}

func (y *ceremony) signIn() (none passkey.Credential, _ error) {
	request, err := passkey.ParseSignIn(y.Origin, y.Options)
	if err != nil {
		return none, err
	}
	offered, err := y.passkeys(request.Party())
	if err != nil {
		return none, err
	}
	question := daemon.Approval{What: "sign in to " + y.Origin}
	if offered = slices.DeleteFunc(offered, func(s storedKey) bool { return !request.Takes(s.key) }); len(offered) == 0 {
		return none, y.refuseOnceAllowed("tell "+y.Origin+" that the vault has no passkey for it", errNoLogins)
	}
	for _, s := range offered {
		question.Options = append(question.Options, daemon.Option{Path: s.record.Path, User: autofill.PathPart(passkey.User(s.record.Fields)), Doubt: s.doubt})
	}
	consent, err := y.askOwner(request, question)
	if err != nil {
		return none, err
	}
	// The owner agreed to one version, and to no doubt that has come since.
	chosen := offered[consent.Option]
	current, err := y.passkeys(request.Party())
	for _, s := range current {
		if s.record.ID == chosen.record.ID && s.record.Version == chosen.record.Version && (s.doubt == "" || s.doubt == chosen.doubt) {
			return request.Sign(s.key, factsOf(consent, s.record))
		}
	}
	return none, cmp.Or[error](err, errCanceled)
}

// register answers only with a key that it has read back from the vault. That is always in a new record: the site may yet
// refuse it, and the account's earlier passkey is then the only way in.
func (y *ceremony) register() (none passkey.Credential, _ error) {
	request, err := passkey.ParseRegistration(y.Origin, y.Options)
	if err != nil {
		return none, err
	}
	known, err := y.passkeys(request.Party())
	if err != nil {
		return none, err
	}
	if slices.ContainsFunc(known, func(s storedKey) bool { return request.Excludes(s.key) }) {
		return none, y.refuseOnceAllowed("tell "+y.Origin+" that the vault already has a passkey for that account", errExcluded)
	}
	request.User = fmt.Sprintf("%.*s", maxUserName, request.User)
	// With a number in place of the random part, two devices that are apart would take the same path.
	path := autofill.DefaultFolder + "/" + request.Party() + "/" + strings.TrimSpace(autofill.PathPart(request.User)+" ("+requestName(PasskeyKind)+")")
	consent, err := y.askOwner(request.Request, daemon.Approval{What: "make a passkey for " + y.Origin, Saves: path})
	if err != nil {
		return none, err
	}
	set, err := request.NewKey()
	if err == nil {
		_, err = ops.Put.Call(y.ctx, y.client, []keystead.Change{{Path: path, Base: keystead.NoRecord, Set: set}})
	}
	if err != nil {
		return none, err
	}
	saved, err := AwaitBackup(y.ctx, y.client, path)
	if err != nil {
		return none, err
	}
	key, err := passkey.Read(saved.Fields)
	if err != nil {
		return none, err
	}
	return request.Attest(key, factsOf(consent, saved))
}

func factsOf(consent daemon.Consent, r keystead.Record) passkey.Facts {
	return passkey.Facts{Verified: consent.Verified, BackedUp: r.Sync == keystead.RecordSynced}
}

// AwaitBackup returns a new record once another device holds it, or after a moment as it is.
func AwaitBackup(ctx context.Context, vault ops.Caller, path string) (keystead.Record, error) {
	for end := time.Now().Add(backupPatience); ; time.Sleep(20 * time.Millisecond) {
		if r, err := ops.Get.Peek(ctx, vault, path); err != nil || r.Sync == keystead.RecordSynced || time.Now().After(end) {
			return r, err
		}
	}
}
