package checker

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// The ends of time leave room for adding and subtracting slack.
const (
	never  = time.Duration(math.MaxInt64 / 4)
	always = -never
)

// A span is the time from from up to, but not including, to.
type span struct{ from, to time.Duration }

// spans is a set of times: ordered spans that do not touch.
type spans []span

func union(sets ...spans) spans {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	out := all[:0]
	for _, s := range all {
		switch last := len(out) - 1; {
		case s.from >= s.to:
		case last >= 0 && s.from <= out[last].to:
			out[last].to = max(out[last].to, s.to)
		default:
			out = append(out, s)
		}
	}
	return out
}

func (a spans) and(b spans) (out spans) {
	for len(a) > 0 && len(b) > 0 {
		if s := (span{max(a[0].from, b[0].from), min(a[0].to, b[0].to)}); s.from < s.to {
			out = append(out, s)
		}
		if a[0].to < b[0].to {
			a = a[1:]
		} else {
			b = b[1:]
		}
	}
	return out
}

func (a spans) not() (out spans) {
	from := always
	for _, s := range a {
		if from < s.from {
			out = append(out, span{from, s.from})
		}
		from = s.to
	}
	if from < never {
		out = append(out, span{from, never})
	}
	return out
}

func (a spans) within(from, to time.Duration) spans { return a.and(spans{{from, to}}) }

// next is the index of the first span that ends after t.
func (a spans) next(t time.Duration) int {
	return sort.Search(len(a), func(i int) bool { return a[i].to > t })
}

// around returns the span that contains t.
func (a spans) around(t time.Duration) (span, bool) {
	if i := a.next(t); i < len(a) && a[i].from <= t {
		return a[i], true
	}
	return span{}, false
}

// throughout reports whether the set has all of from to to, inclusive.
func (a spans) throughout(from, to time.Duration) bool {
	s, ok := a.around(from)
	return ok && s.to > to
}

// touches reports whether the set has any of from to to, inclusive.
func (a spans) touches(from, to time.Duration) bool {
	i := a.next(from)
	return i < len(a) && a[i].from <= to
}

func (a spans) total() (sum time.Duration) {
	for _, s := range a {
		sum += s.to - s.from
	}
	return sum
}

// turn starts or ends a last, open span at t. Calls must come in order of time.
func (a spans) turn(on bool, t time.Duration) spans {
	last := len(a) - 1
	switch open := last >= 0 && a[last].to == never; {
	case on && !open && last >= 0 && a[last].to == t:
		a[last].to = never
	case on && !open:
		return append(a, span{t, never})
	case !on && open && a[last].from == t:
		return a[:last]
	case !on && open:
		a[last].to = t
	}
	return a
}
