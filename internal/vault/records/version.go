package records

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/vault/records/codec"
)

// heldSumSize is the length of the sum of held values that ends a version, if there are any.
const heldSumSize = 8

// version names what the owner can see of a record: its ID, its current changes, newest first, and its held values.
func (r *Merged) version(h Heads) string {
	token := binary.BigEndian.AppendUint64(nil, r.id)
	for _, c := range slices.SortedFunc(slices.Values(r.live), NewestFirst) {
		if c.Applied() && !h.Omits(c) {
			token = append(token, c.id[:]...)
		}
	}
	if r.tally.Held > 0 {
		var sum uint64
		for _, w := range r.Held(h) {
			sum += codec.Derive("keystead held 1", []byte(DiscardKey(w)))
		}
		token = binary.BigEndian.AppendUint64(token, sum)
	}
	return base64.RawURLEncoding.EncodeToString(token)
}

// ParseVersion returns a version's record and its current changes.
func ParseVersion(text string) (id uint64, changes []codec.ChangeID, ok bool) {
	token, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(token) < 8+codec.IDSize {
		return 0, nil, false
	}
	rest := (len(token) - 8) % codec.IDSize
	return binary.BigEndian.Uint64(token), slices.Collect(codec.ChangeIDs(token[8 : len(token)-rest])), rest == 0 || rest == heldSumSize
}

// PresentID returns the ID under which the record of a version is shown now.
func (s *State) PresentID(version string) (string, error) {
	id, _, ok := ParseVersion(version)
	if !ok {
		return "", fmt.Errorf("%w version %.60q", ErrInvalid, version)
	}
	if r := s.Shown(id); r != nil {
		id = r.ID()
	}
	return HexID(id), nil
}

// Unchanged returns the record that has this version.
func (s *State) Unchanged(version string) (*Merged, error) {
	id, _, ok := ParseVersion(version)
	switch r := s.Shown(id); {
	case !ok:
		return nil, fmt.Errorf("%w version %.60q", ErrInvalid, version)
	case r == nil || !r.visible:
		return nil, fmt.Errorf("record %s %w: it has been purged", HexID(id), ErrChanged)
	case r.version(r.Heads(nil)) != version:
		return nil, ChangedError(s.ShownPath(r))
	default:
		return r, nil
	}
}

// PathOf returns the path of the record that has this version. It fails with ErrChanged if none has it any more.
func (s *State) PathOf(version string) (string, error) {
	r, err := s.Unchanged(version)
	if err != nil {
		return "", err
	}
	return s.ShownPath(r), nil
}

func ChangedError(path string) error { return fmt.Errorf("record %q %w", path, ErrChanged) }
