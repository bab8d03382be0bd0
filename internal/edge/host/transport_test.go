package host

import (
	"bytes"
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

// A slowConn takes so many bytes before each deadline.
type slowConn struct {
	net.Conn
	takes, writes int
	got           []byte
}

func (c *slowConn) SetWriteDeadline(time.Time) error { return nil }

func (c *slowConn) Write(p []byte) (int, error) {
	n := min(len(p), c.takes)
	if c.got, c.writes = append(c.got, p[:n]...), c.writes+1; n < len(p) {
		return n, os.ErrDeadlineExceeded
	}
	return n, nil
}

func TestGatheredRecordsShareAWriteAndStallOnlyAsOneRecordWould(t *testing.T) {
	for takes, writes := range map[int]int{1 << 20: 1, recordSize: maxGathered, recordSize - 1: 1} {
		conn := &slowConn{takes: takes}
		under := &transport{Conn: conn, host: new(Host), reader: new(reader)}
		under.sealing.Store(true)
		var sent []byte
		for i := range byte(maxGathered) {
			record := bytes.Repeat([]byte{i}, recordSize)
			sent = append(sent, record...)
			_, _ = under.Write(record)
		}
		under.gather()
		err := under.flush()
		if stalls := takes < recordSize; conn.writes != writes || errors.Is(err, os.ErrDeadlineExceeded) != stalls || !stalls && !bytes.Equal(conn.got, sent) {
			t.Errorf("taking %d bytes at a time: %d writes of %d bytes in all, and %v", takes, conn.writes, len(conn.got), err)
		}
	}
}
