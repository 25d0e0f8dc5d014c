package keystead_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestARecoveredDeviceLearnsOfARemovalThatThePhoneHasHeardOf(t *testing.T) {
	c, phone, recovered := removedStranger(t, 1)
	c.turn(recovered)
	if err := phone.Sync(c.context(phone)); c.status(phone).Standing != keystead.Removed {
		t.Fatalf("the phone has not heard: %v", err)
	}
	c.turn(recovered)
	var wrong error
	if state := stateOf(c.status(recovered), "phone"); state != keystead.Removed {
		wrong = fmt.Errorf("the phone is %q", state)
	}
	knownbug.Shows(t, "remainders-from-long-sweeps", wrong)
}
