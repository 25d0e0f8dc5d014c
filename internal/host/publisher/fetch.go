// Package publisher fetches editions of a server list. The publisher is trusted for nothing here:
// an edition proves itself by its signature, and the caller checks that it follows.
package publisher

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/serverlist"
)

// maxValidator bounds what a publisher can have a device store and send back.
const maxValidator = 128

// Fetch asks for the edition at url. It returns no list if the publisher says that the one with the
// validator is still current. The validator that it returns is for the next call. A browser uses neither that nor via.
func Fetch(ctx context.Context, via http.RoundTripper, url, validator string) (*serverlist.List, string, error) {
	if !transport.HasSockets {
		data, err := transport.BrowserGet(ctx, url, serverlist.MaxSize+1)
		if err != nil {
			return nil, "", err
		}
		list, err := serverlist.ParseEdition(data)
		return list, "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, "", err
	}
	request.Header.Set("User-Agent", "keystead")
	if validator != "" {
		request.Header.Set("If-None-Match", validator)
	}
	client := http.Client{Transport: via, CheckRedirect: staySecure}
	response, err := client.Do(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified {
		return nil, validator, nil
	}
	if response.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("the publisher answered with status %d", response.StatusCode)
	}
	data, err := io.ReadAll(io.LimitReader(response.Body, serverlist.MaxSize+1))
	if err != nil {
		return nil, "", err
	}
	if validator = response.Header.Get("ETag"); len(validator) > maxValidator {
		validator = ""
	}
	list, err := serverlist.ParseEdition(data)
	return list, validator, err
}

// FetchAny is Fetch from the first of some addresses that answers, within some time for all.
func FetchAny(ctx context.Context, via http.RoundTripper, urls []string, held string, within time.Duration) (list *serverlist.List, validator string, err error) {
	for i, url := range urls {
		// An address that never answers must leave the next one its time.
		share, cancel := context.WithTimeout(ctx, within/time.Duration(len(urls)-i))
		began := time.Now()
		list, validator, err = Fetch(share, via, url, held)
		if cancel(); err == nil {
			break
		}
		within -= time.Since(began)
	}
	return list, validator, err
}

func staySecure(next *http.Request, earlier []*http.Request) error {
	const maxRedirects = 3
	if next.URL.Scheme != "https" && earlier[len(earlier)-1].URL.Scheme == "https" || len(earlier) > maxRedirects {
		return errors.New("the publisher redirects too often, or away from https")
	}
	if next.URL.Host != earlier[0].URL.Host {
		// Nobody has signed the new address. Under https only a site that has that name gets the request, and no private address is dialled.
		if next.URL.Scheme != "https" {
			return errors.New("the publisher redirects to another host, with no https")
		}
		*next = *transport.OnlyPublic(next)
	}
	return nil
}
