// Command wasm builds the browser's device into a folder, for `make` to embed.
package main

import (
	"context"
	"flag"
	"log"

	"keystead.example/keystead/internal/app/webapp/wasmbuild"
)

func main() {
	quality := flag.Int("quality", 9, "Brotli's, up to 11")
	flag.Parse()
	if err := wasmbuild.Into(context.Background(), flag.Arg(0), *quality); err != nil {
		log.Fatal(err)
	}
}
