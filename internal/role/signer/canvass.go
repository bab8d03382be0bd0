package signer

import (
	"cmp"
	"fmt"
	"maps"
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
	canvassTick, canvassRound = 50 * time.Millisecond, 250 * time.Millisecond
	// Beyond its sample, the signer dials up to extraDials machines in each round, in depots that it still needs.
	extraDials = 6
	// depotDials bounds the handshakes that a round is likely to start in one depot, with those still under way. All signers share its uplink with its traffic.
	depotDials = 2
	// roundDials bounds them into all depots. A dial to a machine that is off costs a few packets, and roundTries bounds those too.
	roundDials, roundTries = 128, 1024
	// MostDials are under way at once, which is enough for roundTries that go unanswered.
	MostDials = 20 * roundTries
	// longestWait is how long signers that start together wait for machines, unless they were restored.
	longestWait = 20 * time.Second
	// mostNamed bounds the depots that a status names.
	mostNamed = 8
)

// canvass asks machines for their heads while the signer does not vote. It dials
// some, whose links prove their keys, and the replicas ask those that dial in.
type canvass struct {
	confirm.Canvass
	words
	running, waived bool
	// woken is set if it asks after a leap of its clocks.
	woken bool
	// held is a height that the signer has had, until it votes. From then on votesFrom is the height at which it began to.
	held, votesFrom uint64
	// seals prove held.
	seals trust.Seals
	// recovery is the last that it has obeyed, or that others have gone on by.
	recovery    *trust.Update
	awaitsProof func() bool
	// announced is set while the other servers have been told that this one waits.
	announced   bool
	announcedAt time.Duration
	roundDue    time.Duration
	inquiries   map[uint32]*inquiry
	// awaiting has when each replica last said that a machine owes it an answer.
	awaiting map[trust.PublicKey]time.Duration
	// kept has the replicas that have said that their stores were not restored.
	kept map[trust.PublicKey]bool
	// others are the other signers that wait.
	others   confirm.Starters
	memories map[trust.SignerID]*memory
}

func newCanvass(past Past) canvass {
	return canvass{
		Canvass: confirm.Canvass{Everyone: past.Restored}, held: past.Height, seals: past.seals(),
		inquiries: map[uint32]*inquiry{}, awaiting: map[trust.PublicKey]time.Duration{}, kept: map[trust.PublicKey]bool{}, others: confirm.Starters{},
		memories: map[trust.SignerID]*memory{},
	}
}

// end follows the first vote. What the signer knew against its store no longer counts.
func (c *canvass) end(height uint64) {
	c.Everyone, c.held, c.votesFrom = false, 0, height
	clear(c.memories)
}

// EndWait lets the signer go on without the machines' answers, until it next starts.
// It still needs a quorum of signers, and still yields to a sealed head above its own.
func (se *sealer) EndWait() {
	se.canvass.waived = true
	se.catchUp()
}

// setBack reports that the store is older than one that a signer has had, or empty although the network is not new.
func (se *sealer) setBack() bool { return se.state().Height() < se.mostHeld() }

// highestSealed is above the signer's own height if it has been shown that it is behind.
func (se *sealer) highestSealed() uint64 {
	if shown := se.feed.Shown(); shown != nil {
		return max(shown.Height(), se.feed.Furthest().Height())
	}
	return se.feed.Furthest().Height()
}

func (se *sealer) outranked() bool { return se.highestSealed() > se.state().Height() }

// followFurthest has the canvass ask about the highest roster at hand. A sample will do if most signers have kept running.
func (se *sealer) followFurthest() {
	se.canvass.Widen(!se.voting.rollCall.MostCaughtUp(se.state()))
	se.canvass.Follow(se.feed.Furthest(), se.env.Rand(), se.env.Uptime())
}

// depotsLacking is none if most signers have kept running, for then this is no restore of them all, and none after a pause.
func (se *sealer) depotsLacking() int {
	if se.followFurthest(); se.canvass.woken || se.voting.rollCall.MostCaughtUp(se.state()) {
		return 0
	}
	return se.canvass.Lacking()
}

func (se *sealer) machinesAgree() bool {
	c := &se.canvass
	if c.waived || !c.announced || se.setBack() || se.outranked() {
		return c.waived
	}
	return c.Enough(se.depotsLacking() == 0, se.env.Uptime()) && !se.listening() || se.waitedLongEnough()
}

// waitEnds reports whether the wait for machines has a limit. It has if nothing says that the disk is an old one,
// and the log can supersede a branch that turns up later.
func (se *sealer) waitEnds() bool {
	return !se.canvass.Everyone && se.state().Authority().HasRecords()
}

// waitedLongEnough lets only the proof of a higher head hold the signer beyond that limit.
func (se *sealer) waitedLongEnough() bool {
	c, now := &se.canvass, se.env.Uptime()
	return se.waitEnds() && now-c.announcedAt >= longestWait && (!c.awaitsProof() || c.Overdue(now))
}

// listening reports whether a machine may yet answer, or is answering this signer or a replica, or a locked block is on its way.
func (se *sealer) listening() bool {
	c, now := &se.canvass, se.env.Uptime()
	return c.Listening(now, se.env.Now()) || !c.Overdue(now) && (c.awaitsProof() || len(se.voting.rollCall.Holders(se.state())) > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.inquiries)), (*inquiry).underWay) ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.awaiting)), func(at time.Duration) bool { return now-at < confirm.WordLasts }))
}

// votesSoon reports whether the signer has only to listen for a few seconds more.
func (se *sealer) votesSoon() bool {
	return se.canvass.announced && !se.setBack() && se.depotsLacking() == 0
}

func (se *sealer) startCanvass() {
	if c := &se.canvass; !c.running {
		c.running = true
		se.env.After(canvassTick, se.tickCanvass)
	}
}

func (se *sealer) tickCanvass() {
	c := &se.canvass
	if se.catchUp(); se.voter.Ready() {
		c.running = false
		c.Rest()
		return
	}
	se.env.After(canvassTick, se.tickCanvass)
	if se.env.Uptime() < c.roundDue {
		return
	}
	// A signer that has yet to hear a quorum has no head to ask about. One that is behind only looks for blocks.
	switch {
	case se.outranked():
		if se.announce(false); se.feed.Lost() != nil || !slices.ContainsFunc(se.client.Links(), se.offersBlocks) {
			se.followFurthest()
			se.dialPaced(se.drawFrom(slices.DeleteFunc(c.Silent(), c.Heard)))
		}
	case se.voting.rollCall.Answered(se.state()):
		se.askMachines()
	default:
		return
	}
	c.roundDue = se.env.Uptime() + canvassRound
}

func (b *base) offersBlocks(link node.Link) bool { return b.feed.Height(link) > b.state().Height() }

func (se *sealer) askMachines() {
	c, lacking := &se.canvass, se.depotsLacking() > 0
	slots := se.sampleLeft()
	if c.announced && lacking {
		slots = append(slots, se.drawLacking()...)
	}
	se.dialPaced(slots)
	// Whole depots answer a poll, so it waits a round, in which a quorum may end the asking.
	if c.announced && (lacking || len(slots) > 0) {
		se.tellReplicas(&wire.AskMachines{Nonce: trust.Hash(se.voting.rollCall.Nonce)})
	}
	se.announce(true)
}

// announce tells every other server that the signer waits for machines, or once that it no longer does.
func (se *sealer) announce(waits bool) {
	if waits || se.canvass.announced {
		se.tellReplicas(&wire.Starting{Over: !waits})
		se.broadcast(&wire.Starting{Over: !waits})
	}
	if waits && !se.canvass.announced {
		se.canvass.announcedAt = se.env.Uptime()
	}
	se.canvass.announced = waits
}

func (b *base) tellReplicas(m wire.Message) {
	for _, link := range b.client.Links() {
		node.Send(link, m)
	}
}

// sampleLeft returns the machines of the sample that are still worth dialling.
func (se *sealer) sampleLeft() []uint32 {
	if !se.canvass.Listening(se.env.Uptime(), se.env.Now()) {
		return se.canvass.Undialled()
	}
	return se.canvass.Unanswered()
}

// drawLacking returns random machines of those whose word is needed.
func (se *sealer) drawLacking() (drawn []uint32) {
	c := &se.canvass
	if !c.Everyone {
		return se.drawFrom(c.Silent())
	}
	missing := c.Missing()
	for range min(extraDials, len(missing)) {
		drawn = append(drawn, missing[se.env.Rand().IntN(len(missing))])
	}
	return drawn
}

// drawFrom returns random machines of some depots.
func (se *sealer) drawFrom(depots []roster.Depot) (drawn []uint32) {
	for range min(extraDials, depotDials*len(depots)) {
		slots := se.canvass.Machines(depots[se.env.Rand().IntN(len(depots))])
		drawn = append(drawn, slots[se.env.Rand().IntN(len(slots))])
	}
	return drawn
}

// dialPaced dials the first machines that their depots have room for. A line that fills answers more slowly, and so gets fewer dials.
func (se *sealer) dialPaced(slots []uint32) {
	c, busy, load, free := &se.canvass, map[roster.Depot]float64{}, 0.0, cmp.Or(se.cfg.Dials, MostDials)
	for _, q := range c.inquiries {
		if q.underWay() {
			busy[q.entry.Depot]++
		}
		if !q.opened && !q.ended {
			free--
		}
	}
	free = min(free, roundTries)
	for _, slot := range slots {
		if free <= 0 || load >= roundDials {
			return
		}
		if depot := c.Head().Roster.Entry(slot).Depot; busy[depot] < depotDials && c.inquiries[slot] == nil {
			busy[depot], load, free = busy[depot]+c.Load(depot), load+c.Load(depot), free-1
			se.askMachine(slot)
		}
	}
}

func (se *sealer) receiveAwaiting(from node.Link, m *wire.Awaiting) {
	if se.canvass.awaiting[from.Peer()] = se.env.Uptime(); !m.Answers {
		delete(se.canvass.awaiting, from.Peer())
	}
}

// receiveKept lets a restored signer go on without every machine's word, as any other does, since most replicas hold all that was
// acknowledged. Their word proves nothing, but replicas that lie gain no more than that.
func (se *sealer) receiveKept(from node.Link) {
	c, replicas := &se.canvass, se.state().Authority().Coordinators
	c.kept[from.Peer()] = true
	others := slices.DeleteFunc(slices.Clone(replicas), func(replica trust.Coordinator) bool { return c.kept[replica.Key] })
	if c.Everyone && 2*len(others) < len(replicas) {
		c.Everyone = false
		c.Rest()
		se.followFurthest()
	}
}

func (se *sealer) receiveAnswers(m *wire.MachineAnswers) {
	if se.canvass.announced && slices.Contains(m.Askers, trust.Hash(se.voting.rollCall.Nonce)) {
		se.countReports(m.Askers.Nonce(), m.Reports)
	}
}

// countReports takes the answers to a fresh poll.
func (se *sealer) countReports(nonce [16]byte, reports []wire.Report) {
	c := &se.canvass
	for i := range reports {
		report := &reports[i]
		k := se.ledger.Known(report.Slot)
		if k == nil || c.Head() == nil || !c.Head().Holds(k.Target()) {
			continue
		}
		depot, network := trust.DepotOf(k.Depot), se.state().Network
		signed := func(statement trust.Statement) bool {
			return se.verifier.Verify(k.Identity, statement, report.Signature)
		}
		switch {
		case !c.Changes(report.Slot, depot, report.Height):
		case !signed(report.Statement(network, nonce)):
			if report.Height <= c.Head().Height() && signed(report.SightStatement(network, nonce)) { // one that has seen more is still dialled
				c.AddRelayed(report.Slot, depot, report.Height)
			}
		case report.Conditions&wire.KnowsMore != 0:
			c.AddPartial(depot, report.Height)
		default:
			c.AddRelayed(report.Slot, depot, report.Height)
		}
	}
}

// waitingFor says why the signer does not vote, if it does not.
func (se *sealer) waitingFor() string {
	head, call := se.state(), se.voting.rollCall
	switch {
	case se.abreast():
		return ""
	case se.dismissed:
		return "it was removed while it was away, and may no longer read the log"
	case se.outranked():
		return fmt.Sprintf("height %d is sealed, and it is looking for the blocks above its own, %d", se.highestSealed(), head.Height())
	case !call.Answered(head):
		return "it has yet to hear from a quorum of signers, and catch up with them; it waits for " + strings.Join(call.Awaited(head), ", ")
	case se.setBack() && head.Height() == 0:
		return "its log is empty, but the network is not new: it waits for a server that has the log, or a machine that holds a head" + se.overrideHint()
	case se.setBack():
		return fmt.Sprintf("its log ends at height %d, but %s has held height %d: it waits for a server or a machine that has more", head.Height(), se.whoHeld(), se.mostHeld()) + se.overrideHint()
	}
	lacking := se.depotsLacking()
	if lacking == 0 {
		return fmt.Sprintf("the signers have just started or woken, and it waits a few seconds for any machine with a later head, of %d that it asks", se.canvass.Asks())
	}
	var slots []uint32
	if se.canvass.Everyone {
		if slots = se.canvass.Missing(); len(slots) == 0 {
			return "it was restored from a backup that has no machine to ask: it waits for a server or a machine that has more" + se.overrideHint()
		}
		return fmt.Sprintf("it was restored from a backup or a copy, so it waits for every machine, and %d have not answered, in these depots: %s",
			len(slots), se.depotsOf(slots)) + se.overrideHint()
	}
	for _, depot := range se.canvass.Silent() {
		slots = append(slots, se.canvass.Machines(depot)[0])
	}
	waiting := fmt.Sprintf("the signers have just started, and their disks may be old: it waits for a machine in %d of these depots: %s", lacking, se.depotsOf(slots))
	if se.waitEnds() {
		return fmt.Sprintf("%s; it goes on without them after %v", waiting, longestWait)
	}
	return waiting + se.overrideHint()
}

func (se *sealer) depotsOf(slots []uint32) string {
	depots := map[string]bool{}
	for _, slot := range slots {
		depots[se.ledger.InSlot(slot).Depot] = true
	}
	names := slices.Sorted(maps.Keys(depots))
	if len(names) > mostNamed {
		names = append(names[:mostNamed], fmt.Sprintf("and %d others", len(names)-mostNamed))
	}
	return strings.Join(names, ", ")
}
