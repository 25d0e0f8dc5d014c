package mobile

import (
	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// Get returns a record, as JSON.
func (v *Vault) Get(path string) (string, error) { return show(v, ops.Get, path) }

// GetByID is Get for the record with this "id", whatever its path has become.
func (v *Vault) GetByID(id string) (string, error) { return show(v, ops.GetByID, id) }

// Inspect is Get for any path that List gives, the trash included.
func (v *Vault) Inspect(path string) (string, error) { return show(v, ops.Inspect, path) }

// List returns a JSON array of records without their fields; all includes trash and archive.
func (v *Vault) List(all bool) (string, error) { return show(v, ops.List, all) }

// GetAll is Get for a JSON array of paths, at one moment.
func (v *Vault) GetAll(paths string) (string, error) { return v.call("get-all", paths) }

// Paths returns a JSON array of the paths that List would give, several times sooner.
func (v *Vault) Paths(all bool) (string, error) { return show(v, ops.Paths, all) }

// Search returns a JSON array of the records that hold all the words.
func (v *Vault) Search(words string) (string, error) { return show(v, ops.Search, words) }

// SearchPaths returns a JSON array of the paths that Search would give.
func (v *Vault) SearchPaths(words string) (string, error) { return show(v, ops.SearchPaths, words) }

// Labels returns a JSON array of what a list sorts and shelves records by: those that Search would give, or with no words all.
func (v *Vault) Labels(words string) (string, error) { return show(v, ops.Labels, words) }

// Logins returns a JSON array of the records that may be filled in at an address, each as Get gives it.
func (v *Vault) Logins(address string) (string, error) { return show(v, ops.Logins, address) }

// SiblingLogins returns the logins of other hosts under an address's domain. Show each with its saved_for, and fill in none unasked.
func (v *Vault) SiblingLogins(address string) (string, error) {
	return show(v, ops.SiblingLogins, address)
}

// HTTPLogins is Logins for HTTP's own authentication, where Logins is for a form.
func (v *Vault) HTTPLogins(address string) (string, error) { return show(v, ops.HTTPLogins, address) }

// NearPaths returns a JSON array of the paths for which this one may be a slip.
func (v *Vault) NearPaths(path string) (string, error) { return show(v, ops.NearPaths, path) }

// FieldValues returns a JSON array of what the records have in one field.
func (v *Vault) FieldValues(field string) (string, error) { return show(v, ops.FieldValues, field) }

// Audit returns a JSON array of the passwords that should be changed, by path and kind. It holds no secret.
func (v *Vault) Audit() (string, error) { return show(v, ops.Audit, ops.None{}) }

// PresentID returns the ID that the record of an earlier version has now.
func (v *Vault) PresentID(version string) (string, error) { return plain(v.vault.PresentID(version)) }

// History returns a JSON array of a record's values, newest first.
func (v *Vault) History(path string) (string, error) { return show(v, ops.History, path) }

// Conflicts returns a JSON array of the fields that have concurrent values.
func (v *Vault) Conflicts() (string, error) { return show(v, ops.Conflicts, ops.None{}) }

// ConflictsAt is Conflicts for the record with this path.
func (v *Vault) ConflictsAt(path string) (string, error) { return show(v, ops.ConflictsAt, path) }

// Held returns a JSON array of the values that take effect only if they are accepted.
func (v *Vault) Held() (string, error) { return show(v, ops.Held, ops.None{}) }

// Log returns a JSON array of changes, newest first. A limit of 0 means all that are kept.
func (v *Vault) Log(limit int32) (string, error) { return show(v, ops.Log, int(limit)) }

// Put saves a JSON array of changes, all or none, such as [{"path": "bank", "set": {"password": "x"}}].
// A change may also have "unset", a list of fields, and "base", the version that the owner was looking at.
func (v *Vault) Put(changes string) (string, error) { return v.save("put", changes) }

// Move gives a record another path.
func (v *Vault) Move(from, to string) (string, error) { return edit(v.vault.Move(from, to)) }

// MoveVersion is Move for the record with this version. It saves nothing if that has changed since.
func (v *Vault) MoveVersion(version, to string) (string, error) {
	return edit(v.vault.MoveVersion(version, to))
}

// MoveFolder moves every record under a folder.
func (v *Vault) MoveFolder(from, to string) (string, error) {
	return edit(v.vault.MoveFolder(from, to))
}

// Archive moves a record into the archive or out of it.
func (v *Vault) Archive(path string, archived bool) (string, error) {
	return edit(v.vault.Archive(path, archived))
}

// Delete moves a record to the trash.
func (v *Vault) Delete(path string) (string, error) { return edit(v.vault.Delete(path)) }

// DeleteVersion is Delete for the record with this version. It saves nothing if that has changed since.
func (v *Vault) DeleteVersion(version string) (string, error) {
	return edit(v.vault.DeleteVersion(version))
}

// ArchiveVersion is Archive for the record with this version. It saves nothing if that has changed since.
func (v *Vault) ArchiveVersion(version string, archived bool) (string, error) {
	return edit(v.vault.ArchiveVersion(version, archived))
}

// LocalKey returns a key for what an app notes about records outside the vault. It changes with the device's keys.
func (v *Vault) LocalKey(purpose string) ([]byte, error) { return plain(v.vault.LocalKey(purpose)) }

// DeleteFolder moves every record under a folder to the trash.
func (v *Vault) DeleteFolder(folder string) (string, error) {
	return edit(v.vault.DeleteFolder(folder))
}

// Undelete brings a record back from the trash.
func (v *Vault) Undelete(path string) (string, error) { return edit(v.vault.Undelete(path)) }

// Purge erases the records in a JSON array of paths, with their history.
func (v *Vault) Purge(paths string) (string, error) { return v.save("purge", paths) }

// PurgeVersions erases the records in a JSON array of versions, or none if any has changed since.
func (v *Vault) PurgeVersions(versions string) (string, error) {
	return v.save("purge-versions", versions)
}

// PurgeHistory is PurgeVersions for the records' earlier values and attachments alone.
func (v *Vault) PurgeHistory(versions string) (string, error) {
	return v.save("purge-history", versions)
}

// EmptyTrash purges the records in a JSON array of IDs, if they are still in the trash.
// One that is given by its version is spared also if it has changed since.
func (v *Vault) EmptyTrash(ids string) (string, error) { return v.save("empty-trash", ids) }

// ErasedFor returns for how many more milliseconds the paper key can bring back something erased.
func (v *Vault) ErasedFor() (int64, error) {
	left, err := v.vault.ErasedFor()
	return left.Milliseconds(), coded(err)
}

// Unpurge brings back erased records. It takes the library's Unpurging as JSON, such as
// {"PaperKey": "...", "Paths": ["bank"]}, and returns its Unpurged.
func (v *Vault) Unpurge(request string) (string, error) { return v.call("unpurge", request) }

// ForgetPurged erases at once what Unpurge could bring back on this device.
func (v *Vault) ForgetPurged() error { return coded(v.vault.ForgetPurged()) }

// Choose makes the values in a JSON array of IDs current.
func (v *Vault) Choose(ids string) (string, error) { return v.save("choose", ids) }

// Resolve is Choose for an app that asks first. It takes a JSON array such as [{"id": "...", "base": "..."}], where
// "base" is the conflict's version, and saves nothing if a field has gained a value since.
func (v *Vault) Resolve(choices string) (string, error) { return v.save("resolve", choices) }

// Accept applies the held values in a JSON array of IDs.
func (v *Vault) Accept(ids string) (string, error) { return v.save("accept", ids) }

// Discard drops the held values in a JSON array of IDs.
func (v *Vault) Discard(ids string) (string, error) { return v.save("discard", ids) }

// Undo reverts the edits in a JSON array.
func (v *Vault) Undo(edits string) (string, error) { return v.save("undo", edits) }

// Attach adds a file to a record.
func (v *Vault) Attach(path, name string, from Source) (string, error) {
	return edit(v.vault.Attach(path, name, reader{from}))
}

// ReadAttachment writes out an attachment's contents.
func (v *Vault) ReadAttachment(path, name string, to Sink) error {
	return coded(v.vault.ReadAttachment(path, name, writer{to}))
}

// Detach removes an attachment.
func (v *Vault) Detach(path, name string) (string, error) { return edit(v.vault.Detach(path, name)) }

// AttachVersion is Attach for the record with this version. It saves nothing if that has changed since.
func (v *Vault) AttachVersion(version, name string, from Source) (string, error) {
	return edit(v.vault.AttachVersion(version, name, reader{from}))
}

// DetachVersion is Detach in the same way.
func (v *Vault) DetachVersion(version, name string) (string, error) {
	return edit(v.vault.DetachVersion(version, name))
}

// ImportEntries is the library's Import, a name that Java reserves. It takes a JSON array of
// entries, and returns the counts as JSON.
func (v *Vault) ImportEntries(entries string, dryRun bool) (string, error) {
	all, err := ops.ParseEntries(entries)
	if err != nil {
		return "", coded(err)
	}
	return asJSON(v.vault.Import(all, dryRun))
}

// ImportStream is ImportEntries for attachments that do not fit in memory together. Sums is a JSON array with each
// file's "sha256", as Base64, and "size", in order. Contents holds the files one after another.
func (v *Vault) ImportStream(entries, sums string, contents Source, dryRun bool) (string, error) {
	all, err := ops.ParseEntries(entries)
	if err != nil {
		return "", coded(err)
	}
	var given []struct {
		SHA256 []byte `json:"sha256"`
		Size   int64  `json:"size"`
	}
	if err := ops.ParseJSON(sums, &given); err != nil {
		return "", coded(err)
	}
	parsed := make([]keystead.FileSum, len(given))
	for i, sum := range given {
		parsed[i].Size = sum.Size
		copy(parsed[i].SHA256[:], sum.SHA256)
	}
	return asJSON(v.vault.ImportStream(all, parsed, reader{contents}, dryRun))
}

// ExportEntries is the library's Export. It returns a JSON array of every record, with its files and history.
func (v *Vault) ExportEntries() (string, error) {
	all, err := v.vault.Export()
	return asJSON(ops.ShapeEntries(all), err)
}

// ExportPartial returns a JSON object with "entries", as ExportEntries gives them, and "warnings",
// which say why they may not be the whole vault. It works where ExportEntries fails with the code "partial",
// and with skipMissing also where that fails with "incomplete".
func (v *Vault) ExportPartial(skipMissing bool) (string, error) {
	return exportedJSON(v.vault.ExportPartial(skipMissing))
}

// ExportLogins is ExportPartial for the logins in use, with their IDs and without attachments or history.
func (v *Vault) ExportLogins() (string, error) { return exportedJSON(v.vault.ExportLogins()) }

func exportedJSON(all keystead.Exported, err error) (string, error) {
	return asJSON(struct {
		keystead.Exported
		Entries any `json:"entries"`
	}{all, ops.ShapeEntries(all.Entries)}, err)
}
