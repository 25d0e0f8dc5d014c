package manual

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

// tree lists the repository's files and folders. It does not ask git, which a source archive lacks.
var tree = sync.OnceValues(func() ([]string, error) {
	var paths []string
	err := fs.WalkDir(os.DirFS(testrun.Root), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case errors.Is(err, fs.ErrNotExist): // another test's scratch file
			return nil
		case err != nil:
			return err
		case entry.IsDir() && slices.Contains([]string{".git", "bin", "dist"}, name):
			return fs.SkipDir
		}
		paths = append(paths, name)
		return nil
	})
	return paths, err
})

// files returns the repository's paths that match a pattern.
func files(t *testing.T, pattern string) []string {
	t.Helper()
	all, err := tree()
	if err != nil {
		t.Fatal(err)
	}
	wanted := regexp.MustCompile(pattern)
	found := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !wanted.MatchString(name) })
	if len(found) == 0 {
		t.Fatalf("no file matches %s", pattern)
	}
	return found
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(os.DirFS(testrun.Root), name)
	if err != nil {
		t.Fatal(err)
	}
	return strings.ReplaceAll(string(text), "\r\n", "\n")
}

// A mention is a piece of a page, with the place where it stands.
type mention struct {
	page string
	line int
	text string
}

func (m mention) String() string { return fmt.Sprintf("%s:%d: %q", m.page, m.line, m.text) }

// A page is what the checks need of a Markdown file.
type page struct {
	headings []string
	links    []mention
	code     []mention // the spans in backquotes, and the lines of code blocks
}

var (
	heading  = regexp.MustCompile(`^#+ (.+)`)
	codeSpan = regexp.MustCompile("`([^`]+)`")
	link     = regexp.MustCompile(`\]\(([^) ]+)\)`)
)

func parse(name, text string) page {
	var p page
	fenced, drawn, continued := false, false, false
	for i, line := range strings.Split(text, "\n") {
		at := func(text string) mention { return mention{name, i + 1, text} }
		switch {
		case strings.HasPrefix(strings.TrimSpace(line), "```"):
			fenced, drawn = !fenced, strings.HasSuffix(line, "```mermaid")
		case drawn: // A diagram's arrows would read as flags.
		case continued:
			last := &p.code[len(p.code)-1]
			last.text = strings.TrimSuffix(last.text, `\`) + line
			continued = strings.HasSuffix(line, `\`)
		case fenced || strings.HasPrefix(line, "    "):
			p.code = append(p.code, at(strings.TrimSpace(line)))
			continued = strings.HasSuffix(line, `\`)
		default:
			if found := heading.FindStringSubmatch(line); found != nil {
				p.headings = append(p.headings, found[1])
			}
			for _, found := range codeSpan.FindAllStringSubmatch(line, -1) {
				p.code = append(p.code, at(found[1]))
			}
			for _, found := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(line, ""), -1) {
				p.links = append(p.links, at(found[1]))
			}
		}
	}
	return p
}

// manualCode returns all that the README and docs/ set as code. The changelog and the journal also name what is gone.
func manualCode(t *testing.T) []mention {
	t.Helper()
	var code []mention
	for _, name := range files(t, `^(README|docs/.*)\.md$`) {
		code = append(code, parse(name, read(t, name)).code...)
	}
	return code
}
