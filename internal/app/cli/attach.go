package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/console"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/app/daemon"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
)

func (a *app) attachCmd() *cobra.Command {
	var name string
	var allowEmpty bool
	cmd := a.pathCommand("attach PATH FILE", "Attach a file to a record", 2, 2, func(args []string) error {
		if args[1] == "-" && name == "" {
			return exit.Usagef("a file from stdin needs --name")
		}
		file := ops.FileName{Path: args[0], Name: cmp.Or(name, filepath.Base(args[1]))}
		var edit keystead.Edit
		err := a.console.StreamFile(args[1], "attaching", func(r io.Reader) (err error) {
			if size := sizeOf(args[1]); size > records.MaxFile {
				return fmt.Errorf("%w attachment: it is larger than %d MiB", keystead.ErrInvalid, records.MaxFile>>20)
			} else if size == 0 && !a.daemonIsUnlocked() {
				// With a daemon that is unlocked, the call begins at once instead, and so outlasts auto-lock.
				if r, err = readAhead(r); err != nil {
					return err
				}
			}
			edit, err = stream(a, ops.Attach, file, ops.Streams{In: &emptyCheck{r: r, ok: allowEmpty}})
			if errors.Is(err, errEmptyInput) {
				if err = a.refuseToEmpty(file); err == nil {
					edit, err = stream(a, ops.Attach, file, ops.Streams{In: bytes.NewReader(nil)})
				}
			}
			return err
		})
		return a.reportEdit(edit, err, fmt.Sprintf("attach %q", file.Name), fmt.Sprintf("attached %q to %q", file.Name, file.Path))
	})
	cmd.Flags().StringVar(&name, "name", "", "the attachment's name (default: the file's)")
	cmd.Flags().BoolVar(&allowEmpty, "allow-empty", false, "let an empty file replace one that is not")
	return cmd
}

func (a *app) daemonIsUnlocked() bool {
	cfg, err := a.config()
	if err != nil || !daemon.Runs(a.ctx, cfg) {
		return false
	}
	status, err := ask(a, ops.Status)
	return err == nil && !status.Locked
}

// readAhead reads a pipe before the vault is opened. It may pause for any time, or be fed by a command that has the vault.
func readAhead(r io.Reader) (io.Reader, error) {
	start, err := io.ReadAll(io.LimitReader(r, records.MaxFile+1))
	if len(start) > records.MaxFile {
		return io.MultiReader(bytes.NewReader(start), r), err
	}
	return bytes.NewReader(start), err
}

var errEmptyInput = errors.New("the input is empty")

// emptyCheck is a reader that fails with errEmptyInput if it ends before its first byte, unless ok is set.
type emptyCheck struct {
	r  io.Reader
	ok bool
}

func (e *emptyCheck) Read(p []byte) (int, error) {
	n, err := e.r.Read(p)
	if e.ok = e.ok || n > 0; !e.ok && errors.Is(err, io.EOF) {
		err = errEmptyInput
	}
	return n, err
}

// refuseToEmpty is refuseToBlank for an attachment.
func (a *app) refuseToEmpty(file ops.FileName) error {
	record, err := call(a, ops.Get, file.Path)
	if err != nil && !errors.Is(err, keystead.ErrNotFound) {
		return err
	}
	if slices.ContainsFunc(record.Attachments, func(old keystead.Attachment) bool { return old.Size > 0 && names.Same(old.Name, file.Name) }) {
		return exit.WithHint(errors.New("the input is empty, so the attachment was left as it is"),
			"pass --allow-empty to empty it, or remove it with `keystead attachment rm PATH NAME`")
	}
	console.Warn("the file is empty")
	return nil
}

func (a *app) attachmentCmd() *cobra.Command {
	var out outfile.File
	get := a.pathCommand("get PATH NAME [FILE]", "Write an attachment to a file or stdout", 2, 3, func(args []string) error {
		if err := out.Choose(args[2:]); err != nil {
			return err
		}
		record, err := call(a, ops.Inspect, args[0])
		if err != nil {
			return err
		}
		a.warnOfNewer(record)
		a.warnOfConflicts(record, keystead.FieldFile+args[1])
		if err := download(a, out, ops.ReadAttachment, ops.FileName{Path: args[0], Name: args[1]}); err != nil {
			return err
		}
		return failIfAny(record.Doubts.About(keystead.FieldFile + args[1]))
	})
	out.Register(get)
	ls := a.pathCommand("ls PATH", "List a record's attachments", 1, 1, func(args []string) error {
		record, err := call(a, ops.Get, args[0])
		if err != nil {
			return err
		}
		a.warnOfNewer(record)
		return list(a, record.Attachments, "no attachments", func(file keystead.Attachment) []string {
			return []string{file.Name, prose.Count(int(file.Size), "byte")}
		})
	})
	rm := a.pathCommand("rm PATH NAME", "Remove an attachment", 2, 2, func(args []string) error {
		return save(a, ops.Detach, ops.FileName{Path: args[0], Name: args[1]},
			fmt.Sprintf("remove %q", args[1]), fmt.Sprintf("removed %q from %q", args[1], args[0]))
	})
	return a.parent("attachment", "List, get or remove attachments", ls, get, a.attachmentVersionCmd(), rm)
}

func (a *app) attachmentVersionCmd() *cobra.Command {
	var out outfile.File
	cmd := a.command("version ID [FILE]", "Write the attachment that has this ID in `held`, `conflicts` or `history`", 1, 2, func(args []string) error {
		if err := out.Choose(args[1:]); err != nil {
			return err
		}
		return download(a, out, ops.ReadAttachmentValue, args[0])
	})
	out.Register(cmd)
	return cmd
}
