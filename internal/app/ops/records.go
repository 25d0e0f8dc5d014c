package ops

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
	// ArchivingVersion is Archiving for a record as it was shown.
	ArchivingVersion struct {
		Version  string
		Archived bool
	}
	// FileName names an attachment.
	FileName struct{ Path, Name string }
	// Versioned is a record as it was shown, and a Name: its new path, or an attachment's.
	Versioned struct{ Version, Name string }
	// Importing is a batch of records to add, or only to count.
	Importing struct {
		Entries []keystead.Entry
		DryRun  bool
		Sums    []keystead.FileSum // only for ImportStream
	}
)

// Operations on records. All but Trash are the keystead.Vault method of the same name.
var (
	Get           = shaped(method("get", NeedsKeys, (*vault).Get), newRecord)
	GetAll        = shaped(method("get-all", NeedsKeys, func(v *vault, paths []string) ([]keystead.Record, error) { return v.GetAll(paths...) }), newRecords)
	GetByID       = shaped(method("get-by-id", NeedsKeys, (*vault).GetByID), newRecord)
	Inspect       = shaped(method("inspect", NeedsKeys, (*vault).Inspect), newRecord)
	Logins        = shaped(method("logins", NeedsKeys, (*vault).Logins), newRecords)
	HTTPLogins    = shaped(method("http-logins", NeedsKeys, (*vault).HTTPLogins), newRecords)
	SiblingLogins = shaped(method("sibling-logins", NeedsKeys, (*vault).SiblingLogins), newRecords)
	History       = shaped(method("history", NeedsKeys, (*vault).History), newValues)
	Held          = shaped(query("held", NeedsKeys, (*vault).Held), newValues)
	Conflicts     = shaped(query("conflicts", NeedsKeys, (*vault).Conflicts), newConflicts)
	ConflictsAt   = shaped(method("conflicts-at", NeedsKeys, (*vault).ConflictsAt), newConflicts)
	PresentID     = method("present-id", NeedsKeys, (*vault).PresentID)
	List          = method("list", NeedsKeys, (*vault).List)
	Paths         = method("paths", NeedsKeys, (*vault).Paths)
	Search        = method("search", NeedsKeys, (*vault).Search)
	SearchPaths   = method("search-paths", NeedsKeys, (*vault).SearchPaths)
	Labels        = method("labels", NeedsKeys, (*vault).Labels)
	NearPaths     = method("near-paths", NeedsKeys, (*vault).NearPaths)
	FieldValues   = shaped(method("field-values", NeedsKeys, (*vault).FieldValues), newFieldValues)
	Log           = method("log", NeedsKeys, (*vault).Log)
	LocalKey      = method("local-key", NeedsKeys, (*vault).LocalKey)
	Trash         = query("trash", NeedsKeys, func(v *vault) ([]keystead.Record, error) {
		all, err := v.List(true)
		return slices.DeleteFunc(all, func(r keystead.Record) bool { return !r.Trashed }), err
	})

	Put          = batch("put", (*vault).Put)
	Choose       = batch("choose", (*vault).Choose)
	Resolve      = batch("resolve", (*vault).Resolve)
	Accept       = batch("accept", (*vault).Accept)
	Discard      = batch("discard", (*vault).Discard)
	Undo         = batch("undo", (*vault).Undo)
	Delete       = method("delete", NeedsKeys, (*vault).Delete)
	DeleteFolder = method("delete-folder", NeedsKeys, (*vault).DeleteFolder)
	Undelete     = method("undelete", NeedsKeys, (*vault).Undelete)
	Move         = method("move", NeedsKeys, func(v *vault, in Renaming) (keystead.Edit, error) { return v.Move(in.From, in.To) })
	MoveFolder   = method("move-folder", NeedsKeys, func(v *vault, in Renaming) (keystead.Edit, error) { return v.MoveFolder(in.From, in.To) })
	Archive      = method("archive", NeedsKeys, func(v *vault, in Archiving) (keystead.Edit, error) { return v.Archive(in.Path, in.Archived) })
	Import       = method("import", NeedsKeys, func(v *vault, in Importing) (keystead.Imported, error) { return v.Import(in.Entries, in.DryRun) })
	Detach       = method("detach", NeedsKeys, func(v *vault, in FileName) (keystead.Edit, error) { return v.Detach(in.Path, in.Name) })
	ImportStream = Define("import-stream", NeedsKeys, func(_ context.Context, s Session, in Importing) (keystead.Imported, error) {
		return s.Vault.ImportStream(in.Entries, in.Sums, s.Stream, in.DryRun)
	})
	Attach = Define("attach", NeedsKeys, func(_ context.Context, s Session, in FileName) (keystead.Edit, error) {
		return s.Vault.Attach(in.Path, in.Name, s.Stream)
	})
	ReadAttachment = Define("read-attachment", NeedsKeys, func(_ context.Context, s Session, in FileName) (None, error) {
		return None{}, s.Vault.ReadAttachment(in.Path, in.Name, s.Stream)
	})
)

// Operations that refuse a record which has changed since it was shown.
var (
	MoveVersion    = method("move-version", NeedsKeys, func(v *vault, in Versioned) (keystead.Edit, error) { return v.MoveVersion(in.Version, in.Name) })
	DetachVersion  = method("detach-version", NeedsKeys, func(v *vault, in Versioned) (keystead.Edit, error) { return v.DetachVersion(in.Version, in.Name) })
	DeleteVersion  = method("delete-version", NeedsKeys, (*vault).DeleteVersion)
	ArchiveVersion = method("archive-version", NeedsKeys, func(v *vault, in ArchivingVersion) (keystead.Edit, error) {
		return v.ArchiveVersion(in.Version, in.Archived)
	})
	AttachVersion = Define("attach-version", NeedsKeys, func(_ context.Context, s Session, in Versioned) (keystead.Edit, error) {
		return s.Vault.AttachVersion(in.Version, in.Name, s.Stream)
	})
)

// Operations that purge, or are about what has been purged.
var (
	Purge          = batch("purge", (*vault).Purge)
	PurgeVersions  = batch("purge-versions", (*vault).PurgeVersions)
	PurgeHistory   = batch("purge-history", (*vault).PurgeHistory)
	EmptyTrash     = batch("empty-trash", (*vault).EmptyTrash)
	Unpurge        = method("unpurge", NeedsKeys, (*vault).Unpurge)
	ForgetPurged   = action("forget-purged", NeedsKeys, func(v *vault, _ None) error { return v.ForgetPurged() })
	ForgetPurgedAt = action("forget-purged-at", NeedsKeys, (*vault).ForgetPurgedAt)
	Purges         = query("purges", NeedsKeys, (*vault).Purges)
	EditCount      = query("edit-count", NeedsKeys, (*vault).EditCount)
	StoresPurged   = query("stores-purged", NeedsKeys, (*vault).StoresPurged)
	ErasedFor      = query("erased-for", WorksLocked, (*vault).ErasedFor)
)
