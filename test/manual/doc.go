// Package manual has only tests. They hold the README, the changelog and docs/ to the repository:
// each link, file, test and command that a page names must exist, and the list of known issues must be whole.
package manual
