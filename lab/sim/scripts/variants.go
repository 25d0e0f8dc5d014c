package scripts

import (
	"fmt"
	"slices"
	"strings"
)

// WithUpgradeMidway has a script erase as earlier releases did until just before its devices last come together.
func WithUpgradeMidway(script string) string {
	lines := strings.SplitAfter(script, "\n")
	reunion := len(lines) - 1
	for i, line := range slices.Backward(lines) {
		if strings.HasPrefix(line, "settle") || strings.HasPrefix(line, "turns") {
			reunion = i
		}
		if strings.Contains(line, "mend all servers") {
			reunion = i
			break
		}
	}
	return "setup old-erasing\n" + strings.Join(slices.Insert(lines, reunion, "upgrade\n"), "")
}

// WithSetting adds a setting to each script's first line, unless it is zero.
func WithSetting(script func(uint64) string, name string, value int) func(uint64) string {
	if value == 0 {
		return script
	}
	return func(seed uint64) string {
		setup, rest, _ := strings.Cut(script(seed), "\n")
		return fmt.Sprintf("%s %s=%d\n%s", setup, name, value, rest)
	}
}

func WithDatagrams(script string, rough bool) string {
	if rough {
		return "setup rough\n" + script
	}
	return "setup datagrams\n" + script
}

// WithGateways is WithDatagrams on rough networks, where half of the devices have no UDP, and relays are gateways.
func WithGateways(script string) string { return "setup rough gateways\n" + script }

// WithTurns has a script end with turns, in place of the first of its closing settles.
func WithTurns(script, turns string) string {
	lines := strings.Split(strings.TrimSpace(script), "\n")
	closing := func(line string) bool { return strings.HasPrefix(line, "settle") || line == "idle" }
	for closing(lines[len(lines)-1]) {
		lines = lines[:len(lines)-1]
	}
	return strings.Join(append(lines, turns, "settle", ""), "\n")
}
