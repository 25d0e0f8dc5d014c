package exporter

import (
	"regexp"
	"sync"

	"keystead.example/keystead/internal/totp"
)

// keePassXCDigits is the longest code that KeePassXC computes rightly: it holds 10 to that power in 32 bits.
const keePassXCDigits = 9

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
