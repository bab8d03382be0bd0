package signer

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

const (
	canvassTick = 50 * time.Millisecond
	// In each canvassRound the signer dials up to canvassDials machines, and depotDials in one depot.
	canvassRound             = 500 * time.Millisecond
	canvassDials, depotDials = 12, 3
	// mostNamed bounds the depots that a status names.
	mostNamed = 8

	overrideHint = "; if none can be reached, `meshlock recover` ends the wait"
)

// canvass asks machines for their heads while the signer does not vote. It dials some, whose
// links prove their keys. From the second round on, the replicas poll others that dial in.
type canvass struct {
	confirm.Canvass
	running, waived bool
	rounds          int
	roundDue        time.Duration
	// depots and their members are those of the roster with the root listed.
	listed  trust.Hash
	depots  []roster.Depot
	members map[roster.Depot][]uint32
}

// EndWait lets the signer go on without the machines' answers, until it next starts.
// It still needs a quorum of signers, and still yields to a sealed head above its own.
func (s *Signer) EndWait() {
	s.canvass.waived = true
	s.catchUp()
}

// awaitedDepots names those that have yet to vouch for the head.
func (s *Signer) awaitedDepots() (names []string) {
	for _, depot := range s.depots() {
		if !s.canvass.Vouches(depot, s.state().Height()) {
			names = append(names, s.ledger.InSlot(s.canvass.members[depot][0]).Depot)
		}
	}
	slices.Sort(names)
	return names
}

func (s *Signer) depots() []roster.Depot {
	c, table := &s.canvass, s.state().Roster
	if c.members == nil || c.listed != table.Root() {
		c.listed, c.depots, c.members = table.Root(), nil, map[roster.Depot][]uint32{}
		for slot, depot := range table.Depots() {
			if c.members[depot] == nil {
				c.depots = append(c.depots, depot)
			}
			c.members[depot] = append(c.members[depot], slot)
		}
	}
	return c.depots
}

// emptied reports that the log is empty although the network is known not to be new.
func (s *Signer) emptied() bool { return s.cfg.Refilling && s.state().Height() == 0 }

func (s *Signer) machinesAgree() bool {
	return s.canvass.waived || !s.emptied() && s.canvass.Done(s.state(), s.depots(), s.env.Uptime(), s.env.Now())
}

func (s *Signer) startCanvass() {
	if c := &s.canvass; !c.running {
		c.running, c.rounds = true, 0
		s.env.After(canvassTick, s.tickCanvass)
	}
}

func (s *Signer) tickCanvass() {
	c := &s.canvass
	if s.catchUp(); s.voting.voter.Ready() {
		c.running, c.depots, c.members = false, nil, nil
		return
	}
	s.env.After(canvassTick, s.tickCanvass)
	// A signer that is fetching blocks, or has yet to hear a quorum, has no head to ask about.
	if now := s.env.Uptime(); now >= c.roundDue && (s.feed.Shown() != nil || s.voting.rollCall.Answered(s.state())) {
		c.roundDue = now + canvassRound
		s.dialDepots()
		if c.rounds++; c.rounds > 1 && s.feed.Shown() == nil {
			for _, link := range s.client.Links() {
				node.Send(link, &wire.AskMachines{Nonce: trust.Hash(s.voting.rollCall.Nonce)})
			}
		}
	}
}

// dialDepots visits random machines, in as many as it can of the depots that have yet to give a useful answer.
func (s *Signer) dialDepots() {
	c, random := &s.canvass, s.env.Rand()
	depots := slices.DeleteFunc(slices.Clone(s.depots()), func(d roster.Depot) bool {
		return c.Vouches(d, s.state().Height()) || s.feed.Shown() != nil && c.Heard(d)
	})
	random.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	var dialled []uint32
	for i := range min(canvassDials, depotDials*len(depots)) {
		depot := depots[i%len(depots)]
		slots := c.members[depot]
		if slot := slots[random.IntN(len(slots))]; !slices.Contains(dialled, slot) {
			dialled = append(dialled, slot)
			if s.ledger.Directory().Slot(slot).StandsIn() {
				s.inquire(s.state(), slot, func(height uint64) { c.Add(depot, height) })
			} else {
				relay.VisitAt(s.env, s.feed, s.state().Roster.Entry(slot).Address, nil)
			}
		}
	}
}

// claimed takes the height that the other end of a link says it has.
func (s *Signer) claimed(link node.Link, height uint64) {
	if !s.canvass.running {
		return
	}
	if k := s.ledger.Directory().ByIdentity(link.Peer()); k != nil {
		s.canvass.Add(trust.DepotOf(k.Depot), height)
	}
}

func (s *Signer) receiveAnswers(m *wire.MachineAnswers) {
	if !s.canvass.running || !slices.Contains(m.Askers, trust.Hash(s.voting.rollCall.Nonce)) {
		return
	}
	nonce := m.Askers.Nonce()
	for i := range m.Reports {
		report := &m.Reports[i]
		k := s.ledger.Known(report.Slot)
		if k == nil {
			continue
		}
		depot := trust.DepotOf(k.Depot)
		if s.canvass.Changes(depot, report.Height, s.state().Height()) &&
			s.verifier.Verify(k.Identity, report.Statement(s.state().Network, nonce), report.Signature) {
			s.canvass.Add(depot, report.Height)
		}
	}
}

// waitingFor says why the signer does not vote, if it does not.
func (s *Signer) waitingFor() string {
	head, call := s.state(), s.voting.rollCall
	switch shown := s.feed.Shown(); {
	case s.voting.voter.Ready():
		return ""
	case shown != nil:
		return fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", shown.Height(), head.Height())
	case !call.Answered(head):
		return "it has yet to hear from a quorum of signers, and catch up with them; it waits for " + strings.Join(call.Awaited(head), ", ")
	case s.emptied():
		return "its log is empty, but the network is not new: it waits for a server that has the log, or a machine that holds a head" + overrideHint
	}
	lacking := s.canvass.Lacking(s.depots(), head.Height())
	if lacking == 0 {
		return "the signers have just started, and it is listening for a machine with a later head"
	}
	names := s.awaitedDepots()
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d others", more))
	}
	return fmt.Sprintf("the signers have just started, and their disks may be old: it waits for a machine in %d of these depots: %s",
		lacking, strings.Join(names, ", ")) + overrideHint
}
