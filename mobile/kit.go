package mobile

import (
	"time"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/kit"
)

// Add saves a new record, such as {"path": "bank", "fields": {"password": "x"}}. If the path is taken, it fails with the code "exists".
func (v *Vault) Add(record string) (string, error) { return v.save("add", record) }

// Generate returns a random password. It takes a [kit.Recipe] as JSON, such as {}, {"length": 16, "no_symbols": true} or {"words": 6}.
func Generate(recipe string) (string, error) {
	var r kit.Recipe
	if err := ops.ParseJSON(recipe, &r); err != nil {
		return "", coded(err)
	}
	return plain(kit.Generate(r))
}

// OneTimeCode returns a JSON object with the present "code" of a key, and its "seconds_left". Try a key with it before you save that.
func OneTimeCode(key string) (string, error) { return asJSON(kit.OneTimeCode(key, time.Now())) }

// OneTimeCode is the function OneTimeCode for a record's field "totp". It adds "doubtful", which says that
// the key is in conflict or may be out of date.
func (v *Vault) OneTimeCode(path string) (string, error) {
	return show(v, ops.Code, ops.KeyField{Path: path})
}

// ImportFile adds the records from another password manager's export, and returns a [kit.Imported] as JSON. The password and
// the key file may be nil. The code "passphrase" says that the file needs them, or others.
func (v *Vault) ImportFile(from Source, password, keyFile []byte, dryRun bool) (string, error) {
	return asJSON(ops.ImportFrom(v.vault, reader{from}, ops.FileImport{Password: string(password), KeyFile: keyFile, DryRun: dryRun}))
}

// ExportFile writes every record as "kdbx", under the password, or as "json", with none; or the logins as an "autofill-copy".
// It returns a JSON object with the count
// of "records" and the "warnings". With a nil Sink it only returns that, which the owner should see first.
func (v *Vault) ExportFile(to Sink, format string, password []byte, skipMissing bool) (string, error) {
	return asJSON(ops.ExportTo(v.vault, writer{to}, ops.FileExport{Format: format, Password: string(password), SkipMissing: skipMissing, DryRun: to == nil}))
}

// IsWeak reports whether a password or passphrase is easy to guess.
func IsWeak(password string) bool { return kit.IsWeak(password) }
