package site

import (
	"path"
	"regexp"
	"slices"
	"strings"
)

// maxPattern bounds the work that one record adds to every look-up.
const maxPattern = 2048

// compile returns nil for what is no pattern. Letters match in either case.
func compile(pattern string) *regexp.Regexp {
	if len(pattern) > maxPattern {
		return nil
	}
	compiled, _ := regexp.Compile("(?i)" + pattern)
	return compiled
}

// Wildcards spells as a pattern some text in which each "*" stands for what star matches.
func Wildcards(text, star string) string {
	return strings.ReplaceAll(regexp.QuoteMeta(text), `\*`, star)
}

// HasWildcard reports whether an address's path has a "*". Unless it has a way to match, it then fits only such paths, as in KeePassXC.
func HasWildcard(address string) bool { return strings.Contains(Path(address), "*") }

// fitsAll reports whether a page matches a saved address in each of some ways. None is wider than Gets.
func (p Page) fitsAll(saved Page, ways []string) bool {
	if !p.Gets(saved.Site) {
		return false
	}
	if strings.Join(ways, "") == "" && HasWildcard(saved.address()) {
		pattern := compile("(?-i)^" + Wildcards(Path(saved.address()), ".*") + "$")
		return p.host == saved.host && !p.climbs() && pattern != nil && pattern.MatchString(Path(p.address()))
	}
	return !slices.ContainsFunc(ways, func(way string) bool { return !p.fits(saved, matchOf(way)) })
}

func (p Page) fits(saved Page, way string) bool {
	switch way {
	case "", MatchDomain:
		return true
	case MatchHost:
		return p.host == saved.host
	case MatchPrefix:
		return p.Site == saved.Site && strings.HasPrefix(p.rest, saved.rest) && !p.climbs()
	case MatchExact:
		return p.Site == saved.Site && p.rest == saved.rest
	}
	return false
}

// segments returns a page's path as a lenient server reads it.
func (p Page) segments() string {
	return strings.ToLower(strings.ReplaceAll(Path(p.address()), `\`, "/"))
}

// climbs reports whether a path has "..", and so may not be under what it begins with.
func (p Page) climbs() bool { return strings.Contains(p.segments()+"/", "/../") }

// isAtOrUnder errs towards yes: it takes no notice of the scheme, the port, the query or the case of letters,
// nor of the ".git" with which a remote's path ends and the browser's does not.
func (p Page) isAtOrUnder(other Page) bool {
	folder := func(p Page) string {
		return strings.ReplaceAll(strings.TrimSuffix(path.Clean(p.segments()), "/")+"/", ".git/", "/")
	}
	return p.host == other.host && strings.HasPrefix(folder(p), folder(other))
}
