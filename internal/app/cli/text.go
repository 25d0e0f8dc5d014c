package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/term"
)

// printable reports whether r shows as itself on a terminal. The two joiners
// belong to ordinary Persian words and emoji.
func printable(r rune) bool { return strconv.IsGraphic(r) || r == '\u200c' || r == '\u200d' }

// safe spells out whatever in s could move the cursor, start a line or reorder text.
func safe(s string) string {
	if !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' }) {
		return s
	}
	var b strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		if char := s[:size]; printable(r) && utf8.ValidString(char) {
			b.WriteString(char)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteToASCII(char), `"`))
		}
		s = s[size:]
	}
	return b.String()
}

// writeLine is the way out for all text that is not asked for byte for byte.
func writeLine(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, safe(fmt.Sprintf(format, args...)))
}

// line adds a line to the command's output.
func (a *app) line(format string, args ...any) { writeLine(&a.out, format, args...) }

// say tells the person at the keyboard something, at once.
func (a *app) say(format string, args ...any) {
	defer holdScreen()()
	writeLine(os.Stderr, format, args...)
}

func (a *app) warn(format string, args ...any) { a.say("warning: "+format, args...) }

// printExact outputs a value's own bytes, ending the line only on a terminal.
func (a *app) printExact(value string) {
	a.out.WriteString(value)
	if isTerminal(os.Stdout) && !strings.HasSuffix(value, "\n") {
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
		i := strings.IndexFunc(rest, func(r rune) bool { return (r < ' ' || r > '~') && r != '\n' && !printable(r) })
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

// writeTable writes one aligned row for each item.
func writeTable[T any](w io.Writer, items []T, row func(T) []string) {
	var widths []int // text/tabwriter would begin its columns anew after each short row.
	rows := make([][]string, len(items))
	for n, item := range items {
		cells := row(item)
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		for i := range cells {
			if cells[i] = safe(cells[i]); i == len(widths) {
				widths = append(widths, 0)
			}
			if i < len(cells)-1 {
				widths[i] = max(widths[i], utf8.RuneCountInString(cells[i]))
			}
		}
		rows[n] = cells
	}
	for _, cells := range rows {
		for i := range len(cells) - 1 {
			cells[i] = fmt.Sprintf("%-*s", widths[i], cells[i])
		}
		fmt.Fprintln(w, strings.Join(cells, "  "))
	}
}

// list outputs items as JSON or as a table. If there are none, it says so.
func list[T any](a *app, items []T, none string, row func(T) []string) error {
	if a.json {
		return a.printJSON(orEmpty(items))
	}
	if len(items) == 0 {
		a.say("%s", none)
	}
	writeTable(&a.out, items, row)
	return nil
}

func isTerminal(f *os.File) bool { return term.IsTerminal(int(f.Fd())) }

func count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// shortIDLength is enough of an ID to name it in another command.
const shortIDLength = 12

func shortID[T ~string](id T) string { return string(id[:min(len(id), shortIDLength)]) }

func stamp(t time.Time) string { return t.Local().Format(time.DateTime) }

// span rounds a duration, of either sign, to one unit.
func span(d time.Duration) string {
	const day = 24 * time.Hour
	switch d = d.Abs(); {
	case d < 2*time.Minute:
		return count(int(d/time.Second), "second")
	case d < 2*time.Hour:
		return count(int(d/time.Minute), "minute")
	case d < 2*day:
		return count(int(d/time.Hour), "hour")
	}
	return count(int(d/day), "day")
}

func when(cond bool, text string) string {
	if cond {
		return text
	}
	return ""
}

// phrases joins those that are not empty.
func phrases(parts ...string) string {
	var kept []string
	for _, part := range parts {
		if part != "" {
			kept = append(kept, part)
		}
	}
	return strings.Join(kept, ", ")
}

// orEmpty keeps a list from being printed as null.
func orEmpty[T any](items []T) []T {
	if items == nil {
		return []T{}
	}
	return items
}
