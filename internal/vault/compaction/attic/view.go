package attic

import "time"

// View is all that the layers above the replica may call of the Attic.
type View interface {
	Lasts() (left time.Duration)
}
