//go:build webapp

package webapp

import (
	"embed"
	"io/fs"
)

//go:embed built
var built embed.FS

// Built returns what `make` has had wasmbuild make.
func Built() fs.FS {
	files, _ := fs.Sub(built, "built") // The name is valid.
	return files
}
