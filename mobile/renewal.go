package mobile

// PlanRenewal syncs before a Renew that removes the old identity. It returns, as JSON, what that brought,
// and whether to ask the owner before going on.
func (v *Vault) PlanRenewal(task *Task) (string, error) {
	return asJSON(v.vault.PlanRenewal(task.context()))
}
