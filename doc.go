// Package keystead keeps one person's password vault identical on all their devices,
// through servers that it does not trust.
//
// A [Vault] is one device's copy. [Create] starts a vault, [Vault.Invite] and [Join]
// pair another device, and [Open] opens a copy again. Reading and saving never wait
// for the network. [Vault.Connect] keeps the copy in sync in the background, and
// [Vault.Sync] does one round; both work while the vault is locked.
//
// An edit is durable when the method that saves it returns, and local-only until
// [Vault.Synced] says that another device has verified and stored it. [Vault.Status]
// says with whom the device is current and as of when, [Vault.Findings] what it has
// noticed about forks and lying servers, and [Vault.Events] when to look again.
package keystead
