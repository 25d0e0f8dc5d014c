package kdbx

import (
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
)

// placeholder matches what KeePass or KeePassXC replaces when it shows or copies a value.
var placeholder = sync.OnceValue(func() *regexp.Regexp {
	const (
		alone = `TITLE|USERNAME|PASSWORD|PASSWORD_ENC|URL|NOTES|UUID|TOTP|TIMEOTP|HMACOTP|GROUP|GROUP_[A-Z_]+|` +
			`DB_[A-Z]+|DT_[A-Z_]+|ENV_[A-Z_0-9]+|APPDIR|BASE|CLIPBOARD|PICKCHARS|PICKFIELD|NEWPASSWORD`
		withArgument = `REF|S|C|URL|BASE|CMD|T-CONV|T-REPLACE-RX|PICKCHARS|NEWPASSWORD|CLIPBOARD-SET`
	)
	return regexp.MustCompile(`(?i)\{(?:` + alone + `|(?:` + withArgument + `):[^}]*)\}`)
})

// HasPlaceholder reports whether KeePass would show text as something else, as it does
// "{USERNAME}" or a reference to another entry's field.
func HasPlaceholder(text string) bool {
	return strings.Contains(text, "{") && placeholder().MatchString(text)
}

// The standard fields, as placeholders and as references name them.
var (
	fieldByName = map[string]string{
		"TITLE": "Title", "USERNAME": "UserName", "PASSWORD": "Password", "URL": "URL", "NOTES": "Notes",
	}
	fieldByLetter = map[string]string{"T": "Title", "U": "UserName", "P": "Password", "A": "URL", "N": "Notes"}
)

const (
	maxNesting = 10 // as in KeePassXC
	// maxWork bounds one value's expansion, which a few entries could make exponential.
	// It counts bytes, and lookupWork for each placeholder.
	maxWork    = 1 << 20
	lookupWork = 256
)

// Expander replaces placeholders as KeePassXC does. The zero value follows no reference.
type Expander struct {
	// Work is the effort so far, in about the bytes that were handled.
	Work int
	// Secret says that the last expansion drew on a password or a protected custom field.
	Secret bool

	roots []Group
	index map[search]*Entry // built at the first reference
	limit int
}

// search is what a reference looks for: a field's letter, and its whole value.
type search struct{ in, value string }

// Expander follows references among the database's entries.
func (db *Database) Expander() *Expander { return &Expander{roots: db.Roots} }

// Expand returns text as it is shown for e. It fails if any placeholder leads nowhere,
// leads in a circle, or has no fixed value, as a date has not.
func (x *Expander) Expand(e *Entry, text string) (shown string, ok bool) {
	x.limit, x.Secret = x.Work+maxWork, false
	return x.expand(e, text, 0)
}

func (x *Expander) expand(e *Entry, text string, depth int) (string, bool) {
	x.Work += lookupWork + len(text) + len(e.Strings)
	ok := depth <= maxNesting && x.Work <= x.limit
	if !ok || !strings.Contains(text, "{") {
		return text, ok
	}
	shown := placeholder().ReplaceAllStringFunc(text, func(found string) (value string) {
		if ok {
			value, ok = x.replace(e, found[1:len(found)-1], depth+1)
		}
		return value
	})
	return shown, ok
}

// replace gives the value of one placeholder, named without its braces.
func (x *Expander) replace(e *Entry, name string, depth int) (string, bool) {
	kind, argument, hasArgument := strings.Cut(name, ":")
	switch kind = strings.ToUpper(kind); {
	case kind == "REF":
		return x.follow(argument, depth)
	case kind == "S":
		if _, found := e.Lookup(argument); found {
			return x.field(e, argument, depth)
		}
	case kind == "URL" && hasArgument:
		if address, ok := x.expand(e, e.Get("URL"), depth); ok {
			return urlPart(address, strings.ToUpper(argument))
		}
	case fieldByName[kind] != "":
		return x.field(e, fieldByName[kind], depth)
	}
	return "", false
}

// field gives the value of one of an entry's strings.
func (x *Expander) field(e *Entry, key string, depth int) (string, bool) {
	protected := slices.ContainsFunc(e.Strings, func(s Pair) bool { return s.Key == key && s.Protected })
	x.Secret = x.Secret || key == "Password" || protected && key != "Title" && key != "UserName" && key != "URL"
	return x.expand(e, e.Get(key), depth)
}

// follow reads a reference such as "P@T:mail", the password of the first entry titled "mail".
func (x *Expander) follow(reference string, depth int) (string, bool) {
	letters, value, _ := strings.Cut(reference, ":")
	wanted, in, _ := strings.Cut(strings.ToUpper(letters), "@")
	if in == "I" {
		value = strings.ToUpper(value)
	}
	if x.index == nil {
		x.index = map[search]*Entry{}
		x.add(x.roots)
	}
	switch target := x.index[search{in, value}]; {
	case target == nil || value == "":
		return "", false
	case wanted == "I":
		return strings.ToLower(target.UUID.Hex()), true
	case fieldByLetter[wanted] != "":
		return x.field(target, fieldByLetter[wanted], depth)
	}
	return "", false
}

// add indexes the entries in the order in which KeePassXC searches them.
func (x *Expander) add(groups []Group) {
	for _, g := range groups {
		for i := range g.Entries {
			e := &g.Entries[i]
			first := func(in, value string) {
				if x.index[search{in, value}] == nil {
					x.index[search{in, value}] = e
				}
			}
			first("I", e.UUID.Hex())
			for letter, key := range fieldByLetter {
				first(letter, e.Get(key))
			}
			for _, s := range e.Strings {
				first("O", s.Value)
			}
		}
		x.add(g.Groups)
	}
}

// urlPart gives the parts of an address on which KeePass and KeePassXC agree.
func urlPart(address, part string) (string, bool) {
	u, err := url.Parse(address)
	if err != nil || u.Host == "" {
		return "", false
	}
	password, _ := u.User.Password()
	value := map[string]string{
		"SCM": u.Scheme, "SCHEME": u.Scheme, "HOST": strings.ToLower(u.Hostname()), "PORT": u.Port(), "PATH": u.Path,
		"USERNAME": u.User.Username(), "PASSWORD": password,
	}[part]
	return value, value != ""
}
