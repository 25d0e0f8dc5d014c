// Command keystead-wasm is the device that runs in a browser's worker. `make` builds it into the keystead command.
package main

import "keystead.example/keystead/internal/app/webdevice"

func main() { webdevice.Main() }
