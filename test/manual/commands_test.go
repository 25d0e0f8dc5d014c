package manual

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/testrun"
)

var (
	flagWord  = regexp.MustCompile(`^(--[a-z][\w-]*|-[a-z]$)`)
	plainWord = regexp.MustCompile(`^[a-z][a-z-]*$`)
	// endOfCommand finds where a shell, or a program that runs another, stops reading a command's words.
	endOfCommand = regexp.MustCompile(`(^| )(\||&&?|[<>;#]|--)( |$)`)
)

// notOurCommands begin what only looks like one: other programs and their flags, labels on the page, and texts that are signed.
var notOurCommands = []string{
	"curl", "install -m", "systemctl", "--checksum", "--kernel",
	"held edit", "keystead change 1", "keystead pool registration",
}

func TestEveryNamedCommandAndFlagExists(t *testing.T) {
	testrun.Long(t)
	root := programs(t)
	all := root.descendants()
	for _, code := range manualCode(t) {
		text, _, _ := strings.Cut(code.text, " # ")
		for _, part := range endOfCommand.Split(text, -1) {
			words := strings.Fields(strings.NewReplacer(`'`, "", `!`, "").Replace(part))
			if err := checkCommand(root, all, words); err != nil {
				t.Errorf("%v: %v", code, err)
			}
		}
	}
}

// checkCommand judges a command as the manual gives it: whole, without the words that its context supplies, or as flags alone.
func checkCommand(root *command, all []*command, words []string) error {
	line := strings.Join(words, " ")
	if line == "" || slices.ContainsFunc(notOurCommands, func(start string) bool { return strings.HasPrefix(line, start) }) {
		return nil
	}
	for i, word := range words {
		// In `go install ./cmd/keystead ./cmd/keystead-server`, the programs are not run.
		if program := root.children[path.Base(word)]; program != nil && (!strings.Contains(word, "/") || i > 0 && words[i-1] == "run") {
			return program.accepts(words[i+1:])
		}
	}
	var refusals []string
	for _, c := range all {
		if c.children[words[0]] == nil && !strings.HasPrefix(words[0], "--") {
			continue
		}
		err := c.accepts(words)
		if err == nil {
			return nil
		}
		refusals = append(refusals, err.Error())
	}
	switch {
	case strings.HasPrefix(words[0], "--") && flagWord.MatchString(words[0]) && !strings.Contains(words[0], "*"):
		return fmt.Errorf("no command takes %s", line)
	case plainWord.MatchString(words[0]) && len(refusals) > 0:
		slices.Sort(refusals)
		return errors.New(strings.Join(refusals, "; "))
	case plainWord.MatchString(words[0]) && strings.Contains(line, " --"):
		return fmt.Errorf("%s is no command of ours, and is not in notOurCommands", words[0])
	}
	return nil
}

// accepts checks the subcommands and flags among the words that follow c's name.
func (c *command) accepts(words []string) error {
	if len(words) > 0 && plainWord.MatchString(words[0]) {
		if child := c.children[words[0]]; child != nil {
			return child.accepts(words[1:])
		}
		if len(c.children) > 0 && !c.takesArgs {
			return fmt.Errorf("%s has no command %s", c.name, words[0])
		}
	}
	for _, word := range words {
		if flag := flagWord.FindString(word); flag != "" && !slices.Contains(c.flags, flag) {
			return fmt.Errorf("%s has no flag %s", c.name, flag)
		}
	}
	return nil
}
