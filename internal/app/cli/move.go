package cli

import (
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/names"
)

// tree is the paths of the records outside the trash. A folder exists while one of them lies under it.
type tree []string

func (a *app) tree() (paths tree, err error) {
	return call(a, ops.SearchPaths, "") // Every record outside the trash has all of no words.
}

// isFolder reports whether a name stands for a folder. A record of that very name comes first.
func (t tree) isFolder(name string) bool {
	_, isRecord := names.Find(name, slices.Values(t))
	return !isRecord && slices.ContainsFunc(t, func(path string) bool {
		_, inside := names.InFolder(path, name)
		return inside
	})
}

// destination returns the path that mv gives a record or a folder, by the rules of a shell that stands at the top.
// In another folder it is called name.
func (t tree) destination(from, name, to string) string {
	top := ""
	if rest, rooted := strings.CutPrefix(to, "/"); rooted {
		if first, _, _ := strings.Cut(rest, "/"); first != "" && t.isFolder("/"+first+"/") {
			top = "/" // It is part of that folder's name.
		}
	}
	for to = "/" + to; strings.Contains(to, "/./"); {
		to = strings.ReplaceAll(to, "/./", "/")
	}
	if strings.HasSuffix(to, "/.") {
		to = strings.TrimSuffix(to, ".")
	}
	switch to = top + strings.TrimLeft(to, "/"); {
	case to == "":
		return name
	case t.isFolder(to), strings.HasSuffix(to, "/") && !t.isFolder(from):
		return strings.TrimRight(to, "/") + "/" + name
	}
	return to
}

// ownName returns the last part of a path, less the ID that tells a record from its rivals.
func (a *app) ownName(from string) string {
	name := path.Base(from)
	if i := strings.LastIndexByte(name, '~'); i > 0 && i < len(name)-1 {
		if r, err := call(a, ops.Get, from); err == nil && len(r.Rivals) > 0 && strings.Contains(r.ID, name[i+1:]) {
			return name[:i]
		}
	}
	return name
}

func (a *app) mvCmd() *cobra.Command {
	var exact bool
	cmd := a.pathCommand("mv FROM TO", "Rename a record or a folder, or move it into a folder", 2, 2, func(args []string) error {
		from, to := args[0], args[1]
		paths, err := a.tree()
		if err != nil {
			return err
		}
		if to == "" {
			return exit.Usagef("TO is empty; the top folder is /")
		}
		if !exact {
			if slices.Contains(strings.Split(to, "/"), "..") {
				return exit.Usagef("TO is read from the top folder, and cannot have .. in it")
			}
			to = paths.destination(from, a.ownName(from), to)
		}
		op, what := ops.Move, fmt.Sprintf("%q", from)
		if paths.isFolder(from) {
			op, what = ops.MoveFolder, "the folder "+what
		}
		return save(a, op, ops.Renaming{From: from, To: to}, "move "+what, fmt.Sprintf("moved %s to %q", what, to))
	})
	cmd.Flags().BoolVar(&exact, "exact", false, "take TO as the new path itself, even if it names a folder or ends in /")
	return cmd
}

// trashRecord moves a record to the trash. One of several that were given one path is renamed when another goes.
func (a *app) trashRecord(r keystead.Record) error {
	path := r.Path
	if len(r.Rivals) > 0 {
		all, err := call(a, ops.List, true)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(all, func(now keystead.Record) bool { return now.ID == r.ID && !now.Trashed })
		if i < 0 {
			return fmt.Errorf("remove %q: %w", r.Path, keystead.ErrNotFound)
		}
		path = all[i].Path
	}
	return save(a, ops.Delete, path, fmt.Sprintf("remove %q", r.Path), fmt.Sprintf("moved %q to the trash", r.Path))
}

// remove moves records to the trash, and whole folders where that is plainly meant. It looks up every name first.
func (a *app) remove(typed []string, recursive bool) error {
	paths, err := a.tree()
	if err != nil {
		return err
	}
	var records []keystead.Record
	var folders []string
	for _, name := range typed {
		switch {
		case !paths.isFolder(name):
			r, err := call(a, ops.Get, name)
			if err != nil {
				return a.explainMiss(fmt.Errorf("remove %q: %w", name, err), name)
			}
			if !slices.ContainsFunc(records, func(earlier keystead.Record) bool { return earlier.ID == r.ID }) {
				records = append(records, r)
			}
		case !recursive && !strings.HasSuffix(name, "/"):
			return exit.WithHint(exit.Reword(keystead.ErrNotFound, "%q is a folder, not a record", name),
				"pass -r to move all that is in it to the trash")
		default:
			folders = append(folders, name)
		}
	}
	for _, r := range records {
		if err := a.trashRecord(r); err != nil {
			return err
		}
	}
	for _, name := range folders {
		err := save(a, ops.DeleteFolder, name,
			fmt.Sprintf("remove the folder %q", name), fmt.Sprintf("moved the folder %q to the trash", name))
		if err != nil && !errors.Is(err, keystead.ErrNotFound) { // all in it may have gone under other names
			return err
		}
	}
	return nil
}

// removeField removes a field from records, if each of them has it.
func (a *app) removeField(paths []string, field string) error {
	for _, path := range paths {
		if _, _, err := a.field(path, field); err != nil {
			return a.explainMiss(err, path)
		}
	}
	for _, path := range paths {
		if err := a.put(keystead.Change{Path: path, Unset: []string{field}}); err != nil {
			return err
		}
	}
	return nil
}

func (a *app) rmCmd() *cobra.Command {
	var field string
	var recursive bool
	cmd := a.pathCommand("rm PATH...", "Move records or folders to the trash, or remove one field", 1, many, func(args []string) error {
		if a.flags.Changed("field") {
			if recursive {
				return exit.Usagef("--field removes a field from the named records, and cannot go with --recursive")
			}
			return a.removeField(args, field)
		}
		return a.remove(args, recursive)
	})
	fieldFlag(cmd, &field, "")
	cmd.Flags().BoolVarP(&recursive, "recursive", "r", false, "remove a folder with all that is in it; a final / does the same")
	return cmd
}
