// Command forget is an app that saves and reads a password, and then locks or closes, as its second argument says.
// It prints a line before and after that, and waits for one each time.
package main

import (
	"fmt"
	"log"
	"os"
	"strings"

	"keystead.example/keystead/mobile"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func pause() {
	fmt.Println("ready")
	must(fmt.Scanln())
}

func main() {
	options, passphrase := mobile.NewOptions(os.Args[1]+"/vault", os.Args[1]+"/state"), []byte("passphrase")
	vault := must(mobile.Create(options, "phone", passphrase, nil)).Vault
	must(vault.Put(`[{"path": "bank", "set": {"password": "` + strings.Repeat("secret", 100) + `"}}]`))
	must(vault.Get("bank"))
	pause()
	switch os.Args[2] {
	case "Lock":
		vault.Lock()
	case "Close":
		check(vault.Close())
	case "Reader.Close":
		check(vault.Close())
		reader := must(mobile.OpenReader(nil, options))
		check(reader.Unlock(passphrase))
		must(reader.Get("bank"))
		reader.Close()
		defer reader.Close()
	}
	pause()
	check(vault.Close()) // An app may keep the object.
}
