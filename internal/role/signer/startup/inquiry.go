package startup

import (
	"errors"
	"syscall"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// redialAfter is the pause before a machine whose link has ended is dialled again.
	redialAfter = 500 * time.Millisecond
	// judgeAfter is when a dial that nothing has taken begins to count as cheap for its depot's line. Any sooner, a full line would pass for machines that are off.
	judgeAfter = confirm.Patience
)

// An inquiry is a visit to a machine, to learn the newest head that it can prove. Its mark
// tells only of its whole head, so the signer also asks for any checkpoint above its own.
type inquiry struct {
	*Check
	slot    uint32
	entry   roster.Entry
	link    node.Link
	dialled time.Duration
	// proved is set once the link's key is known to be that of the slot.
	opened, proved, ended bool
	// reached is set once the canvass has been told that the dial found an agent.
	reached bool
	// mark and front are the heights of its whole head and of its newest checkpoint.
	mark, front *uint64
}

// inquire asks the machine in a slot of the canvassed head, unless that is being done.
func (c *Check) inquire(slot uint32) {
	if c.inquiries[slot] != nil {
		return
	}
	c.canvass.Dialled(slot, c.env.Uptime())
	q := &inquiry{Check: c, slot: slot, entry: c.canvass.Head().Roster.Entry(slot), dialled: c.env.Uptime()}
	var identity trust.PublicKey
	if k := c.cfg.Ledger.Known(slot); k != nil && c.canvass.Head().Holds(k.Target()) {
		identity, q.proved = k.Identity, true
	}
	c.inquiries[slot], q.link = q, c.env.Dial(q.entry.Address.String(), identity, q)
	c.cfg.Feed.Attach(q.link, feed.Visit)
	if node.Send(q.link, &wire.AskFront{After: c.canvass.Head().Height()}); !q.proved {
		node.Send(q.link, &wire.AskCredential{})
	}
	c.env.After(judgeAfter, q.judge)
	c.env.After(confirm.Limit, q.review)
}

// judge tells the canvass what the dial has cost its depot.
func (q *inquiry) judge() {
	q.canvass.Tried(q.entry.Depot)
	if q.underWay() {
		q.noteReached()
	}
}

func (q *inquiry) noteReached() {
	if !q.reached {
		q.reached = true
		q.canvass.Reached(q.entry.Depot)
	}
}

func (q *inquiry) answered() bool { return q.proved && q.mark != nil && q.front != nil }

// underWay reports whether something has taken the connection, and has neither answered nor fallen silent.
func (q *inquiry) underWay() bool {
	silence := q.link.Silence()
	return !q.ended && !q.answered() && silence < confirm.Patience && (q.opened || silence+time.Millisecond < q.env.Uptime()-q.dialled)
}

// review keeps a machine for as long as it may be giving blocks or a roster.
func (q *inquiry) review() {
	if !q.ended && q.answered() && *q.mark > q.cfg.Feed.Furthest().Height() && !q.cfg.Voting() {
		q.env.After(confirm.Patience, q.review)
	} else {
		q.end()
	}
}

func (q *inquiry) end() {
	if !q.ended {
		q.ended = true
		q.link.Close()
		q.cfg.Feed.Detach(q.link)
		q.env.After(redialAfter, func() { delete(q.inquiries, q.slot) })
	}
}

func (q *inquiry) Opened(node.Link) {
	q.opened = true
	q.noteReached()
}

func (q *inquiry) Closed(_ node.Link, cause error) {
	q.end()
	switch {
	case errors.Is(cause, syscall.ECONNREFUSED):
		q.canvass.Refused(q.slot)
	case errors.Is(cause, node.ErrBusy):
		q.canvass.Shed(q.slot)
		q.noteReached()
	}
}

func (q *inquiry) Received(link node.Link, message wire.Message) {
	wasAnswered := q.answered()
	switch m := message.(type) {
	case *wire.Found:
		k := m.Credential
		q.proved = q.proved || k != nil && k.Identity == link.Peer() && k.Fingerprint() == q.entry.Fingerprint
	case *wire.Have:
		q.mark = &m.Height
	case *wire.Front:
		if q.front = new(uint64); len(m.Checkpoints) > 0 {
			*q.front = m.Checkpoints[len(m.Checkpoints)-1].Header.Height
		}
	}
	if !q.cfg.Bridge.Handle(link, message) {
		q.cfg.Feed.Handle(link, message)
	}
	switch {
	case wasAnswered:
	case q.answered():
		q.canvass.Add(q.slot, q.entry.Depot, max(*q.mark, *q.front))
		q.env.After(confirm.Patience, q.review) // by when the feed has evened out their denials
	case q.proved && q.mark != nil && *q.mark > q.cfg.Feed.Furthest().Height():
		q.canvass.Add(q.slot, q.entry.Depot, *q.mark) // a mere claim is waited for only while it is under way
	}
}
