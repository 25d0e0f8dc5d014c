package mobile

import (
	"keystead.example/keystead"
	"keystead.example/keystead/internal/app/ops"
)

// Status describes the device and its peers, as JSON. An app must show its alarms.
func (v *Vault) Status() (string, error) { return show(v, ops.Status, ops.None{}) }

// Doubts returns a JSON array of what the device knows that it lacks. Show them beside a list of records.
func (v *Vault) Doubts() (string, error) { return show(v, ops.Doubts, ops.None{}) }

// Findings returns a JSON array of what the device has noticed, newest first.
func (v *Vault) Findings() (string, error) { return show(v, ops.Findings, ops.None{}) }

// Acknowledge silences a finding until it happens again.
func (v *Vault) Acknowledge(finding string) error { return coded(v.vault.Acknowledge(finding)) }

// Proof exports a finding's proof.
func (v *Vault) Proof(finding string) ([]byte, error) { return plain(v.vault.Proof(finding)) }

// VerifyProof checks an exported proof, and says what it proves.
func VerifyProof(proof []byte) (string, error) { return plain(keystead.VerifyProof(proof)) }

// Doctor tries every path, and returns a JSON array of checks.
func (v *Vault) Doctor(task *Task) (string, error) {
	return asJSON(v.vault.Doctor(task.context()), nil)
}

// EventListener is called on a thread of the library's, one call at a time, and may call the vault.
type EventListener interface {
	// OnEvent gives an event, as JSON.
	OnEvent(event string)
	// OnEnd is the last call. If the task has not ended, the vault has closed, and Status says why.
	OnEnd()
}

// Events returns at once, and delivers events until the task ends or the vault closes.
func (v *Vault) Events(task *Task, listener EventListener) {
	events := v.vault.Events(task.context())
	go func() {
		for event := range events {
			if text, err := asJSON(event, nil); err == nil {
				listener.OnEvent(text)
			}
		}
		listener.OnEnd()
	}()
}
