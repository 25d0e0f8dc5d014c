package keystead

import "io"

// Put saves the changes durably, all or none.
func (v *Vault) Put(changes ...Change) (Edit, error) { return "", errPending }
func (v *Vault) Get(path string) (Record, error)     { return Record{}, errPending }

// List returns records by path, without fields; all includes trash and archive.
func (v *Vault) List(all bool) ([]Record, error)       { return nil, errPending }
func (v *Vault) Search(query string) ([]Record, error) { return nil, errPending }
func (v *Vault) Move(from, to string) (Edit, error)    { return "", errPending }

// Delete moves to the trash; Undelete brings back; Purge erases for good, history too.
func (v *Vault) Delete(path string) (Edit, error)                 { return "", errPending }
func (v *Vault) Undelete(path string) (Edit, error)               { return "", errPending }
func (v *Vault) Purge(paths ...string) (Edit, error)              { return "", errPending }
func (v *Vault) Archive(path string, archived bool) (Edit, error) { return "", errPending }

func (v *Vault) Attach(path, name string, r io.Reader) (Edit, error) { return "", errPending }
func (v *Vault) Detach(path, name string) (Edit, error)              { return "", errPending }
func (v *Vault) ReadAttachment(path, name string, w io.Writer) error { return errPending }

// History lists a record's values, newest first.
func (v *Vault) History(path string) ([]Value, error) { return nil, errPending }
func (v *Vault) Conflicts() ([]Conflict, error)       { return nil, errPending }
func (v *Vault) Held() ([]Value, error)               { return nil, errPending }

// Choose makes the values with these IDs (or unique prefixes) current: it resolves a
// conflict, restores from history, or accepts a held edit. Discard drops held ones.
func (v *Vault) Choose(ids ...string) (Edit, error)  { return "", errPending }
func (v *Vault) Discard(ids ...string) (Edit, error) { return "", errPending }

// Log lists changes, newest first (limit 0: all); Undo reverts edits (or unique prefixes) at once.
func (v *Vault) Log(limit int) ([]LogEntry, error) { return nil, errPending }
func (v *Vault) Undo(edits ...Edit) (Edit, error)  { return "", errPending }

func (v *Vault) Import(entries []Entry, dryRun bool) (Imported, error) { return Imported{}, errPending }
func (v *Vault) Export() ([]Entry, error)                              { return nil, errPending }
