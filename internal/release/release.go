// Package release says which release of Keystead a program is, and from which commit it was built.
package release

import (
	"fmt"
	"regexp"
	"runtime"
	"runtime/debug"
	"sync"
)

// Number is the first heading of the changelog. The Makefile reads this line for the Debian package.
const Number = "0.9.0"

// commitDigits is how much of a commit's hash is shown.
const commitDigits = 8

// Commit returns the start of the commit's hash, with "-dirty" if files had been changed. It is empty if Go was not told.
var Commit = sync.OnceValue(func() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return ""
	}
	return commitOf(info)
})

func commitOf(info *debug.BuildInfo) string {
	var hash, dirty string
	for _, s := range info.Settings {
		switch {
		case s.Key == "vcs.revision":
			hash = s.Value
		case s.Key == "vcs.modified" && s.Value == "true":
			dirty = "-dirty"
		}
	}
	if hash == "" {
		// A module that Go has fetched has no repository, but its pseudo-version ends in a time and the hash.
		if m := regexp.MustCompile(`\d{14}-([0-9a-f]{12})$`).FindStringSubmatch(info.Main.Version); m != nil {
			hash = m[1]
		}
	}
	return fmt.Sprintf("%.*s%s", commitDigits, hash, dirty)
}

// Build returns the number and the commit in one word, such as 0.6.0+1a2b3c4d. A command refuses a daemon of another build.
func Build() string {
	if Commit() == "" {
		return Number
	}
	return Number + "+" + Commit()
}

// Line returns what a program's version command prints.
func Line(program string) string {
	commit := ""
	if Commit() != "" {
		commit = "commit " + Commit() + ", "
	}
	return fmt.Sprintf("%s %s (%s%s, %s/%s)", program, Number, commit, runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
