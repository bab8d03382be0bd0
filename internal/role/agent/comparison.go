package agent

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A contact in datagrams shows each end the other's head and denials, but carries neither. The two nearly always differ
// a little, because news is on its way to both. So an end that lacks something asks for a link only if nothing
// else will bring it: at once if it has no live source, and otherwise once its tree has had its time.

// maxComparisons bounds the links that one machine has open for that.
const maxComparisons = 64

// compare follows a contact in datagrams.
func (a *Agent) compare(s *meet.Session) {
	own, theirs := a.feed.SyncSummary(), s.Theirs.Summary
	level := theirs.Height == own.Height
	otherDenials := theirs.Denials != [8]byte{} && theirs.Denials != own.Denials
	otherBranch := level && theirs.Head != own.Head || theirs.Forked && !own.Forked
	cutOff := a.relay.Source() == nil || a.feed.Overdue()
	lacksHead := func() bool { return a.feed.SyncSummary().Height < theirs.Height }
	unchanged := func() bool { return a.feed.SyncSummary() == own }
	if otherBranch {
		a.linkToCompare(s)
	} else if cutOff && (otherDenials || theirs.Height > own.Height) {
		a.compareAfter(0, s, unchanged)
	}
	switch {
	case theirs.Height > own.Height:
		a.compareAfter(max(contactLinger, a.feed.AwaitWave(theirs.Height))+a.relay.Patience(), s, lacksHead)
	// The denials of an end that is behind, or that has fewer, are most likely ones that this machine has had.
	case otherBranch, level && otherDenials && int64(s.Theirs.Denials) >= int64(a.denials.Len()):
		a.compareAfter(contactLinger, s, unchanged)
	}
}

// compareAfter asks for a link after a wait, if the machine still lacks something then. A peer in another depot takes a permit.
// The wait doubles while that is refused, or while the machine is behind only for want of processor time.
func (a *Agent) compareAfter(wait time.Duration, s *meet.Session, lacks func() bool) {
	answer := func(granted bool) {
		if granted {
			a.linkToCompare(s)
		} else if wait > 0 && wait < fetch.Limit/2 {
			a.compareAfter(2*wait, s, lacks)
		}
	}
	a.env.After(wait, func() {
		switch {
		case !lacks():
		case a.starved():
			answer(false)
		case a.head.Entry(s.Theirs.Credential.Slot).Depot == a.head.Entry(a.ownSlot()).Depot:
			answer(true)
		default:
			a.feed.AskPermit(wire.ToDial, answer)
		}
	})
}

// linkToCompare opens a link to a session's peer, or asks the peer to.
func (a *Agent) linkToCompare(s *meet.Session) {
	theirs := &s.Theirs.Credential
	if !s.Caller {
		s.AskForLink()
		return
	}
	address := s.LinkAddress()
	if address == "" || a.comparing[theirs.Slot] || len(a.comparing) >= maxComparisons {
		return
	}
	if a.comparing == nil {
		a.comparing = map[uint32]bool{}
	}
	a.comparing[theirs.Slot] = true
	c := a.newComparison(theirs)
	c.dialled, c.link = true, a.env.Dial(address, trust.PublicKey{}, c)
}

// takeComparison takes over a link that a peer has opened for that.
func (a inbound) takeComparison(link node.Link, slot uint32) {
	p := a.peers.At(slot)
	if p == nil || p.Credential.Identity != link.Peer() {
		a.hangUp(link)
		return
	}
	c := a.newComparison(p.Credential)
	c.link = link
	link.Handle(c)
	a.feed.Greeted(link)
	a.feed.Admitted(link)
}

// A comparison is a link on which the feed evens out two peers, as it does after a contact on a link. It leaves their tunnel alone.
type comparison struct {
	agent           *Agent
	peer            *trust.Credential
	link            node.Link
	dialled, opened bool
	began           time.Duration
	timer           node.Timer
}

func (a *Agent) newComparison(peer *trust.Credential) *comparison {
	c := &comparison{agent: a, peer: peer, began: a.env.Uptime()}
	c.timer = a.env.After(contactLinger, c.tick)
	return c
}

// Opened implements node.Handler.
func (c *comparison) Opened(link node.Link) {
	a := c.agent
	if link.Peer() != c.peer.Identity {
		c.close()
		return
	}
	c.opened = true
	node.Send(link, &wire.Compare{Slot: a.ownSlot()})
	a.feed.Attach(link, feed.Patient|feed.Quick)
	a.feed.Admitted(link)
}

// Received implements node.Handler.
func (c *comparison) Received(link node.Link, message wire.Message) {
	c.agent.feed.Handle(link, message)
}

// Closed implements node.Handler.
func (c *comparison) Closed(link node.Link, _ error) {
	c.timer.Stop()
	c.agent.feed.Detach(link)
	if c.dialled {
		delete(c.agent.comparing, c.peer.Slot)
	}
}

func (c *comparison) close() {
	c.link.Close()
	c.Closed(c.link, nil)
}

func (c *comparison) tick() {
	a := c.agent
	_, _, busy := a.feed.Activity(c.link)
	if c.opened && !busy && a.feed.Even(c.link) || a.env.Uptime()-c.began >= contactLimit && !a.feed.Flowing(c.link) {
		c.close()
	} else {
		c.timer = a.env.After(contactLinger, c.tick)
	}
}
