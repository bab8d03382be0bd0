package api

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"meshlock/internal/operator/control"
)

// keepAlive is the longest that a stream is silent. It then sends an empty line.
const keepAlive = 10 * time.Second

// An eventStream writes events as lines of JSON.
type eventStream struct {
	w     http.ResponseWriter
	lines *bufio.Writer
	// written is when it last wrote. It is zero until the response has begun.
	written time.Time
}

func (s *eventStream) write(events []control.Event) error {
	if len(events) == 0 && time.Since(s.written) < keepAlive {
		return nil
	}
	allowWrite(s.w)
	if s.written.IsZero() {
		s.w.Header().Set("Content-Type", "application/x-ndjson")
		s.w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back until its buffer is full
	} else if len(events) == 0 {
		_ = s.lines.WriteByte('\n') // Flush reports a failure
	}
	s.written = time.Now()
	encoder := json.NewEncoder(s.lines)
	for i := range events {
		if err := encoder.Encode(&events[i]); err != nil {
			return err
		}
	}
	return s.flush()
}

func (s *eventStream) flush() error {
	if err := s.lines.Flush(); err != nil {
		return err
	}
	return http.NewResponseController(s.w).Flush()
}

// abort ends a stream whose status has been sent. It says why, and breaks the response off so that no client takes it for whole.
func (s *eventStream) abort(cause error) {
	allowWrite(s.w)
	if json.NewEncoder(s.lines).Encode(failureBody{control.AsError(cause)}) == nil {
		_ = s.flush() // the caller may have gone
	}
	panic(http.ErrAbortHandler)
}

func (c *call) streamEvents() error {
	follow, err := c.flag("follow")
	q := control.EventQuery{Wait: follow, Depots: c.query["depot"], Machine: c.query.Get("machine")}
	if err := cmp.Or(err, c.text("after", &q.After)); err != nil {
		return err
	}
	if c.query.Has("kind") {
		q.Kinds = strings.Split(c.query.Get("kind"), ",")
	}
	if err := c.requireCurrent(); err != nil {
		return err
	}
	stream := &eventStream{w: c.w, lines: bufio.NewWriterSize(c.w, 64<<10)}
	err = c.service.Events(c.r.Context(), q, func(events []control.Event) error {
		if _, err := c.server.checkPermit(c.r.Context(), c.permit.Key); err != nil { // a stream must not outlast its permit
			return err
		}
		return stream.write(events)
	})
	if err != nil && !stream.written.IsZero() {
		stream.abort(err)
	}
	return err
}
