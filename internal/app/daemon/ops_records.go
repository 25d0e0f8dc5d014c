package daemon

import (
	"context"
	"slices"

	"keystead.example/keystead"
)

// The inputs of the operations on records that take more than one value.
type (
	// Renaming gives a record or a folder a new path.
	Renaming struct{ From, To string }
	// Archiving moves a record into or out of the archive.
	Archiving struct {
		Path     string
		Archived bool
	}
	// FileName names an attachment.
	FileName struct{ Path, Name string }
	// Importing is a batch of records to add, or only to count.
	Importing struct {
		Entries []keystead.Entry
		DryRun  bool
		Sums    []keystead.FileSum // only for ImportStream
	}
)

// Operations on records. All but Trash are the keystead.Vault method of the same name.
var (
	Get        = method("get", (*keystead.Vault).Get)
	Inspect    = method("inspect", (*keystead.Vault).Inspect)
	List       = method("list", (*keystead.Vault).List)
	Paths      = method("paths", (*keystead.Vault).Paths)
	Search     = method("search", (*keystead.Vault).Search)
	NearPaths  = method("near-paths", (*keystead.Vault).NearPaths)
	Logins     = method("logins", (*keystead.Vault).Logins)
	Delete     = method("delete", (*keystead.Vault).Delete)
	Undelete   = method("undelete", (*keystead.Vault).Undelete)
	History    = method("history", (*keystead.Vault).History)
	Log        = method("log", (*keystead.Vault).Log)
	Put        = batch("put", (*keystead.Vault).Put)
	Purge      = batch("purge", (*keystead.Vault).Purge)
	EmptyTrash = batch("empty-trash", (*keystead.Vault).EmptyTrash)
	Choose     = batch("choose", (*keystead.Vault).Choose)
	Resolve    = batch("resolve", (*keystead.Vault).Resolve)
	Accept     = batch("accept", (*keystead.Vault).Accept)
	Discard    = batch("discard", (*keystead.Vault).Discard)
	Undo       = batch("undo", (*keystead.Vault).Undo)
	Conflicts  = listing("conflicts", (*keystead.Vault).Conflicts)
	Held       = listing("held", (*keystead.Vault).Held)

	Trash = listing("trash", func(v *keystead.Vault) ([]keystead.Record, error) {
		all, err := v.List(true)
		return slices.DeleteFunc(all, func(r keystead.Record) bool { return !r.Trashed }), err
	})
	Move = method("move", func(v *keystead.Vault, in Renaming) (keystead.Edit, error) {
		return v.Move(in.From, in.To)
	})
	MoveFolder = method("move-folder", func(v *keystead.Vault, in Renaming) (keystead.Edit, error) {
		return v.MoveFolder(in.From, in.To)
	})
	ConflictsAt   = method("conflicts-at", (*keystead.Vault).ConflictsAt)
	PurgeVersions = batch("purge-versions", (*keystead.Vault).PurgeVersions)
	PurgeHistory  = batch("purge-history", (*keystead.Vault).PurgeHistory)
	DeleteFolder  = method("delete-folder", (*keystead.Vault).DeleteFolder)
	Archive       = method("archive", func(v *keystead.Vault, in Archiving) (keystead.Edit, error) {
		return v.Archive(in.Path, in.Archived)
	})
	Import = method("import", func(v *keystead.Vault, in Importing) (keystead.Imported, error) {
		return v.Import(in.Entries, in.DryRun)
	})
	ImportStream = define("import-stream", needsKeys, func(_ context.Context, s *session, in Importing) (keystead.Imported, error) {
		return s.vault.ImportStream(in.Entries, in.Sums, s, in.DryRun)
	})
	Detach = method("detach", func(v *keystead.Vault, in FileName) (keystead.Edit, error) {
		return v.Detach(in.Path, in.Name)
	})
	Attach = define("attach", needsKeys, func(_ context.Context, s *session, in FileName) (keystead.Edit, error) {
		return s.vault.Attach(in.Path, in.Name, s)
	})
	ReadAttachment = define("read-attachment", needsKeys, func(_ context.Context, s *session, in FileName) (None, error) {
		return None{}, s.vault.ReadAttachment(in.Path, in.Name, handOut{s})
	})
)

func method[In, Out any](name string, m func(*keystead.Vault, In) (Out, error)) Op[In, Out] {
	return define(name, needsKeys, func(_ context.Context, s *session, in In) (Out, error) { return m(s.vault, in) })
}

func batch[In any](name string, m func(*keystead.Vault, ...In) (keystead.Edit, error)) Op[[]In, keystead.Edit] {
	return method(name, func(v *keystead.Vault, in []In) (keystead.Edit, error) { return m(v, in...) })
}

func listing[Out any](name string, m func(*keystead.Vault) ([]Out, error)) Op[None, []Out] {
	return method(name, func(v *keystead.Vault, _ None) ([]Out, error) { return m(v) })
}
