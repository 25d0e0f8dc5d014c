package trust

import (
	"keystead.example/keystead/internal/proto/format"
)

// View is all that the layers above the replica may call of the Acts.
type View interface {
	Complete(s *format.SignedStatement) bool
}
