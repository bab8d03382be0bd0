package api

import (
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// Strangers' refusals are logged at this rate and burst, so that a flood cannot fill the disk. The rest are counted.
	strangerLines, strangerBurst = 20, 1000
	// maxForwarded bounds the text that a stranger can put in a line.
	maxForwarded = 100
)

// A refusalLog puts each refused call in the signer's log.
type refusalLog struct {
	log       *slog.Logger
	strangers *rate.Limiter

	mu       sync.Mutex
	unlogged int
}

func newRefusalLog(log *slog.Logger) *refusalLog {
	return &refusalLog{log: log, strangers: rate.NewLimiter(strangerLines, strangerBurst)}
}

// note logs the pattern of the call and the class of the failure. The path and the message could hold a secret that was sent by mistake.
// The label is empty for a stranger.
func (l *refusalLog) note(r *http.Request, status int, label string) {
	details := []any{"status", status, "call", r.Pattern}
	if label != "" {
		details = append(details, "permit", label)
	} else if !l.strangers.Allow() {
		l.count()
		return
	}
	l.log.Warn("refused a call to the API", slices.Concat(details, originOf(r))...)
}

// count has one line a second stand for the refusals over the rate.
func (l *refusalLog) count() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unlogged++; l.unlogged > 1 {
		return
	}
	time.AfterFunc(time.Second, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.log.Warn("refused more calls to the API that showed no permit", "count", l.unlogged)
		l.unlogged = 0
	})
}

// originOf gives a request's address, and any that a proxy claims to have forwarded it for. Nothing proves the latter.
func originOf(r *http.Request) []any {
	if forwarded := r.Header.Get("X-Forwarded-For"); forwarded != "" {
		return []any{"from", r.RemoteAddr, "forwarded_for", forwarded[max(0, len(forwarded)-maxForwarded):]}
	}
	return []any{"from", r.RemoteAddr}
}
