package node

import (
	"hash/maphash"
	"maps"
	"time"

	"meshlock/internal/protocol/wire"
)

const (
	// busyBytes is a backlog that no burst of small frames makes.
	busyBytes = 8 << 10
	// smallFrame is the most that is repeated as often as its sender likes.
	smallFrame = 512
	// Backlog misses the last window of a frame, and its answer has yet to come. So a copy that has left is given a
	// rest: as long as it took, and longer with each copy. The longest is well within the life of a request at a replica.
	firstRest, lastRest = 500 * time.Millisecond, 8 * time.Second
	forgetCopies        = 4 * lastRest
)

// Busy reports whether frames are waiting for a link's line.
func Busy(link Link) bool { return link.Backlog() > busyBytes }

// A Repeater sends frames that are sent again and again until they have their effect. It drops a large one
// while its last copy is still on the line, where a second would only hold up the first's answer.
type Repeater struct {
	env    Env
	seed   maphash.Seed
	copies map[content]*lastCopy
	swept  time.Duration
}

type content struct {
	link Link
	hash uint64
}

type lastCopy struct {
	frame uint64
	// since is when it was sent or, if it was seen queued, when it was first seen gone. wanted is the last attempt.
	since, rest, wanted time.Duration
	queued              bool
}

// NewRepeater returns one that knows of no copy.
func NewRepeater(env Env) *Repeater {
	return &Repeater{env: env, seed: maphash.MakeSeed(), copies: map[content]*lastCopy{}}
}

// Send queues a frame, unless a copy is on the line.
func (r *Repeater) Send(link Link, frame wire.Frame) { r.SendWrapped(link, frame, frame) }

// SendWrapped is Send for a body that may go in several frames, as mail does from or to several signers. They take turns.
func (r *Repeater) SendWrapped(link Link, frame wire.Frame, body []byte) {
	if len(body) <= smallFrame || r.due(link, frame, body) {
		link.Send(frame)
	}
}

// Answered says that a frame has arrived, so the next copy need not wait.
func (r *Repeater) Answered(link Link, frame wire.Frame) {
	if len(frame) > smallFrame {
		delete(r.copies, content{link, maphash.Bytes(r.seed, frame)})
	}
}

func (r *Repeater) due(link Link, frame wire.Frame, body []byte) bool {
	now, key, hash := r.env.Uptime(), content{link, maphash.Bytes(r.seed, body)}, maphash.Bytes(r.seed, frame)
	if now-r.swept > lastRest {
		r.swept = now
		maps.DeleteFunc(r.copies, func(_ content, c *lastCopy) bool { return now-c.wanted > forgetCopies })
	}
	c := r.copies[key]
	switch {
	case c != nil && Busy(link):
		c.wanted, c.queued = now, true
		return false
	case c == nil || c.frame != hash:
		r.copies[key] = &lastCopy{frame: hash, since: now, rest: firstRest, wanted: now}
		return true
	case c.queued:
		c.since, c.rest, c.queued = now, min(max(c.rest, now-c.since), lastRest), false
	case now-c.since >= c.rest:
		c.since, c.rest, c.wanted = now, min(2*c.rest, lastRest), now
		return true
	}
	c.wanted = now
	return false
}
