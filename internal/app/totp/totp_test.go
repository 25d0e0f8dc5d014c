package totp

import (
	"encoding/base32"
	"reflect"
	"strings"
	"testing"
	"time"
)

func code(t *testing.T, field string, unix int64) string {
	t.Helper()
	key, err := Parse(field)
	if err != nil {
		t.Fatalf("Parse(%q): %v", field, err)
	}
	got, _ := key.Code(time.Unix(unix, 0))
	return got
}

func TestRFC6238(t *testing.T) {
	seed := strings.Repeat("1234567890", 7)
	for _, c := range []struct {
		algorithm string
		size      int
		at        int64
		want      string
	}{
		{"SHA1", 20, 59, "94287082"},
		{"SHA1", 20, 1111111109, "07081804"},
		{"SHA1", 20, 20000000000, "65353130"},
		{"sha256", 32, 59, "46119246"},
		{"HMAC-SHA-512", 64, 59, "90693936"},
	} {
		uri := "otpauth://totp/x?digits=8&algorithm=" + c.algorithm + "&secret=" + base32.StdEncoding.EncodeToString([]byte(seed[:c.size]))
		if got := code(t, uri, c.at); got != c.want {
			t.Errorf("%s at %d: got %s, want %s", c.algorithm, c.at, got, c.want)
		}
	}
}

func TestSpellingsOfOneKey(t *testing.T) {
	const secret = "GEZDGNBVGY3TQOJQGEZDGNBVGY3TQOJQ"
	for _, field := range []string{
		secret,
		secret + "A", // spare bits
		" gezd gnbv gy3t qojq-gezd gnbv gy3t qojq\n",
		"otpauth://totp/100% #1 shop?:me?secret=" + secret + "%3D&issuer=50%",
		secret + "== \n",
		"otpauth://totp/a=b?image=https://a.test/logo?size=9&secret=" + secret,
		"OTPAUTH://TOTP?Secret=" + secret,
	} {
		if got := code(t, field, 59); got != "287082" {
			t.Errorf("%q gives %s", field, got)
		}
	}
	// The RFC's 31-bit value for this step is 1094287082; these are its digits in base 26.
	for _, field := range []string{"steam://" + secret, "otpauth://totp/x?encoder=steam&digits=6&secret=" + secret, "otpauth://steam/x?secret=" + secret} {
		if got := code(t, field, 59); got != "PV9M4" {
			t.Errorf("%q gives %s", field, got)
		}
	}
}

func TestASettingIsNeverIgnored(t *testing.T) {
	link := func(and string) string {
		return "otpauth://totp/x?secret=GEZDGNBVGY3TQOJQGEZDGNBVGY3TQOJQ&issuer=shop" + and + "digits=8"
	}
	for _, and := range []string{"&amp;", "&amp;amp;", "&#38;", "&#x26;", `\u0026`, `\u0026amp;`, "& ", "&digits=8&"} {
		if got := code(t, link(and), 59); got != "94287082" {
			t.Errorf("joined by %q, it gives %s", and, got)
		}
	}
	for _, and := range []string{";", "%26", " ", "&amp", "&digits=6&", "?", "&image=https://a.test/logo?"} {
		if _, err := Parse(link(and)); err == nil {
			t.Errorf("joined by %q, it is accepted", and)
		}
	}
}

func TestTimeLeft(t *testing.T) {
	key, _ := Parse("otpauth://totp/x?secret=AAAA&period=60")
	if _, left := key.Code(time.Unix(100, 0)); left != 20*time.Second {
		t.Errorf("left = %v", left)
	}
}

func TestBadKeysAreNotEchoed(t *testing.T) {
	for _, field := range []string{
		"", "HUSH!", "secret=HUSH", "key = HUSH", "otpauth://totp/x?image=a.test?digits=8&secret=HUSH", "https://HUSH", "otpauth://hotp/x?secret=HUSH", "otpauth://totp/HUSH",
		"otpauth://totp/x?secret=HUSH&period=0", "otpauth://totp/x?secret=HUSH&digits=11", "otpauth://totp/x?secret=HUSH&algorithm=MD5",
	} {
		if _, err := Parse(field); err == nil || strings.Contains(err.Error(), "HUSH") {
			t.Errorf("Parse(%q) = %v", field, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("otpauth://totp/a?secret=GEZDGNBV&digits=8&period=15&algorithm=SHA256", "a&secret=B")
	f.Add("steam://GEZDGNBV", "")
	f.Fuzz(func(t *testing.T, field, label string) {
		key, err := Parse(field)
		if err != nil {
			return
		}
		if got, _ := key.Code(time.Unix(1e9, 0)); len(got) != key.digits {
			t.Errorf("code %q", got)
		}
		if again, err := Parse(key.URI(label)); err != nil || !reflect.DeepEqual(again, key) {
			t.Errorf("its URI parses as %v, %v", again, err)
		}
	})
}

func TestASecretInBase64GivesNoCodes(t *testing.T) {
	const secret = "kQ3vTzRaWm5xLpYc2HdNfB7uGeo"
	for _, field := range []string{"steam://" + secret + "=", "steam://" + secret, secret + "=", "otpauth://totp/Steam?encoder=steam&secret=" + secret + "%3D",
		"otpauth://steam/x?secret=" + strings.Replace(secret, "T", "+", 1) + "="} {
		if _, err := Parse(field); err == nil || !strings.Contains(err.Error(), "Base64") {
			t.Errorf("Parse(%q) = %v", field, err)
		}
	}
	for _, field := range []string{strings.ToUpper(secret), strings.ToLower(secret), "Jbsw y3dp ehpk 3pxp jbsw y3"} {
		if _, err := Parse(field); err != nil {
			t.Errorf("Parse(%q) = %v", field, err)
		}
	}
}
