package records

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"slices"
)

// heldSumSize is the length of the sum of held values that ends a version, if there are any.
const heldSumSize = 8

// version names what the owner can see of a record: its ID, its current changes, newest first, and its held values.
func (r *record) version(h heads) string {
	token := binary.BigEndian.AppendUint64(nil, r.id)
	for _, c := range slices.SortedFunc(slices.Values(r.live), newestFirst) {
		if c.applied() {
			token = append(token, c.id[:]...)
		}
	}
	if r.tally.held > 0 {
		var sum uint64
		for _, w := range r.held(h) {
			sum += derive("keystead held 1", []byte(discardKey(w)))
		}
		token = binary.BigEndian.AppendUint64(token, sum)
	}
	return base64.RawURLEncoding.EncodeToString(token)
}

// parseVersion returns a version's record and its current changes.
func parseVersion(text string) (id uint64, changes []changeID, ok bool) {
	token, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || len(token) < 8+idSize {
		return 0, nil, false
	}
	rest := (len(token) - 8) % idSize
	return binary.BigEndian.Uint64(token), slices.Collect(changeIDs(token[8 : len(token)-rest])), rest == 0 || rest == heldSumSize
}

// unchanged returns the record that has this version.
func (s *State) unchanged(version string) (*record, error) {
	id, _, ok := parseVersion(version)
	switch r := s.shown(id); {
	case !ok:
		return nil, fmt.Errorf("%w version %.60q", ErrInvalid, version)
	case r == nil || !r.visible:
		return nil, fmt.Errorf("record %s %w: it has been purged", hexID(id), ErrChanged)
	case r.version(r.heads(nil)) != version:
		return nil, changed(s.name(r))
	default:
		return r, nil
	}
}

// PathOf returns the path of the record that has this version. It fails with ErrChanged if none has it any more.
func (s *State) PathOf(version string) (string, error) {
	r, err := s.unchanged(version)
	if err != nil {
		return "", err
	}
	return s.name(r), nil
}

func changed(path string) error { return fmt.Errorf("record %q %w", path, ErrChanged) }
