package importer

import "testing"

// Each password was set in 2019, and its item last edited in 2026.
func TestAPasswordWithNoHistoryIsNotDatedByItsItemsLastEdit(t *testing.T) {
	for product, file := range map[string]string{
		"Enpass": `{"items":[{"template_type":"login.default","category":"login","title":"bank","updated_at":1780000000,
			"fields":[{"type":"password","label":"Password","value":"now","value_updated_at":1560000000}]}]}`,
		"Bitwarden": `{"encrypted":false,"folders":[],"items":[{"type":1,"name":"bank","creationDate":"2019-06-01T00:00:00Z",
			"revisionDate":"2026-06-01T00:00:00Z","login":{"password":"now"}}]}`,
		"1Password": `{"accounts":[{"attrs":{},"vaults":[{"attrs":{"name":"v"},"items":[{"createdAt":1560000000,"updatedAt":1780000000,"categoryUuid":"001",
			"overview":{"title":"bank"},"details":{"loginFields":[{"designation":"password","value":"now"}]}}]}]}]}`,
	} {
		entry := mustRead(t, []byte(file), Options{}).Entries[0]
		if entry.Fields["password"] != "now" || entry.Modified.Year() != 2026 ||
			len(entry.History) != 1 || entry.History[0].Fields["password"] != "now" || entry.History[0].Time.Year() != 2019 {
			t.Errorf("%s: the entry is %+v", product, entry)
		}
	}
}
