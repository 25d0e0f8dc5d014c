package cli

import "os"

// Windows has no jobs to take turns in, and none that stop.

func (*app) takeTurn() (done func()) { return func() {} }

func hideTyping(_ *os.File, prompt func()) (stop func()) {
	prompt()
	return func() {}
}
