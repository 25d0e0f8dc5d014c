package checkpoint

import "time"

// AtticView is all that the layers above the replica may call of the Attic.
type AtticView interface {
	Lasts() (left time.Duration)
}
