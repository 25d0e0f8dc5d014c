package console

import "os"

// Windows has no jobs to take turns in, and none that stop.

func (*Console) takeTurn() (done func()) { return func() {} }

func hideTyping(_ *os.File, prompt func()) (stop func()) {
	prompt()
	return func() {}
}
