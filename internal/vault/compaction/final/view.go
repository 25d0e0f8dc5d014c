package final

// View is all that the layers above the replica may call of the Line.
type View interface {
	EditCount() (count int)
	StoresFinalHistory() bool
}
