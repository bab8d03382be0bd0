// Package wire holds the messages that nodes exchange, one file to a protocol.
//
// A frame is one byte for the kind, the body's length as a varint, and the
// body. Each kind has a size limit, checked before the body is read.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"meshlock/internal/core/codec"
)

// Kind numbers a type of message. Each protocol has a range of its own.
type Kind uint8

// A Message is a pointer to one of this package's message types.
type Message interface {
	codec.Value
	Kind() Kind
}

// A Frame is an encoded message. It is never changed, so one frame can be
// sent on many links.
type Frame []byte

// MaxBody is the limit of the largest kind.
const MaxBody = 8 << 20

var (
	// ErrTooLarge reports a frame over its kind's limit.
	ErrTooLarge = errors.New("message too large")
	// ErrUnknownKind reports a frame from a newer program. Read has skipped
	// it, so the link remains usable.
	ErrUnknownKind = errors.New("unknown kind of message")
)

type definition struct {
	limit int
	empty func() Message
}

var definitions [256]definition

// define makes a message type readable, up to limit bytes.
func define[T any, P interface {
	*T
	Message
}](limit int) {
	kind := P(new(T)).Kind()
	if definitions[kind].empty != nil || limit > MaxBody {
		panic(fmt.Sprintf("wire: bad definition of kind %d", kind))
	}
	definitions[kind] = definition{limit, func() Message { return P(new(T)) }}
}

// Encode returns the frame of m.
func Encode(m Message) Frame {
	const room = 1 + binary.MaxVarintLen32
	capacity := 128
	if large, is := m.(interface{ size() int }); is {
		capacity += large.size()
	}
	buf := codec.Append(make([]byte, room, capacity), m)
	prefix := binary.AppendUvarint([]byte{byte(m.Kind())}, uint64(len(buf)-room))
	buf = buf[room-len(prefix):]
	copy(buf, prefix)
	return buf
}

// Reader is what Read needs, such as a bufio.Reader or a bytes.Reader.
type Reader interface {
	io.Reader
	io.ByteReader
}

// A Reserver is a Reader that is asked before memory is set aside for more of a body.
type Reserver interface {
	Reserve(bytes int) error
}

// Read reads one frame.
func Read(r Reader) (Message, error) {
	kind, err := r.ReadByte()
	if err != nil {
		return nil, err
	}
	size, err := binary.ReadUvarint(r)
	if err != nil {
		return nil, fmt.Errorf("length of a message of kind %d: %w", kind, err)
	}
	defined := definitions[kind]
	if defined.empty == nil {
		defined.limit = MaxBody
	}
	if size > uint64(defined.limit) {
		return nil, fmt.Errorf("%w: kind %d has %d bytes, and the limit is %d", ErrTooLarge, kind, size, defined.limit)
	}
	if defined.empty == nil {
		if _, err := io.CopyN(io.Discard, r, int64(size)); err != nil {
			return nil, err
		}
		return nil, fmt.Errorf("%w: %d", ErrUnknownKind, kind)
	}
	body, err := readBody(r, int(size))
	if err != nil {
		return nil, fmt.Errorf("body of a message of kind %d: %w", kind, err)
	}
	m := defined.empty()
	if err := codec.Decode(body, m); err != nil {
		return nil, fmt.Errorf("message of kind %d: %w", kind, err)
	}
	return m, nil
}

// readBody grows its buffer as bytes arrive, so a claimed size costs little.
func readBody(r io.Reader, size int) ([]byte, error) {
	var body []byte
	for len(body) < size {
		have := len(body)
		more := min(size-have, max(3*have, 512<<10))
		if reserver, ok := r.(Reserver); ok {
			if err := reserver.Reserve(more); err != nil {
				return nil, err
			}
		}
		body = slices.Grow(body, more)[:have+more]
		if _, err := io.ReadFull(r, body[have:]); err != nil {
			return nil, err
		}
	}
	return body, nil
}
