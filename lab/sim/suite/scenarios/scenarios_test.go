package scenarios_test

import (
	"testing"

	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/sim/suite"
)

func TestScenarios(t *testing.T) {
	picks := func(s suite.Script) bool { return !testing.Short() || testrun.Includes(s.Name) && !s.Long() }
	suite.Each(t, "scenarios", picks, func(t *testing.T, s suite.Script) { s.MustPass(t, 1) })
}
