package kit

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/strength"
	"keystead.example/keystead/internal/parallel"
)

// The kinds of Risk, the most urgent first.
const (
	// Exposed: a removed device could read the password, or this device cannot rule that out.
	Exposed = "exposed"
	// Reused: another record has the same one.
	Reused = "reused"
	// Weak: it would take fewer than 2^45 guesses.
	Weak = "weak"
	// Old: it has not changed for over a year.
	Old = "old"
)

const (
	weakBits = 45
	oldAge   = 365 * 24 * time.Hour
)

// Risk is one reason to change one record's password. It holds no secret.
type Risk struct {
	Path   string `json:"path"`
	Kind   string `json:"kind"`
	Detail string `json:"detail"`
}

// IsWeak reports whether a password or passphrase is easy to guess. One that passes may still be, for somebody who knows its owner.
func IsWeak(password string) bool { return strength.Bits(password) < weakBits }

// Audit judges what [keystead.Vault.FieldValues] returned for "password". It uses no network.
// The result is ordered by kind, and a record may be in it once for each.
func Audit(passwords []keystead.FieldValue, now time.Time) []Risk {
	type use struct {
		paths, knownTo, maybeKnownTo []string
		weak                         bool
	}
	uses := map[string]*use{}
	for _, p := range passwords {
		u := uses[p.Value]
		if u == nil {
			u = new(use)
			uses[p.Value] = u
		}
		u.paths = append(u.paths, p.Path)
		u.knownTo, u.maybeKnownTo = union(u.knownTo, p.KnownTo), union(u.maybeKnownTo, p.MaybeKnownTo)
	}
	// Judging a password takes far longer than all the rest.
	parallel.Share(slices.Collect(maps.Keys(uses)), len(uses)/64+1, func(share iter.Seq2[int, string]) {
		for _, password := range share {
			uses[password].weak = IsWeak(password)
		}
	})
	var exposed, reused, weak, old []Risk
	for _, p := range passwords {
		u := uses[p.Value]
		if len(u.knownTo) > 0 {
			exposed = append(exposed, Risk{p.Path, Exposed, "known to the removed device " + oneOf(u.knownTo[0], len(u.knownTo))})
		} else if len(u.maybeKnownTo) > 0 {
			who := oneOf(u.maybeKnownTo[0], len(u.maybeKnownTo))
			exposed = append(exposed, Risk{p.Path, Exposed, "may be known to the removed device " + who + " (this device lacks the history to tell)"})
		}
		if other := slices.IndexFunc(u.paths, func(path string) bool { return path != p.Path }); other >= 0 {
			reused = append(reused, Risk{p.Path, Reused, "also in " + oneOf(u.paths[other], len(u.paths)-1)})
		}
		if u.weak {
			weak = append(weak, Risk{p.Path, Weak, "easy to guess"})
		}
		if now.Sub(p.Since) > oldAge {
			old = append(old, Risk{p.Path, Old, "unchanged since " + p.Since.Local().Format(time.DateOnly)})
		}
	}
	return append([]Risk{}, slices.Concat(exposed, reused, weak, old)...)
}

func union(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

func oneOf(first string, all int) string {
	if all == 1 {
		return fmt.Sprintf("%q", first)
	}
	return fmt.Sprintf("%q and %d more", first, all-1)
}
