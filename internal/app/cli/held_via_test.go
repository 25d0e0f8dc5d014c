package cli

import (
	"testing"

	"keystead.example/keystead"
)

func TestADevicesHeldValuesIncludeThoseThatAMoveBrought(t *testing.T) {
	found, err := valuesBy([]keystead.Value{{Device: "b (via a)"}, {Device: "bb (via a)"}}, nil, "b")
	if err != nil || len(found) != 1 {
		t.Fatal(found, err)
	}
}
