package datagram

import (
	"crypto/cipher"
	"crypto/sha256"
	"io"
	"math"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

// The layout of requests and replies. What is in braces is sealed.
//
//	request  type ticket try[23] index {stamp[6] count data}
//	reply    type nonce[24] {kind ...}, with the request's try as associated data
//	refused  type try[23], and crowded likewise
//
// A try's data, over its first count pieces, is: have[2], name[16] unless have is zero, a frame, zeros.
const (
	kindFirst = iota // flags ticket leaseKey[32] version[4] quota[4] name[16] size[2] sent[2], any signing, data
	kindLater        // name[16] index data
	kindStale        // floor[6]
	kindBusy         // milliseconds[2]

	flagUnproved = 1
	flagSigned   = 2 // time[8] signature[64] index depth path
	flagAlone    = 4
	flagNearCap  = 8

	requestHead = 1 + TicketSize + nonceSize
	requestCut  = MaxSize - requestHead - tagSize - 7
	haveSize    = 2 + len(name{})

	replyOverhead = 1 + nonceSize + tagSize
	firstHead     = 2 + TicketSize + 32 + 4 + 4 + len(name{}) + 4
	firstCut      = MaxSize - replyOverhead - firstHead - (8 + 64 + 2 + 32*wire.MaxDepth)
	laterHead     = 2 + len(name{})
	laterCut      = MaxSize - replyOverhead - laterHead
)

// TryID is random, and with a piece's index is its nonce.
type TryID [nonceSize - 1]byte

// name is the hash of an answer's bytes. Pieces of different tries fit together only if it is the same.
type name [16]byte

func nameOf(body []byte) name {
	sum := sha256.Sum256(body)
	return name(sum[:])
}

func countPieces(size int) int { return 1 + (max(size-firstCut, 0)+laterCut-1)/laterCut }

func answerPiece(body []byte, i int) []byte {
	return body[max(firstCut+(i-1)*laterCut, 0):min(firstCut+i*laterCut, len(body))]
}

// Responder is a server's end of the format. It is not safe for concurrent use, and
// the bytes that it returns are good only until its next call.
type Responder struct {
	random io.Reader
	keys   map[Day]cipher.AEAD
	today  Day

	in, text, out [MaxSize]byte
	pass          [passSize]byte
	ticket        [TicketSize]byte
	try           TryID
	body          [MaxAnswer + wire.MaxHeader]byte
}

// NewResponder returns a Responder, which needs SetKeys before it seals anything.
func NewResponder(random io.Reader) *Responder { return &Responder{random: random} }

// SetKeys gives the keys that open tickets. Today's, which must be among them, seals.
func (r *Responder) SetKeys(keys map[Day]Key, today Day) {
	r.keys, r.today = map[Day]cipher.AEAD{}, today
	for day, key := range keys {
		r.keys[day] = extended(key)
	}
}

// Seal returns the ticket that holds p.
func (r *Responder) Seal(p *Pass) []byte {
	head := r.ticket[:2+nonceSize]
	be.PutUint16(head, uint16(r.today))
	Fill(r.random, head[2:])
	return r.keys[r.today].Seal(head, head[2:], p.append(r.pass[:0]), nil)
}

// IsRequest reports whether b has the form that Admit, Open and Refuse need.
func IsRequest(b []byte) bool {
	return (TypeOf(b) == TypeRequest || TypeOf(b) == TypeUrgent) && len(b) > MaxSize-requestCut
}

// Admit opens a request's ticket, if that is this server's and has not expired.
func (r *Responder) Admit(request []byte, now time.Time) (Pass, bool) {
	ticket := request[1 : 1+TicketSize]
	key := r.keys[Day(be.Uint16(ticket))]
	if key == nil {
		return Pass{}, false
	}
	text, err := key.Open(r.pass[:0], ticket[2:2+nonceSize], ticket[2+nonceSize:], nil)
	if err != nil {
		return Pass{}, false
	}
	p := (&reader{rest: text}).pass()
	return p, p.Born.Current(now)
}

// Refuse returns the answer to a request whose ticket is of no use. It is not sealed, so it proves nothing.
func (r *Responder) Refuse(request []byte) []byte {
	return append(append(r.out[:0], byte(TypeRefused)), request[1+TicketSize:requestHead-1]...)
}

// RefuseInACrowd is Refuse, and also asks the device to put its dial off. An urgent request is only refused.
func (r *Responder) RefuseInACrowd(request []byte) []byte {
	answer := r.Refuse(request)
	if TypeOf(request) != TypeUrgent {
		answer[0] = byte(TypeCrowded)
	}
	return answer
}

// Piece is one datagram of a try. Those from Count up are padding.
type Piece struct {
	Try          TryID
	Stamp        uint64
	Index, Count int
	Data         []byte
}

// Open opens a request, given what its ticket holds.
func (r *Responder) Open(request []byte, p *Pass) (Piece, bool) {
	nonce := request[1+TicketSize : requestHead]
	text, err := p.Secret.forRequests().Open(r.in[:0], nonce, request[requestHead:], request[:1+TicketSize])
	if err != nil {
		return Piece{}, false
	}
	in := reader{rest: text}
	piece := Piece{Try: TryID(nonce), Stamp: in.stamp(), Index: int(nonce[nonceSize-1]), Count: int(in.byte())}
	piece.Data = in.rest
	return piece, piece.Count > 0 && piece.Count <= MaxRequestPieces && piece.Index < MaxRequestPieces
}

// Wanted is what a try asks of its reply.
type Wanted struct {
	have pieces // of the answer with this name, which need not be sent again
	name name
	full bool // it is a padded Ping, which tests the path for full datagrams
}

// ParseRequest reads the data of a try's pieces, put together. The message points into it.
func ParseRequest(data []byte) (m wire.Message, w Wanted, ok bool) {
	in := reader{rest: data}
	if w.have = pieces(in.uint16()); w.have != 0 {
		w.name = name(in.take(len(w.name)))
	}
	h, err := wire.ParseHeader(in.rest)
	if err != nil || h.Size+h.Body > len(in.rest) {
		return nil, w, false
	}
	m, err = wire.Decode(in.rest[:h.Size+h.Body])
	w.full = h.Type == wire.TypePing && len(data) == requestCut
	return m, w, err == nil && mayRequest(m)
}

// mayRequest leaves out Upload, since a repeat of one can cut a part short, and FetchRange, which is for bulk.
func mayRequest(m wire.Message) bool {
	switch m := m.(type) {
	case *wire.ReadBox, *wire.CheckIn, *wire.Ping:
		return true
	case *wire.Packet:
		return len(m.Data) <= MaxPacket
	}
	return false
}

// Reply is all of a reply but the answer. A server fixes it when the request arrives.
type Reply struct {
	Try      TryID
	Pass     Pass // the request's, after SentTo
	Wanted   Wanted
	LeaseKey Key
	Version  Version
	Quota    uint32
	Alone    bool // as in Welcome
	NearCap  bool // likewise
	Unproved bool
	Credit   int // the most bytes to send, if Unproved. The first datagram is sent regardless, if need be with no data
}

// Answer sends the pieces of m that are wanted, as far as the credit goes, and returns how many bytes that took.
func (r *Responder) Answer(reply *Reply, m wire.Message, send func([]byte)) (spent int) {
	body := wire.AppendUnsigned(r.body[:0], m)
	if len(body) > MaxAnswer {
		body = nil
	}
	name := nameOf(body)
	text := append(r.beginFirst(reply), name[:]...)
	text = be.AppendUint16(be.AppendUint16(text, uint16(len(body))), 0)
	if shown, ok := m.(*wire.CheckedIn); ok {
		text[1] |= flagSigned
		text = appendSigning(text, &shown.Receipt)
	}
	var sent pieces
	spent = replyOverhead + len(text)
	for i := range countPieces(len(body)) {
		cost := len(answerPiece(body, i)) + min(i, 1)*(replyOverhead+laterHead)
		had := reply.Wanted.name == name && reply.Wanted.have.has(i)
		if !had && (!reply.Unproved || spent+cost <= reply.Credit) {
			sent, spent = sent|1<<i, spent+cost
		}
	}
	if be.PutUint16(text[firstHead-2:], uint16(sent)); sent.has(0) {
		text = append(text, answerPiece(body, 0)...)
	}
	if reply.Wanted.full {
		padding := MaxSize - replyOverhead - len(text)
		text, spent = append(text, make([]byte, padding)...), spent+padding
	}
	key := reply.Pass.Secret.forReplies()
	send(r.sealReply(key, reply.Try, text))
	for i := 1; sent>>i != 0; i++ {
		if sent.has(i) {
			text = append(append(append(r.text[:0], kindLater), name[:]...), byte(i))
			send(r.sealReply(key, reply.Try, append(text, answerPiece(body, i)...)))
		}
	}
	return spent
}

func (r *Responder) beginFirst(reply *Reply) []byte {
	text, next := append(r.text[:0], kindFirst, 0), reply.Pass
	if reply.Unproved {
		text[1] = flagUnproved
	}
	if reply.NearCap {
		text[1] |= flagNearCap
	}
	if reply.Alone {
		text[1] |= flagAlone
	}
	next.Secret = next.Secret.successor()
	text = append(append(text, r.Seal(&next)...), reply.LeaseKey[:]...)
	return be.AppendUint32(reply.Version.append(text), reply.Quota)
}

// appendSigning appends what differs between two receipts for the same request and the same state of a box.
func appendSigning(b []byte, receipt *wire.Receipt) []byte {
	b = append(be.AppendUint64(b, receipt.Time), receipt.Sig[:]...)
	b = append(b, receipt.Index, byte(len(receipt.Path)))
	for i := range receipt.Path {
		b = append(b, receipt.Path[i][:]...)
	}
	return b
}

func (r *reader) signing() *wire.Receipt {
	receipt := &wire.Receipt{Time: r.uint64(), Sig: [64]byte(r.take(64)), Index: r.byte()}
	depth := r.byte()
	r.short = r.short || depth > wire.MaxDepth
	for range min(depth, wire.MaxDepth) {
		receipt.Path = append(receipt.Path, [32]byte(r.take(32)))
	}
	return receipt
}

// Stale returns the reply that says that a stamp must be above floor.
func (r *Responder) Stale(p *Pass, try TryID, floor uint64) []byte {
	return r.sealReply(p.Secret.forReplies(), try, appendStamp(append(r.text[:0], kindStale), floor))
}

// Busy returns the reply that asks for another try after a wait.
func (r *Responder) Busy(p *Pass, try TryID, wait time.Duration) []byte {
	ms := uint16(min(max(wait.Milliseconds(), 1), math.MaxUint16))
	return r.sealReply(p.Secret.forReplies(), try, be.AppendUint16(append(r.text[:0], kindBusy), ms))
}

func (r *Responder) sealReply(key cipher.AEAD, try TryID, text []byte) []byte {
	head := r.out[:1+nonceSize]
	head[0], r.try = byte(TypeReply), try
	Fill(r.random, head[1:])
	return key.Seal(head, head[1:], text, r.try[:])
}
