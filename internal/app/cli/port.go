package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/importer"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/app/ops"
)

func (a *app) importCmd() *cobra.Command {
	var dryRun bool
	var keyFile string
	cmd := a.command("import FILE", "Add the records from another password manager's export", 1, 1, func(args []string) error {
		p := startProgress("importing")
		defer p.stop()
		file, err := a.readExport(args[0], keyFile)
		if err != nil {
			return err
		}
		for _, warning := range file.Warnings {
			a.warn("%s", warning)
		}
		p.set(count(len(file.Entries), "record"))
		result, err := a.importEntries(file, dryRun)
		p.stop()
		if err != nil {
			return fmt.Errorf("import %s: %w", args[0], err)
		}
		for _, warning := range result.Warnings {
			a.warn("%s", warning)
		}
		if result.Edit != "" && !dryRun {
			a.saved("saved as edit %s", shortID(result.Edit))
		}
		if a.json {
			return a.printJSON(struct {
				keystead.Imported
				Format   string   `json:"format"`
				DryRun   bool     `json:"dry_run"`
				Warnings []string `json:"warnings"`
			}{result, file.Format, dryRun, orEmpty(append(file.Warnings, result.Warnings...))})
		}
		a.line("%s: %s", file.Format, phrases(when(dryRun, "would add ")+when(!dryRun, "added ")+count(result.Added, "record"),
			when(result.Renamed > 0, fmt.Sprintf("%d of them renamed because the path was taken", result.Renamed)),
			when(result.Duplicates > 0, fmt.Sprintf("%d already in the vault", result.Duplicates)),
			when(result.Completed > 0, count(result.Completed, "missing attachment")+" filled in")))
		return nil
	})
	cmd.Long = "Add the records from another password manager's export, whose format is told\nfrom its content. An encrypted file's password is read from a prompt or stdin."
	cmd.Flags().BoolVarP(&dryRun, "dry-run", "n", false, "only count what would be added")
	cmd.Flags().StringVar(&keyFile, "key-file", "", "the `file` that a KeePass database needs besides its password")
	return cmd
}

func (a *app) importEntries(file importer.Result, dryRun bool) (keystead.Imported, error) {
	if file.Stash == nil {
		return call(a, ops.Import, ops.Importing{Entries: file.Entries, DryRun: dryRun})
	}
	defer file.Stash.Close()
	sums, contents := file.Stash.Files(file.Entries)
	return stream(a, ops.ImportStream, ops.Importing{Entries: file.Entries, DryRun: dryRun, Sums: sums}, ops.Streams{In: contents})
}

func (a *app) readExport(name, keyFile string) (importer.Result, error) {
	options := importer.Options{Password: func() ([]byte, error) { return a.readSecret("Password of " + name) }}
	if keyFile != "" {
		var err error
		if options.KeyFile, err = a.loadFile(keyFile, kdbx.ReadKeyFile); err != nil {
			return importer.Result{}, err
		}
	}
	f, err := interruptible(a, func() (io.ReadCloser, error) { return a.open(name) })
	if err != nil {
		return importer.Result{}, err
	}
	defer f.Close()
	result, err := importer.ReadFrom(interruptibleReader{a, f}, sizeOf(name), options)
	if name == "-" && errors.Is(err, importer.ErrWrongPassword) {
		err = withHint(err, "name the file, so that stdin or a prompt can give its password")
	}
	if _, named := errors.AsType[*os.PathError](err); err != nil && !named {
		err = fmt.Errorf("%s: %w", name, err)
	}
	return result, err
}

// interruptibleReader lets a signal end the wait for a pipe. After that, what was given to Read must not be used.
type interruptibleReader struct {
	a *app
	r io.Reader
}

func (r interruptibleReader) Read(p []byte) (int, error) {
	return interruptible(r.a, func() (int, error) { return r.r.Read(p) })
}

// loadFile is readFile for a reader that sets its own limit.
func (a *app) loadFile(name string, load func(io.Reader) ([]byte, error)) ([]byte, error) {
	return interruptible(a, func() ([]byte, error) {
		f, err := a.open(name)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		data, err := load(f)
		if _, named := errors.AsType[*os.PathError](err); err != nil && !named {
			err = fmt.Errorf("%s: %w", name, err)
		}
		return data, err
	})
}

// sizeOf returns the length of a file named on the command line, or 0 if it has none, as a pipe has not.
func sizeOf(name string) int64 {
	info, err := os.Stat(name)
	if name == "-" {
		info, err = os.Stdin.Stat()
	}
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return info.Size()
}

func (a *app) exportCmd() *cobra.Command {
	var out output
	var format string
	var yes, split, skipMissing bool
	cmd := a.command("export [FILE]", "Write every record for another program, as KDBX 4 or JSON", 0, 1, func(args []string) error {
		if err := out.choose(args); err != nil {
			return err
		}
		switch ext := strings.ToLower(filepath.Ext(out.name)); {
		case a.flags.Changed("format"):
		case a.json || ext == ".json":
			format = "json"
		case ext == ".csv":
			return usagef("export writes KDBX or JSON, not CSV")
		}
		if format != "kdbx" && format != "json" {
			return usagef("--format is kdbx or json")
		}
		out.plainText = format == "json"
		if split && out.name == "-" {
			return usagef("--split needs a file's name")
		}
		var entries daemon.Entries
		said, err := stream(a, daemon.Export, skipMissing, ops.Streams{Out: &entries})
		if errors.Is(err, keystead.ErrIncomplete) {
			err = withHint(err, "run `keystead sync`, or pass --skip-missing to export all the rest")
		}
		if err != nil {
			return fmt.Errorf("export: %w", err)
		}
		if err := a.finish(); err != nil {
			return err
		}
		warnings := []string{"a JSON export is not encrypted: whoever can read it has every password"}
		if format == "kdbx" {
			warnings = exporter.KDBXLosses(entries)
		}
		warnings = slices.Concat(warnings, said.Losses, said.Warnings)
		parts, err := interruptible(a, func() ([][]keystead.Entry, error) { return exportParts(entries, format, split) })
		if err != nil {
			return err
		}
		outs, err := out.numbered(len(parts))
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			a.warn("%s", warning)
		}
		if err := a.confirm(yes || len(warnings) == 0 || !isTerminal(os.Stdin), "Export anyway?"); err != nil {
			return err
		}
		var password []byte
		if format == "kdbx" {
			if password, err = a.chooseSecret("Choose a password for the export"); err != nil {
				return err
			}
		}
		for i, part := range parts {
			if err := outs[i].write("exporting", func(w io.Writer) error { return writeExport(w, format, part, password) }); err != nil {
				return fmt.Errorf("export: %w", err)
			}
			a.say("exported %s%s", count(len(part), "record"), when(len(parts) > 1, " to "+outs[i].name)+when(len(said.Warnings) > 0, "; this may not be the whole vault"))
		}
		return nil
	})
	cmd.Long = "Write every record for another program. KDBX 4 is encrypted, under a password\nfrom a prompt or stdin. JSON is not encrypted."
	cmd.Flags().StringVar(&format, "format", "kdbx", "kdbx, or json (implied by a file name that ends in .json)")
	cmd.Flags().BoolVar(&split, "split", false, "go on in further files, each of at most 1 GiB")
	cmd.Flags().BoolVar(&skipMissing, "skip-missing", false, "leave out, and name, the attachments that have not reached this device")
	out.register(cmd)
	yesFlag(cmd, &yes)
	return cmd
}

// exportParts returns the entries of each file to write. It fails if an empty vault would refuse one.
func exportParts(entries []keystead.Entry, format string, split bool) ([][]keystead.Entry, error) {
	whole := [][]keystead.Entry{entries}
	switch {
	case split:
		return exporter.Parts(entries), nil
	case !exporter.FilesFit(entries):
		return nil, refusedByImport(errors.New("the attachments are more than one vault takes"))
	case exporter.TextFits(entries):
		return whole, nil
	}
	// That is only an upper bound, which vaults well within the limit pass.
	return whole, checkImportable(func(w io.Writer, password []byte) error { return writeExport(w, format, entries, password) })
}

func refusedByImport(cause error) error {
	return withHint(fmt.Errorf("nothing was exported, since `keystead import` would fail: %w", cause), "--split writes it as files that each fit")
}

func writeExport(w io.Writer, format string, entries []keystead.Entry, password []byte) error {
	if format == "kdbx" {
		return exporter.KDBX(w, entries, password)
	}
	return exporter.JSON(w, entries)
}

// checkImportable gives an export straight to the importer, and refuses it if that does.
func checkImportable(write func(w io.Writer, password []byte) error) error {
	password := []byte("trial") // This export goes no further than the pipe.
	r, w := io.Pipe()
	defer r.Close()
	go func() { w.CloseWithError(write(w, password)) }()
	file, err := importer.ReadFrom(r, 0, importer.Options{Password: func() ([]byte, error) { return password, nil }})
	if err != nil {
		return refusedByImport(err)
	}
	if file.Stash != nil {
		file.Stash.Close()
	}
	return nil
}
