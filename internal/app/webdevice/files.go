package webdevice

import "embed"

// Files has the scripts that start the device and call it, in the folder web.
//
//go:embed web
var Files embed.FS
