package codec

import (
	"encoding/binary"

	"keystead.example/keystead/internal/proto/format"
)

// Cell is what one write says.
type Cell struct {
	Flags      byte
	Prior      uint64 // which parent, from 1, had the value that its author saw; 0 if none
	Key, Value string
	Chunks     []byte
}

func (c Cell) Unset() bool { return c.Flags&writeUnset != 0 }

func (c Cell) AppendChunks(ids []format.Hash) []format.Hash {
	for rest := c.Chunks; len(rest) > 0; rest = rest[HashSize:] {
		ids = append(ids, format.Hash(rest))
	}
	return ids
}

func (r *Reader) Cell() (c Cell) {
	r.Fill(&c)
	return c
}

// Fill is Cell into a zero one, where that lies. Copying a cell takes longer than reading it.
func (r *Reader) Fill(c *Cell) {
	if c.Flags = r.Byte(); c.Flags == WriteBlank {
		return
	}
	c.Prior, c.Key, c.Value = r.Uvarint(), r.text(), r.text()
	if c.Flags&WriteChunks != 0 {
		c.Chunks = r.List(HashSize)
	}
}

func (c Cell) Append(b []byte) []byte {
	if b = append(b, c.Flags); c.Flags == WriteBlank {
		return b
	}
	b = AppendList(AppendList(binary.AppendUvarint(b, c.Prior), c.Key, 1), c.Value, 1)
	if c.Flags&WriteChunks != 0 {
		b = AppendList(b, c.Chunks, HashSize)
	}
	return b
}

// Valid checks all that the rest of the package assumes of a write.
func (c Cell) Valid() bool {
	if c.Key == "" || len(c.Key) > 1+MaxName || len(c.Value) > MaxValue ||
		len(c.Chunks) > format.MaxChunksPerEdit*HashSize || c.Unset() && len(c.Value)+len(c.Chunks) > 0 {
		return false
	}
	switch c.Key {
	case KeyPath:
		return ValidName(c.Value, MaxPath)
	case KeyState:
		return len(c.Value) == 1 || len(c.Value) > 1 && ValidName(c.Value[1:], MaxPath)
	case KeyCreated:
		return len(c.Value) == 8 && int64(Number(c.Value)) == ClampTime(int64(Number(c.Value)))
	case KeyPurge:
		return len(c.Value) == 8
	}
	switch c.Key[0] {
	case TagField:
		return ValidName(c.Key[1:], MaxName)
	case TagFile:
		return ValidName(c.Key[1:], MaxName) && (c.Unset() || ValidFile(c))
	}
	return true
}

func ArchivedCell(archived bool) Cell {
	if archived {
		return Cell{Key: KeyArchived}
	}
	return UnsetCell(KeyArchived)
}

func FieldCell(name, value string) Cell { return Cell{Key: string(TagField) + name, Value: value} }

func UnsetCell(key string) Cell { return Cell{Flags: writeUnset, Key: key} }

func StateCell(state byte) Cell { return Cell{Key: KeyState, Value: string(state)} }

func CreatedCell(t int64) Cell { return Cell{Key: KeyCreated, Value: NumberValue(uint64(t))} }

// PurgeCell is the write of a purge with the flag ChangeExact. Release 0.6.0 ignores that flag, and erases up to this
// clock. With the lowest that any change has, it too erases what the purge names, and with 0 it erases nothing.
func PurgeCell(onlyHistory bool) Cell {
	return Cell{Key: KeyPurge, Value: NumberValue(uint64(BoolByte(!onlyHistory)))}
}

// Redates reports whether a write dates a record that has outlived a purge.
func (c Cell) Redates() bool { return c.Key == KeyCreated && c.Flags&WriteRedate != 0 }

// Content reports whether a write is to a field or an attachment.
func (c Cell) Content() bool { return c.Key[0] == TagField || c.Key[0] == TagFile }

// Removes reports whether a write unsets its key, or deletes its record.
func (c Cell) Removes() bool { return c.Unset() || c.Key == KeyState && c.Value[0] == StateTrashed }

// Same reports whether two writes to one key mean the same to the owner.
func (c Cell) Same(o Cell) bool {
	switch {
	case c.Removes() || o.Removes() || c.Key == KeyState:
		return c.Removes() == o.Removes()
	case c.Key[0] == TagFile:
		return FileOf(c).Digest == FileOf(o).Digest
	}
	return c.Value == o.Value
}

// Notable reports whether a write is something that its author chose to do, rather
// than bookkeeping or a key from a later version.
func (c Cell) Notable() bool {
	return Label(c.Key) != "" && (c.Key != KeyState || c.Value[0] != StateEdited)
}

// Hint returns the path that a write gives its record, if any.
func (c Cell) Hint() string {
	switch c.Key {
	case KeyPath:
		return c.Value
	case KeyState:
		return c.Value[1:]
	}
	return ""
}

// IsReserve reports whether a write is a copy that a restore keeps, in case a purge crosses it.
func (c Cell) IsReserve() bool {
	return c.Key[0] == TagFieldReserve || c.Key[0] == TagFileReserve || c.IsPastReserve()
}

// IsPastReserve reports whether it is a reserve with its value's date.
func (c Cell) IsPastReserve() bool {
	return c.Key[0] == TagPastReserve
}

// PastFilePrefix begins the key of an attachment's past reserve. To release 0.6.0 that is a reserve, which a purge of the
// history drops, but of no valid field, so it lists none.
const PastFilePrefix = string(TagPastReserve) + "\x00"

// Reserve returns the reserve of a value.
func (c Cell) Reserve() Cell {
	c.Flags &^= WriteFiller | WriteRevives | WriteInLine
	switch name := c.Key[1:]; {
	case c.Key[0] != TagFile:
		c.Key = string(TagPastReserve) + name
	case len(name) < MaxName:
		c.Key = PastFilePrefix + name
	default: // The name leaves no room for the longer prefix.
		c.Key = string(TagFileReserve) + name
	}
	return c
}

// ReserveKey returns the key under which releases up to 0.7.0 also reserved the present value of a field or an attachment.
func ReserveKey(key string) string {
	if key[0] == TagFile {
		return string(TagFileReserve) + key[1:]
	}
	return string(TagFieldReserve) + key[1:]
}

// TieCell ties a record to its twin.
func TieCell(id uint64) Cell { return Cell{Key: string(TagTie) + NumberValue(id)} }

func (c Cell) DeletesOrRestores() bool { return c.Key == KeyState && c.Notable() }

// Places reports whether a write names, deletes or restores its record.
func (c Cell) Places() bool { return c.Key == KeyPath || c.DeletesOrRestores() }

// IsValue reports whether a write sets a field or an attachment.
func (c Cell) IsValue() bool { return (c.Key[0] == TagField || c.Key[0] == TagFile) && !c.Unset() }
