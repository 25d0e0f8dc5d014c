package console

import (
	"os"
	"os/exec"
	"syscall"

	"golang.org/x/sys/windows"
)

const (
	terminalDevice = "CONIN$"
	defaultEditor  = "notepad"
)

// A Windows process cannot signal itself.
const markerSignal = syscall.Signal(-1)

func sendMarker(chan<- os.Signal) bool { return false }

// editorCommand splits editor into words by the rules of Windows.
func editorCommand(editor, file string) *exec.Cmd {
	words, err := windows.DecomposeCommandLine(editor)
	if err != nil || len(words) == 0 {
		words = []string{editor}
	}
	return exec.Command(words[0], append(words[1:], file)...)
}
