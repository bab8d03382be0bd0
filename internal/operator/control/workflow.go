package control

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"
	"time"
)

const (
	// heartbeat is how often a running workflow shows that its process is alive.
	heartbeat = 100 * time.Millisecond
	// leastPatience is the shortest silence that a caller takes for a hung process.
	leastPatience = 10 * heartbeat
)

// A Workflow is a call of several steps, each of which the daemon bounds in time. Its reply is
// lines of JSON: any number that tell of progress, and then the result or the failure.
type Workflow[Q, R any] struct{ Path string }

// Progress is what a workflow says while it runs: a note for a person, or how far a task has come. The zero value ends a task.
type Progress struct {
	Note  string `json:"note,omitempty"`
	Task  string `json:"task,omitempty"`
	Done  int    `json:"done,omitempty"`
	Total int    `json:"total,omitempty"`
}

// A workflowLine with no field set is a heartbeat.
type workflowLine[R any] struct {
	Progress *Progress `json:"progress,omitempty"`
	Result   *R        `json:"result,omitempty"`
	Error    *Error    `json:"error,omitempty"`
}

// HandleWorkflow serves a workflow to operators. It starts none whose caller has hung up, so a daemon that was
// paused does not act on a name which has since passed to another machine.
func HandleWorkflow[Q, R any](s *Server, workflow Workflow[Q, R], run func(context.Context, Q, func(Progress)) (R, error)) {
	s.mux.HandleFunc("POST "+workflow.Path, func(w http.ResponseWriter, r *http.Request) {
		request, err := readRequest[Q](s, w, r, false)
		if err != nil {
			fail(w, err)
			return
		}
		if r.Context().Value(callerKey{}).(*callerConn).hasHungUp() {
			return
		}
		lines := make(chan workflowLine[R])
		go func() {
			defer close(lines)
			result, err := run(r.Context(), request, func(p Progress) { lines <- workflowLine[R]{Progress: &p} })
			if err != nil {
				lines <- workflowLine[R]{Error: AsError(err)}
			} else {
				lines <- workflowLine[R]{Result: &result}
			}
		}()
		writeLines(w, lines)
	})
}

// writeLines takes every line, even if the caller has gone.
func writeLines[R any](w http.ResponseWriter, lines <-chan workflowLine[R]) {
	for open := true; open; {
		var line workflowLine[R]
		select {
		case line, open = <-lines:
		case <-time.After(heartbeat):
		}
		if open && json.NewEncoder(w).Encode(line) == nil {
			_ = http.NewResponseController(w).Flush() // it fails only if the caller has gone
		}
	}
}

// Run makes the call, and passes on its progress. It gives up once the daemon has been silent for patience. It fails as Route.Call does.
func (workflow Workflow[Q, R]) Run(ctx context.Context, c *Client, request Q, patience time.Duration, tell func(Progress)) (none R, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience = max(patience, leastPatience)
	silence := time.AfterFunc(patience, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	var connected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }})
	body, err := c.post(ctx, workflow.Path, request)
	if err != nil && !connected.Load() {
		return none, AsError(err).WithEffect(EffectNone)
	} else if err != nil {
		return none, err
	}
	defer body.Close()
	for decoder := json.NewDecoder(body); ; silence.Reset(patience) {
		var line workflowLine[R]
		err := decoder.Decode(&line)
		switch {
		case err != nil:
			return none, c.explain(ctx, cmp.Or(context.Cause(ctx), err))
		case line.Error != nil:
			return none, line.Error
		case line.Result != nil:
			return *line.Result, nil
		case line.Progress != nil:
			tell(*line.Progress)
		}
	}
}
