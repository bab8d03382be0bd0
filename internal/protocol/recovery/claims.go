package recovery

import (
	"maps"
	"time"

	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Blocks may take minutes to come, and a server must not vote over them meanwhile. So whoever
// claims more than has been proved is asked for a checkpoint, ahead of any request for blocks.

// A question asks the other end of a link to prove a head above after.
type question struct {
	after, claim uint64
	at           time.Duration
	// failed is set once the answer has proved nothing. The link is not asked again until the question expires.
	failed bool
}

// proved is the highest height that is known to be sealed.
func (b *Bridge) proved() uint64 {
	if shown := b.cfg.Feed.Shown(); shown != nil {
		return max(shown.Height(), b.Furthest().Height())
	}
	return b.Furthest().Height()
}

func (b *Bridge) onClaim(link node.Link, height uint64) {
	if q := b.questions[link]; q != nil {
		q.claim = max(q.claim, height)
	} else if after := b.proved(); height > after {
		b.questions[link] = &question{after: after, claim: height, at: b.env.Uptime()}
		node.Send(link, &wire.AskFront{After: after})
	}
}

// onFront takes a proof whether or not it was asked for. One of many epochs comes in parts.
func (b *Bridge) onFront(link node.Link, m *wire.Front) {
	b.cfg.Feed.Handle(link, &wire.Checkpoints{Checkpoints: m.Checkpoints})
	if q := b.questions[link]; q != nil && b.proved() > q.after {
		delete(b.questions, link)
		b.onClaim(link, q.claim)
	} else if q != nil {
		q.failed = true
	}
}

// AwaitsProof reports whether someone has claimed a higher head, and may be about to prove it.
func (b *Bridge) AwaitsProof() bool {
	for link, q := range b.questions {
		if !q.failed && q.claim > b.proved() && (b.env.Uptime()-q.at < confirm.Patience || link.Arriving()) {
			return true
		}
	}
	return false
}

func (b *Bridge) expireQuestions() {
	maps.DeleteFunc(b.questions, func(_ node.Link, q *question) bool { return b.env.Uptime()-q.at >= confirm.Limit })
}
