// Keystead keeps a password vault identical on all of its owner's devices,
// through servers that it does not trust. Run "keystead help" for its commands.
package main

import (
	"context"
	"os"

	"keystead.example/keystead/internal/app/cli"
)

func main() {
	os.Exit(cli.Main(context.Background()))
}
