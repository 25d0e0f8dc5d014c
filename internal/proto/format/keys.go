package format

// SealedKeys is some content keys, encrypted under another.
type SealedKeys struct {
	_      struct{} `cbor:",toarray"`
	IDs    []KeyID
	Sealed []byte
}
