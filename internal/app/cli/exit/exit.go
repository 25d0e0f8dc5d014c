// Package exit has the exit codes, and the errors that carry one or a hint.
package exit

import (
	"errors"
	"fmt"
)

// The exit codes. Scripts rely on them.
const (
	Error       = 1
	Usage       = 2
	Passphrase  = 3
	LocalOnly   = 4
	Alarm       = 5
	NotFound    = 6
	NotCurrent  = 7
	Interrupted = 130
)

// Failure gives an error an exit code or a hint of its own.
type Failure struct {
	Err  error
	Code int
	Hint string
}

func (f Failure) Error() string { return f.Err.Error() }

func (f Failure) Unwrap() error { return f.Err }

func Usagef(format string, args ...any) error {
	return Failure{Err: fmt.Errorf(format, args...), Code: Usage}
}

func WithHint(err error, format string, args ...any) error {
	inner, _ := errors.AsType[Failure](err)
	return Failure{Err: err, Code: inner.Code, Hint: fmt.Sprintf(format, args...)}
}

// reworded is one of the library's errors in words that suit the command.
type reworded struct {
	kind error
	text string
}

func (e reworded) Error() string { return e.text }

func (e reworded) Unwrap() error { return e.kind }

func Reword(kind error, format string, args ...any) error {
	return reworded{kind, fmt.Sprintf(format, args...)}
}

// Status ends a command that has already said all there is to say.
type Status int

func (e Status) Error() string { return fmt.Sprintf("exit status %d", int(e)) }
