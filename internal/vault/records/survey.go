package records

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Survey gathers something from every record, a few records at a time. The State may change between its steps.
type Survey[T any] struct {
	walk
	// of gives what is wanted of one record as the owner sees it, with the keys by which to sort that.
	of    func(r *Merged, emit func(key string, value T))
	found [][]surveyed[T] // by step
	// again has the latest visit of each family that has changed since the walk was begun, at the place began.
	again map[codec.Family]int
	began int
}

type surveyed[T any] struct {
	key    string
	value  T
	family codec.Family
	visit  int
}

// NewSurvey returns a Survey that calls of for each record as the owner sees it.
func NewSurvey[T any](s *State, of func(*Merged, func(string, T))) *Survey[T] {
	return &Survey[T]{walk: walk{s: s}, of: of, again: map[codec.Family]int{}, began: len(s.toVisit)}
}

// Step reads a few records, and reports whether the Survey has all of them as they now are.
func (v *Survey[T]) Step() (done bool) {
	var found []surveyed[T]
	var visiting codec.Family
	emit := func(key string, value T) {
		if found == nil {
			found = make([]surveyed[T], 0, min(stride, len(v.s.toVisit)-v.at))
		}
		found = append(found, surveyed[T]{key, value, visiting, v.at})
	}
	done = v.step(func(f codec.Family, first *Merged) {
		if visiting = f; v.at >= v.began {
			v.again[f] = v.at
		}
		for m := first; m != nil; m = m.sibling {
			if m.shown.id == m.id {
				v.of(m.shown, emit)
			}
		}
	})
	v.found = append(v.found, found)
	return done
}

// Result is as of the last Step, which must have been done. It reads nothing of the State, which may change meanwhile.
func (v *Survey[T]) Result() (out []T) {
	type place struct {
		key   string
		n     int // keeps the order of a record's equal keys
		value *T
	}
	places := make([]place, 0, v.began)
	for _, some := range v.found {
		for i := range some {
			if it := &some[i]; it.visit >= v.again[it.family] {
				places = append(places, place{it.key, len(places), &it.value})
			}
		}
	}
	slices.SortFunc(places, func(a, b place) int {
		if order := strings.Compare(a.key, b.key); order != 0 {
			return order
		}
		return a.n - b.n
	})
	out = slices.Grow(out, len(places))
	for _, p := range places {
		out = append(out, *p.value)
	}
	return out
}

// AtOnce does all the steps, and returns the result.
func (v *Survey[T]) AtOnce() []T {
	for done := false; !done; {
		done = v.Step()
	}
	return v.Result()
}
