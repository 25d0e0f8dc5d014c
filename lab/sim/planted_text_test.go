package sim

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// A planted bug whose text has moved guards nothing, and the run that would show that takes minutes.
func TestPlantedTextsHaveNotMoved(t *testing.T) {
	for _, bug := range slices.Concat(planted, plantedInHistory, plantedInUpgrade) {
		source, err := os.ReadFile("../../internal/" + bug.file)
		if n := strings.Count(string(source), bug.old); n != 1 {
			t.Errorf("%q: %s has its text %d times (%v): bring the table up to date", bug.name, bug.file, n, err)
		}
	}
}
