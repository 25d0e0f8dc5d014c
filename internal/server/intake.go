package server

import (
	"crypto/tls"
	"errors"
)

var (
	errLongHandshake = errors.New("handshake too long")
	errEmptyRecord   = errors.New("TLS record with no data")
)

// intake hands a client's bytes to crypto/tls, one record at a time, and bounds
// what they can cost there. After the handshake every record must carry data.
// Others would reach no limit, though each key update takes microseconds and an
// unfinished handshake message is kept, up to 256 KiB.
type intake struct {
	input  []byte // read, and not yet handed over
	record recordCursor
	spent  int  // bytes that the handshake has taken
	shaken bool // the handshake is over
	owed   bool // a whole record has gone in, and no data has come out since
}

// objection returns why crypto/tls may have no more input, or nil.
func (in *intake) objection() error {
	if in.owed {
		return errEmptyRecord
	} else if !in.shaken && in.spent == maxHandshakeBytes {
		return errLongHandshake
	}
	return nil
}

// feed moves input to p, up to the end of a record.
func (in *intake) feed(p []byte) int {
	n := min(len(p), len(in.input))
	if !in.shaken {
		n = min(n, maxHandshakeBytes-in.spent)
	}
	n = copy(p, in.record.advance(in.input[:n]))
	if in.input = in.input[n:]; in.shaken {
		in.owed = in.record.header == 0
	} else {
		in.spent += n
	}
	return n
}

// decrypt reads from t, which must get its input by feed.
func (in *intake) decrypt(t *tls.Conn, p []byte) (int, error) {
	n, err := t.Read(p)
	in.owed = false
	return n, err
}

// recordCursor follows the boundaries of TLS records. Given input that runs past
// one, crypto/tls doubles its buffer rather than move the excess, and keeps it.
type recordCursor struct{ header, left int } // bytes seen of the header; bytes to come of the body

// advance moves over b, up to the end of the current record, and returns that much.
func (r *recordCursor) advance(b []byte) []byte {
	const headerSize = 5 // the last two hold the length
	n := 0
	for ; r.header < headerSize && n < len(b); r.header, n = r.header+1, n+1 {
		r.left = (r.left<<8 | int(b[n])) & 0xffff
	}
	body := min(r.left, len(b)-n)
	if r.left -= body; r.header == headerSize && r.left == 0 {
		r.header = 0
	}
	return b[:n+body]
}
