// Package transfer takes whole records in and out of a vault, with their histories. An import only adds:
// it skips what the vault has, and never changes a record. The file formats are in app/importer and app/exporter.
//
// An entry is a duplicate if a record at its path has the same fields and files, or if a record was imported from the
// same path, fields, files, flags and history, however it has changed since. A record in the trash counts only against
// an entry that is in the trash too.
//
// An imported record's family follows from its path, username and URL, so two devices that import one file offline end
// with one set of records. Values are exact, and times are kept to the millisecond. Control characters in paths and
// names become spaces, and an empty name becomes "untitled".
package transfer
