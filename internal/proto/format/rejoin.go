package format

// MaxVerdicts bounds each list of a Verdicts.
const MaxVerdicts = 128

// Verdicts is what a folder that asks to be paired again thinks of the other devices.
type Verdicts struct {
	// Own are its own identities, and Paired the devices that it takes to be paired.
	Own    []DeviceID `cbor:"1,keyasint,omitempty"`
	Paired []DeviceID `cbor:"2,keyasint,omitempty"`
	// Removed are its latest removals of others, whoever signed them.
	Removed []Verdict `cbor:"3,keyasint,omitempty"`
}

// Verdict is one device and one removal of it.
type Verdict struct {
	_       struct{} `cbor:",toarray"`
	Device  DeviceID
	Removal Hash
}
