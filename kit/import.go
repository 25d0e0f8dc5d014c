package kit

import (
	"errors"
	"io"
	"slices"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/importer"
)

// Errors of ReadImport. The first is also a keystead.ErrInvalid, and the second a keystead.ErrPassphrase.
var (
	ErrUnknownFormat = importer.ErrUnknownFormat
	// ErrFilePassword says that the file is encrypted, and that its password or key file is wrong or missing.
	ErrFilePassword = importer.ErrWrongPassword
)

// Secrets open an encrypted file.
type Secrets struct {
	// Password, if set, is called at most once, and only if the file is encrypted.
	Password func() ([]byte, error)
	// KeyFile is the contents of a KeePass key file, or empty.
	KeyFile []byte
}

// Password returns a Secrets.Password for one that is known already.
func Password(password []byte) func() ([]byte, error) {
	return func() ([]byte, error) { return password, nil }
}

// Import is a file that has been read, and can be added to a vault.
type Import struct {
	// Format is for people, such as "Bitwarden JSON".
	Format  string
	Records int
	// Warnings name what was doubtful or left behind. They hold no secret.
	Warnings []string
	// WithDeleted, if set, has Into bring again what an earlier export brought and the owner has deleted since.
	WithDeleted bool

	file importer.Result
}

// ReadImport reads the export of a password manager, whose format it tells from the contents: docs/use/import-export.md lists them.
// Size is the file's length, or 0 if that is not known. Close the result.
func ReadImport(r io.Reader, size int64, s Secrets) (*Import, error) {
	if len(s.KeyFile) == 0 {
		s.KeyFile = nil
	}
	if s.Password == nil {
		s.Password = Password(nil)
	}
	file, err := importer.ReadFrom(r, size, importer.Options(s))
	switch {
	case errors.Is(err, ErrFilePassword):
		return nil, also(err, keystead.ErrPassphrase)
	case errors.Is(err, ErrUnknownFormat):
		return nil, also(err, keystead.ErrInvalid)
	case err != nil:
		return nil, err
	}
	return &Import{Format: file.Format, Records: len(file.Entries), Warnings: file.Warnings, file: file}, nil
}

// Close deletes the encrypted temporary file that holds a large export's attachments.
func (im *Import) Close() {
	if im.file.Stash != nil {
		im.file.Stash.Close()
	}
}

// Vault is what Into needs of a [keystead.Vault].
type Vault interface {
	Import(entries []keystead.Entry, dryRun bool) (keystead.Imported, error)
	ImportStream(entries []keystead.Entry, sums []keystead.FileSum, contents io.Reader, dryRun bool) (keystead.Imported, error)
}

// Imported is what Into did, or would do.
type Imported struct {
	keystead.Imported
	Format string `json:"format"`
	DryRun bool   `json:"dry_run"`
	// Warnings are those of the file, and then those of the vault. Show them to the owner.
	Warnings []string `json:"warnings"`
}

// Into adds the records that the vault lacks, and updates those of an earlier export, as [keystead.Vault.Import] does. A dry run only counts.
func (im *Import) Into(v Vault, dryRun bool) (done Imported, err error) {
	for i := range im.file.Entries {
		im.file.Entries[i].Source.Revive = im.WithDeleted
	}
	if entries := im.file.Entries; im.file.Stash == nil {
		done.Imported, err = v.Import(entries, dryRun)
	} else {
		sums, contents := im.file.Stash.Files(entries)
		done.Imported, err = v.ImportStream(entries, sums, contents, dryRun)
	}
	done.Format, done.DryRun = im.Format, dryRun
	done.Warnings = append([]string{}, slices.Concat(im.Warnings, done.Imported.Warnings)...)
	return done, err
}
