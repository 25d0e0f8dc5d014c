package keystead

import "slices"

// clearAttic deletes the erased history and the earlier stores whose time is up. It must be called under the lock.
func (v *Vault) clearAttic(expired []string) {
	if v.store.ReadOnly() {
		return
	}
	v.folder.Expire(v.options.Now())
	names, err := v.folder.Attic()
	if err == nil {
		err = v.folder.RemoveFromAttic(append(slices.DeleteFunc(names, v.core.KeepsInAttic), expired...)...)
	}
	if err != nil {
		v.options.Logger.Warn("cannot delete erased history whose time is up", "error", err)
	}
}
