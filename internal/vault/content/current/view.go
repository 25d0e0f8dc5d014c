package current

// View is all that the layers above the replica may call of the Records.
type View interface {
	WatchRecords()
	Uncounted() bool
	TakeChangedPaths() (paths []string, known bool)
}
