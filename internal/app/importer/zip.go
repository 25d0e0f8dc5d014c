package importer

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
)

const (
	zipMagic = "PK\x03\x04"
	// unclaimedTitle names the record that keeps the files which belong to no item.
	unclaimedTitle = "unclaimed files"
)

// archive holds the files of a ZIP export. A nil archive holds none.
type archive struct {
	files   []*member // by name
	rootDir string    // the folder of the main file, with its final slash
}

type member struct {
	name    string
	data    []byte
	claimed bool
	// tooLarge says that it was not unpacked, being past the limits for both text and attachments.
	tooLarge bool
}

func (m *member) text() ([]byte, error) {
	if m.tooLarge {
		return nil, errTooLong
	}
	return decodeText(m.data)
}

func (a *archive) container() string {
	if a == nil {
		return "JSON"
	}
	return "ZIP"
}

// under returns the files whose name, from the main file's folder, starts with prefix.
func (a *archive) under(prefix string) []*member {
	if a == nil {
		return nil
	}
	prefix = a.rootDir + prefix
	start, _ := slices.BinarySearchFunc(a.files, prefix, func(m *member, name string) int { return strings.Compare(m.name, name) })
	count, _ := slices.BinarySearchFunc(a.files[start:], prefix, func(m *member, prefix string) int {
		if strings.HasPrefix(m.name, prefix) {
			return -1
		}
		return 1
	})
	return a.files[start : start+count]
}

// named is under for the one file that has exactly this name.
func (a *archive) named(name string) []*member {
	if found := a.under(name); len(found) > 0 && found[0].name == a.rootDir+name {
		return found[:1]
	}
	return nil
}

// attachFirst attaches, as name, the first of the files that were found for it.
func (it *item) attachFirst(found []*member, name string) {
	if len(found) == 0 {
		it.doubt("the attachment %q is missing from the export", name)
		return
	}
	it.attachMember(found[0], name)
}

func (it *item) attachMember(m *member, name string) {
	if m.claimed = true; m.tooLarge {
		it.leaveLarge(name)
	} else {
		it.attach(name, m.data)
	}
}

func (r *reader) zip(data []byte) error {
	a, err := unzip(data)
	if err != nil {
		return err
	}
	if err := r.archived(a); err != nil {
		return err
	}
	stray := newItem()
	stray.title = unclaimedTitle
	for _, m := range a.files {
		if !m.claimed {
			stray.attachMember(m, segment(strings.TrimPrefix(m.name, a.rootDir)))
		}
	}
	if stray.Files == nil {
		for _, tooLarge := range stray.doubts {
			r.warn("%s", tooLarge)
		}
		return nil
	}
	stray.doubt("this record was made to keep the files of the archive that belong to no item (%d)", len(stray.Files))
	return r.finish(stray)
}

// archived reads the archive's main file or, if it has none, all its CSV files.
func (r *reader) archived(a *archive) error {
	// An attachment may be named like the main file, which is nearer the top.
	byDepth := slices.SortedStableFunc(slices.Values(a.files), func(x, y *member) int {
		return strings.Count(x.name, "/") - strings.Count(y.name, "/")
	})
	for _, m := range byDepth {
		dir, base := path.Split(m.name)
		switch base {
		case "export.data", "data.json":
			a.rootDir, m.claimed = dir, true
			text, err := m.text()
			if err == nil {
				err = r.json(text, a)
			}
			if err != nil {
				return fmt.Errorf("%q: %w", m.name, err)
			}
			return nil
		case "data.pgp":
			return errPGP
		case "[Content_Types].xml", "mimetype":
			return fmt.Errorf(`%w: this is an office document; save it as "CSV UTF-8"`, ErrUnknownFormat)
		}
	}
	for _, m := range a.files {
		if !strings.EqualFold(path.Ext(m.name), ".csv") {
			continue
		}
		m.claimed = true
		text, err := m.text()
		if err == nil && len(bytes.TrimSpace(text)) > 0 {
			err = r.csv(text, fmt.Sprintf("%q, ", m.name))
		}
		if err != nil {
			return fmt.Errorf("%q: %w", m.name, err)
		}
	}
	if r.Format == "" {
		return fmt.Errorf("%w: the archive holds no export.data, data.json or CSV file", ErrUnknownFormat)
	}
	r.Format = strings.TrimSuffix(r.Format, "CSV") + "ZIP"
	return nil
}

func unzip(data []byte) (*archive, error) {
	z, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil && !errors.Is(err, zip.ErrInsecurePath) { // no name is used as a path on disk
		return nil, errors.New("the archive is damaged or cut short")
	}
	if len(z.File) > maxFiles {
		return nil, fmt.Errorf("the archive holds more than %d files", maxFiles)
	}
	// The declared sizes settle it before anything is unpacked: archive/zip fails a
	// file that runs past its own.
	room := uint64(MaxFile)
	for _, f := range z.File {
		if f.UncompressedSize64 > room {
			return nil, errTooBig
		}
		room -= f.UncompressedSize64
	}
	a := &archive{}
	for _, f := range z.File {
		name := strings.ReplaceAll(f.Name, `\`, "/")
		if strings.HasSuffix(name, "/") || strings.HasPrefix(name, "__MACOSX/") || path.Base(name) == ".DS_Store" {
			continue
		}
		if f.Flags&1 != 0 {
			return nil, errors.New("the archive is encrypted; unpack it and import what is in it")
		}
		m := &member{name: name, tooLarge: f.UncompressedSize64 > maxText}
		if a.files = append(a.files, m); m.tooLarge {
			continue
		}
		if m.data, err = unzipFile(f); errors.Is(err, zip.ErrAlgorithm) {
			return nil, errors.New("the archive was packed again in an unusual way; import the product's own export")
		} else if err != nil {
			return nil, fmt.Errorf("%q in the archive is damaged", name)
		}
	}
	slices.SortStableFunc(a.files, func(x, y *member) int { return strings.Compare(x.name, y.name) })
	return a, nil
}

func unzipFile(f *zip.File) ([]byte, error) {
	rc, err := f.Open()
	if err != nil {
		return nil, err
	}
	defer rc.Close()
	return io.ReadAll(rc)
}
