package cli

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/device/backupfile"
)

// A disk that is put back has no doubt, and its timer may run `backup --force` or `export --force` over the only file with
// the later edits. So a file goes only on proof that this device has all of it. Any other is kept under a new name.

// holdsSomething is false only of a file that is known to be absent or empty.
func holdsSomething(out outfile.File) bool {
	info, err := os.Lstat(out.Name)
	return wouldReplace(out) && (err != nil || info.Size() > 0)
}

func keepEarlier(out *outfile.File) {
	ext := filepath.Ext(out.Name)
	out.KeepAs = fmt.Sprintf("%s.earlier-%.8s%s", strings.TrimSuffix(out.Name, ext), strings.ToLower(rand.Text()), ext)
}

// guardBackup has the file that a backup would replace kept, unless its label shows that it is covered.
func (a *app) guardBackup(out *outfile.File) (verdict keystead.BackupVerdict, err error) {
	if !holdsSomething(*out) {
		return keystead.BackupCovered, nil
	}
	verdict = keystead.BackupUnknown
	if earlier, unreadable := os.Open(out.Name); unreadable == nil {
		defer earlier.Close()
		verdict, err = stream(a, ops.CompareBackup, ops.None{}, ops.Streams{In: earlier})
	}
	if verdict != keystead.BackupCovered {
		keepEarlier(out)
	}
	return verdict, err
}

// spareBackup refuses to put a bundle or an attachment in a backup's place, since neither holds the vault.
func spareBackup(out outfile.File) error {
	if !holdsSomething(out) {
		return nil
	}
	earlier, err := os.Open(out.Name)
	if err != nil {
		return err
	}
	defer earlier.Close()
	if backupfile.Begins(earlier) {
		return exit.WithHint(fmt.Errorf("%s is a backup, which --force does not replace with anything else", out.Name), "choose another name, or delete it first")
	}
	return nil
}

// guardExports does the same for the parts of an export, by what the device remembers of the files that it has written.
func guardExports(parts []outfile.File, written []keystead.WrittenFile) {
	for i, part := range parts {
		now, err := stamp(part.Name)
		covers := func(f keystead.WrittenFile) bool { return f.Covered && isSameFile(f, now) }
		if part.Force && holdsSomething(part) && (err != nil || !slices.ContainsFunc(written, covers)) {
			keepEarlier(&parts[i])
		}
	}
}

func stamp(name string) (f keystead.WrittenFile, err error) {
	info, err := os.Stat(name)
	if err != nil {
		return f, err
	}
	f.Size, f.Modified = info.Size(), info.ModTime()
	if f.Path, err = filepath.Abs(name); err != nil {
		return f, err
	}
	f.Path, err = filepath.EvalSymlinks(f.Path)
	return f, err
}

func isSameFile(a, b keystead.WrittenFile) bool {
	return a.Path == b.Path && a.Size == b.Size && a.Modified.Equal(b.Modified)
}

// noteWritten follows the writing. If the vault cannot take the note, as on a full disk, the file is only kept next time.
func (a *app) noteWritten(backup bool, files ...outfile.File) {
	note := func(name string, kept bool) {
		if f, err := stamp(name); err == nil {
			f.Backup, f.Kept = backup, kept
			_, _ = call(a, ops.NoteFile, f)
		}
	}
	for _, out := range files {
		if out.KeepAs != "" {
			console.Say("nothing shows that this device has all that the earlier file had, so that is kept as %s", out.KeepAs)
			note(out.KeepAs, true)
		}
		if out.Name != "-" {
			note(out.Name, false)
		}
	}
}

// nameWrittenFiles follows `purge --now`, which reaches no file that is already written.
func (a *app) nameWrittenFiles() {
	written, _ := ask(a, ops.WrittenFiles) // The purges are final all the same.
	for _, f := range written {
		if _, err := os.Lstat(f.Path); err == nil {
			console.Say("%s may still have purged values; write it again with --force, or delete it", f.Path)
		}
	}
}
