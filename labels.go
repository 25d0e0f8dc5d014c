package keystead

import (
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
)

// Label is what a list sorts and shelves a record by. It holds no secret.
type Label struct {
	Path string `json:"path"`
	// Category is the field of that name, in which an import says "card", "identity" or the like.
	Category string `json:"category,omitempty"`
	// SignsIn says that the record has a user name, a password, an address, a one-time code or a passkey.
	SignsIn bool `json:"signs_in,omitempty"`
	// Favorite says that its field "favorite" is "true".
	Favorite bool `json:"favorite,omitempty"`
	Archived bool `json:"archived,omitempty"`
	Trashed  bool `json:"trashed,omitempty"`
}

// Labels labels the records that Search would give, in no order. With no words it labels all, the archive and the trash too.
func (v *Vault) Labels(words string) ([]Label, error) {
	all, err := driver.Surveyed(v.driver, func(s *records.State) *records.Survey[records.Label] { return s.SurveyLabels(words) })
	return lists.OrEmpty(lists.Map(all, func(l records.Label) Label { return Label(l) })), err
}
