package summary

// View is all that the layers above the replica may call of the Writer.
type View interface {
	TooLargeSince() int64
	AwaitsPurgeCheckpoint() bool
}
