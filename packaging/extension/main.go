// Command extension writes the browser extension's two packages into a folder, from what packaging/wasm has built.
package main

import (
	"bytes"
	"errors"
	"flag"
	"log"
	"os"
	"path/filepath"

	"keystead.example/keystead/internal/app/extension"
)

func main() {
	built := flag.String("built", "internal/app/webapp/built", "the folder that has the device")
	flag.Parse()
	for family, ending := range map[extension.Family]string{extension.Firefox: ".xpi", extension.Chromium: ".zip"} {
		if err := pack(*built, family, flag.Arg(0), ending); err != nil {
			log.Fatal(err)
		}
	}
}

// pack takes the licences from the folder's NOTICES.
func pack(built string, family extension.Family, dir, ending string) error {
	files, err := extension.New(os.DirFS(built), family)
	if err != nil {
		return err
	}
	var zipped bytes.Buffer
	files["NOTICES"], err = os.ReadFile(filepath.Join(dir, "NOTICES"))
	if err = errors.Join(err, files.Zip(&zipped)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "keystead-extension-"+string(family)+ending), zipped.Bytes(), 0o644) //nolint:gosec // It is published.
}
