// Package upgrade has only tests. They build the programs of earlier releases from the git history,
// make vaults with them, and upgrade one device at a time.
package upgrade
