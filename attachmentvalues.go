package keystead

import (
	"io"

	"keystead.example/keystead/internal/device/attachments"
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// ReadAttachmentValue is ReadAttachment for the Value with this ID, which may be held, in conflict or in a history.
// It lets the owner look at a file before choosing it.
func (v *Vault) ReadAttachmentValue(id string, w io.Writer) error {
	f, err := driver.Query(v.driver, func(s *records.State) (edit.ListedFile, error) { return edit.FileWithID(s, id) })
	if err != nil {
		return err
	}
	return attachments.Read(v.driver, f.Path, f.Name, f.File, w)
}
