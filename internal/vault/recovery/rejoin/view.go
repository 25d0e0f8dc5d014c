package rejoin

import "keystead.example/keystead/internal/vault/kv"

// View is all that the layers above the replica may call of the Rejoiner.
type View interface {
	UnnotedAttic(listed []string) []string
	NoteAtticAgain(listed []string)
	CanBequeath() error

	// earlier is that of a store which this folder had before.
	MaySucceed(earlier View) bool
	NoteReachOf(earlier View)
	Inherit(earlier View, commit func([]kv.Write) error) error
	AdoptAttic(earlier View, listed []string, commit func([]kv.Write) error) error

	rejoiner() *Rejoiner
}

func (rj *Rejoiner) rejoiner() *Rejoiner { return rj }
