package site

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestAShortTokenInAPathIsHidden(t *testing.T) {
	var wrong error
	if shown := Mask("https://share.example/s/aB3xK9", "*"); strings.Contains(shown, "aB3xK9") {
		wrong = fmt.Errorf("it is shown as %s", shown)
	}
	knownbug.Shows(t, "a-short-token-in-a-path-is-shown", wrong)
}
