package sim

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// ErrTampered closes a nested link that is given a piece which its other end did not send next.
var ErrTampered = errors.New("bad record")

// A nested link stands for TLS inside another link. Its pieces hold only the number of a record that the
// world keeps, so whoever carries them can drop, repeat or misdirect them, and cannot read or forge one.
// The first three records are the handshake: the dialler's, the answerer's, and the dialler's again.
type nested struct {
	process *process
	nesting node.Nesting
	handler node.Handler
	want    trust.PublicKey
	dialled bool

	other          *nested // once its first record has come
	sent, taken    int
	queued         []wire.Frame // until it is open
	open, closed   bool
	began, stirred time.Duration
	roundTrip      time.Duration
}

type sealedRecord struct {
	// to is nil in a dialler's first record, which anyone can answer.
	from, to *nested
	number   int
	frame    wire.Frame
}

func (p *process) Nest(nesting node.Nesting, peer trust.PublicKey, h node.Handler) (node.Link, node.Inlet) {
	n := &nested{process: p, nesting: nesting, handler: h, want: peer, dialled: h != nil, began: p.world.now, stirred: p.world.now}
	n.expire()
	if !n.dialled {
		return nil, n
	}
	n.seal(nil)
	return n, n
}

func (n *nested) expire() {
	switch {
	case n.open || n.closed:
	case n.Silence() >= dialTimeout:
		n.fail(ErrTimeout)
	default:
		n.process.After(dialTimeout-n.Silence(), n.expire)
	}
}

func (n *nested) seal(frame wire.Frame) {
	w := n.process.world
	w.sealed = append(w.sealed, sealedRecord{n, n.other, n.sent, frame})
	n.sent++
	data := binary.BigEndian.AppendUint64(nil, uint64(len(w.sealed)-1))
	n.emit(&wire.Spliced{Data: append(data, make([]byte, min(len(frame), wire.MaxSpliced-len(data)))...)})
}

func (n *nested) emit(piece *wire.Spliced) { n.process.Post(func() { n.nesting.Send(piece) }) }

func (n *nested) Take(piece *wire.Spliced) {
	n.process.Post(func() {
		if len(piece.Data) > 0 && !n.closed {
			n.unseal(piece.Data)
		}
		if piece.End {
			n.fail(io.EOF)
		}
	})
}

func (n *nested) Cut(cause error) { n.process.Post(func() { n.fail(cause) }) }

func (n *nested) unseal(data []byte) {
	w := n.process.world
	if len(data) < 8 || binary.BigEndian.Uint64(data) >= uint64(len(w.sealed)) {
		n.fail(ErrTampered)
		return
	}
	r := w.sealed[binary.BigEndian.Uint64(data)]
	if r.number != n.taken || r.from.dialled == n.dialled || r.to != nil && r.to != n || n.other != nil && r.from != n.other {
		n.fail(ErrTampered)
		return
	}
	n.other, n.stirred = r.from, w.now
	n.taken++
	switch {
	case n.open:
		n.receive(r.frame)
	case !n.dialled && r.number == 0:
		n.seal(nil)
	case n.want != trust.PublicKey{} && n.want != n.Peer():
		n.fail(ErrWrongKey)
	default:
		n.becomeOpen()
	}
}

func (n *nested) becomeOpen() {
	n.open, n.roundTrip = true, n.process.world.now-n.began
	if n.dialled {
		n.seal(nil)
	} else {
		n.handler = n.process.accept
	}
	for _, frame := range n.queued {
		n.seal(frame)
	}
	n.queued = nil
	n.handler.Opened(n)
}

func (n *nested) receive(frame wire.Frame) {
	for r := bytes.NewReader(frame); r.Len() > 0 && !n.closed && n.process.alive(); {
		if message, err := wire.Read(r); err == nil {
			n.handler.Received(n, message)
		} else if !errors.Is(err, wire.ErrUnknownKind) {
			n.fail(err)
		}
	}
}

func (n *nested) fail(cause error) {
	if n.closed {
		return
	}
	n.Close()
	if n.handler != nil {
		n.handler.Closed(n, cause)
	}
}

func (n *nested) Close() {
	if !n.closed {
		n.closed = true
		n.emit(&wire.Spliced{End: true})
	}
}

func (n *nested) Send(frame wire.Frame) {
	if !n.open {
		n.queued = append(n.queued, frame)
	} else if !n.closed {
		n.seal(frame)
	}
}

func (n *nested) Peer() trust.PublicKey {
	if n.other == nil {
		return trust.PublicKey{}
	}
	return n.other.process.node.Key
}

func (n *nested) SendFirst(frame wire.Frame) { n.Send(frame) }
func (n *nested) Silence() time.Duration     { return n.process.world.now - n.stirred }
func (n *nested) RoundTrip() time.Duration   { return n.roundTrip }
func (n *nested) Arriving() bool             { return false }
func (n *nested) Backlog() int               { return 0 }
func (n *nested) Handle(h node.Handler)      { n.handler = h }
func (n *nested) Local() netip.AddrPort      { return n.nesting.Local }
func (n *nested) Remote() netip.AddrPort     { return n.nesting.Remote }
