package mobile

import (
	"errors"
	"fmt"
	"reflect"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestMobileHasTheLibrarysOptions(t *testing.T) {
	var wrong error
	for _, name := range []string{"ShowPaperKey", "Listen", "AlwaysOn"} {
		if _, has := reflect.TypeFor[Options]().FieldByName(name); !has {
			wrong = errors.Join(wrong, fmt.Errorf("there is no option %s", name))
		}
	}
	knownbug.Shows(t, "mobile-lacks-three-options", wrong)
}
