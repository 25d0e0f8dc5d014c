// Command keystead-server runs a relay, a mailbox or a local cluster of them,
// and makes server lists.
package main

import (
	"os"

	"keystead.example/keystead/internal/server/servercmd"
)

func main() { os.Exit(servercmd.Main()) }
