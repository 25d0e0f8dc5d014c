package manual

import (
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	sourceFile = regexp.MustCompile(`^[a-zA-Z./][\w./*-]*\.(go|js|md|patch|txt|yml)$`)
	folderPath = regexp.MustCompile(`^\.?/?[a-z][a-z0-9]*(/[\w.*-]+)*/?$`)
	testName   = regexp.MustCompile(`\b(Test|Benchmark|Fuzz|Example)[A-Z]\w*`)
	testFunc   = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz|Example)\w*)\(`)
	testFilter = regexp.MustCompile(`^go test .*-(?:run|bench|fuzz) '?([A-Z]\w*)`)
	makeTarget = regexp.MustCompile(`^make ([a-z]+)`)
)

// notOurs are the names that look like the repository's, but are of a user's files or of other projects.
var notOurs = []string{"codes.txt", "failure.txt", "hosts.txt", "keystead/kit", "/keystead", "/vault"}

// A page may name a file by the end of its path, as the map of the code does.
func TestEveryNamedFileExists(t *testing.T) {
	all := files(t, ``)
	for _, code := range manualCode(t) {
		for word := range strings.FieldsSeq(code.text) {
			word = strings.TrimSuffix(strings.Trim(word, `'"(),;`), "/...")
			if !namesAFile(code.page, word, all) || slices.Contains(notOurs, word) {
				continue
			}
			pattern := strings.ReplaceAll(word, "NAME", "*")
			if !slices.ContainsFunc(all, func(name string) bool { return endsWith(name, pattern) }) {
				t.Errorf("%v: the repository has no %s", code, word)
			}
		}
	}
}

// namesAFile tells a path in the repository from, say, a record's: it ends like a source file, or begins
// with one of the repository's folders. On the developers' pages that may be a folder at any depth.
func namesAFile(page, word string, all []string) bool {
	if sourceFile.MatchString(word) {
		return true
	}
	if !folderPath.MatchString(word) || !strings.Contains(word, "/") {
		return false
	}
	first, _, _ := strings.Cut(strings.TrimLeft(word, "./"), "/")
	return slices.ContainsFunc(all, func(name string) bool {
		return name == first || strings.HasPrefix(page, "docs/develop/") && path.Base(name) == first
	})
}

// endsWith reports whether a path ends in a pattern. One that begins with "/" or "./" must be the whole path.
func endsWith(name, pattern string) bool {
	whole := strings.HasPrefix(pattern, "/") || strings.HasPrefix(pattern, "./")
	pattern = strings.Trim(strings.TrimPrefix(pattern, "./"), "/")
	for more := true; more; _, name, more = strings.Cut(name, "/") {
		if matches, _ := path.Match(pattern, name); matches || whole {
			return matches
		}
	}
	return false
}

func TestEveryNamedTestExists(t *testing.T) {
	var tests []string
	for _, name := range files(t, `_test\.go$`) {
		for _, found := range testFunc.FindAllStringSubmatch(read(t, name), -1) {
			tests = append(tests, found[1])
		}
	}
	for _, code := range manualCode(t) {
		if strings.HasPrefix(code.text, "func ") { // an example of how to write one
			continue
		}
		for _, name := range testName.FindAllString(code.text, -1) {
			if !slices.Contains(tests, name) {
				t.Errorf("%v: there is no %s", code, name)
			}
		}
		if filter := testFilter.FindStringSubmatch(code.text); filter != nil && filter[1] != "NAME" {
			if !slices.ContainsFunc(tests, func(name string) bool { return strings.Contains(name, filter[1]) }) {
				t.Errorf("%v: no test matches %s", code, filter[1])
			}
		}
	}
}

func TestEveryNamedTargetIsInTheMakefile(t *testing.T) {
	makefile := read(t, "Makefile")
	for _, code := range manualCode(t) {
		if target := makeTarget.FindStringSubmatch(code.text); target != nil && !strings.Contains(makefile, "\n"+target[1]+":") {
			t.Errorf("%v: the Makefile has no such target", code)
		}
	}
}
