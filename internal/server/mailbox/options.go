package mailbox

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

const (
	// syncInterval is the least time between two fsyncs. Pebble groups the commits
	// that arrive during one, but on one core none do: the system call keeps the
	// core. A check-in that finds the mailbox idle does not wait.
	syncInterval = 500 * time.Microsecond
	// l0Sublevels is how many flushes gather before they are merged. Box names
	// are random, so each merge rewrites the whole level below.
	l0Sublevels = 4
	// fileSize weighs an fsync for each file made against the time that deleting
	// one holds the core.
	fileSize = 8 << 20
	// blockSize weighs compaction, which pays by the block, against a read that
	// misses the cache.
	blockSize = 16 << 10
	// maxReclaimStep is the most that is reclaimed at once, where the disk has room for more.
	maxReclaimStep = 32 * fileSize
)

func (s *diskStore) options(cache int64, report func(error)) *pebble.Options {
	o := &pebble.Options{
		FS:                 s.fs,
		ReadOnly:           s.fs.readOnly.Load(),
		Logger:             pebbleLog{report, s.halt},
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          cache,
		// Both the cache and the memtables start small and grow with use.
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2 * l0Sublevels, // Pebble counts a sublevel twice
		L0StopWritesThreshold:       24,
		FlushSplitBytes:             8 * fileSize,
		MaxOpenFiles:                512,
		WALMinSyncInterval:          func() time.Duration { return syncInterval },
		EventListener: &pebble.EventListener{
			DataCorruption:  func(info pebble.DataCorruptionInfo) { s.stop(info.Details) },
			BackgroundError: func(err error) { s.backgroundFailed(err, report) },
		},
	}
	for level := range o.TargetFileSizes {
		o.TargetFileSizes[level] = fileSize
	}
	o.Levels[0].BlockSize = blockSize // the other levels inherit these
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone }) // it is all ciphertext
	return o
}
