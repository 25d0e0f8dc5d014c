package site

import "strings"

// Repository returns the one spelling of a git repository's path. A remote's ends in ".git" where the browser's does not.
func Repository(path string) string {
	return strings.TrimSuffix(strings.TrimSuffix(strings.Trim(path, "/"), ".git"), "/")
}
