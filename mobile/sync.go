package mobile

import "keystead.example/keystead"

// Connect keeps the device in sync, as suits an app in the foreground.
func (v *Vault) Connect() { v.vault.Connect() }

// Disconnect undoes Connect.
func (v *Vault) Disconnect() { v.vault.Disconnect() }

// SetProxy changes Options.Proxy at once, until the vault is closed.
func (v *Vault) SetProxy(proxy string) error { return coded(v.vault.SetProxy(proxy)) }

// NetworkChanged has a connected device check every path at once.
func (v *Vault) NetworkChanged() { v.vault.NetworkChanged() }

// Sync does one round by every path, as suits a scheduled job. It works while locked.
func (v *Vault) Sync(task *Task) error { return coded(v.vault.Sync(task.context())) }

// ConnectAndSync is Connect and Sync in one round.
func (v *Vault) ConnectAndSync(task *Task) error {
	return coded(v.vault.ConnectAndSync(task.context()))
}

// LastSync returns a JSON object that says whom the latest round did not hear, and whether it left this device's edits for the others.
func (v *Vault) LastSync() (string, error) { return asJSON(v.vault.LastSync(), nil) }

// Synced reports whether another device has verified and stored an edit.
func (v *Vault) Synced(edit string) bool { return v.vault.Synced(keystead.Edit(edit)) }

// WaitSynced stays online until Synced is true or the task ends.
func (v *Vault) WaitSynced(task *Task, edit string) error {
	return coded(v.vault.WaitSynced(task.context(), keystead.Edit(edit)))
}

// PushServerKey returns the VAPID public key to register with a push service that asks for one.
func (v *Vault) PushServerKey() ([]byte, error) { return plain(v.vault.PushServerKey()) }

// Subscribe has the other devices wake this one through a Web Push endpoint. publicKey and auth
// are nil unless the platform decrypts pushes itself.
func (v *Vault) Subscribe(endpoint string, publicKey, auth []byte) error {
	return coded(v.vault.Subscribe(keystead.PushSubscription{Endpoint: endpoint, PublicKey: publicKey, Auth: auth}))
}

// Unsubscribe ends this device's subscription.
func (v *Vault) Unsubscribe() error { return coded(v.vault.Unsubscribe()) }

// ReceivePush stores and acknowledges a pushed message before the task ends, and reports whether
// anything new is on disk. Something may be even after an error.
func (v *Vault) ReceivePush(task *Task, message []byte) (bool, error) {
	return plain(v.vault.ReceivePush(task.context(), message))
}

// ReceivePush is the same for a process that does not have the vault open.
func ReceivePush(task *Task, o *Options, message []byte) (bool, error) {
	return plain(keystead.ReceivePush(task.context(), o.convert(), message))
}

// Servers returns the server list in use, or nil.
func (v *Vault) Servers() ([]byte, error) { return plain(v.vault.Servers()) }

// SetServers makes a server list file the one that all the vault's devices use.
func (v *Vault) SetServers(list []byte) error { return coded(v.vault.SetServers(list)) }

// SetOwnServers has all devices use the servers of a list file beside the vault's list, for as long as this one is paired. nil offers none.
func (v *Vault) SetOwnServers(list []byte) error { return coded(v.vault.SetOwnServers(list)) }

// OwnServers returns, as a JSON array, the servers that each device offers.
func (v *Vault) OwnServers() (string, error) { return asJSON(v.vault.OwnServers()) }

// ReplaceServers is SetServers for a list that it refuses as "list-order".
func (v *Vault) ReplaceServers(list []byte) error { return coded(v.vault.ReplaceServers(list)) }

// WriteBundle writes a file that carries a sync to the other devices with no network.
func (v *Vault) WriteBundle(to Sink, all bool) error {
	return coded(v.vault.WriteBundle(writer{to}, all))
}

// ReadBundle takes in another device's bundle.
func (v *Vault) ReadBundle(from Source) error { return coded(v.vault.ReadBundle(reader{from})) }
