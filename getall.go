package keystead

import (
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/vault/records"
)

// GetAll is Get for several records as they are at one moment, so that a save of several shows in all or in none.
// It fails if any is missing.
func (v *Vault) GetAll(paths ...string) ([]Record, error) {
	return driver.Query(v.driver, func(s *records.State) ([]Record, error) {
		all := make([]Record, len(paths))
		for i, path := range paths {
			r, err := v.inspect(s, path)
			if r.Trashed {
				err = r.Doubts.qualify(records.InTrash(path))
			}
			if err != nil {
				return nil, err
			}
			all[i] = r
		}
		return all, nil
	})
}
