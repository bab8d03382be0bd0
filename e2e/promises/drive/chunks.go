package drive

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"slices"
)

// The kinds of chunk, and the unit in which ordinary bytes are reported read: see internal/edge/host/outbox.go.
const (
	chunkOrdinary = 0
	chunkTaken    = 2
	piece         = 16 << 10
)

// A chunked stream is a link without its chunks. It keeps to no window.
type chunked struct {
	*tls.Conn
	in         *bufio.Reader
	kind, left uint64
	unreported int
}

// Write copies a piece at a time, since a flood has megabytes waiting on each of a thousand links.
func (c *chunked) Write(p []byte) (n int, err error) {
	for part := range slices.Chunk(p, piece) {
		if _, err := c.Conn.Write(append(binary.AppendUvarint(nil, uint64(len(part))<<2|chunkOrdinary), part...)); err != nil {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}

func (c *chunked) Read(p []byte) (int, error) {
	for c.left == 0 || c.kind == chunkTaken {
		head, err := binary.ReadUvarint(c.in)
		if err != nil {
			return 0, err
		}
		c.kind, c.left = head&3, head>>2
	}
	n, err := c.in.Read(p[:min(uint64(len(p)), c.left)])
	if c.left -= uint64(n); c.kind == chunkOrdinary {
		c.unreported += n
	}
	for ; err == nil && c.unreported >= piece; c.unreported -= piece {
		_, err = c.Conn.Write([]byte{1<<2 | chunkTaken})
	}
	return n, err
}
