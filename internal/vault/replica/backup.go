package replica

// LoadBackup reads a dump that has been written to an empty disk, as a copy that only
// Recover can put to use. Any past member could have made it, so all is checked anew.
func (r *Replica) LoadBackup() error { return r.loadAs(true) }
