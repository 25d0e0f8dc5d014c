package names

import (
	"cmp"
	"slices"
	"strings"
)

const (
	maxSuggestions = 3
	maxSlips       = 2
	// lettersPerSlip keeps a short name from resembling every other short name.
	lettersPerSlip = 4
)

// Near returns the few paths that a mistyped one most likely meant, the likeliest first. It forgives
// case, accents, a missing folder and a slip or two of the fingers.
func Near(typed string, paths []string) []string {
	want := []rune(Fold(typed))
	allowed := min(len(want)/lettersPerSlip, maxSlips)
	slips := map[string]int{}
	var near []string
	for _, path := range paths {
		folded := Fold(path)
		last := folded[strings.LastIndexByte(folded, '/')+1:]
		if n := min(distance(want, []rune(folded)), distance(want, []rune(last))); n <= allowed {
			slips[path], near = n, append(near, path)
		}
	}
	slices.SortFunc(near, func(a, b string) int { return cmp.Or(slips[a]-slips[b], strings.Compare(a, b)) })
	return near[:min(len(near), maxSuggestions)]
}

// distance counts the letters to add, drop, change or swap to turn a into b. Any result above
// maxSlips only means "too many", which spares most of the work on long names.
func distance(a, b []rune) int { return distanceWithin(a, b, maxSlips) }

func distanceWithin(a, b []rune, limit int) int {
	for len(a) > 0 && len(b) > 0 && a[0] == b[0] {
		a, b = a[1:], b[1:]
	}
	if len(a) == 0 || len(b) == 0 {
		return len(a) + len(b)
	}
	if limit == 0 {
		return 1
	}
	limit--
	rest := min(distanceWithin(a[1:], b, limit), distanceWithin(a, b[1:], limit), distanceWithin(a[1:], b[1:], limit))
	if len(a) > 1 && len(b) > 1 && a[0] == b[1] && a[1] == b[0] {
		rest = min(rest, distanceWithin(a[2:], b[2:], limit))
	}
	return 1 + rest
}
