package checkpoint

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
)

func TestAFileExpiresByTheStoresAgeOrByATimeThatHasSurelyCome(t *testing.T) {
	month := AtticKeptFor.Milliseconds()
	for name, c := range map[string]struct {
		file        AtticFile
		age, surely int64
		expired     bool
	}{
		"just short by age":          {AtticFile{Age: 5}, month + 4, 0, false},
		"by age":                     {AtticFile{Age: 5}, month + 5, 0, true},
		"by the calendar":            {AtticFile{Date: 7}, 1, month + 7, true},
		"just short by the calendar": {AtticFile{Date: 7}, 1, month + 6, false},
		"not yet dated":              {AtticFile{}, 1, 9 * month, false},
		"a floor":                    {AtticFile{Age: NotYet, Date: 7}, 9 * month, 9 * month, false},
	} {
		if c.file.Expired(c.age, c.surely) != c.expired {
			t.Errorf("%s: expired is not %v", name, c.expired)
		}
	}
}

func TestAFileWrittenAheadCountsFromTheErasureAndOnlyWhileItIsKept(t *testing.T) {
	at := &Attic{local: local.New(nil), age: func() int64 { return 900 }}
	kept, gone := format.Hash{1}, format.Hash{2}
	at.files, at.ahead = []AtticFile{{Name: "kept", Age: 1, Date: 1}, {Name: "gone"}}, ahead{kept: "kept", gone: "gone"}
	at.ExpireFiles(func(f AtticFile) bool { return f.Name == "gone" })
	if at.ClaimAhead(gone) != nil {
		t.Error("an edit would be erased with no copy")
	}
	if at.ClaimAhead(kept); at.Files()[0].Age != 900 || !at.Files()[0].Undated() {
		t.Errorf("the file would expire before the rest: %+v", at.Files())
	}
}

func TestAFileThatIsNoAtticsIsRefused(t *testing.T) {
	paper := crypt.PaperDevice(crypt.NewSecret(rand.Reader))
	for _, data := range [][]byte{nil, {0}, append([]byte{format.Version}, format.Encode([][]byte{[]byte("not sealed")})...)} {
		if erased, err := OpenAtticFile(format.Hash{}, paper.Author, data); err == nil || erased != nil {
			t.Errorf("%q gives %v, %v", data, erased, err)
		}
	}
}
