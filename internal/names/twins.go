package names

import (
	"iter"
	"math/bits"
	"strings"
	"unicode/utf8"
)

// Twins is Near for a path that has just been made. Paths that differ from it only in their digits are a series, and no slip.
// Each new record asks, so it rules most paths out by their letters alone, without allocating.
func Twins(path string, paths iter.Seq[string]) []string {
	own, _, ownPlain := letters(path)
	var some []string
	for other := range paths {
		whole, last, plain := letters(other)
		const most = 2 * maxSlips // Each slip drops one letter and brings one, at most.
		if (!plain || !ownPlain || bits.OnesCount32(own^whole) <= most || bits.OnesCount32(own^last) <= most) && !sameButDigits(path, other) {
			some = append(some, other)
		}
	}
	return Near(path, some)
}

// letters returns the sets of letters in a path and in its last part, if it is plain ASCII.
func letters(path string) (whole, last uint32, plain bool) {
	for i := range len(path) {
		switch c := path[i]; {
		case c >= utf8.RuneSelf:
			return 0, 0, false
		case c == '/':
			whole, last = whole|last, 0
		case 'a' <= c|' ' && c|' ' <= 'z':
			last |= 1 << ((c | ' ') - 'a')
		}
	}
	return whole | last, last, true
}

func sameButDigits(a, b string) bool {
	isDigit := func(r rune) bool { return '0' <= r && r <= '9' }
	for {
		if a, b = strings.TrimLeftFunc(a, isDigit), strings.TrimLeftFunc(b, isDigit); a == "" || b == "" || a[0] != b[0] {
			return a == b
		}
		a, b = a[1:], b[1:]
	}
}
