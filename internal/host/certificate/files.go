package certificate

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

// rereadEvery is far less than the days by which a renewal comes before the end.
const rereadEvery = time.Minute

// files is a certificate that some other program renews.
type files struct {
	cert, key string
	log       *slog.Logger

	mu     sync.Mutex
	loaded *tls.Certificate
	tried  time.Time
}

func (f *files) load() error {
	f.tried = time.Now()
	loaded, err := tls.LoadX509KeyPair(f.cert, f.key)
	if err != nil {
		return fmt.Errorf("reading the certificate %s: %w", f.cert, err)
	}
	f.loaded = &loaded
	return nil
}

func (f *files) certificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.tried) >= rereadEvery {
		// A renewal writes two files, and may be between them.
		if err := f.load(); err != nil {
			f.log.Error("keeping the earlier certificate", "error", err)
		}
	}
	return f.loaded, nil
}
