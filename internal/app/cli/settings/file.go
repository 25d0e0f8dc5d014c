package settings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"keystead.example/keystead/internal/app/cli/exit"
	"keystead.example/keystead/internal/app/cli/outfile"
	"keystead.example/keystead/internal/app/cli/prose"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/host/wholefile"
)

const (
	settingsName    = "settings.json"
	settingsVersion = 1
)

type settingsFile struct {
	Version  int               `json:"version"`
	Settings map[string]string `json:"settings"`
}

// Read fails on a file that it cannot follow, since the defaults would
// contact more than the owner allowed.
func Read(dir string) (map[string]string, error) {
	name := filepath.Join(dir, settingsName)
	data, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return map[string]string{}, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := parseSettingsFile(prose.AsUTF8(data))
	if err != nil {
		return nil, exit.WithHint(fmt.Errorf("%s: %w", name, err), "correct the file, or delete it and use `keystead config set`")
	}
	return saved, nil
}

// parseSettingsFile gives the line of any mistake, since people edit the file.
func parseSettingsFile(data []byte) (map[string]string, error) {
	at := func(offset int64, err error) error {
		return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:max(offset, 0)], []byte("\n")), err)
	}
	placeOf := func(key string) int64 { return int64(bytes.Index(data, []byte(strconv.Quote(key)))) }
	errShape := errors.New(`expected {"version": 1, "settings": {"NAME": "VALUE"}}, with each VALUE in quotes`)

	var file settingsFile
	err := json.Unmarshal(data, &file)
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return nil, at(syntax.Offset-1, err)
	}
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return nil, at(mismatch.Offset, errShape)
	}
	if file.Version > settingsVersion {
		return nil, at(placeOf("version"), fmt.Errorf("version %d needs a newer keystead", file.Version))
	}
	if err != nil || file.Version != settingsVersion || file.Settings == nil {
		return nil, at(placeOf("version"), errShape)
	}
	for _, name := range slices.Sorted(maps.Keys(file.Settings)) {
		if err := new(Settings).Fill(map[string]string{name: file.Settings[name]}); err != nil {
			return nil, at(placeOf(name), err)
		}
	}
	return file.Settings, nil
}

func Update(dir string, change func(saved map[string]string)) error {
	if err := store.CheckWritable(dir); err != nil {
		return err
	}
	return wholefile.Update(filepath.Join(dir, settingsName), func() error { return rewriteSettings(dir, change) })
}

func rewriteSettings(dir string, change func(saved map[string]string)) error {
	saved, err := Read(dir)
	if err != nil {
		return err
	}
	change(saved)
	var trial Settings
	if err := cmp.Or(trial.Fill(saved), trial.Check()); err != nil {
		return exit.Usagef("%w", err)
	}
	file := outfile.File{Name: filepath.Join(dir, settingsName), Force: true}
	return file.WritePrivate(func(w io.Writer) error {
		enc := json.NewEncoder(w)
		enc.SetIndent("", "  ")
		return enc.Encode(settingsFile{settingsVersion, saved})
	})
}

// Remove deletes a folder's settings, if it has any.
func Remove(dir string) error { return os.RemoveAll(filepath.Join(dir, settingsName)) }
