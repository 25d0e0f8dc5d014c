package importer

import (
	"errors"
	"strings"
	"testing"

	"github.com/rogpeppe/go-internal/txtar"
)

const cxfStart = `{"version":{"major":1,"minor":0},"exporterRpId":"phone.example","accounts":[`

func TestCXFCollectionsHaveADepth(t *testing.T) {
	nested := strings.Repeat(`{"title":"a","subCollections":[`, maxDepth+1) + strings.Repeat(`]}`, maxDepth+1)
	if _, err := Read([]byte(cxfStart+`{"collections":[`+nested+`]}]}`), Options{}); !errors.Is(err, errTooDeep) {
		t.Error(err)
	}
}

// FuzzCXF changes only the accounts, so that every input that is JSON reaches the reader.
func FuzzCXF(f *testing.F) {
	a, err := txtar.ParseFile("testdata/cxf.txtar")
	if err != nil {
		f.Fatal(err)
	}
	_, accounts, _ := strings.Cut(string(a.Files[0].Data), `"accounts":[`)
	f.Add(accounts)
	for _, line := range strings.Split(accounts, "\n") {
		if line = strings.Trim(line, " ,"); strings.HasPrefix(line, `{"type"`) {
			f.Add(`{"items":[{"id":"MQ","credentials":[` + strings.TrimSuffix(line, "]}") + `]}]}]}`)
		}
	}
	f.Fuzz(func(t *testing.T, accounts string) { checkRead(t, []byte(cxfStart+accounts)) })
}
