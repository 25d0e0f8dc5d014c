package console

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/term"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/kit"
)

// MaxInput bounds a value, a passphrase, a code or a small file, above any limit of the vault's.
const MaxInput = 16 << 20

// terminalLine is the most that Linux passes on of a typed line. It drops the rest unseen.
const terminalLine = 4095

var errSeveralLines = errors.New("a prompt takes only one line, so nothing was done")

// ReadHidden prompts on a terminal with echo off.
func (c *Console) ReadHidden(tty *os.File, prompt string) ([]byte, error) {
	lines, _, err := c.promptHidden(tty, false, prompt)
	if err != nil {
		return nil, err
	}
	return lines[0], nil
}

// promptHidden reads a line for each prompt. It drops whatever else was typed or pasted, which
// the shell would show, run and keep in its history, and reports whether there was more.
// If the secret is one that is often pasted, it waits a moment for further pieces.
func (c *Console) promptHidden(tty *os.File, pasted bool, prompts ...string) (lines [][]byte, more bool, _ error) {
	defer progress.HoldScreen()()
	defer c.takeTurn()()
	if c.ctx.Err() != nil {
		return nil, false, c.ctx.Err()
	}
	fd := int(tty.Fd())
	state, err := term.GetState(fd)
	if err != nil {
		return nil, false, err
	}
	defer term.Restore(fd, state) //nolint:errcheck // nothing more can be done
	for _, prompt := range prompts {
		stop := hideTyping(tty, func() { fmt.Fprint(os.Stderr, prose.Safe(prompt)+": ") })
		line, err := Interruptible(c, func() ([]byte, error) { return term.ReadPassword(fd) })
		stop()
		fmt.Fprintln(os.Stderr)
		if err != nil {
			return nil, false, err
		}
		lines = append(lines, line)
	}
	return lines, dropTyped(tty, pasted || !bytes.Equal(lines[0], lines[len(lines)-1])), nil
}

// readHiddenTwice is ReadHidden for a secret that is being chosen.
func (c *Console) readHiddenTwice(tty *os.File, prompt string) ([]byte, error) {
	lines, more, err := c.promptHidden(tty, false, prompt, "Once more")
	switch {
	case err != nil:
		return nil, err
	case len(lines[0]) == terminalLine:
		return nil, exit.WithHint(errors.New("the terminal may have cut that short, so nothing was done"), "give a long value on stdin, or use `keystead edit`")
	case more:
		return nil, exit.WithHint(errSeveralLines, "give a value of several lines on stdin, or use `keystead edit`")
	case !bytes.Equal(lines[0], lines[1]):
		return nil, errors.New("the two entries differ, so nothing was done")
	}
	return lines[0], nil
}

// ReadSecret reads a secret that exists already: at a prompt, or as one line of stdin.
func (c *Console) ReadSecret(prompt string) ([]byte, error) {
	if system.IsTerminal(os.Stdin) {
		lines, more, err := c.promptHidden(os.Stdin, true, prompt)
		if err != nil {
			return nil, err
		}
		if more {
			return nil, exit.WithHint(errSeveralLines, "give it on one line")
		}
		return lines[0], nil
	}
	line, err := c.ReadLine()
	return []byte(line), err
}

// ChooseSecret reads a new secret: twice at a prompt, or as the only line of stdin.
func (c *Console) ChooseSecret(prompt string) ([]byte, error) {
	if system.IsTerminal(os.Stdin) {
		return c.chosen(c.readHiddenTwice(os.Stdin, prompt))
	}
	secret, err := c.readSecretFile("-")
	if bytes.Contains(secret, []byte("\n")) {
		return nil, errors.New("stdin holds more than one line, which no prompt could take, so nothing was done")
	}
	return c.chosen(secret, err)
}

// readSecretFile returns all of a file less one final line ending.
func (c *Console) readSecretFile(name string) ([]byte, error) {
	data, err := c.ReadFile(name, MaxInput)
	return trimLineEnding(data), err
}

func trimLineEnding(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}

// chosen refuses a new secret that is empty, and warns of a weak one.
func (c *Console) chosen(secret []byte, err error) ([]byte, error) {
	if err == nil && len(secret) == 0 {
		err = errors.New("an empty passphrase protects nothing, so nothing was done")
	}
	if err == nil && kit.IsWeak(string(secret)) {
		Warn("that passphrase is weak: whoever copies what it protects could guess it; `keystead generate --words 5` makes a strong one")
	}
	return secret, err
}

// ReadValue reads a field's value: twice at a prompt, or all of stdin. A single line of text loses its line end,
// which `echo` adds. Anything else is a file, and programs such as OpenSSH need that whole.
func (c *Console) ReadValue(prompt string) ([]byte, error) {
	if system.IsTerminal(os.Stdin) {
		return c.readHiddenTwice(os.Stdin, prompt)
	}
	value, err := c.ReadFile("-", MaxInput)
	switch line := trimLineEnding(value); {
	case len(line) == len(value) || isBinary(line):
	case !bytes.HasSuffix(value, []byte("\n")):
		Warn("the value ends in a carriage return, which is kept")
	case !bytes.Contains(line, []byte("\n")):
		if value = line; !utf8.Valid(line) {
			return nil, exit.WithHint(errors.New("the value is not UTF-8, so its final line end may or may not be part of it; nothing was saved"),
				"give text with no line end, as `printf` does; `keystead attach` keeps every byte of a file")
		}
	case !bytes.Contains(bytes.TrimSpace(line), []byte("\n")):
		Warn("the input has blank lines, so it is kept whole, with its line ends")
	}
	if utf8.Valid(value) { // Windows programs may put a byte order mark before text
		value = bytes.TrimPrefix(value, []byte("\ufeff"))
	} else if bytes.HasPrefix(value, []byte("\xff\xfe")) {
		Warn("the value looks like UTF-16 text, and is kept byte for byte; to store the text, give it as UTF-8")
	}
	return value, err
}

// isBinary tells the bytes of a key from text, in UTF-8 or an older encoding.
func isBinary(data []byte) bool {
	return bytes.IndexByte(data, 0) >= 0 || !utf8.Valid(data) && slices.ContainsFunc(data, func(b byte) bool { return b < ' ' && b != '\t' })
}

// inputPatience is how long HasInput waits. A script may hand down a pipe that stays open and silent.
const inputPatience = time.Second

// HasInput reports whether a file or a pipe on stdin has more to give. It takes nothing, since that may be the rest of a script.
func (c *Console) HasInput() bool {
	if c.stdin.Buffered() > 0 {
		return !system.IsTerminal(os.Stdin)
	}
	info, err := os.Stdin.Stat()
	if err != nil || info.Mode()&os.ModeCharDevice != 0 {
		return false
	}
	if info.Mode().IsRegular() {
		at, err := os.Stdin.Seek(0, io.SeekCurrent)
		return err == nil && at < info.Size()
	}
	return pipeHasInput(os.Stdin, time.Now().Add(inputPatience))
}

// ReadLine returns the next line of stdin, which is empty at its end.
func (c *Console) ReadLine() (string, error) {
	return Interruptible(c, func() (string, error) {
		var line []byte
		for more := true; more; {
			part, err := c.stdin.ReadSlice('\n') // ReadLine would hide an error that cuts a line short
			if more = errors.Is(err, bufio.ErrBufferFull); err != nil && !more && !errors.Is(err, io.EOF) {
				return "", err
			}
			if line = append(line, part...); len(line) > MaxInput {
				return "", errors.New("a line of the input is too long")
			}
		}
		return string(trimLineEnding(line)), nil
	})
}

// ReadAnswer prompts for a line that is no secret.
func (c *Console) ReadAnswer(prompt string) (string, error) {
	defer progress.HoldScreen()()
	if system.IsTerminal(os.Stdin) {
		defer c.takeTurn()()
	}
	fmt.Fprint(os.Stderr, prose.Safe(prompt)+" ")
	answer, err := c.ReadLine()
	if !system.IsTerminal(os.Stdin) {
		fmt.Fprintln(os.Stderr)
	}
	return strings.TrimSpace(answer), err
}

// Confirm fails unless yes is set or the next line of stdin agrees.
func (c *Console) Confirm(yes bool, format string, args ...any) error {
	if yes {
		return nil
	}
	answer, err := c.ReadAnswer(fmt.Sprintf(format, args...) + " [y/N]")
	if err == nil && !Agrees(answer) {
		err = exit.WithHint(ErrDeclined, "answer y, or pass --yes")
	}
	return err
}

// FirstPassphrase returns the passphrase for a device that is being set up.
func (c *Console) FirstPassphrase() ([]byte, error) {
	passphrase, err := c.chosen(c.FindPassphrase(c.readHiddenTwice, "Choose a passphrase for this device"))
	if errors.Is(err, keystead.ErrLocked) {
		err = exit.WithHint(errors.New("there is nowhere to ask for a passphrase"), "run this in a terminal, or set KEYSTEAD_PASSPHRASE_FILE")
	}
	return passphrase, err
}

// FindPassphrase reads the passphrase file, or else prompts on the controlling
// terminal, since stdin may be carrying a value.
func (c *Console) FindPassphrase(read func(*os.File, string) ([]byte, error), prompt string) ([]byte, error) {
	if name := os.Getenv(EnvPassphraseFile); name != "" {
		passphrase, err := c.readSecretFile(name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", EnvPassphraseFile, err)
		}
		return passphrase, nil
	}
	if os.Getenv(EnvNoPrompt) != "" {
		return nil, keystead.ErrLocked
	}
	if system.IsTerminal(os.Stdin) {
		return read(os.Stdin, prompt)
	}
	tty, err := os.OpenFile(terminalDevice, os.O_RDWR, 0)
	if err != nil {
		return nil, keystead.ErrLocked
	}
	defer tty.Close()
	return read(tty, prompt)
}

func Agrees(answer string) bool {
	return strings.EqualFold(answer, "y") || strings.EqualFold(answer, "yes")
}

// ErrDeclined is the answer no.
var ErrDeclined = errors.New("not confirmed, so nothing was done")

// The environment that bears on asking for the passphrase.
const (
	// EnvPassphraseFile lets commands run with nobody at the terminal. It is unset because whoever can
	// read the file can unlock the vault. Set it for scripts. Nothing was measured.
	// Nearest entry: journal/daemon.md.
	EnvPassphraseFile = "KEYSTEAD_PASSPHRASE_FILE"
	// EnvNoPrompt makes a command fail where it would ask for the passphrase. It is unset because a person
	// wants to be asked. Set it for scripts that must not wait. Nothing was measured, and no journal entry covers it.
	EnvNoPrompt = "KEYSTEAD_NO_PROMPT"
)
