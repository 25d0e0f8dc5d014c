// Package scripts has what starts the browser's device and calls it. A program that only serves those need not link the device.
package scripts

import "embed"

// Files has them in the folder web.
//
//go:embed web
var Files embed.FS
