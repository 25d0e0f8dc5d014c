package format

// Version is the version of every object that this package writes, statements aside. Stored objects of version 1 are still read.
const Version = 2

// Protocol is the first byte of a statement. It rises whenever devices must not sync with earlier releases, which
// then say that they are outdated. The two share their numbers, so the next Version is above it.
const Protocol = 4

// oldestProtocol is the first byte of the oldest statement that is still read.
const oldestProtocol = 2

// Limits of the device protocol. Input past a limit is rejected whole.
const (
	// MaxBody bounds the plaintext of one edit, so that a revision fits a page.
	MaxBody = 384 << 10
	// MaxRevision bounds a whole revision, so that one always fits an envelope
	// after a page that is nearly full.
	MaxRevision = 640 << 10
	// ChunkSize is the plaintext size of a full attachment or snapshot chunk.
	ChunkSize = 256 << 10
	// MaxChunk bounds a stored chunk: ChunkSize plus encryption overhead.
	MaxChunk = ChunkSize + 256
	// MaxChunksPerEdit bounds the chunks that one edit names.
	MaxChunksPerEdit = 2048
	// MaxChunksPerCheckpoint bounds the chunks that a checkpoint keeps alive.
	MaxChunksPerCheckpoint = 16384
	// PageSize is the size at which a sender closes a page of revisions.
	PageSize = 256 << 10
	// MaxPaired bounds the devices paired at one time, the paper key aside.
	MaxPaired = 32
	// MaxMembers bounds the devices that a vault has ever had. A checkpoint takes 155 bytes for each, and must fit a revision.
	MaxMembers = 3500
	// MaxTips bounds the open branches of one author.
	MaxTips = 512
	// MaxStatement bounds a statement, which has a row for each device that has written.
	MaxStatement = 96 << 10
	// MaxCuts bounds the devices of one removal or keep, and MaxCutActs the acts listed for each.
	MaxCuts    = 8
	MaxCutActs = MaxMembers + 512
	// MaxName bounds a device's name, in bytes.
	MaxName = 64
	// MaxWant bounds the missing chunks that one envelope asks for.
	MaxWant = 64
	// MaxBases bounds each list of checkpoints in a statement.
	MaxBases = 2 * MaxPaired

	maxAddr     = 512
	maxEvidence = 16 << 10 // two receipts of full boxes, and the largest probe
)
