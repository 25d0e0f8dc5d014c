package exporter_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
)

func withCode(address string) []keystead.Entry {
	return []keystead.Entry{{Path: "vpn", Fields: map[string]string{"totp": address}}}
}

func TestCSVKeepsAOneTimeAddressAsItIs(t *testing.T) {
	const address = "otpauth://totp/Acme:ann@example.org?secret=JBSWY3DPEHPK3PXPJBSWY3DPEE&issuer=Acme"
	var file strings.Builder
	if err := (exporter.CSV{}).Write(&file, withCode(address)); err != nil || !strings.HasSuffix(file.String(), ",,"+address+",\n") {
		t.Errorf("the file is %q (%v)", file.String(), err)
	}
}

func TestKDBXNamesALongPeriod(t *testing.T) {
	for period, want := range map[string]int{"60": 0, "61": 1} {
		if got := exporter.KDBXLosses(withCode("otpauth://totp/vpn?secret=JBSWY3DPEHPK3PXP&period=" + period)); len(got) != want {
			t.Errorf("for %s seconds: %q", period, got)
		}
	}
}
