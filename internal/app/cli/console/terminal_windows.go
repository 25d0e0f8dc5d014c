package console

import (
	"os"

	"golang.org/x/sys/windows"
)

// Windows has no jobs to take turns in, and none that stop.

func (*Console) takeTurn() (done func()) { return func() {} }

func hideTyping(_ *os.File, prompt func()) (stop func()) {
	prompt()
	return func() {}
}

// dropTyped discards the console's input. That holds the release of Enter too, so it cannot tell whether there was text.
func dropTyped(tty *os.File, _ bool) (dropped bool) {
	_ = windows.FlushConsoleInputBuffer(windows.Handle(tty.Fd())) // nothing more can be done
	return false
}
