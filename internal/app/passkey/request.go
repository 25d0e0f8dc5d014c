// Package passkey is a WebAuthn client and authenticator with no I/O: it checks what a site asks for, makes keys and signs.
// Its caller asks the owner, and keeps the keys in records. journal/passkeys.md has the reasons.
package passkey

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/netip"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/site"
)

// maxUserHandle is WebAuthn's limit, in bytes.
const maxUserHandle = 64

// maxChallenge is far more than any site sends. The reply repeats it, and must fit in a message to the browser.
const maxChallenge = 64 << 10

// credentialType is the only one that WebAuthn has.
const credentialType = "public-key"

// The reasons to refuse a request without asking the owner.
var (
	ErrOptions   = errors.New("the site's request cannot be read")
	ErrOrigin    = errors.New("passkeys need https and a host name, or localhost")
	ErrParty     = errors.New("the site asks for another site's passkey")
	ErrChallenge = errors.New("the site's challenge is empty or too long")
	ErrUser      = errors.New("the site's ID for the user is empty or too long")
	ErrAlgorithm = errors.New("the site takes none of ES256, EdDSA and RS256")
)

// Bytes are written in base64url with no padding.
type Bytes []byte

func (b Bytes) String() string { return base64.RawURLEncoding.EncodeToString(b) }

// MarshalText is String for JSON.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText also takes padding.
func (b *Bytes) UnmarshalText(text []byte) (err error) {
	*b, err = base64.RawURLEncoding.AppendDecode(nil, bytes.TrimRight(text, "="))
	return err
}

// Request is a site's wish to sign in, or part of one to register. Its origin may speak for its relying party.
type Request struct {
	origin, party string
	challenge     Bytes
	verification  string
	listed        []descriptor // the keys that are allowed, or for a registration excluded
}

type descriptor struct {
	Type string
	ID   Bytes
}

// Registration is a site's wish for a new passkey.
type Registration struct {
	Request
	User       string // the account's name, which is the page's to choose
	handle     Bytes
	algorithm  int
	wantsProps bool
}

// ParseSignIn reads the options of navigator.credentials.get, from a page whose origin the browser vouches for.
func ParseSignIn(origin string, options []byte) (Request, error) {
	var o struct {
		Challenge              Bytes
		RPID, UserVerification string
		AllowCredentials       []descriptor
	}
	if json.Unmarshal(options, &o) != nil {
		return Request{}, ErrOptions
	}
	return Request{origin, o.RPID, o.Challenge, o.UserVerification, o.AllowCredentials}.checked()
}

// ParseRegistration is ParseSignIn for navigator.credentials.create.
func ParseRegistration(origin string, options []byte) (Registration, error) {
	var o struct {
		Challenge Bytes
		RP        struct{ ID string }
		User      struct {
			ID   Bytes
			Name string
		}
		PubKeyCredParams       []parameter
		ExcludeCredentials     []descriptor
		AuthenticatorSelection struct{ UserVerification string }
		Extensions             struct{ CredProps bool }
	}
	if json.Unmarshal(options, &o) != nil {
		return Registration{}, ErrOptions
	}
	r, err := Request{origin, o.RP.ID, o.Challenge, o.AuthenticatorSelection.UserVerification, o.ExcludeCredentials}.checked()
	if err != nil {
		return Registration{}, err
	}
	if len(o.User.ID) == 0 || len(o.User.ID) > maxUserHandle {
		return Registration{}, ErrUser
	}
	algorithm, err := firstSupported(o.PubKeyCredParams)
	return Registration{r, o.User.Name, o.User.ID, algorithm, o.Extensions.CredProps}, err
}

type parameter struct {
	Type string
	Alg  int
}

func firstSupported(offered []parameter) (algorithm int, _ error) {
	if len(offered) == 0 {
		return es256, nil
	}
	for _, p := range offered {
		if p.Type == credentialType && slices.Contains([]int{es256, edDSA, rs256}, p.Alg) {
			return p.Alg, nil
		}
	}
	return 0, ErrAlgorithm
}

// checked allows the origin's own host as the relying party, or a domain above it, short of a public suffix.
// The origin is signed as it came, so it must be spelled as browsers do.
func (r Request) checked() (Request, error) {
	page, err := site.Parse(r.origin)
	if err != nil || page.String() != r.origin {
		return Request{}, ErrOrigin
	}
	host := page.Host()
	address, _ := netip.ParseAddr(strings.Trim(host, "[]"))
	secure := strings.HasPrefix(r.origin, "https://") || strings.HasPrefix(r.origin, "http://") && strings.HasSuffix("."+host, ".localhost")
	switch r.party = cmp.Or(r.party, host); {
	case address.IsValid() || !secure:
		return Request{}, ErrOrigin
	case !slices.Contains(page.Hosts(), r.party):
		return Request{}, ErrParty
	case len(r.challenge) == 0 || len(r.challenge) > maxChallenge:
		return Request{}, ErrChallenge
	}
	return r, nil
}

// Party returns the relying party's ID, which is a host name.
func (r Request) Party() string { return r.party }

// WantsVerification reports whether the site would like the owner to prove who they are.
func (r Request) WantsVerification() bool { return r.verification != "discouraged" }

// NeedsVerification reports whether it insists.
func (r Request) NeedsVerification() bool { return r.verification == "required" }

// Takes reports whether a key may answer a wish to sign in.
func (r Request) Takes(k Key) bool { return k.party == r.party && (len(r.listed) == 0 || r.lists(k)) }

// Excludes reports whether the site knows this key, and wants no other beside it.
func (r Registration) Excludes(k Key) bool { return k.party == r.party && r.lists(k) }

func (r Request) lists(k Key) bool {
	return slices.ContainsFunc(r.listed, func(d descriptor) bool { return d.Type == credentialType && bytes.Equal(d.ID, k.id) })
}
