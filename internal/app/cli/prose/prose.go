// Package prose puts counts, times and users' text into words that are safe on a terminal.
package prose

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"keystead.example/keystead/internal/device/wording"
)

// AsUTF8 undoes a byte order mark, or UTF-16 that starts with one, as Windows editors may save a file.
func AsUTF8(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // it replaces what it cannot decode
	return text
}

// UsualFields come first, in this order, wherever a record is laid out.
var UsualFields = []string{"username", "password", "url", "totp", "notes"}

func FieldNames(fields map[string]string) []string {
	rank := func(name string) uint { return uint(slices.Index(UsualFields, name)) } // others wrap round to last
	return slices.SortedFunc(maps.Keys(fields), func(x, y string) int {
		return cmp.Or(cmp.Compare(rank(x), rank(y)), cmp.Compare(x, y))
	})
}

// Printable reports whether r shows as itself on a terminal. The two joiners
// belong to ordinary Persian words and emoji.
func Printable(r rune) bool { return strconv.IsGraphic(r) || r == '\u200c' || r == '\u200d' }

// Safe spells out whatever in s could move the cursor, start a line or reorder text.
func Safe(s string) string {
	if !strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r > '~' }) {
		return s
	}
	var b strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		if char := s[:size]; Printable(r) && utf8.ValidString(char) {
			b.WriteString(char)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteToASCII(char), `"`))
		}
		s = s[size:]
	}
	return b.String()
}

// WriteLine is the way out for all text that is not asked for byte for byte.
func WriteLine(w io.Writer, format string, args ...any) {
	fmt.Fprintln(w, Safe(fmt.Sprintf(format, args...)))
}

// WriteTable writes one aligned row for each item.
func WriteTable[T any](w io.Writer, items []T, row func(T) []string) {
	var widths []int // text/tabwriter would begin its columns anew after each short row.
	rows := make([][]string, len(items))
	for n, item := range items {
		cells := row(item)
		for len(cells) > 0 && cells[len(cells)-1] == "" {
			cells = cells[:len(cells)-1]
		}
		for i := range cells {
			if cells[i] = Safe(cells[i]); i == len(widths) {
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

// Count gives a number with its noun, as the library does.
func Count(n int, noun string) string { return wording.Counted(n, noun) }

// ShortIDLength is enough of an ID to name it in another command.
const ShortIDLength = 12

func ShortID[T ~string](id T) string { return string(id[:min(len(id), ShortIDLength)]) }

func Stamp(t time.Time) string { return t.Local().Format(time.DateTime) }

// Span rounds a duration, of either sign, to one unit.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	switch d = d.Abs(); {
	case d < 2*time.Minute:
		return Count(int(d/time.Second), "second")
	case d < 2*time.Hour:
		return Count(int(d/time.Minute), "minute")
	case d < 2*day:
		return Count(int(d/time.Hour), "hour")
	}
	return Count(int(d/day), "day")
}

func When(cond bool, text string) string {
	if cond {
		return text
	}
	return ""
}

// Phrases joins those that are not empty.
func Phrases(parts ...string) string {
	var kept []string
	for _, part := range parts {
		if part != "" {
			kept = append(kept, part)
		}
	}
	return strings.Join(kept, ", ")
}
