package mobile

import (
	"context"

	"keystead.example/keystead"
)

// ExportRemains is the last resort for a folder that Open refuses with the code "damaged". It returns what ExportPartial would.
func ExportRemains(o *Options, passphrase []byte) (string, error) {
	return exportedJSON(keystead.ExportRemains(context.Background(), o.convert(), passphrase))
}
