package site

import (
	"net/netip"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode"
)

// fitsPattern counts a match only at a domain that the pattern spells out whole, since anyone can register another.
// People write `bank\.example`, which is also found in https://notbank.example and https://bank.example-login.test.
// The match must rest on that domain, and outside https on the scheme too: the same text is in https://stranger.test/?bank.example.
func (p Page) fitsPattern(text string) bool {
	pattern := compile(text)
	if pattern == nil || p.climbs() || !pattern.MatchString(p.address()) {
		return false
	}
	hosts, otherDomain, otherScheme := p.Hosts(), p, p
	domain := hosts[len(hosts)-1]
	otherDomain.host, otherScheme.scheme = strings.TrimSuffix(p.host, domain)+"invalid", "invalid"
	return (spellsOut(text, domain) || p.isInPrivateRange(pattern)) && !pattern.MatchString(otherDomain.address()) &&
		(p.scheme == "https" || !pattern.MatchString(otherScheme.address()))
}

// isInPrivateRange allows wildcards among the addresses of a private network, where nobody registers a name.
// The match must not begin or end within a number, as `10\.0\.0\.1` does in 10.0.0.17.
func (p Page) isInPrivateRange(pattern *regexp.Regexp) bool {
	ip, err := netip.ParseAddr(p.host)
	if err != nil || !ip.IsPrivate() && !ip.IsLoopback() {
		return false
	}
	address := p.address()
	splitsNumber := func(at int) bool {
		return at > 0 && at < len(address) && unicode.IsDigit(rune(address[at-1])) && unicode.IsDigit(rune(address[at]))
	}
	match := pattern.FindStringIndex(address)
	return !splitsNumber(match[0]) && !splitsNumber(match[1])
}

// spellsOut reports whether a pattern has a domain letter for letter, along one of its alternatives, as the end of a host's name.
func spellsOut(pattern, domain string) bool {
	tree, err := syntax.Parse("(?i)"+pattern, syntax.Perl)
	if err != nil {
		return false
	}
	s := speller{domain: domain}
	s.endName(s.walk(tree, progress{0: true}))
	return s.found
}

// progress is the set of the counts of a domain's letters that a pattern may have just spelled.
// It has 0 where a label may begin, and is empty in the middle of another label.
type progress map[int]bool

// speller looks for a domain in a pattern's tree.
type speller struct {
	domain string
	found  bool
}

// longestRange is the most characters in a row that a class may have and still be a list, and no wildcard.
// The parser makes such classes from alternatives: (de|dk) becomes d[ek].
const longestRange = 8

func (s *speller) walk(node *syntax.Regexp, at progress) progress {
	switch node.Op { //nolint:exhaustive // The rest are assertions, which spell nothing.
	case syntax.OpLiteral:
		for _, letter := range node.Rune {
			at = s.step(at, unicode.ToLower(letter))
		}
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL: // People forget to escape their dots.
		return s.step(at, '.')
	case syntax.OpCharClass:
		if letters, isList := listed(node.Rune); isList {
			return s.step(at, letters...)
		}
		return s.endName(at)
	case syntax.OpStar, syntax.OpPlus, syntax.OpRepeat:
		s.walk(node.Sub[0], at)
		return s.endName(at)
	case syntax.OpConcat, syntax.OpCapture:
		for _, sub := range node.Sub {
			at = s.walk(sub, at)
		}
	case syntax.OpAlternate, syntax.OpQuest:
		return s.walkEach(node, at)
	}
	return at
}

// walkEach joins the progress of a node's alternatives.
func (s *speller) walkEach(node *syntax.Regexp, at progress) progress {
	joined := progress{}
	for _, sub := range node.Sub {
		for n := range s.walk(sub, at) {
			joined[n] = true
		}
	}
	if node.Op == syntax.OpQuest {
		for n := range at {
			joined[n] = true
		}
	}
	return joined
}

// step takes one character, which is any of some letters.
func (s *speller) step(at progress, letters ...rune) progress {
	next := progress{}
	for _, letter := range letters {
		inLabel := isAlphanumeric(letter) || letter == '-' || letter == '_'
		if !inLabel {
			next[0] = true
		}
		if !inLabel && letter != '.' {
			s.endName(at)
		}
		for n := range at {
			if n < len(s.domain) && rune(s.domain[n]) == letter {
				next[n+1] = true
			}
		}
	}
	return next
}

// endName notes that the spelling of a name ends here, as at a slash or a wildcard. Another name may follow.
func (s *speller) endName(at progress) progress {
	s.found = s.found || at[len(s.domain)]
	return progress{0: true}
}

// listed returns the characters of a class that a host's name can have in lower case, unless it is a wildcard.
func listed(ranges []rune) (letters []rune, isList bool) {
	for i := 0; i < len(ranges); i += 2 {
		if ranges[i+1]-ranges[i] >= longestRange {
			return nil, false
		}
		for letter := ranges[i]; letter <= min(ranges[i+1], unicode.MaxASCII); letter++ {
			if !unicode.IsUpper(letter) {
				letters = append(letters, letter)
			}
		}
	}
	return letters, true
}
