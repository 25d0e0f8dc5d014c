package mobile

import "keystead.example/keystead/internal/app/ops"

// EditCount returns how many edits this device has ever had, for ForgetPurgedAt.
func (v *Vault) EditCount() (int, error) { return plain(v.vault.EditCount()) }

// ForgetPurgedAt is ForgetPurged, unless an edit has come since EditCount gave this number.
func (v *Vault) ForgetPurgedAt(editCount int) error { return coded(v.vault.ForgetPurgedAt(editCount)) }

// StoresPurged reports whether the store still has history that ForgetPurged has made final.
func (v *Vault) StoresPurged() (bool, error) { return plain(v.vault.StoresPurged()) }

// Purges returns a JSON array of the library's LogEntry, one for each purge that is not final here.
func (v *Vault) Purges() (string, error) { return show(v, ops.Purges, ops.None{}) }
