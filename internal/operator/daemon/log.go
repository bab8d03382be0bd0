package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// spooledLines wait for an output that is slow or hung. More are dropped, and counted.
	spooledLines = 4096
	// drainLimit is how long a process that ends waits for them.
	drainLimit = time.Second
)

// NewLog returns a role's log, which never blocks whoever writes to it: the output may be a file on a
// hung disk or a pipe that nobody reads, and the event loop must go on enforcing. Drain writes what still waits.
func NewLog(out io.Writer, level slog.Level) (log *slog.Logger, drain func()) {
	options := &slog.HandlerOptions{Level: level}
	s := &spool{lines: make(chan spooled, spooledLines)}
	go s.copyTo(out, slog.New(slog.NewJSONHandler(out, options)))
	return slog.New(slog.NewJSONHandler(s, options)), s.drain
}

type spool struct {
	lines   chan spooled
	dropped atomic.Int64
}

// spooled is a line, or else a wish to be told once all before it are written.
type spooled struct {
	line    []byte
	written chan struct{}
}

func (s *spool) Write(line []byte) (int, error) {
	select {
	case s.lines <- spooled{line: bytes.Clone(line)}:
	default:
		s.dropped.Add(1)
	}
	return len(line), nil
}

func (s *spool) copyTo(out io.Writer, direct *slog.Logger) {
	for next := range s.lines {
		if next.written == nil {
			_, _ = out.Write(next.line) // there is nowhere else to say that it failed
		}
		if len(s.lines) == 0 && s.dropped.Load() > 0 {
			direct.Warn("the log's output was too slow, and lines were dropped", "lines", s.dropped.Swap(0))
		}
		if next.written != nil {
			close(next.written)
		}
	}
}

func (s *spool) drain() {
	written, limit := make(chan struct{}), time.After(drainLimit)
	select {
	case s.lines <- spooled{written: written}:
	case <-limit:
		return
	}
	select {
	case <-written:
	case <-limit:
	}
}
