package format

import (
	"fmt"
	"math"

	"github.com/fxamacker/cbor/v2"
)

var longDecoder = func() cbor.DecMode {
	options := decoder.DecOptions()
	options.MaxArrayElements = math.MaxInt32
	return must(options.DecMode())
}()

// DecodeLong is Decode with no bound on a list's length. It is for what a device has itself noted in its
// store and that grows with use, where a bound could only lock the owner out.
func DecodeLong(data []byte, v any) error {
	if err := longDecoder.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return nil
}
