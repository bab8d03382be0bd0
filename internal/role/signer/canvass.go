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
	"meshlock/internal/protocol/wire"
)

const (
	canvassTick = 50 * time.Millisecond
	// In each canvassRound the signer dials up to canvassDials machines, and depotDials in one depot.
	canvassRound             = 500 * time.Millisecond
	canvassDials, depotDials = 12, 3
	// mostNamed bounds the depots that a status names.
	mostNamed = 8

	overrideHint = "; if none can be switched on or reached, `meshlock recover` ends the wait"
)

// canvass asks machines for their heads while the signer does not vote. It dials some, whose
// links prove their keys. From the second round on, the replicas poll others that dial in.
type canvass struct {
	confirm.Canvass
	running, waived bool
	rounds          int
	roundDue        time.Duration
	listed          depotList
}

// EndWait lets the signer go on without the machines' answers, until it next starts.
// It still needs a quorum of signers, and still yields to a sealed head above its own.
func (se *sealer) EndWait() {
	se.canvass.waived = true
	se.catchUp()
}

// awaitedDepots names those that have yet to vouch for the head.
func (se *sealer) awaitedDepots() (names []string) {
	for _, depot := range se.depots() {
		if !se.canvass.Vouches(depot, se.state().Height()) {
			names = append(names, se.ledger.InSlot(se.canvass.listed.slots[depot][0]).Depot)
		}
	}
	slices.Sort(names)
	return names
}

func (se *sealer) depots() []roster.Depot {
	se.canvass.listed.follow(se.state())
	return se.canvass.listed.depots
}

// emptied reports that the log is empty although the network is known not to be new.
func (se *sealer) emptied() bool { return se.cfg.Refilling && se.state().Height() == 0 }

func (se *sealer) machinesAgree() bool {
	return se.canvass.waived || !se.emptied() && se.canvass.Done(se.state(), se.depots(), se.env.Uptime(), se.env.Now())
}

func (se *sealer) startCanvass() {
	if c := &se.canvass; !c.running {
		c.running, c.rounds = true, 0
		se.env.After(canvassTick, se.tickCanvass)
	}
}

func (se *sealer) tickCanvass() {
	c := &se.canvass
	if se.catchUp(); se.voter.Ready() {
		c.running, c.listed = false, depotList{}
		return
	}
	se.env.After(canvassTick, se.tickCanvass)
	// A signer that is fetching blocks, or has yet to hear a quorum, has no head to ask about.
	if now := se.env.Uptime(); now >= c.roundDue && (se.feed.Shown() != nil || se.voting.rollCall.Answered(se.state())) {
		c.roundDue = now + canvassRound
		se.dialDepots()
		if c.rounds++; c.rounds > 1 && se.feed.Shown() == nil {
			for _, link := range se.client.Links() {
				node.Send(link, &wire.AskMachines{Nonce: trust.Hash(se.voting.rollCall.Nonce)})
			}
		}
	}
}

// dialDepots visits random machines, in as many as it can of the depots that have yet to give a useful answer.
func (se *sealer) dialDepots() {
	c, random := &se.canvass, se.env.Rand()
	depots := slices.DeleteFunc(slices.Clone(se.depots()), func(d roster.Depot) bool {
		return c.Vouches(d, se.state().Height()) || se.feed.Shown() != nil && c.Heard(d)
	})
	random.Shuffle(len(depots), func(i, j int) { depots[i], depots[j] = depots[j], depots[i] })
	var dialled []uint32
	for i := range min(canvassDials, depotDials*len(depots)) {
		depot := depots[i%len(depots)]
		slots := c.listed.slots[depot]
		if slot := slots[random.IntN(len(slots))]; !slices.Contains(dialled, slot) {
			dialled = append(dialled, slot)
			if se.ledger.Directory().Slot(slot).StandsIn() {
				se.askMachine(se.state(), slot, func(height uint64) { c.Add(depot, height) })
			} else {
				se.machines.Try(se.state().Roster.Entry(slot).Address)
			}
		}
	}
}

// claimed takes the height that the other end of a link says it has.
func (se *sealer) claimed(link node.Link, height uint64) {
	if !se.canvass.running {
		return
	}
	if k := se.ledger.Directory().ByIdentity(link.Peer()); k != nil {
		se.canvass.Add(trust.DepotOf(k.Depot), height)
	}
}

func (se *sealer) receiveAnswers(m *wire.MachineAnswers) {
	if !se.canvass.running || !slices.Contains(m.Askers, trust.Hash(se.voting.rollCall.Nonce)) {
		return
	}
	nonce := m.Askers.Nonce()
	for i := range m.Reports {
		report := &m.Reports[i]
		k := se.ledger.Known(report.Slot)
		if k == nil {
			continue
		}
		depot := trust.DepotOf(k.Depot)
		if se.canvass.Changes(depot, report.Height, se.state().Height()) &&
			se.verifier.Verify(k.Identity, report.Statement(se.state().Network, nonce), report.Signature) {
			se.canvass.Add(depot, report.Height)
		}
	}
}

// waitingFor says why the signer does not vote, if it does not.
func (se *sealer) waitingFor() string {
	head, call := se.state(), se.voting.rollCall
	switch shown := se.feed.Shown(); {
	case se.voter.Ready():
		return ""
	case se.dismissed:
		return "it was removed while it was away, and may no longer read the log"
	case shown != nil:
		return fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", shown.Height(), head.Height())
	case !call.Answered(head):
		return "it has yet to hear from a quorum of signers, and catch up with them; it waits for " + strings.Join(call.Awaited(head), ", ")
	case se.emptied():
		return "its log is empty, but the network is not new: it waits for a server that has the log, or a machine that holds a head" + overrideHint
	}
	lacking := se.canvass.Lacking(se.depots(), head.Height())
	if lacking == 0 {
		return "the signers have just started, and it is listening for a machine with a later head"
	}
	names := se.awaitedDepots()
	if more := len(names) - mostNamed; more > 0 {
		names = append(names[:mostNamed], fmt.Sprintf("and %d others", more))
	}
	return fmt.Sprintf("the signers have just started, and their disks may be old: it waits for a machine in %d of these depots: %s",
		lacking, strings.Join(names, ", ")) + overrideHint
}
