package census

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
)

const (
	// quietTree is the time that a poll has to go by the tree and its spares. Calls also wait for a pause of half that in the reports.
	quietTree = 500 * time.Millisecond
	// A poll is followed by at most maxCalls calls, and callsAtOnce are under way at most.
	maxCalls, callsAtOnce = 1024, 256
)

var callNames = map[feed.CallResult]string{
	feed.CallUnanswered: control.CallUnanswered, feed.CallRefused: control.CallRefused, feed.CallAnswered: control.CallAnswered,
}

// A call is the latest attempt to poll a machine directly.
type call struct {
	// begun is the stamp of the latest poll that has called the machine, and ended is that of the poll which gave the result.
	begun, ended time.Time
	result       feed.CallResult
}

// A Caller follows each poll with direct calls to the machines that gave no report. It belongs to one run of a
// server's role, and is used on that role's loop. A newer poll takes over from an older one.
type Caller struct {
	Census *Census
	Env    node.Env
	// Machines gives those of the server's head, in the order of their slots.
	Machines func() iter.Seq[*trust.Credential]
	// Call is feed.Feed.PollDirectly.
	Call func(nonce [16]byte, k *trust.Credential, done func(feed.CallResult)) bool

	poll Poll
	// owed is set from a poll until its calls are queued, and lastReport is when the tree last brought anything.
	owed       bool
	lastReport time.Duration
	queue      []*trust.Credential
	underWay   int
}

// Polled notes a poll that has gone down the tree.
func (c *Caller) Polled(poll Poll) {
	c.poll = poll
	if !c.owed {
		c.owed = true
		c.Env.After(quietTree, c.awaitQuiet)
	}
}

// Reported notes that reports have come.
func (c *Caller) Reported() { c.lastReport = c.Env.Uptime() }

func (c *Caller) awaitQuiet() {
	if c.Env.Uptime()-c.lastReport < quietTree/2 || c.Census.verifying() {
		c.Env.After(quietTree/2, c.awaitQuiet)
		return
	}
	c.owed, c.queue = false, c.Census.missing(c.poll, c.Machines())
	c.callMore()
}

func (c *Caller) callMore() {
	for len(c.queue) > 0 && c.underWay < callsAtOnce {
		poll, k := c.poll, c.queue[0]
		c.queue = c.queue[1:]
		begun := c.Call(poll.Nonce, k, func(result feed.CallResult) {
			c.Census.noteCall(k, func(latest *call) { latest.ended, latest.result = poll.Asked, result })
			c.underWay--
			c.callMore()
		})
		if begun {
			c.Census.noteCall(k, func(latest *call) { latest.begun = poll.Asked })
			c.underWay++
		}
	}
	if c.underWay == 0 && !c.owed {
		c.Census.settle(c.poll)
	}
}

// settle follows the end of the latest poll's calls.
func (c *Census) settle(poll Poll) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settled = poll.Asked
}

func (c *Census) verifying() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.waiting > 0
}

func (c *Census) noteCall(k *trust.Credential, change func(*call)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	latest := c.latest[k.Identity]
	change(&latest.call)
	c.latest[k.Identity] = latest
}

// missing returns the machines to call after a poll. Those that were called longest ago come first, so that
// repeated polls reach all. Among equals a depot's first machines do, since they pass the poll on to the rest.
func (c *Census) missing(poll Poll, machines iter.Seq[*trust.Credential]) (chosen []*trust.Credential) {
	type candidate struct {
		*trust.Credential
		called time.Time
		turn   int
	}
	sooner := func(a, b candidate) int { return cmp.Or(a.called.Compare(b.called), cmp.Compare(a.turn, b.turn)) }
	// This runs on the server's loop, so it sorts no more than could still be chosen.
	var candidates []candidate
	var last *candidate
	keepFirst := func() {
		if slices.SortStableFunc(candidates, sooner); len(candidates) >= maxCalls {
			candidates, last = candidates[:maxCalls], new(candidates[maxCalls-1])
		}
	}
	turns := map[string]int{}
	c.mu.Lock()
	for k := range machines {
		if latest := c.latest[k.Identity]; latest.asked.Before(poll.Asked) && k.Admitted <= poll.Height {
			if next := (candidate{k, latest.call.begun, turns[k.Depot]}); last == nil || sooner(next, *last) < 0 {
				candidates = append(candidates, next)
			}
			turns[k.Depot]++
		}
		if len(candidates) == 2*maxCalls {
			keepFirst()
		}
	}
	c.mu.Unlock()
	keepFirst()
	for _, next := range candidates {
		chosen = append(chosen, next.Credential)
	}
	return chosen
}
