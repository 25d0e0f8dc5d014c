//go:build !webapp

package webapp

import "io/fs"

// Built returns nil. The tag webapp embeds the device, which adds 8 MB and lets `keystead web` work. It is off because a plain
// `go install` cannot build that first, and might embed a stale one. `make` turns it on. See journal/the-web-app.md.
func Built() fs.FS { return nil }
