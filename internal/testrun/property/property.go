// Package property runs property tests from a fixed seed, so that a commit passes or fails for what it is.
// To look further, give `go test` -rapid.seed=N and -rapid.checks=N.
package property

import (
	"flag"
	"testing"

	"pgregory.net/rapid"
)

// The library takes its seed only from its flag. The command line is parsed after this, and so overrules it.
func init() {
	if seed := flag.Lookup("rapid.seed").Value; seed.String() == "0" {
		_ = seed.Set("1")
	}
}

// Check is rapid.Check, with that seed.
func Check(t *testing.T, holds func(*rapid.T)) {
	t.Helper()
	rapid.Check(t, holds)
}
