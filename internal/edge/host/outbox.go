package host

import (
	"encoding/binary"
	"errors"
	"time"

	"meshlock/internal/protocol/wire"
)

// A link's stream is a run of chunks, so that an urgent frame can pass a large one that
// is half sent. Each starts with a varint: its kind in the two low bits, and then a number.
const (
	chunkOrdinary = iota // so many bytes of the ordinary frames follow
	chunkUrgent          // a whole frame of that size follows
	chunkTaken           // so many more pieces of ordinary frames have been read
	chunkKindBits = 2
)

var errBadChunk = errors.New("malformed stream")

func chunkHead(kind, number int) []byte {
	return binary.AppendUvarint(nil, uint64(number<<chunkKindBits|kind))
}

// A parcel is what is left to send of a frame.
type parcel struct {
	rest wire.Frame
	debt debt
}

// An outbox decides what a link writes next. Bytes cannot be overtaken once they are in a socket,
// a proxy or a router, so it lets out only as many ordinary ones as the path delivers promptly.
type outbox struct {
	urgent, ordinary []parcel
	// taken counts the pieces that have been read here, and not yet reported.
	taken int
	// flight has the uptime at which each unread piece left, and begun is the bytes that left after those.
	flight []time.Duration
	begun  int
	// extra is what the window has grown by, in bytes. quickest is the least time that a piece has taken.
	extra    int
	quickest time.Duration
}

// room is how many ordinary bytes may leave now.
func (o *outbox) room() int { return leastWindow + o.extra - len(o.flight)*piece - o.begun }

func (o *outbox) ready() bool {
	return len(o.urgent) > 0 || o.taken > 0 || len(o.ordinary) > 0 && o.room() > 0
}

// next takes what may be written, or everything. It returns how many of those bytes are frames', and their debt.
func (o *outbox) next(now time.Duration, everything bool) (parts [][]byte, size int, settled debt) {
	parts = make([][]byte, 0, 4)
	if o.taken > 0 {
		parts, o.taken = append(parts, chunkHead(chunkTaken, o.taken)), 0
	}
	for _, p := range o.urgent {
		parts = append(parts, chunkHead(chunkUrgent, len(p.rest)), p.rest)
		size, settled = size+len(p.rest), settled.plus(p.debt)
	}
	o.urgent = nil

	head, ordinary := len(parts), 0
	parts = append(parts, nil)
	for room := o.room(); len(o.ordinary) > 0 && (everything || ordinary < room); {
		p := &o.ordinary[0]
		n := len(p.rest)
		if !everything {
			n = min(n, room-ordinary)
		}
		parts, ordinary = append(parts, p.rest[:n]), ordinary+n
		if p.rest = p.rest[n:]; len(p.rest) == 0 {
			settled, *p, o.ordinary = settled.plus(p.debt), parcel{}, o.ordinary[1:]
		}
	}
	if len(o.ordinary) == 0 {
		o.ordinary = nil
	}
	if ordinary > 0 {
		parts[head] = chunkHead(chunkOrdinary, ordinary)
		for o.begun += ordinary; o.begun >= piece; o.begun -= piece {
			o.flight = append(o.flight, now)
		}
	}
	return parts, size + ordinary, settled
}

// delivered takes the other end's word that it has read some pieces. A window that is in use doubles in
// each round trip, as TCP's does, and halves in each once its pieces stand in a queue somewhere.
func (o *outbox) delivered(pieces int, now time.Duration) error {
	if pieces == 0 || pieces > len(o.flight) {
		return errBadChunk
	}
	took := now - o.flight[pieces-1]
	if o.quickest == 0 || took < o.quickest {
		o.quickest = took
	}
	if took > o.quickest+longQueue {
		o.extra = max(0, o.extra-pieces*piece/2)
	} else if len(o.ordinary) > 0 {
		o.extra += pieces * piece
	}
	o.flight = o.flight[pieces:]
	return nil
}
