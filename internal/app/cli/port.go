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
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/progress"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/cli/system"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/exporter"
	"keystead.example/keystead/internal/app/kdbx"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/kit"
)

func (a *app) importCmd() *cobra.Command {
	var dryRun, withDeleted bool
	var keyFile string
	cmd := a.command("import FILE", "Add the records from another password manager's export", 1, 1, func(args []string) error {
		p := progress.Start("importing")
		defer p.Stop()
		file, err := a.readExport(args[0], keyFile)
		if err != nil {
			return err
		}
		defer file.Close()
		if waiting := outfile.Waiting(args[0]); len(waiting) > 0 {
			console.Warn("an export over %s was cut short, so its parts may be of two exports; newer ones are left in %s", args[0], strings.Join(waiting, ", "))
		}
		for _, warning := range file.Warnings {
			console.Warn("%s", warning)
		}
		p.Set(prose.Count(file.Records, "record"))
		file.WithDeleted = withDeleted
		result, err := file.Into(importTarget{a}, dryRun)
		p.Stop()
		if err != nil {
			return fmt.Errorf("import %s: %w", args[0], err)
		}
		for _, warning := range result.Imported.Warnings {
			console.Warn("%s", warning)
		}
		if result.Edit != "" && !dryRun {
			a.saved("saved as edit %s", prose.ShortID(result.Edit))
		}
		if a.json {
			return a.printJSON(result)
		}
		a.line("%s: %s", file.Format, prose.Phrases(prose.When(dryRun, "would add ")+prose.When(!dryRun, "added ")+prose.Count(result.Added, "record"),
			prose.When(result.Renamed > 0, fmt.Sprintf("%d of them renamed because the path was taken", result.Renamed)),
			prose.When(result.Updated != nil, fmt.Sprintf("%d updated", len(result.Updated))),
			prose.When(result.Conflicted != nil, fmt.Sprintf("%d in conflict (see `keystead conflicts`)", len(result.Conflicted))),
			prose.When(result.Deleted != nil, fmt.Sprintf("%d left deleted (--with-deleted brings them)", len(result.Deleted))),
			prose.When(result.Gone != nil, fmt.Sprintf("%d no longer in the file", len(result.Gone))),
			prose.When(result.Duplicates > 0, fmt.Sprintf("%d already in the vault", result.Duplicates)),
			prose.When(result.Completed > 0, prose.Count(result.Completed, "missing attachment")+" filled in")))
		for _, path := range result.Updated {
			a.line("%s %q", prose.When(dryRun, "would update")+prose.When(!dryRun, "updated"), path)
		}
		return nil
	})
	cmd.Long = "Add the records from another password manager's export, whose format is told\nfrom its content. An encrypted file's password is read from a prompt or stdin.\n" +
		"A later export from the same product updates what the earlier one brought."
	cmd.Flags().BoolVarP(&dryRun, "dry-run", "n", false, "only say what would be done")
	cmd.Flags().BoolVar(&withDeleted, "with-deleted", false, "also bring what an earlier export brought and you have deleted since")
	cmd.Flags().StringVar(&keyFile, "key-file", "", "the `file` that a KeePass database needs besides its password")
	return cmd
}

// importTarget is the vault as package kit needs it, wherever it is open.
type importTarget struct{ a *app }

func (t importTarget) Import(entries []keystead.Entry, dryRun bool) (keystead.Imported, error) {
	return call(t.a, ops.Import, ops.Importing{Entries: entries, DryRun: dryRun})
}

func (t importTarget) ImportStream(entries []keystead.Entry, sums []keystead.FileSum, contents io.Reader, dryRun bool) (keystead.Imported, error) {
	return stream(t.a, ops.ImportStream, ops.Importing{Entries: entries, DryRun: dryRun, Sums: sums}, ops.Streams{In: contents})
}

func (a *app) readExport(name, keyFile string) (*kit.Import, error) {
	options := kit.Secrets{Password: func() ([]byte, error) { return a.console.ReadSecret("Password of " + name) }}
	if keyFile != "" {
		var err error
		if options.KeyFile, err = a.loadFile(keyFile, kdbx.ReadKeyFile); err != nil {
			return nil, err
		}
	}
	f, err := console.Interruptible(a.console, func() (io.ReadCloser, error) { return a.console.Open(name) })
	if err != nil {
		return nil, err
	}
	defer f.Close()
	result, err := kit.ReadImport(interruptibleReader{a, f}, sizeOf(name), options)
	if name == "-" && errors.Is(err, kit.ErrFilePassword) {
		err = exit.WithHint(err, "name the file, so that stdin or a prompt can give its password")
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
	return console.Interruptible(r.a.console, func() (int, error) { return r.r.Read(p) })
}

// loadFile is ReadFile for a reader that sets its own limit.
func (a *app) loadFile(name string, load func(io.Reader) ([]byte, error)) ([]byte, error) {
	return console.Interruptible(a.console, func() ([]byte, error) {
		f, err := a.console.Open(name)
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
	var taken int64
	if name == "-" {
		info, err = os.Stdin.Stat()
		taken, _ = os.Stdin.Seek(0, io.SeekCurrent) // Only a plain file's matters.
	}
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	return info.Size() - taken
}

func (a *app) exportCmd() *cobra.Command {
	var out outfile.File
	var format string
	var yes, split, skipMissing, autofill bool
	cmd := a.command("export [FILE]", "Write every record for another program, as KDBX 4, JSON or CSV", 0, 1, func(args []string) error {
		if err := out.Choose(args); err != nil {
			return err
		}
		format, err := a.exportFormat(out.Name, format, autofill)
		if err != nil {
			return err
		}
		if split && out.Name == "-" {
			return exit.Usagef("--split needs a file's name")
		}
		read := a.now()
		said, err := a.readEntries(autofill, skipMissing)
		if errors.Is(err, keystead.ErrIncomplete) {
			err = exit.WithHint(err, "run `keystead sync`, or pass --skip-missing to export all the rest")
		}
		if err != nil {
			return fmt.Errorf("export: %w", err)
		}
		short := len(said.Warnings) > 0 // They tell of each doubt, and of each attachment that is left out.
		if short && wouldReplace(out) {
			if out, err = a.beside(out, strings.Join(said.Warnings, "; ")+format); err != nil {
				return err
			}
		} else if short {
			out.Force = false // An earlier export's later parts may still be there.
		}
		earlier, err := ask(a, ops.WrittenFiles)
		if err != nil && !errors.Is(err, keystead.ErrDamaged) { // The remains of a folder are short, and replace no file.
			return fmt.Errorf("export: %w", err)
		}
		if err := a.finish(); err != nil {
			return err
		}
		if format == kit.CSV && !a.flags.Changed("format") && slices.ContainsFunc(said.Entries, exporter.HasFormula) {
			return exit.Usagef("a value begins with =, +, - or @, so choose: --format csv-exact keeps it, for another password manager; --format csv alters it, for a spreadsheet")
		}
		export, err := console.Interruptible(a.console, func() (*kit.Export, error) { return planExport(said, format, split) })
		if err != nil {
			return err
		}
		parts, warnings := export.Parts, export.Warnings
		files, err := out.Series(len(parts), split)
		if err != nil {
			return err
		}
		for _, warning := range warnings {
			console.Warn("%s", warning)
		}
		if err := a.console.Confirm(yes || len(warnings) == 0 || !system.IsTerminal(os.Stdin), "Export anyway?"); err != nil {
			return err
		}
		var password []byte
		if export.Encrypted {
			if password, err = a.console.ChooseSecret("Choose a password for the export"); err != nil {
				return err
			}
		}
		if err := a.mayStillUse(read); err != nil {
			return fmt.Errorf("export: %w", err)
		}
		guardExports(files.Parts, earlier)
		if err := files.Write("exporting", func(w io.Writer, part int) error { return export.Write(w, part, password) }); err != nil {
			return fmt.Errorf("export: %w", err)
		}
		a.noteWritten(false, files.Parts...)
		for _, name := range files.Surplus {
			console.Warn("%s is no part of this export, and is left as it is", name)
		}
		for i, part := range parts {
			console.Say("exported %s%s", prose.Count(len(part), "record"), prose.When(len(parts) > 1, " to "+files.Parts[i].Name)+prose.When(short, "; this may not be the whole vault"))
		}
		for _, d := range said.Doubts {
			console.Say("  next: %s", d.Next)
		}
		if short {
			return exit.Status(exit.NotCurrent)
		}
		return nil
	})
	cmd.Long = "Write every record for another program. KDBX 4 is encrypted, under a password\nfrom a prompt or stdin. JSON and CSV are not encrypted.\n\n" + ifShort
	cmd.Flags().StringVar(&format, "format", "kdbx", "kdbx, json or csv (implied by the file's name), or csv-exact for another password manager")
	cmd.Flags().BoolVar(&split, "split", false, "go on in further files, each of at most 1 GiB")
	cmd.Flags().BoolVar(&skipMissing, "skip-missing", false, "leave out, and name, the attachments that have not reached this device")
	cmd.Flags().BoolVar(&autofill, "autofill-copy", false, "write only logins and one-time codes, as KDBX, for a phone's KeePass app to fill in from")
	out.Register(cmd)
	yesFlag(cmd, &yes)
	return cmd
}

// exportFormat goes by the flags, and then by the file's name.
func (a *app) exportFormat(name, format string, autofill bool) (string, error) {
	switch ext := strings.ToLower(filepath.Ext(name)); {
	case autofill && (format != kit.KDBX || a.flags.Changed("split") || slices.Contains([]string{".csv", ".json", ".xml"}, ext)):
		return "", exit.Usagef("--autofill-copy writes one KDBX file")
	case autofill:
		return kit.AutofillCopy, nil
	case ext == ".kdbx" && format != kit.KDBX:
		return "", exit.Usagef("a file named .kdbx would pass for encrypted, so it takes no other format")
	case a.flags.Changed("format") || ext == ".kdbx":
	case ext == ".csv":
		format = kit.CSV
	case ext == ".xml":
		return "", exit.Usagef("export writes KDBX, JSON or CSV, not XML")
	case a.json || ext == ".json":
		format = kit.JSON
	}
	if !slices.Contains([]string{kit.KDBX, kit.JSON, kit.CSV, kit.ExactCSV}, format) {
		return "", exit.Usagef("--format is kdbx, json, csv or csv-exact")
	}
	return format, nil
}

func (a *app) readEntries(onlyLogins, skipMissing bool) (said keystead.Exported, err error) {
	var entries daemon.Entries
	if onlyLogins {
		said, err = stream(a, daemon.ExportLogins, ops.None{}, ops.Streams{Out: &entries})
	} else if said, err = stream(a, daemon.Export, skipMissing, ops.Streams{Out: &entries}); errors.Is(err, keystead.ErrDamaged) && errors.Is(a.attach(), keystead.ErrDamaged) {
		return a.exportRemains()
	}
	said.Entries = entries
	return said, err
}

func planExport(all keystead.Exported, format string, split bool) (*kit.Export, error) {
	export, err := kit.PlanExport(all, format, split)
	if errors.Is(err, kit.ErrTooLarge) {
		err = exit.WithHint(fmt.Errorf("nothing was exported, since `keystead import` would fail: %w", err), "--split writes it as files that each fit")
	}
	return export, err
}
