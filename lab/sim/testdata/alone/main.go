// Command alone is the lab's sim command and nothing else. It is built once for each planted bug.
package main

import (
	"os"

	"keystead.example/keystead/lab/sim"
)

func main() {
	if sim.Command().Execute() != nil {
		os.Exit(1)
	}
}
