// Package console asks the person at the keyboard, reads what a command is given, and hears signals.
package console

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"os"
	"sync/atomic"

	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
)

// Console is what one run of a command reads: its standard input, its terminal, the files that it is given, and signals.
// Every read ends at an interrupt.
type Console struct {
	ctx   context.Context // ends at an interrupt
	stdin *bufio.Reader
	// editing is set while an editor has the terminal, and with it Control-C.
	editing atomic.Bool
	signals chan os.Signal
	marked  chan struct{} // gets a value when markerSignal has come through signals
}

// New returns the process's console. StopOnSignal must be given what ends ctx.
func New(ctx context.Context) *Console {
	c := &Console{ctx: ctx}
	c.stdin = bufio.NewReader(&input{console: c, file: os.Stdin})
	return c
}

func (c *Console) RunEditor(file string) error {
	c.editing.Store(true)
	defer c.editing.Store(false)
	editor := cmp.Or(os.Getenv("VISUAL"), os.Getenv("EDITOR"), defaultEditor)
	cmd := editorCommand(editor, file)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	if _, err := Interruptible(c, func() (any, error) { return nil, cmd.Run() }); err != nil {
		return exit.WithHint(fmt.Errorf("%s: %w", editor, err), "set EDITOR to an editor that waits until the file is closed")
	}
	return nil
}

// Interruptible returns what read does, or at once if the command is interrupted.
func Interruptible[T any](c *Console, read func() (T, error)) (T, error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-c.ctx.Done():
		var none T
		return none, c.ctx.Err()
	}
}

// Say tells the person at the keyboard something, at once.
func Say(format string, args ...any) {
	defer progress.HoldScreen()()
	prose.WriteLine(os.Stderr, format, args...)
}

func Warn(format string, args ...any) { Say("warning: "+format, args...) }
