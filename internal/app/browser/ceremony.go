package browser

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/passkey"
)

// PasskeyKind is the Kind of a request to make or use a passkey, in the daemon's queue.
const PasskeyKind = "passkey"

const (
	actionRegister = "passkeys-register"
	actionSignIn   = "passkeys-get"

	// maxCeremonies keeps pages from filling the daemon's queue.
	maxCeremonies = 4
	// ceremonyLasts is the longest that the extension lets a site ask for. It does not tell the host when a page has gone.
	ceremonyLasts = 2 * time.Minute

	codeCanceled = 22
	codeUnknown  = 31
)

var (
	errExcluded = refusal{21, "the site already has one of the vault's passkeys"}
	errCanceled = refusal{codeCanceled, "the request was withdrawn"}
)

// passkeyCodes are the protocol's. The extension has its own words for each.
var passkeyCodes = map[error]int{
	keystead.ErrDeclined: codeCanceled, passkey.ErrOptions: 24, passkey.ErrOrigin: 26, passkey.ErrParty: 28,
	passkey.ErrAlgorithm: 29, passkey.ErrChallenge: 32, passkey.ErrUser: 33,
}

// A ceremony is one request to make or use a passkey. It waits for the owner, so it runs beside the queue.
type ceremony struct {
	call
	vault
	host   *host
	cancel context.CancelCauseFunc
}

// beginCeremony replaces any earlier one of the same origin: the owner has clicked again.
func (h *host) beginCeremony(ctx context.Context, c call) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if i := slices.IndexFunc(h.ceremonies, func(y *ceremony) bool { return y.Origin == c.Origin }); i >= 0 {
		h.endCeremony(h.ceremonies[i], errCanceled)
	}
	if len(h.ceremonies) == maxCeremonies {
		h.answer(c, passkeyReply(passkey.Credential{}, errCanceled), nil)
		return
	}
	y := &ceremony{call: c, host: h}
	ctx, y.cancel = context.WithCancelCause(ctx)
	h.ceremonies = append(h.ceremonies, y)
	go func() {
		ctx, cancel := context.WithTimeoutCause(ctx, ceremonyLasts, errCanceled)
		defer cancel()
		credential, err := y.perform(ctx)
		h.mu.Lock()
		defer h.mu.Unlock()
		if ctx.Err() != nil { // This also keeps back what was signed just before a lock.
			err = context.Cause(ctx)
		}
		h.answer(c, passkeyReply(credential, err), nil)
		h.endCeremony(y, nil)
	}()
}

// endCeremony needs mu.
func (h *host) endCeremony(y *ceremony, why error) {
	y.cancel(why)
	h.ceremonies = slices.DeleteFunc(h.ceremonies, func(other *ceremony) bool { return other == y })
}

// endCeremonies needs mu.
func (h *host) endCeremonies(why error) {
	for len(h.ceremonies) > 0 {
		h.endCeremony(h.ceremonies[0], why)
	}
}

func (y *ceremony) perform(ctx context.Context) (_ passkey.Credential, err error) {
	client := daemon.NewGuest(y.host.daemon)
	defer client.Release() //nolint:errcheck // only closing a vault can fail
	if y.vault, err = y.host.enter(ctx, client, y.call); err != nil {
		return passkey.Credential{}, err
	}
	if y.Action == actionRegister {
		return y.register()
	}
	return y.signIn()
}

// askOwner returns once the owner has said yes. It then looks again at the device and at the browser's approval, since time has passed.
func (y *ceremony) askOwner(r passkey.Request, question daemon.Approval) (daemon.Consent, error) {
	question.WantsPassphrase, question.NeedsPassphrase = r.WantsVerification(), r.NeedsVerification()
	return y.await(question)
}

// refuseOnceAllowed is for a refusal that says which passkeys the vault has. Unasked, it would let a site tell who is visiting.
func (y *ceremony) refuseOnceAllowed(what string, refusal error) error {
	_, err := y.await(daemon.Approval{What: what})
	return cmp.Or(err, refusal)
}

func (y *ceremony) await(question daemon.Approval) (daemon.Consent, error) {
	question.Kind, question.Name = PasskeyKind, requestName(PasskeyKind)
	waits, answered := context.WithCancel(y.ctx)
	if y.host.screen != nil {
		go y.host.offerDecision(waits, question.Name)
	}
	consent, err := daemon.AwaitApproval.Peek(y.ctx, y.client, question)
	answered()
	if err == nil {
		y.vault, err = y.host.enter(y.ctx, y.client, y.call)
	}
	return consent, err
}

// passkeyReply puts even a refusal inside the sealed reply, where its nonce ties it to its request. The extension
// would give an open one to whichever page has waited longest.
func passkeyReply(credential passkey.Credential, err error) fields {
	if err == nil {
		return fields{"response": credential}
	}
	code := codeUnknown
	if r, ok := errors.AsType[refusal](explain(err)); ok {
		code = r.code
	}
	for cause, itsCode := range passkeyCodes {
		if errors.Is(err, cause) {
			code = itsCode
		}
	}
	return fields{"response": fields{"errorCode": code}}
}
