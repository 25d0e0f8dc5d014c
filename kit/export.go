package kit

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/exporter"
)

// The formats of an export.
const (
	// KDBX is a KeePass database, version 4. It is encrypted.
	KDBX = "kdbx"
	// JSON is Keystead's own. It loses nothing, and is not encrypted.
	JSON = "json"
	// CSV has the present values of the records outside the trash, not encrypted. A value that a spreadsheet would
	// run as a formula gets an apostrophe before it, which only Keystead's import takes off again.
	CSV = "csv"
	// ExactCSV is CSV without those apostrophes, for another password manager. It is not safe in a spreadsheet.
	ExactCSV = "csv-exact"
	// AutofillCopy is KDBX for a phone's app to fill in logins from, and no backup. It is made of what [keystead.Vault.ExportLogins] returns,
	// less all that a rule for filling limits. A login has the same UUID in each copy.
	AutofillCopy = "autofill-copy"
)

type format struct {
	losses func([]keystead.Entry) []string
	write  func(w io.Writer, entries []keystead.Entry, password []byte) error
}

var formats = map[string]format{
	KDBX: {exporter.KDBXLosses, exporter.KDBX},
	JSON: {
		func([]keystead.Entry) []string {
			return []string{"a JSON export is not encrypted: whoever can read it has every password"}
		},
		func(w io.Writer, entries []keystead.Entry, _ []byte) error { return exporter.JSON(w, entries) },
	},
	CSV:      csvFormat(exporter.CSV{Guard: true}),
	ExactCSV: csvFormat(exporter.CSV{}),
}

func csvFormat(c exporter.CSV) format {
	return format{c.Losses, func(w io.Writer, entries []keystead.Entry, _ []byte) error { return c.Write(w, entries) }}
}

// ErrTooLarge refuses an export that could not be imported again as one file. Split it.
var ErrTooLarge = errors.New("the export is too large for one file")

// Export is a vault's records, ready to be written.
type Export struct {
	// Parts has the entries of each file. There is one, unless the export was split.
	Parts [][]keystead.Entry
	// Warnings say what the files will lack or expose. They hold no secret. Show them to the owner before you write.
	Warnings []string
	// Encrypted says that Write needs a password.
	Encrypted bool

	format format
}

// PlanExport prepares what [keystead.Vault.ExportPartial] returned for writing in some format.
// With split it goes on in further files, each of at most 1 GiB.
func PlanExport(all keystead.Exported, formatName string, split bool) (*Export, error) {
	if formatName == AutofillCopy {
		logins, losses := exporter.AutofillLogins(all.Entries, time.Now())
		warnings := slices.Concat([]string{exporter.AutofillCaveat}, losses, all.Losses, all.Warnings)
		return &Export{[][]keystead.Entry{logins}, warnings, true, format{write: exporter.AutofillKDBX}}, nil
	}
	f, known := formats[formatName]
	if !known {
		return nil, fmt.Errorf("%w format: %q", keystead.ErrInvalid, formatName)
	}
	e := &Export{[][]keystead.Entry{all.Entries}, append([]string{}, slices.Concat(f.losses(all.Entries), all.Losses, all.Warnings)...), formatName == KDBX, f}
	var err error
	switch {
	case formatName == CSV || formatName == ExactCSV:
		e.Parts[0] = slices.DeleteFunc(slices.Clone(all.Entries), func(e keystead.Entry) bool { return e.Trashed })
	case split:
		e.Parts = exporter.Parts(all.Entries)
	case !exporter.FilesFit(all.Entries):
		err = errors.New("the attachments are more than one vault takes")
	case !exporter.TextFits(all.Entries): // That is only an upper bound, which vaults well within the limit pass.
		err = e.checkImportable()
	}
	if err != nil {
		return nil, also(err, ErrTooLarge)
	}
	return e, nil
}

// Write writes one of the parts. It refuses a password for a format that is not encrypted, where that would protect nothing.
func (e *Export) Write(w io.Writer, part int, password []byte) error {
	switch {
	case e.Encrypted && len(password) == 0:
		return fmt.Errorf("%w export: this format needs a password", keystead.ErrInvalid)
	case !e.Encrypted && len(password) > 0:
		return fmt.Errorf("%w export: this format is not encrypted, so it takes no password", keystead.ErrInvalid)
	}
	return e.format.write(w, e.Parts[part], password)
}

// checkImportable gives the export straight to the importer.
func (e *Export) checkImportable() error {
	password := []byte("trial") // This export goes no further than the pipe.
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(e.format.write(w, e.Parts[0], password)) }()
	file, err := ReadImport(r, 0, Secrets{Password: Password(password)})
	if err == nil {
		file.Close()
	}
	return err
}
