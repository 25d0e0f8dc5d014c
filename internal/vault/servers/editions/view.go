package editions

import "keystead.example/keystead/internal/proto/serverlist"

// View is all that the layers above the replica may call of the Lists.
type View interface {
	Servers() *serverlist.List
	Serial() uint64
	Handovers() uint8
	Due(cutOff bool) (Fetch, bool)
	Fetch() (Fetch, bool)
	Trails() bool
	Fetched(began int64, succeeded bool, validator string)
	Slow() bool
	Outwaited()
}
