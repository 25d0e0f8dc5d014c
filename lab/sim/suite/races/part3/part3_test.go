package part3_test

import (
	"testing"

	"keystead.example/keystead/lab/sim/suite"
)

func TestRaces(t *testing.T) { suite.Races(t, 3) }
