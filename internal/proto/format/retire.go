package format

// Retire is the act by which a device asks to be removed, or with Op.Stays takes that back. It removes nobody: a
// removal must come from a device that stays, or a thief could choose his own cut.
const Retire Kind = 30

// Rename is the act that gives Op.Target another name. Of those that count, the highest Op.Generation wins.
const Rename Kind = 31

// Leaving is what a device that asks to be removed holds, and another must hold before it signs that removal.
type Leaving struct {
	_    struct{} `cbor:",toarray"`
	Tips []Ref
	// Purges are the edits that it could still undo with the paper key.
	Purges []Digest
	// Chunks are those of the attachments that it keeps only for that.
	Chunks []Digest
}

const (
	// MaxPurgedChunks bounds those that a request names, since its signer has an allowance.
	MaxPurgedChunks = 4096
	// MaxInventoried bounds what a request, or a backup's label, lists as missing. Beyond it only equal sets can be compared.
	MaxInventoried = 4096
	// MaxConfirmed bounds the acts that an admission names as confirmed, since that has a size limit.
	MaxConfirmed = 64
)

func validRetire(op *Op) bool { return op.Stays == (op.Leaving == nil) }

func validRename(op *Op) bool { return op.Target != nil && CheckName(op.Name) == nil }
