package ops

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/kit"
)

// The inputs and results of the operations below.
type (
	// Adding is a new record.
	Adding struct {
		Path   string            `json:"path"`
		Fields map[string]string `json:"fields"`
	}
	// KeyField names the field that has a one-time code's key: "totp" if it is empty.
	KeyField struct {
		Path  string `json:"path"`
		Field string `json:"field"`
	}
	// RecordCode is a record's one-time code. Doubtful says that its key is in conflict, or may be out of date.
	RecordCode struct {
		kit.Code
		Doubtful bool `json:"doubtful"`
	}
	// FileImport is another password manager's export.
	FileImport struct {
		Data     []byte `json:"data"`
		Password string `json:"password"`
		KeyFile  []byte `json:"key_file"`
		DryRun   bool   `json:"dry_run"`
		// WithDeleted is as in kit.Import.
		WithDeleted bool `json:"with_deleted"`
	}
	// FileExport asks for an export. A dry run needs no password, and gives only the count and the warnings.
	FileExport struct {
		Format      string `json:"format"`
		Password    string `json:"password"`
		SkipMissing bool   `json:"skip_missing"`
		DryRun      bool   `json:"dry_run"`
	}
	// ExportedFile is the answer to a FileExport.
	ExportedFile struct {
		Data     []byte          `json:"data,omitempty"`
		Records  int             `json:"records"`
		Warnings []string        `json:"warnings"`
		Doubts   keystead.Doubts `json:"doubts,omitempty"`
	}
)

// Vault.Add, and package kit. The files travel whole, so that a client needs no stream.
var (
	Add      = method("add", NeedsKeys, func(v *vault, in Adding) (keystead.Edit, error) { return v.Add(in.Path, in.Fields) })
	Generate = method("generate", WorksLocked|LeavesSecrets, func(_ *vault, in kit.Recipe) (string, error) { return kit.Generate(in) })
	Code     = method("code", NeedsKeys, recordCode)
	Audit    = query("audit", NeedsKeys, func(v *vault) ([]kit.Risk, error) {
		passwords, err := v.FieldValues("password")
		return kit.Audit(passwords, time.Now()), err
	})
	ImportFile = method("import-file", NeedsKeys|LeavesSecrets, func(v *vault, in FileImport) (kit.Imported, error) {
		return ImportFrom(v, bytes.NewReader(in.Data), in)
	})
	ExportFile = method("export-file", NeedsKeys|LeavesSecrets, func(v *vault, in FileExport) (ExportedFile, error) {
		var file bytes.Buffer
		out, err := ExportTo(v, &file, in)
		out.Data = file.Bytes()
		return out, err
	})
)

func recordCode(v *vault, in KeyField) (RecordCode, error) {
	record, err := v.Get(in.Path)
	if err != nil {
		return RecordCode{}, err
	}
	in.Field = cmp.Or(in.Field, "totp")
	name, ok := record.FieldName(in.Field)
	if !ok {
		return RecordCode{}, InDoubt(fmt.Errorf("field %q of %q: %w", in.Field, in.Path, keystead.ErrNotFound), record, in.Field)
	}
	code, err := kit.OneTimeCode(record.Fields[name], time.Now())
	return RecordCode{code, record.MayBeOutdated() || slices.Contains(record.Conflicts, name)}, err
}

// ImportFrom is ImportFile for a file that r gives.
func ImportFrom(v *vault, r io.Reader, in FileImport) (kit.Imported, error) {
	file, err := kit.ReadImport(r, int64(len(in.Data)), kit.Secrets{Password: kit.Password([]byte(in.Password)), KeyFile: in.KeyFile})
	if err != nil {
		return kit.Imported{}, err
	}
	defer file.Close()
	file.WithDeleted = in.WithDeleted
	return file.Into(v, in.DryRun)
}

// ExportTo is ExportFile with the data written to w.
func ExportTo(v *vault, w io.Writer, in FileExport) (ExportedFile, error) {
	read := func() (keystead.Exported, error) { return v.ExportPartial(in.SkipMissing) }
	if in.Format == kit.AutofillCopy {
		read = v.ExportLogins
	}
	all, err := read()
	if err != nil {
		return ExportedFile{}, err
	}
	export, err := kit.PlanExport(all, in.Format, false)
	if err != nil {
		return ExportedFile{}, err
	}
	if !in.DryRun {
		err = export.Write(w, 0, []byte(in.Password))
	}
	if in.Format == kit.AutofillCopy {
		all.Entries = export.Parts[0]
	}
	return ExportedFile{Records: len(all.Entries), Warnings: export.Warnings, Doubts: all.Doubts}, err
}
