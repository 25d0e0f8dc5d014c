package txn

// Flag names something that a change has put out of date. Flags combine with |.
type Flag uint16

// Each of these lasts, across commits, until the work that it asks for clears it.
const (
	// State says that the replica's state has changed in a way that must be durable before anything is sent.
	State Flag = 1 << iota
	// Statement says that the last statement no longer describes the device.
	Statement
	// Roster says that stored revisions change the membership, and have not been applied yet.
	Roster
	// Checkpoints says that the choice of checkpoints must be reviewed.
	Checkpoints
	// Upkeep says that there may be something to erase, sign or grant.
	Upkeep

	// The rest are for the host. Commit hands them over in the Batch, and clears them.

	// Records says that the records may differ.
	Records
	// Status says that the status may differ.
	Status
	// Scrub says that the writes replace data that should not linger in free space.
	Scrub
	// Erased is Scrub for history, where the host may take its time.
	Erased
)

// Mark sets flags.
func (tx *Tx) Mark(flags Flag) { tx.flags |= flags }

// MarkIf sets flags if a condition holds. It never clears one.
func (tx *Tx) MarkIf(condition bool, flags Flag) {
	if condition {
		tx.Mark(flags)
	}
}

// Has reports whether any of some flags is set.
func (tx *Tx) Has(flags Flag) bool { return tx.flags&flags != 0 }

// Clear says that the work which some flags ask for is done.
func (tx *Tx) Clear(flags Flag) { tx.flags &^= flags }
