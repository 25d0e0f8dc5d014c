// Command keystead-probe is the device that "keystead-lab link" measures.
package main

import (
	"os"

	"keystead.example/keystead/lab/link/probe"
)

func main() { probe.Serve(os.Stdin, os.Stdout) }
