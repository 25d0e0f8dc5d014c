package mobile

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"keystead.example/keystead/internal/app/ops"
	"keystead.example/keystead/internal/testrun"
)

// expect returns a check that a call's result, or else its error, has some text.
func expect(t *testing.T, want string) func(string, error) {
	return func(got string, err error) {
		t.Helper()
		if err != nil {
			got = "error " + err.Error()
		}
		if !strings.Contains(got, want) || (err != nil) != strings.HasPrefix(want, "error ") {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAddOnlyCreates(t *testing.T) {
	v := newVault(t)
	expect(t, "")(v.Add(`{"path": "caf\u00e9", "fields": {"password": "first", "totp": "GEZDGNBV"}}`))
	expect(t, "")(v.Archive("caf\u00e9", true))
	const again = `{"path": "cafe\u0301", "fields": {"password": "second"}}`
	expect(t, "error exists")(v.Add(again))
	expect(t, "error invalid")(v.Add(`{"path": "shop", "fields": {"password": null}}`))
	expect(t, `"first"`)(v.Get("caf\u00e9"))
	expect(t, `"doubtful":false`)(v.OneTimeCode("caf\u00e9"))
	expect(t, "")(v.Delete("caf\u00e9"))
	expect(t, "")(v.Add(again))
	expect(t, "error not-found")(v.OneTimeCode("caf\u00e9"))
	expect(t, "error invalid")(OneTimeCode("1"))
	expect(t, "-")(Generate(`{"words": 2}`))
	expect(t, "error invalid")(Generate(`{"size": 8}`))
}

type kept struct{ file }

func (k *kept) Write(data []byte) error { _, err := k.Buffer.Write(data); return err }

func TestFilesGoInAndOut(t *testing.T) {
	testrun.Long(t)
	a, b := newVault(t), newVault(t)
	text := func(s string) Source { return &file{Buffer: *bytes.NewBufferString(s)} }
	expect(t, `"added":1`)(a.ImportFile(text("name,url,username,password,note\nbank,https://bank.example,ann,s3cret,\n"), nil, nil, false))
	expect(t, "error invalid")(a.ImportFile(text("a shopping list"), nil, nil, false))
	expect(t, "not encrypted")(a.ExportFile(nil, "json", nil, false))
	expect(t, "error invalid")(a.ExportFile(nil, "pdf", nil, false))
	var out kept
	expect(t, `"records":1`)(a.ExportFile(&out, "kdbx", []byte("pw"), false))
	expect(t, "error passphrase")(b.ImportFile(text(out.String()), nil, nil, false))
	expect(t, `"added":1`)(b.ImportFile(&out, []byte("pw"), nil, true))

	// A daemon's client sends the files whole.
	rows := ops.Allowed{ops.ExportFile.Row, ops.ImportFile.Row}
	answer, err := rows.Call(t.Context(), ops.Local{Vault: a.vault}, "export-file", `{"format": "kdbx", "password": "pw"}`)
	var exported struct{ Data string }
	if err != nil || json.Unmarshal([]byte(answer), &exported) != nil {
		t.Fatal(answer, err)
	}
	expect(t, `"added":1`)(rows.Call(t.Context(), ops.Local{Vault: b.vault}, "import-file", `{"password": "pw", "data": "`+exported.Data+`"}`))
	expect(t, "s3cret")(b.Get("bank"))
}
