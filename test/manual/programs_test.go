package manual

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"keystead.example/keystead/lab/rig"
)

// A command is what a real program's help says of itself, or of one of its subcommands.
type command struct {
	name      string // such as "keystead devices remove"
	flags     []string
	takesArgs bool
	children  map[string]*command
}

var (
	helpFlag  = regexp.MustCompile(`(?m)^ +(?:(-\w), )?(--[\w-]+)`)
	helpChild = regexp.MustCompile(`(?m)^  ([a-z][a-z-]*) `)
)

// programs builds the three programs, and returns their commands under the programs' names.
func programs(t *testing.T) *command {
	t.Helper()
	dir := t.TempDir()
	if err := rig.Build(t.Context(), "", dir, "cmd/keystead", "cmd/keystead-server", "cmd/keystead-lab"); err != nil {
		t.Fatal(err)
	}
	root := &command{children: map[string]*command{}}
	for _, name := range []string{"keystead", "keystead-server", "keystead-lab"} {
		root.children[name] = &command{name: name}
	}
	if err := root.describeChildren(t.Context(), dir); err != nil {
		t.Fatal(err)
	}
	return root
}

func (c *command) describeChildren(ctx context.Context, dir string) error {
	var group errgroup.Group
	group.SetLimit(4)
	for _, child := range c.children {
		group.Go(func() error { return child.describe(ctx, dir) })
	}
	return group.Wait()
}

// describe reads the help of a command, and of all beneath it, from the programs in dir.
func (c *command) describe(ctx context.Context, dir string) error {
	words := strings.Fields(c.name + " --help")
	if c.name == "keystead" { // whose --help has only the everyday commands
		words = []string{c.name, "help", "all"}
	}
	run := rig.Command(ctx, filepath.Join(dir, words[0]), words[1:]...)
	run.Env = append(os.Environ(), "KEYSTEAD_DIR="+dir)
	help, err := rig.Output(run, "")
	if err != nil {
		return err
	}
	_, help, hasUsage := strings.Cut(help, "Usage:\n")
	if !hasUsage {
		return fmt.Errorf("the help of %s has no usage", c.name)
	}
	sections := strings.Split(help, "\n\n")
	c.flags, c.children = []string{"-h", "--help"}, map[string]*command{}
	c.takesArgs = strings.ToLower(sections[0]) != sections[0] // Arguments are in capitals.
	for _, section := range sections[1:] {
		switch title, body, _ := strings.Cut(section, ":\n"); title {
		case "Aliases", "Examples":
		case "Flags", "Global Flags":
			for _, found := range helpFlag.FindAllStringSubmatch(body, -1) {
				c.flags = append(c.flags, found[1:]...)
			}
		default:
			for _, found := range helpChild.FindAllStringSubmatch(body, -1) {
				c.children[found[1]] = &command{name: c.name + " " + found[1]}
			}
		}
	}
	return c.describeChildren(ctx, dir)
}

// descendants returns a command and all beneath it.
func (c *command) descendants() []*command {
	all := []*command{c}
	for _, child := range c.children {
		all = append(all, child.descendants()...)
	}
	return all
}
