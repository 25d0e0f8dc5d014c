package importer

import (
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"
)

func TestADownloadThatBreaksIsNotImported(t *testing.T) {
	for _, rows := range []int{1, 500} {
		cut := "name,url,username,password\n" + strings.Repeat("bank,https://bank.example,ann,whole\n", rows) + "mail,https://mail.example,ann,cu"
		if _, err := ReadFrom(io.MultiReader(strings.NewReader(cut), iotest.ErrReader(io.ErrUnexpectedEOF)), 0, Options{}); !errors.Is(err, errCut) {
			t.Errorf("%d rows and the reader's error: %v", rows, err)
		}
		if _, err := ReadFrom(strings.NewReader(cut), int64(len(cut)+5), Options{}); !errors.Is(err, errCut) {
			t.Errorf("%d rows, short of the size: %v", rows, err)
		}
	}
}
