// Package pinentry asks a person in a window, through GnuPG's program of that name. It is for a process that has no terminal.
// journal/unlocking.md has the reasons.
package pinentry

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
)

// ErrRefused says that the person has cancelled or closed the window.
var ErrRefused = errors.New("the prompt was refused")

// ErrMissing says that no window can be opened.
var ErrMissing = errors.New("no prompt can be opened: it needs a desktop, and a pinentry such as pinentry-gnome3 or pinentry-qt")

// programs has the graphical ones first, since plain pinentry may need a terminal. The first is Debian's name for the chosen one.
var programs = []string{"pinentry-x11", "pinentry-mac", "pinentry-gnome3", "pinentry-qt", "pinentry-gtk-2", "pinentry"}

const (
	// maxText keeps a command within the 1,000 bytes of a line of Assuan, pinentry's protocol.
	maxText = 960
	// An error's low 16 bits are its code in libgpg-error.
	codeCanceled, codeNotConfirmed, codeFullyCanceled = 99, 114, 198
)

// Program opens one window for each question, and closes it when the context ends.
type Program struct {
	path string
	env  []string
}

// Find returns the installed pinentry, which will run with env.
func Find(env []string) (Program, error) {
	if runtime.GOOS != "darwin" && runtime.GOOS != "windows" && os.Getenv("DISPLAY")+os.Getenv("WAYLAND_DISPLAY") == "" {
		return Program{}, ErrMissing
	}
	for _, name := range programs {
		if path, err := exec.LookPath(name); err == nil {
			return Program{path, env}, nil
		}
	}
	return Program{}, ErrMissing
}

// Passphrase asks for it, under a text. Problem, if not empty, says what was wrong with the last.
func (p Program) Passphrase(ctx context.Context, text, problem string) ([]byte, error) {
	commands := []string{command("SETDESC", text), command("SETPROMPT", "Passphrase:")}
	if problem != "" {
		commands = append(commands, command("SETERROR", problem))
	}
	return p.run(ctx, append(commands, "GETPIN"))
}

// Confirm shows a text with two buttons, and returns nil for the first.
func (p Program) Confirm(ctx context.Context, text, yes, no string) error {
	_, err := p.run(ctx, []string{command("SETDESC", text), command("SETOK", yes), command("SETCANCEL", no), "CONFIRM"})
	return err
}

// run returns the data of the last command's reply.
func (p Program) run(ctx context.Context, commands []string) (data []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cmd := exec.CommandContext(ctx, p.path)
	cmd.Env = p.env
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	if err := errors.Join(errIn, errOut); err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	defer func() {
		cancel()
		_ = cmd.Wait() // It has been killed.
	}()
	context.AfterFunc(ctx, func() { _ = out.Close() }) // A wrapper's child would keep the pipe open.
	replies := bufio.NewReader(out)
	_, err = readReply(replies) // its greeting
	for _, line := range append([]string{command("SETTITLE", "Keystead")}, commands...) {
		if err == nil {
			_, err = io.WriteString(in, line+"\n")
		}
		if err == nil {
			data, err = readReply(replies)
		}
	}
	return data, err
}

// command escapes a text, which a site may have chosen, so that it stays one argument. It cuts a long one short.
func command(verb, text string) string {
	var out strings.Builder
	for _, r := range text {
		switch {
		case out.Len() > maxText:
			return verb + " " + out.String() + "…"
		case r == '%' || r < ' ':
			fmt.Fprintf(&out, "%%%02X", r)
		default:
			out.WriteRune(r)
		}
	}
	return verb + " " + out.String()
}

// readReply reads up to an OK or an ERR. Its errors quote nothing, since a line may hold the passphrase.
func readReply(from *bufio.Reader) (data []byte, _ error) {
	for {
		line, err := from.ReadSlice('\n')
		if err != nil {
			return nil, fmt.Errorf("pinentry has not answered: %w", err)
		}
		switch kind, rest, _ := bytes.Cut(line[:len(line)-1], []byte(" ")); string(kind) {
		case "OK":
			return data, nil
		case "D":
			part, err := url.PathUnescape(string(rest))
			if err != nil {
				return nil, errors.New("pinentry's answer cannot be read")
			}
			data = append(data, part...)
		case "ERR":
			number, _, _ := bytes.Cut(rest, []byte(" "))
			code, _ := strconv.ParseUint(string(number), 10, 32)
			if code &= 0xffff; code == codeCanceled || code == codeNotConfirmed || code == codeFullyCanceled {
				return nil, ErrRefused
			}
			return nil, fmt.Errorf("pinentry has failed with code %d", code)
		}
	}
}
