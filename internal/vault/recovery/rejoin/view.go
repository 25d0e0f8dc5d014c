package rejoin

// View is all that the layers above the replica may call of the Rejoiner.
type View interface {
	UnnotedAttic(listed []string) []string
	CanBequeath() error
}
