// Command suffixes fails if the Public Suffix List that Keystead is built with is too old for a release.
// It counts up to SOURCE_DATE_EPOCH, or else to now.
package main

import (
	"flag"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/weppos/publicsuffix-go/publicsuffix"
)

func main() {
	days := flag.Int("days", 120, "the greatest age")
	flag.Parse()
	released := time.Now()
	if seconds, err := strconv.ParseInt(os.Getenv("SOURCE_DATE_EPOCH"), 10, 64); err == nil {
		released = time.Unix(seconds, 0)
	}
	if err := checkAge(publicsuffix.ListVersion, released, *days); err != nil {
		fmt.Fprintln(os.Stderr, "error:", err)
		fmt.Fprintln(os.Stderr, "hint: run `go get github.com/weppos/publicsuffix-go@latest`, or name a later commit of that module")
		os.Exit(1)
	}
}

// checkAge reads a version such as "PSL version faf981 (Mon Nov 23 15:49:18 2026)".
func checkAge(version string, released time.Time, days int) error {
	_, date, _ := strings.Cut(version, "(")
	made, err := time.Parse(time.ANSIC, strings.TrimSuffix(date, ")"))
	if err != nil {
		return fmt.Errorf("the Public Suffix List has no date: %w", err)
	}
	if released.After(made.AddDate(0, 0, days)) {
		return fmt.Errorf("the Public Suffix List is of %s, more than %d days before this release", made.Format(time.DateOnly), days)
	}
	return nil
}
