package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/lists"
)

// line adds a line to the command's output.
func (a *app) line(format string, args ...any) { prose.WriteLine(&a.out, format, args...) }

// printExact outputs a value's own bytes, ending the line only on a terminal.
func (a *app) printExact(value string) {
	a.out.WriteString(value)
	if system.IsTerminal(os.Stdout) && !strings.HasSuffix(value, "\n") {
		a.out.WriteByte('\n')
	}
}

func (a *app) printJSON(v any) error {
	var text strings.Builder
	enc := json.NewEncoder(&text)
	enc.SetIndent("", "  ")
	enc.SetEscapeHTML(false)
	if err := enc.Encode(v); err != nil {
		return err
	}
	// JSON leaves some control characters as they are.
	rest := text.String()
	for {
		i := strings.IndexFunc(rest, func(r rune) bool { return (r < ' ' || r > '~') && r != '\n' && !prose.Printable(r) })
		if i < 0 {
			a.out.WriteString(rest)
			return nil
		}
		a.out.WriteString(rest[:i])
		r, size := utf8.DecodeRuneInString(rest[i:])
		for _, unit := range utf16.AppendRune(nil, r) {
			fmt.Fprintf(&a.out, `\u%04x`, unit)
		}
		rest = rest[i+size:]
	}
}

// list outputs items as JSON or as a table. If there are none, it says so.
func list[T any](a *app, items []T, none string, row func(T) []string) error {
	if a.json {
		return a.printJSON(lists.OrEmpty(items))
	}
	if len(items) == 0 {
		console.Say("%s", none)
	}
	prose.WriteTable(&a.out, items, row)
	return nil
}
