package cli

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"keystead.example/keystead"
	"keystead.example/keystead/kit"
)

// maxInput bounds a value, a passphrase, a code or a small file, above any limit of the vault's.
const maxInput = 16 << 20

// terminalLine is the most that Linux passes on of a typed line. It drops the rest unseen.
const terminalLine = 4095

// interruptible returns what read does, or at once if the command is interrupted.
func interruptible[T any](a *app, read func() (T, error)) (T, error) {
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
	case <-a.ctx.Done():
		var none T
		return none, a.ctx.Err()
	}
}

// readHidden prompts on a terminal with echo off.
func (a *app) readHidden(tty *os.File, prompt string) ([]byte, error) {
	defer holdScreen()()
	defer a.takeTurn()()
	return a.promptHidden(tty, prompt)
}

// promptHidden is readHidden for a caller whose turn it is.
func (a *app) promptHidden(tty *os.File, prompt string) ([]byte, error) {
	if a.ctx.Err() != nil {
		return nil, a.ctx.Err()
	}
	fd := int(tty.Fd())
	state, err := term.GetState(fd)
	if err != nil {
		return nil, err
	}
	defer fmt.Fprintln(os.Stderr)
	defer term.Restore(fd, state) //nolint:errcheck // nothing more can be done
	defer hideTyping(tty, func() { fmt.Fprint(os.Stderr, safe(prompt)+": ") })()
	return interruptible(a, func() ([]byte, error) { return term.ReadPassword(fd) })
}

// readHiddenTwice is readHidden for a secret that is being chosen.
func (a *app) readHiddenTwice(tty *os.File, prompt string) ([]byte, error) {
	defer holdScreen()()
	defer a.takeTurn()()
	first, err := a.promptHidden(tty, prompt)
	if err != nil {
		return nil, err
	}
	second, err := a.promptHidden(tty, "Once more")
	if err == nil && len(first) == terminalLine {
		return nil, withHint(errors.New("the terminal may have cut that short, so nothing was done"), "give a long value on stdin, or use `keystead edit`")
	}
	if err == nil && !bytes.Equal(first, second) {
		err = errors.New("the two entries differ, so nothing was done")
	}
	return first, err
}

// readSecret reads a secret that exists already: at a prompt, or as one line of stdin.
func (a *app) readSecret(prompt string) ([]byte, error) {
	if isTerminal(os.Stdin) {
		return a.readHidden(os.Stdin, prompt)
	}
	line, err := a.readLine()
	return []byte(line), err
}

// chooseSecret reads a new secret: twice at a prompt, or as the only line of stdin.
func (a *app) chooseSecret(prompt string) ([]byte, error) {
	if isTerminal(os.Stdin) {
		return a.chosen(a.readHiddenTwice(os.Stdin, prompt))
	}
	secret, err := a.readSecretFile("-")
	if bytes.Contains(secret, []byte("\n")) {
		return nil, errors.New("stdin holds more than one line, which no prompt could take, so nothing was done")
	}
	return a.chosen(secret, err)
}

// readSecretFile returns all of a file less one final line ending.
func (a *app) readSecretFile(name string) ([]byte, error) {
	data, err := a.readFile(name, maxInput)
	return trimLineEnding(data), err
}

func trimLineEnding(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, []byte("\n")), []byte("\r"))
}

// chosen refuses a new secret that is empty, and warns of a weak one.
func (a *app) chosen(secret []byte, err error) ([]byte, error) {
	if err == nil && len(secret) == 0 {
		err = errors.New("an empty passphrase protects nothing, so nothing was done")
	}
	if err == nil && kit.IsWeak(string(secret)) {
		a.warn("that passphrase is weak: whoever copies what it protects could guess it; `keystead generate --words 5` makes a strong one")
	}
	return secret, err
}

// readValue reads a field's value: twice at a prompt, or all of stdin. A single line of text loses its line end,
// which `echo` adds. Anything else is a file, and programs such as OpenSSH need that whole.
func (a *app) readValue(prompt string) ([]byte, error) {
	if isTerminal(os.Stdin) {
		return a.readHiddenTwice(os.Stdin, prompt)
	}
	value, err := a.readFile("-", maxInput)
	switch line := trimLineEnding(value); {
	case len(line) == len(value) || isBinary(line):
	case !bytes.HasSuffix(value, []byte("\n")):
		a.warn("the value ends in a carriage return, which is kept")
	case !bytes.Contains(line, []byte("\n")):
		if value = line; !utf8.Valid(line) {
			a.warn("the value is not UTF-8, and was taken for a line of text, less its line end; `keystead attach` keeps every byte of a file")
		}
	case !bytes.Contains(bytes.TrimSpace(line), []byte("\n")):
		a.warn("the input has blank lines, so it is kept whole, with its line ends")
	}
	if utf8.Valid(value) { // Windows programs may put a byte order mark before text
		value = bytes.TrimPrefix(value, []byte("\ufeff"))
	} else if bytes.HasPrefix(value, []byte("\xff\xfe")) {
		a.warn("the value looks like UTF-16 text, and is kept byte for byte; to store the text, give it as UTF-8")
	}
	return value, err
}

// isBinary tells the bytes of a key from text, in UTF-8 or an older encoding.
func isBinary(data []byte) bool {
	return bytes.IndexByte(data, 0) >= 0 || !utf8.Valid(data) && slices.ContainsFunc(data, func(b byte) bool { return b < ' ' && b != '\t' })
}

// readLine returns the next line of stdin, which is empty at its end.
func (a *app) readLine() (string, error) {
	return interruptible(a, func() (string, error) {
		var line []byte
		for more := true; more; {
			part, err := a.stdin.ReadSlice('\n') // ReadLine would hide an error that cuts a line short
			if more = errors.Is(err, bufio.ErrBufferFull); err != nil && !more && !errors.Is(err, io.EOF) {
				return "", err
			}
			if line = append(line, part...); len(line) > maxInput {
				return "", errors.New("a line of the input is too long")
			}
		}
		return string(trimLineEnding(line)), nil
	})
}

// readAnswer prompts for a line that is no secret.
func (a *app) readAnswer(prompt string) (string, error) {
	defer holdScreen()()
	if isTerminal(os.Stdin) {
		defer a.takeTurn()()
	}
	fmt.Fprint(os.Stderr, safe(prompt)+" ")
	answer, err := a.readLine()
	if !isTerminal(os.Stdin) {
		fmt.Fprintln(os.Stderr)
	}
	return strings.TrimSpace(answer), err
}

// confirm fails unless yes is set or the next line of stdin agrees.
func (a *app) confirm(yes bool, format string, args ...any) error {
	if yes {
		return nil
	}
	answer, err := a.readAnswer(fmt.Sprintf(format, args...) + " [y/N]")
	if err == nil && !agrees(answer) {
		err = withHint(errDeclined, "answer y, or pass --yes")
	}
	return err
}

// currentPassphrase returns this device's passphrase, asking again only after it has proved wrong.
func (a *app) currentPassphrase() (_ []byte, err error) {
	if a.passphrase == nil {
		a.passphrase, err = a.findPassphrase(a.readHidden, "Passphrase")
	}
	if err != nil && os.Getenv(envPassphraseFile) != "" {
		err = failure{error: err, code: exitPassphrase}
	}
	return a.passphrase, err
}

// firstPassphrase returns the passphrase for a device that is being set up.
func (a *app) firstPassphrase() ([]byte, error) {
	passphrase, err := a.chosen(a.findPassphrase(a.readHiddenTwice, "Choose a passphrase for this device"))
	if errors.Is(err, keystead.ErrLocked) {
		err = withHint(errors.New("there is nowhere to ask for a passphrase"), "run this in a terminal, or set KEYSTEAD_PASSPHRASE_FILE")
	}
	return passphrase, err
}

// findPassphrase reads the passphrase file, or else prompts on the controlling
// terminal, since stdin may be carrying a value.
func (a *app) findPassphrase(read func(*os.File, string) ([]byte, error), prompt string) ([]byte, error) {
	if name := os.Getenv(envPassphraseFile); name != "" {
		passphrase, err := a.readSecretFile(name)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", envPassphraseFile, err)
		}
		return passphrase, nil
	}
	if os.Getenv(envNoPrompt) != "" {
		return nil, keystead.ErrLocked
	}
	if isTerminal(os.Stdin) {
		return read(os.Stdin, prompt)
	}
	tty, err := os.OpenFile(terminalDevice, os.O_RDWR, 0)
	if err != nil {
		return nil, keystead.ErrLocked
	}
	defer tty.Close()
	return read(tty, prompt)
}

func agrees(answer string) bool {
	return strings.EqualFold(answer, "y") || strings.EqualFold(answer, "yes")
}

func yesFlag(cmd *cobra.Command, yes *bool) {
	cmd.Flags().BoolVarP(yes, "yes", "y", false, "do not ask")
}
