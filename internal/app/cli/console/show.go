package console

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	qrcode "github.com/skip2/go-qrcode"

	"keystead.example/keystead/internal/app/cli/system"
)

// PrintDurably prints a line at once. If stdout is a file, the line outlasts a power cut.
func PrintDurably(line string) error {
	if _, err := fmt.Println(line); err != nil {
		return err
	}
	if info, err := os.Stdout.Stat(); err == nil && info.Mode().IsRegular() {
		return os.Stdout.Sync()
	}
	return nil
}

// WriteQR draws in white on black whatever the terminal's colours are.
func WriteQR(w io.Writer, text string) error {
	qr, err := qrcode.New(text, qrcode.Low)
	if err != nil {
		return err
	}
	for row := range strings.Lines(qr.ToSmallString(false)) {
		fmt.Fprintf(w, "\x1b[97;40m%s\x1b[0m\n", strings.TrimSuffix(row, "\n"))
	}
	return nil
}

// OpenInBrowser hands the browser a private file that leads to the address, since every user can read a command line.
func OpenInBrowser(address string) (remove func(), err error) {
	dir, err := os.MkdirTemp(system.PrivateTempRoot(), "keystead-ui-")
	if err != nil {
		return func() {}, err
	}
	remove = func() { _ = os.RemoveAll(dir) }
	file := filepath.Join(dir, "open.html")
	const forward = `<!doctype html><meta charset="utf-8"><title>Keystead</title><meta http-equiv="refresh" content="0;url=%s"><a href="%[1]s">Open Keystead</a>`
	if err := os.WriteFile(file, fmt.Appendf(nil, forward, address), 0o600); err != nil {
		return remove, err
	}
	opener := exec.Command("xdg-open", file)
	switch runtime.GOOS {
	case "darwin":
		opener = exec.Command("open", file)
	case "windows":
		opener = exec.Command("rundll32", "url.dll,FileProtocolHandler", file)
	}
	// It may become the browser, which must outlive this command and not be told where the passphrase is.
	opener.SysProcAttr, opener.Env = system.Detached(), system.Without(system.Without(os.Environ(), EnvPassphraseFile), "GODEBUG")
	if err := opener.Start(); err != nil {
		return remove, err
	}
	go func() { _ = opener.Wait() }()
	return remove, nil
}
