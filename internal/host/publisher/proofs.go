package publisher

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
)

// SendProofs gives proofs, in their text form, to the keeper of the list at url.
func SendProofs(ctx context.Context, via http.RoundTripper, url string, text []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(text))
	if err != nil {
		return err
	}
	request.URL.RawQuery = "proof"
	request.Header.Set("User-Agent", "keystead")
	response, err := via.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("the keeper answered with status %d", response.StatusCode)
	}
	return nil
}
