//go:build linux

package cli_test

import (
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// The exporter reckons 128 bytes for a brace, so 9 MB of them seem to pass the limit of an import.
func TestAnExportThatOnlySeemsTooLargeIsWritten(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	sh := unlockedVault(t)
	output(t, sh(`{
		echo name,url,username,password
		for i in $(seq 36); do printf 'site%d,,me,' $i; head -c 250000 /dev/zero | tr '\0' '{'; echo; done
	} >logins.csv && keystead import logins.csv`))
	got := output(t, sh(`keystead export all.json 2>&1 && keystead import -n all.json`))
	if !strings.Contains(got, "36 already in the vault") || strings.Contains(got, "--split") {
		t.Errorf("exporting and importing say %q", got)
	}
}
