package kdbx

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"keystead.example/keystead/internal/testrun"
)

var testLimits = Limits{Size: 1 << 20, Entries: 100, Files: 10, Depth: 8}

func open(file []byte, password string, keyFile []byte) (*Database, error) {
	f, err := Parse(file)
	if err != nil {
		return nil, err
	}
	return f.Open([]byte(password), keyFile, testLimits)
}

// keePassXC runs keepassxc-cli in dir, or skips the test.
func keePassXC(t *testing.T, dir, stdin string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath("keepassxc-cli"); err != nil {
		t.Skip("keepassxc-cli is not installed")
	}
	cmd := exec.CommandContext(t.Context(), "keepassxc-cli", args...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Env = dir, []string{"HOME=" + dir, "LC_ALL=C.UTF-8"}
	cmd.Stdin, cmd.Stderr = strings.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("keepassxc-cli %s: %v: %s", args[0], err, &stderr)
	}
	return string(out)
}

// bothOpen checks that we and KeePassXC find the password in the recipe's database, and its attachment, if any.
func bothOpen(t *testing.T, name string, r recipe, password string, keyFile []byte) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		db, err := open(r.write(), password, keyFile)
		if err != nil {
			t.Fatal(err)
		}
		e := &db.Roots[0].Entries[0]
		if got := e.Get("Password"); got != "hush" || len(e.Attachments) != strings.Count(r.entry, "<Binary>") {
			t.Errorf("the password is %q, with %d attachments", got, len(e.Attachments))
		}
		for _, a := range e.Attachments {
			if data, _, err := db.File(a); string(data) != "data" {
				t.Errorf("the attachment is %q, %v", data, err)
			}
		}
		dir, args := t.TempDir(), []string{"show", "-q", "-a", "Password", "db", "shop"}
		must(0, os.WriteFile(filepath.Join(dir, "db"), r.write(), 0o600))
		if keyFile != nil {
			must(0, os.WriteFile(filepath.Join(dir, "key"), keyFile, 0o600))
			args = append(args, "-k", "key")
		}
		if got := keePassXC(t, dir, password+"\n", args...); got != "hush\n" {
			t.Errorf("KeePassXC shows %q", got)
		}
	})
}

func version3(r *recipe) { r.major, r.minor, r.stream = 3, 1, streamSalsa20 }

func TestVersionsCiphersAndKDFs(t *testing.T) {
	testrun.Long(t)
	for cipher := range ivSizes {
		r := usual()
		r.cipher = cipher
		for _, r.kdf = range []string{kdfAES, kdfAESInV4, kdfArgon2d, kdfArgon2id} {
			bothOpen(t, fmt.Sprintf("4.0 %.4s %.4s", cipher, r.kdf), r, testPassword, nil)
		}
		version3(&r)
		bothOpen(t, fmt.Sprintf("3.1 %.4s", cipher), r, testPassword, nil)
	}
}

func TestOtherWriters(t *testing.T) {
	const pooled = `<Binary><Key>f</Key><Value Ref="%s"/></Binary>`
	packed := base64.StdEncoding.EncodeToString(gzipped([]byte("data")))
	for name, change := range map[string]func(*recipe){
		"4.1":               func(r *recipe) { r.minor, r.entry = 1, fmt.Sprintf(pooled, "0") },
		"uncompressed":      func(r *recipe) { r.uncompressed = true },
		"uncompressed 3":    func(r *recipe) { version3(r); r.uncompressed = true },
		"Salsa20 in 4":      func(r *recipe) { r.stream = streamSalsa20 },
		"short salt":        func(r *recipe) { r.kdf, r.saltSize = kdfArgon2id, 16 },
		"unknown fields":    func(r *recipe) { r.extraField = true },
		"unknown fields, 3": func(r *recipe) { version3(r); r.extraField = true },
		"empty date":        func(r *recipe) { r.meta = "<MasterKeyChanged/>" },
		"odd dates": func(r *recipe) {
			r.entry = "<Times><CreationTime>soon!</CreationTime><ExpiryTime>AAAA</ExpiryTime></Times>"
		},
		"odd ID": func(r *recipe) { r.meta = "<RecycleBinUUID>AAAA</RecycleBinUUID>" },
		"protected notes": func(r *recipe) {
			r.entry = `<String><Key>Notes</Key><Value Protected="True">` + strings.Repeat("n", 200) + "</Value></String>"
		},
		"protected past": func(r *recipe) {
			r.entry = `<History><Entry><String><Key>a</Key><Value Protected="True">b</Value></String></Entry></History>`
		},
		"2.0 attachment": func(r *recipe) {
			version3(r)
			r.major, r.minor, r.entry = 2, 0, "<Binary><Key>f</Key><Value>ZGF0YQ==</Value></Binary>"
		},
		"protected in entry": func(r *recipe) {
			version3(r)
			r.entry = `<Binary><Key>f</Key><Value Protected="True">data</Value></Binary>`
		},
		"protected in pool": func(r *recipe) {
			version3(r)
			r.meta, r.entry = `<Binaries><Binary ID="0" Protected="True">data</Binary></Binaries>`, fmt.Sprintf(pooled, "0")
		},
		"named, wrapped attachment": func(r *recipe) {
			version3(r)
			r.meta = `<Binaries><Binary ID="a" Compressed="True">` + packed[:8] + "\n  " + packed[8:] + "</Binary></Binaries>"
			r.entry = fmt.Sprintf(pooled, "a")
		},
	} {
		r := usual()
		change(&r)
		bothOpen(t, name, r, testPassword, nil)
	}
}

func TestKeyFiles(t *testing.T) {
	key := sum256([]byte("key"))
	asXML := func(version, attribute, data string) string {
		return fmt.Sprintf("<?xml version=\"1.0\" encoding=\"utf-8\"?>\r\n<KeyFile><Meta><Version>%s</Version></Meta>"+
			"<Key><Data%s>%s</Data></Key></KeyFile>", version, attribute, data)
	}
	inHex, inBase64 := hex.EncodeToString(key), base64.StdEncoding.EncodeToString
	v2 := asXML("2.0", fmt.Sprintf(` Hash="%X"`, sum256(key)[:4]), "\r\n\t"+inHex[:8]+" "+inHex[8:]+"\r\n")
	utf16 := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder()
	for name, c := range map[string]struct {
		file string
		key  []byte // the file's hash, if nil
	}{
		"32 bytes":         {string(key), key},
		"hex":              {inHex, key},
		"hex and newline":  {inHex + "\n", nil},
		"64 other bytes":   {strings.Repeat("z", 64), nil},
		"large":            {strings.Repeat("film", maxStructuredKey), nil},
		"other XML":        {`<svg xmlns="http://www.w3.org/2000/svg"/>`, nil},
		"XML with no key":  {"<KeyFile></KeyFile>", nil},
		"XML 1":            {asXML("1.00", "", inBase64(key)), key},
		"XML 1, short key": {asXML("1.0", "", inBase64(key[:16])), append(key[:16:16], make([]byte, 16)...)},
		"XML 1, long key":  {asXML("1.0", "", inBase64(bytes.Repeat(key, 2))), key},
		"XML 1, CDATA":     {asXML("1.0", "", "<![CDATA["+inBase64(key)+"]]>"), key},
		"XML 2":            {v2, key},
		"XML 2, lowercase": {asXML("2.0", fmt.Sprintf(` Hash="%x"`, sum256(key)[:4]), inHex), key},
		"byte order mark":  {"\ufeff" + v2, key},
		"UTF-16":           {must(utf16.String(strings.Replace(v2, "utf-8", "utf-16", 1))), key},
	} {
		if c.key == nil {
			c.key = sum256([]byte(c.file))
		}
		r := usual()
		r.key = append(r.key, c.key...)
		bothOpen(t, name, r, testPassword, []byte(c.file))
		if _, err := open(r.write(), testPassword, must(ReadKeyFile(strings.NewReader(c.file)))); err != nil {
			t.Errorf("%s, through ReadKeyFile: %v", name, err)
		}
	}
	r := usual()
	r.key = append(r.key, key...)
	if _, err := open(r.write(), testPassword, []byte(asXML("2.0", ` Hash="00000000"`, inHex))); !errors.Is(err, errKeyFileDamaged) {
		t.Errorf("a key that fails its check: %v", err)
	}
}

func TestOpensWhatKeePassXCMakes(t *testing.T) {
	dir := t.TempDir()
	keePassXC(t, dir, "", "db-create", "-q", "-t", "100", "--set-key-file", "key", "db")
	keePassXC(t, dir, "hush\n", "add", "-q", "--no-password", "-k", "key", "-p", "db", "shop")
	db, err := open(must(os.ReadFile(filepath.Join(dir, "db"))), "", must(os.ReadFile(filepath.Join(dir, "key"))))
	if err != nil || db.Roots[0].Entries[0].Get("Password") != "hush" {
		t.Errorf("got %+v, %v", db, err)
	}
}

// Before KDBX 4, a flipped bit in the header's stream key opens the file and garbles each password.
func TestNoDamageGivesAWrongPassword(t *testing.T) {
	old := usual()
	version3(&old)
	for _, r := range []recipe{usual(), old} {
		sound := r.write()
		for i := range sound {
			flipped := bytes.Clone(sound)
			flipped[i] ^= 1
			for _, file := range [][]byte{flipped, sound[:i]} {
				if f, err := Parse(file); err != nil || f.KDF.Rounds > 1000 {
					continue
				}
				if db, err := open(file, testPassword, nil); err == nil && db.Roots[0].Entries[0].Get("Password") != "hush" {
					t.Errorf("KDBX %d, damaged at byte %d, gives another password", r.major, i)
				}
			}
		}
	}
}

func TestTimes(t *testing.T) {
	const same = "2020-01-02T03:04:05Z"
	for written, want := range map[Time]string{
		same: same, "pVSf1Q4AAAA=": same, "2020-01-02T04:04:05+01:00": same, " 2020-01-02T03:04:05\n": same,
		"2020-01-02 03:04:05.000Z": same, "2020-01-02": "2020-01-02T00:00:00Z",
		"": "0001-01-01T00:00:00Z", "AAAA": "0001-01-01T00:00:00Z",
		"//////////8=": "", "Invalid Date": "", "0000-00-00T00:00:00Z": "", "10000-01-01T00:00:00Z": "",
	} {
		if got, ok := written.Parse(); ok != (want != "") || ok && got.Format(time.RFC3339Nano) != want {
			t.Errorf("%q: got %v, %v", written, got, ok)
		}
	}
}

func TestGunzipStopsAtItsLimit(t *testing.T) {
	packed := gzipped(make([]byte, 1000))
	if out, err := gunzip(packed, 1000); err != nil || len(out) != 1000 {
		t.Errorf("at the limit: %d bytes, %v", len(out), err)
	}
	if _, err := gunzip(packed, 999); !errors.Is(err, ErrTooBig) {
		t.Errorf("past the limit: %v", err)
	}
}

// Mutations never get past a database's MAC, so its content is fuzzed in the clear.
func FuzzContent(f *testing.F) {
	r := usual()
	r.uncompressed, r.entry = true, `<Binary><Key>f</Key><Value Ref="0"/></Binary><String><Key>URL</Key><Value>{REF:P@T:shop}</Value></String>`
	f.Add(r.content(nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		db, err := (&File{Major: 4}).read(content, testLimits)
		if err != nil || len(db.Roots) == 0 {
			return
		}
		if n := len(db.Roots[0].Entries); n > bytes.Count(content, []byte("Entry")) {
			t.Errorf("%d entries were made up", n)
		}
		for _, e := range db.Roots[0].Entries {
			e.Times.CreationTime.Parse()
			if shown, ok := db.Expander().Expand(&e, e.Get("URL")); ok && len(shown) > maxWork {
				t.Errorf("a value grew to %d bytes", len(shown))
			}
		}
	})
}

func FuzzKeyFile(f *testing.F) {
	f.Add([]byte(`<KeyFile><Meta><Version>2.0</Version></Meta><Key><Data Hash="6E34">00</Data></Key></KeyFile>`))
	f.Fuzz(func(t *testing.T, file []byte) {
		if keys, _ := keysOfFile(file); len(keys) == 0 || len(keys[0]) != keySize {
			t.Errorf("got %x", keys)
		}
	})
}
