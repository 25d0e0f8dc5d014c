package mobile

// PlanServers returns, as a JSON object, what adopting a server list file would do.
func (v *Vault) PlanServers(list []byte) (string, error) { return asJSON(v.vault.PlanServers(list)) }

// PreviousServers returns the list that the last change of servers replaced. ReplaceServers goes back to it.
func (v *Vault) PreviousServers() ([]byte, error) { return plain(v.vault.PreviousServers()) }

// ReadAttachmentValue writes out the attachment with this value ID, which may be held, in conflict or in a history.
func (v *Vault) ReadAttachmentValue(id string, to Sink) error {
	return coded(v.vault.ReadAttachmentValue(id, writer{to}))
}
