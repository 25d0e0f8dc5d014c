// Package totp computes time-based one-time codes (RFC 6238) and Steam Guard codes.
package totp

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1" //nolint:gosec // RFC 6238 is defined over HMAC-SHA-1.
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base32"
	"encoding/binary"
	"errors"
	"hash"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
)

const (
	maxDigits     = 10    // the truncated HMAC has 31 bits
	maxPeriod     = 86400 // seconds
	steamDigits   = 5
	steamAlphabet = "23456789BCDFGHJKMNPQRTVWXY"
)

var hashes = map[string]func() hash.Hash{"SHA1": sha1.New, "SHA256": sha256.New, "SHA512": sha512.New}

// Key makes the codes of one account.
type Key struct {
	secret    []byte
	algorithm string
	digits    int
	period    int64
	steam     bool
}

// Parse reads an otpauth:// URI, a steam:// secret or a bare Base32 secret.
// Its errors never quote the input.
func Parse(s string) (Key, error) {
	s = strings.TrimSpace(s)
	scheme, rest, isURI := strings.Cut(s, "://")
	switch {
	case !isURI:
		return fromParams(url.Values{"secret": {s}})
	case strings.EqualFold(scheme, "steam"):
		return fromParams(url.Values{"secret": {rest}, "encoder": {"steam"}})
	case !strings.EqualFold(scheme, "otpauth"):
		return Key{}, errors.New("not an otpauth:// URI or a Base32 secret")
	}
	// The label is skipped, not parsed: sites put a raw %, # or ? in it.
	kind, _, _ := strings.Cut(strings.ToLower(rest), "/")
	kind, _, _ = strings.Cut(kind, "?")
	params, err := parseQuery(rest)
	if err != nil {
		return Key{}, err
	}
	switch kind {
	case "totp":
	case "steam":
		params.Set("encoder", "steam")
	case "hotp":
		return Key{}, errors.New("counter-based (HOTP) codes are not supported")
	default:
		return Key{}, errors.New("the otpauth:// URI is not of type totp")
	}
	return fromParams(params)
}

var (
	// escapedAmpersand matches what a page's source or JSON makes of the "&" between two parameters.
	escapedAmpersand = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)(?:&|\\u0026)(?:amp;|#0*38;|#x0*26;)*`) })
	// firstParameter matches the start of a query.
	firstParameter = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\?[^?=]*=`) })
	// setting matches a parameter that decides the codes, wherever it stands.
	setting = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)(secret|algorithm|digits|period|encoder)\s*=`) })
)

// parseQuery reads the parameters of a URI. A setting that went unread would give wrong codes, so
// it fails for one that is not a parameter of its own, or that has two values.
func parseQuery(uri string) (url.Values, error) {
	params := url.Values{}
	// A label may have a raw "?". Once a parameter has begun, one is part of its value.
	if at := firstParameter().FindStringIndex(uri); at != nil {
		uri = uri[:at[0]] + "&" + uri[at[0]+1:]
	}
	pairs := strings.Split(escapedAmpersand().ReplaceAllString(uri, "&"), "&")
	for _, pair := range pairs[1:] { // after the label
		name, value, _ := strings.Cut(pair, "=")
		name = strings.ToLower(strings.TrimSpace(name))
		if unescaped, err := url.QueryUnescape(value); err == nil {
			value = unescaped
		}
		switch found := setting().FindAllStringSubmatch(pair, 2); {
		case found == nil:
		case len(found) > 1 || !strings.EqualFold(found[0][1], name):
			return nil, errors.New(`the parameters of the otpauth:// URI are not joined by "&"`)
		case params.Has(name) && !strings.EqualFold(params.Get(name), value):
			return nil, errors.New("the otpauth:// URI has two values for its " + name)
		default:
			params.Set(name, value)
		}
	}
	return params, nil
}

// steamsOwn matches 20 bytes in Base64, which is how Steam gives a secret. A query has turned each "+" into a space.
var steamsOwn = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?:[A-Za-z0-9+/]{27}|[A-Za-z0-9+/ ]{27}=)$`) })

func fromParams(p url.Values) (Key, error) {
	// One such secret in fifteen has only Base32's letters, though in both cases.
	if s := p.Get("secret"); steamsOwn().MatchString(s) && s != strings.ToUpper(s) && s != strings.ToLower(s) {
		return Key{}, errors.New("the one-time-code secret is in Base64, as Steam's own is: convert it with `base64 -d | base32`")
	}
	text := strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || r == '-' {
			return -1
		}
		return unicode.ToUpper(r)
	}, p.Get("secret"))
	text = strings.TrimRight(text, "=") // One elsewhere follows a name, as in "secret=", which must not become part of the key.
	// Some sites issue a length that Base32 cannot have. Authenticator apps drop the
	// spare bits; encoding/base32 would drop the whole last group instead.
	size := len(text) * 5 / 8
	secret, err := base32.StdEncoding.DecodeString(text + strings.Repeat("A", -len(text)&7))
	if err != nil || size == 0 {
		return Key{}, errors.New("the one-time-code secret is missing or not Base32")
	}
	k := Key{secret: secret[:size], steam: strings.EqualFold(p.Get("encoder"), "steam")}
	k.algorithm = strings.NewReplacer("HMAC", "", "-", "").Replace(strings.ToUpper(cmp.Or(p.Get("algorithm"), "SHA1")))
	if hashes[k.algorithm] == nil {
		return Key{}, errors.New("the one-time-code algorithm is not SHA1, SHA256 or SHA512")
	}
	k.period, err = strconv.ParseInt(cmp.Or(p.Get("period"), "30"), 10, 64)
	if err != nil || k.period < 1 || k.period > maxPeriod {
		return Key{}, errors.New("the one-time-code period is not between a second and a day")
	}
	k.digits, err = strconv.Atoi(cmp.Or(p.Get("digits"), "6"))
	if k.steam {
		k.digits = steamDigits
	} else if err != nil || k.digits < 1 || k.digits > maxDigits {
		return Key{}, errors.New("the one-time code's length is not between 1 and 10 digits")
	}
	return k, nil
}

// Digits is the length of the key's codes.
func (k Key) Digits() int { return k.digits }

// Code returns the code that is valid at t, and how long it stays valid.
func (k Key) Code(t time.Time) (code string, left time.Duration) {
	step := t.Unix() / k.period
	mac := hmac.New(hashes[k.algorithm], k.secret)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(step)))
	sum := mac.Sum(nil)
	n := int(binary.BigEndian.Uint32(sum[sum[len(sum)-1]&0xf:]) & 0x7fffffff)

	alphabet := "0123456789"
	if k.steam {
		alphabet = steamAlphabet
	}
	out := make([]byte, k.digits)
	for i := range out {
		out[i] = alphabet[n%len(alphabet)]
		n /= len(alphabet)
	}
	if !k.steam {
		slices.Reverse(out)
	}
	return string(out), time.Unix((step+1)*k.period, 0).Sub(t)
}

// URI spells the key as an otpauth:// URI that KeePassXC and authenticator apps read.
func (k Key) URI(label string) string {
	p := url.Values{
		"secret": {base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(k.secret)},
		"period": {strconv.FormatInt(k.period, 10)},
		"digits": {strconv.Itoa(k.digits)},
	}
	if k.algorithm != "SHA1" {
		p.Set("algorithm", k.algorithm)
	}
	if k.steam {
		p.Set("encoder", "steam")
	}
	return "otpauth://totp/" + strings.ReplaceAll(url.QueryEscape(label), "+", "%20") + "?" + p.Encode()
}

// Period returns the seconds for which a code lasts.
func (k Key) Period() int64 { return k.period }
