package site

import (
	"regexp"
	"strings"
	"sync"
)

// shortestToken is the length from which a user with no password is taken for a token, as in https://TOKEN@github.com.
const shortestToken = 20

// IsToken reports whether a user's name is taken for a token, as in https://TOKEN:x-oauth-basic@github.com.
func IsToken(user string) bool { return len(user) >= shortestToken && !strings.Contains(user, ".") }

// secretParameter matches a parameter whose name suggests a secret, as in the addresses of cameras and databases.
var secretParameter = sync.OnceValue(func() *regexp.Regexp {
	const name = `[\w.%\[\]-]*`
	return regexp.MustCompile(`(?i)((?:^|[?&;#/\s])(?:p|pin|code|` + name + `(?:pass|pw|secret|token|key|auth|sig)` + name + `) *=)[^&]+`)
})

// Mask returns an address with mask in place of each secret that it holds. It errs towards hiding, and need not be given a valid
// address: people do not escape their passwords, so one runs from the colon after the user to the last "@".
func Mask(address, mask string) string {
	lines := strings.Split(address, "\n")
	for i, line := range lines {
		lines[i] = secretParameter().ReplaceAllString(maskUser(line, mask), "${1}"+mask)
		lines[i] = maskTokens(lines[i], mask)
	}
	return strings.Join(lines, "\n")
}

func maskUser(address, mask string) string {
	start, at := 0, strings.LastIndexByte(address, '@')
	if i := strings.Index(address, "://"); i >= 0 && i < at && !strings.Contains(address[:i], "@") {
		start = i + len("://")
	}
	if at < start {
		return address
	}
	user := address[start:at]
	switch i := strings.IndexAny(user, ":/?#"); {
	case i >= 0 && user[i] == ':' && start > 0 && IsToken(user[:i]), i < 0 && start > 0 && len(user) >= shortestToken:
		return address[:start] + mask + address[at:]
	case i >= 0 && user[i] == ':':
		return address[:start+i+1] + mask + address[at:]
	case i >= 0:
		// This may be a path with an "@", but a user's name can have these characters too, and a query can hold another address.
		if colon := strings.IndexByte(strings.ReplaceAll(user, "://", "///"), ':'); colon >= 0 {
			return address[:start+colon+1] + mask + address[at:]
		}
	}
	return address
}

// longWord matches what may be a token in a path, as in a webhook's or a shared file's address.
var longWord = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[\w+-]{12,}`) })

// plainWords matches what people write between hyphens: "login", "ServiceLogin" or "2".
var plainWords = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^([A-Z]?[a-z]+([A-Z][a-z]{3,})*|\d\d?)$`) })

// maskTokens hides each long word after the host, unless it reads as plain words.
func maskTokens(address, mask string) string {
	_, rest, hasScheme := strings.Cut(address, "://")
	if !hasScheme {
		rest = address
	}
	end := strings.IndexAny(rest, "/?#")
	if end < 0 {
		return address
	}
	return address[:len(address)-len(rest)+end] + longWord().ReplaceAllStringFunc(rest[end:], func(word string) string {
		for part := range strings.FieldsFuncSeq(word, func(r rune) bool { return r == '-' || r == '_' }) {
			if len(part) >= shortestToken || !plainWords().MatchString(part) {
				return mask
			}
		}
		return word
	})
}
