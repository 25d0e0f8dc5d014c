package exporter

import (
	"cmp"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"net/url"
	"regexp"
	"strings"
	"sync"

	"keystead.example/keystead/internal/app/totp"
)

// keePassXCDigits is the longest code that KeePassXC computes rightly: it holds 10 to that power in 32 bits.
const keePassXCDigits = 9

// keePassXCPeriod is the most seconds that KeePassXC 2.7.4 lets a code last.
const keePassXCPeriod = 60

// plainURI matches the URIs that leave a program nothing to interpret. KeePassXC reads many
// others without complaint and gives wrong codes, as for a "#" in the label or "SHA-256".
var plainURI = sync.OnceValue(func() *regexp.Regexp {
	const (
		text      = `(?:[\w.:@+~-]|%[0-9A-Fa-f]{2})*`
		parameter = `(?:secret=(?:[A-Z2-7]{8})+|issuer=` + text + `|period=[1-9]\d*|digits=[6-8]|algorithm=SHA(?:1|256|512))`
	)
	return regexp.MustCompile(`^otpauth://totp/` + text + `\?` + parameter + `(?:&` + parameter + `)*$`)
})

// KDBXOneTimeCode returns what KeePassXC needs in "otp" to give the codes of a totp
// field, or nothing if the field gives none.
func KDBXOneTimeCode(field string) string {
	key, err := totp.Parse(field)
	if err != nil {
		return ""
	}
	if plainURI().MatchString(field) {
		return field
	}
	return key.URI("Keystead")
}

// timeOtp begins the names of the fields from which KeePass 2 computes its codes.
const timeOtp = "TimeOtp-"

// KDBXTimeOtpSecret returns KeePass's own secret among an entry's fields, in Base32.
func KDBXTimeOtpSecret(get func(string) string) string {
	const name = timeOtp + "Secret"
	raw := []byte(get(name))
	var err error
	if text := get(name + "-Hex"); text != "" {
		raw, err = hex.DecodeString(strings.ReplaceAll(text, " ", ""))
	} else if text := get(name + "-Base64"); text != "" {
		raw, err = base64.StdEncoding.DecodeString(text)
	}
	if err != nil {
		return "?" // not Base32 either, so it is reported
	}
	return cmp.Or(get(name+"-Base32"), base32.StdEncoding.EncodeToString(raw))
}

// staleTimeOtp reports whether an import has left such fields beside a totp field that now gives other codes, or is gone.
// Those that an import makes no key of stay as they are, since KeePass 2 may read them.
func staleTimeOtp(fields map[string]string) bool {
	get := func(name string) string { return fields[name] }
	key := url.Values{
		"secret": {KDBXTimeOtpSecret(get)}, "period": {get(timeOtp + "Period")},
		"digits": {get(timeOtp + "Length")}, "algorithm": {get(timeOtp + "Algorithm")},
	}
	uri := "otpauth://totp/?" + key.Encode()
	_, err := totp.Parse(uri)
	return (fields["totp"] != "" || err == nil) && !totp.SameCodes(fields["totp"], uri)
}
