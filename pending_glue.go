package keystead

import (
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

func (v *Vault) read(func(*records.State) error) error { return errPending }
func (v *Vault) write(func(s *records.State, now int64) (records.Draft, error)) (Edit, error) {
	return "", errPending
}
func (v *Vault) putChunks([][]byte) error          { return errPending }
func (v *Vault) chunk(format.Hash) ([]byte, error) { return nil, errPending }
func (v *Vault) deviceName(format.DeviceID) string { return "" }
