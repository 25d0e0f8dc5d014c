package importer

import (
	"errors"

	"keystead.example/keystead/internal/app/exporter"
)

// MaxFile bounds a file, and separately all that it unpacks to.
const MaxFile = exporter.MaxSize

const (
	// maxText bounds another product's CSV or JSON, which takes many times its size
	// once parsed. 100,000 Bitwarden logins are about 70 MiB.
	maxText = 128 << 20
	// maxFiles bounds the files in an archive, maxColumns the cells of a CSV row,
	// and maxDepth the folders above an entry.
	maxFiles   = exporter.MaxFiles
	maxColumns = 16384
	maxDepth   = exporter.MaxDepth
	// maxFields bounds the fields of one item, which are all built before they are charged.
	maxFields = 100_000
	// entryCost and fieldCost are charged against MaxFile on top of the text, so
	// that millions of empty entries count for the memory that they take.
	entryCost = 1024
	fieldCost = 64
	// objectCost and valueCost are about what an object and a value take in parsed JSON, beside their text.
	objectCost = 384
	valueCost  = 48

	// The key derivation limits are several times the highest setting that the
	// products offer or tune to, and keep the wait to about a minute.
	maxAESRounds    = 2_000_000_000
	maxPBKDF2Rounds = 20_000_000
	maxArgon2Memory = 2 << 30
	maxArgon2Work   = 64 << 30 // memory times passes
	maxArgon2Lanes  = 255
)

var (
	errTooBig   = errors.New("the file holds more than the 1 GiB that one import takes; export it in parts")
	errTooLong  = errors.New("the file holds more than the 128 MiB of text that one import takes; export it in parts")
	errTooWide  = errors.New("an item has more than 100,000 fields")
	errTooDeep  = errors.New("folders are nested more than 64 deep")
	errKDFCosts = errors.New("the file's key derivation settings are out of range; lower them in the program that wrote it")
	errPGP      = errors.New("the export is encrypted with PGP; decrypt it with gpg first, or export it again without encryption")
)

func checkArgon2(memory, passes, lanes uint64) error {
	if memory < 8<<10 || memory > maxArgon2Memory || passes < 1 || passes > maxArgon2Work/max(memory, 1<<20) || lanes < 1 || lanes > maxArgon2Lanes {
		return errKDFCosts
	}
	return nil
}
