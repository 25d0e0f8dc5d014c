package sim

import (
	"fmt"
	"strings"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/lab/sim/env"
)

func (c *conn) String() string {
	if c.other != nil {
		return "lan:" + c.other.device.Name
	}
	return fmt.Sprintf("%s/%x", c.route.server.name, c.path.Channel[:1])
}

// subjects names the devices and the server that a finding is about.
func (w *world) subjects(f findings.Finding) (names []string) {
	for _, id := range f.Devices {
		names = append(names, w.model.Name(id))
	}
	for _, s := range w.servers {
		if s.entry.Addr == f.Server {
			names = append(names, s.name)
		}
	}
	return names
}

func (w *world) describe(f findings.Finding) string {
	return strings.TrimSpace(fmt.Sprint(f.Kind, " ", w.subjects(f), " ", f.Detail))
}

func (w *world) traceStep(d *device, out *core.Output) {
	if w.env.Trace == nil {
		return
	}
	for _, f := range out.Findings {
		w.env.Logf("%s finds %s", d.Name, w.describe(f))
	}
	for _, r := range out.Rejections {
		w.env.Logf("%s rejects: %v", d.Name, r.Err)
	}
}

func (w *world) traceMessage(c *conn, arrow string, m wire.Message) {
	if w.env.Trace == nil {
		return
	}
	text := fmt.Sprintf("%T", m)
	switch m := m.(type) {
	case *wire.Packet:
		text = w.peek(m.Data)
	case *wire.CheckIn:
		text = fmt.Sprintf("check-in keep=%d upload=%d notify=%v %s", len(m.Keep), len(m.Upload), m.Notify, w.peek(m.Slot.Head))
	case *wire.CheckedIn:
		text = fmt.Sprintf("checked-in held=%d", len(m.Held))
		for _, s := range m.Slots {
			text += " | " + w.peek(s.Head)
		}
		for _, f := range m.Backlog {
			text += " | backlog" + w.peekParts(f.Parts)
		}
	case *wire.ReadBox:
		text = "read"
	case *wire.Changed:
		text = fmt.Sprintf("changed %.2x", m.Slot)
	case *wire.Upload:
		text = fmt.Sprintf("upload %.2x %d+%d", m.Part, m.Offset, len(m.Data))
	case *wire.Uploaded:
		text = fmt.Sprintf("uploaded %.2x size=%d limit=%d", m.Part, m.Size, m.Limit)
	case *wire.FetchRange:
		text = fmt.Sprintf("fetch %.2x %d+%d", m.Part, m.Offset, m.Length)
	case *wire.Range:
		text = fmt.Sprintf("range %.2x %d+%d of %d", m.Part, m.Offset, len(m.Data), m.Size)
	}
	w.env.Logf("%s %s %s %s", c.device.Name, arrow, c, text)
}

func (w *world) peekParts(parts []wire.Part) (text string) {
	for _, p := range parts {
		text += " | " + w.peek(p.Data)
	}
	return text
}

// peek describes an envelope, using every device's keys.
func (w *world) peek(envelope []byte) string {
	if exchange.IsToken(envelope) {
		return [...]string{"call", "up to date", "holders"}[envelope[0]-byte(exchange.Call)]
	}
	var text string
	var readers []string
	for _, d := range w.devices {
		keys := w.model.Keys[d.ID]
		if keys == nil {
			continue
		}
		if o, err := crypt.NewPost(keys.Link, w.model.Secret()).Open(envelope); err == nil {
			text, readers = w.summary(env.Must(format.ParseLetter(o.Letter))), append(readers, d.Name)
		}
	}
	if readers == nil {
		return fmt.Sprintf("%d bytes", len(envelope))
	}
	return fmt.Sprintf("for %s: %s", strings.Join(readers, ","), text)
}

func (w *world) summary(l *format.Letter) string {
	text := [...]string{"tell", "ask", "pull", "pull-chunks", "pull-range", "answer", "dismissal"}[l.Purpose]
	if s, err := format.ParseStatement(w.model.Revisions[0].Hash, l.Statement); err == nil {
		text += fmt.Sprintf(" %s@%d acts=%d%s", w.model.Name(s.Device), s.Counter, s.Acts, w.frontier(s.Frontier()))
		if s.Restored {
			text += " restored"
		}
		if len(s.Bases) > 0 {
			text += fmt.Sprintf(" bases=%.3x", s.Bases)
		}
	}
	switch {
	case l.Short != nil:
		text += fmt.Sprintf(" %s@%d acts=%d short", w.model.Name(l.Short.Rest.Device), l.Short.Rest.Counter, l.Short.Rest.Acts)
	case l.Range != nil:
		text += fmt.Sprintf(" %.2x %d+%d", l.Range.ID, l.Range.Offset, l.Range.Length)
	case l.Piece != nil:
		text += fmt.Sprintf(" piece %.2x %d+%d busy=%v", l.Piece.ID, l.Piece.Offset, len(l.Piece.Data), l.Piece.Busy)
	}
	counts := []int{len(l.Acts), len(l.Revisions), len(l.Chunks), len(l.Want), len(l.Marks), len(l.Gossip), len(l.Receipts), len(l.Offer)}
	for i, name := range []string{"acts", "revisions", "chunks", "want", "marks", "gossip", "receipts", "parts"} {
		if counts[i] > 0 {
			text += fmt.Sprintf(" +%d %s", counts[i], name)
		}
	}
	return text
}

func (w *world) frontier(tips []format.Ref) (text string) {
	for _, t := range tips {
		text += fmt.Sprintf(" %s#%d", w.model.Name(t.Author), t.Seq)
	}
	return text
}
