package importer

import (
	"cmp"
	"net/url"
	"strings"

	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/app/totp"
)

// keepassTOTP sets "totp" from whichever of four conventions the entry follows. What it
// is converted from stays among the fields. Ours says that Keystead made the file.
func (it *item) keepassTOTP(e *kdbx.Entry, ours bool) {
	otp := e.Get("otp")
	if exact, ok := e.Lookup(exporter.KDBXEscape + "totp"); ok && exporter.KDBXOneTimeCode(exact) == otp {
		return // our own export, unchanged: the exact value follows as a field
	}
	key := otp
	if keeOtp, err := url.ParseQuery(decodeEntities(otp)); keeOtp.Has("key") && !strings.Contains(otp, "://") {
		it.add("otp", otp)
		if key = it.keeOtpURI(keeOtp); err != nil && key != "" {
			it.doubt(`a setting of the KeeOtp key in "otp" cannot be read, so compare its codes with KeePass's`)
		}
	}
	if seed := e.Get("TOTP Seed"); seed != "" {
		settings := append(strings.SplitN(e.Get("TOTP Settings"), ";", 3), "")
		seeded := it.totpURI(it.title, seed, settings[0], settings[1], "")
		if key == "" {
			key = seeded
		} else if !ours && e.Get("TOTP Settings") != "" && !totp.SameCodes(key, seeded) {
			it.add("totp", seeded) // KeePassXC prefers it
			it.doubt("it has two different one-time-code keys; the one that KeePassXC does not use is in %q", it.custom("totp", key))
			return
		}
	} else if otp == "" {
		key = it.totpURI(it.title, exporter.KDBXTimeOtpSecret(e.Get), e.Get("TimeOtp-Period"), e.Get("TimeOtp-Length"), e.Get("TimeOtp-Algorithm"))
	}
	it.add("totp", key)
}

func (it *item) keeOtpURI(p url.Values) string {
	timed := !strings.EqualFold(p.Get("type"), "hotp")
	if !timed || !strings.EqualFold(cmp.Or(p.Get("encoding"), "base32"), "base32") {
		it.doubt(`the KeeOtp key in "otp" is counter-based or not Base32; it is kept as it is, but gives no codes`)
		return ""
	}
	return it.totpURI(it.title, p.Get("key"), p.Get("step"), p.Get("size"), p.Get("otpHashMode"))
}

// totpURI spells a key that came in parts, or returns nothing if they make none.
func (it *item) totpURI(label, secret, period, digits, algorithm string) string {
	if secret == "" {
		return ""
	}
	params := url.Values{"secret": {secret}, "period": {period}, "digits": {digits}, "algorithm": {algorithm}}
	if digits == "S" {
		params.Set("encoder", "steam")
	}
	key, err := totp.Parse("otpauth://totp/?" + params.Encode())
	if err != nil {
		it.doubt("%v; it is kept as it is, but gives no codes", err)
		return ""
	}
	return key.URI(label)
}
