package host

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A byteReader reads single bytes without a buffer.
type byteReader struct {
	io.Reader
	one [1]byte
}

func (b *byteReader) ReadByte() (byte, error) {
	_, err := io.ReadFull(b.Reader, b.one[:])
	return b.one[0], err
}

// readOrdinary reads bytes of the ordinary frames, and deals with the chunks that come between them.
func (r *reader) readOrdinary(p []byte) (int, error) {
	for r.inChunk == 0 {
		if err := r.nextChunk(); err != nil {
			return 0, err
		}
	}
	n, err := r.stream.Read(p[:min(len(p), r.inChunk)])
	r.inChunk, r.unreported = r.inChunk-n, r.unreported+n
	if r.unreported >= piece {
		r.link.reportTaken(r.unreported / piece)
		r.unreported %= piece
	}
	return n, err
}

func (r *reader) nextChunk() error {
	head, err := binary.ReadUvarint(&r.stream)
	if err != nil {
		return err
	}
	kind, number := head&(1<<chunkKindBits-1), int(head>>chunkKindBits)
	switch {
	case number <= 0 || head>>chunkKindBits > math.MaxInt32:
		return errBadChunk
	case kind == chunkOrdinary:
		r.inChunk = number
		return nil
	case kind == chunkTaken:
		err = r.link.noteDelivered(number)
	case kind == chunkUrgent && number <= node.MaxUrgent:
		if err = r.readUrgent(number); err == nil {
			err = r.paceSmall(min(number, pacedFrame))
		}
	default:
		return errBadChunk
	}
	if r.consumed == 0 { // the link is idle again
		r.waits, r.began = 0, time.Time{}
	}
	return err
}

func (r *reader) readUrgent(size int) error {
	r.urgent = size
	defer func() { r.urgent = 0 }()
	frame := make([]byte, size)
	if _, err := io.ReadFull(r.stream.Reader, frame); err != nil {
		return err
	}
	message, err := wire.Read(bytes.NewReader(frame))
	if err == nil {
		r.take(message, size)
	} else if errors.Is(err, wire.ErrUnknownKind) {
		return nil
	}
	return err
}
