package keystead

// StoredRevisions counts the revisions that have not been erased.
func (v *Vault) StoredRevisions() int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.core.Graph().Log())
}
