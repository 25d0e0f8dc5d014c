package manual

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryLinkLeadsToAFileAndAHeading(t *testing.T) {
	exists := files(t, ``)
	slices.Sort(exists)
	pages := map[string]page{}
	names := files(t, `^(README|CHANGELOG|(docs|journal|examples)/.*)\.md$`)
	for _, name := range names {
		pages[name] = parse(name, read(t, name))
	}
	for _, name := range names {
		for _, link := range pages[name].links {
			if strings.Contains(link.text, "://") {
				continue
			}
			target, anchor, _ := strings.Cut(link.text, "#")
			if target == "" {
				target = path.Base(name)
			}
			target = path.Join(path.Dir(name), target)
			if _, found := slices.BinarySearch(exists, target); !found {
				t.Errorf("%v: there is no %s", link, target)
			} else if anchor != "" && !slices.Contains(anchors(pages[target]), anchor) {
				t.Errorf("%v: %s has no such heading", link, target)
			}
		}
	}
}

func TestTheIndexListsEveryPage(t *testing.T) {
	listed := targets(t, "docs/README.md")
	listed = append(listed, targets(t, "docs/spec/README.md")...)
	for _, name := range files(t, `^docs/.*\.md$`) {
		if name != "docs/README.md" && !slices.Contains(listed, name) {
			t.Errorf("no index links to %s", name)
		}
	}
}

// targets returns the files to which a page links.
func targets(t *testing.T, name string) []string {
	t.Helper()
	return targetsIn(name, read(t, name))
}

func targetsIn(name, text string) []string {
	var found []string
	for _, link := range parse(name, text).links {
		target, _, _ := strings.Cut(link.text, "#")
		found = append(found, path.Join(path.Dir(name), target))
	}
	return found
}

var notInAnchor = regexp.MustCompile(`\]\([^)]*\)|[^\pL\pN _-]`)

// anchors names a page's headings as GitHub does: a repeated one gets a number.
func anchors(p page) []string {
	var all []string
	seen := map[string]int{}
	for _, heading := range p.headings {
		anchor := strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
		if seen[anchor]++; seen[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, seen[anchor]-1)
		}
		all = append(all, anchor)
	}
	return all
}
