package replica

import (
	"fmt"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// rollCallTicks is how often the roll is called until a quorum has answered.
const rollCallTicks = 3

// A reign is the work of one leader in one term. None of it needs to survive.
type reign struct {
	*Replica
	roll *sealing.RollCall
	// caughtUp is set once a quorum of signers has shown, since the reign began,
	// that nothing can have been sealed beyond this replica's head.
	caughtUp bool
	// answered is set while only the seal of a locked block keeps it from that.
	answered bool
	repeater *node.Repeater

	driver     *sealing.Driver // for the block after the head
	proposal   *trust.Proposal // nil until there is one for that height
	refused    []refusal       // to be told if the proposal is sealed
	hurried    bool            // the last block left routine updates out
	pacer      node.Timer
	posted     bool
	rebuilding rebuilding
	disputes   disputes
	// ignored counts the ticks for which signers that say they can vote have left a request unanswered, with nothing on their lines.
	// carried counts those in which something was.
	ignored, carried int
	beacon           beaconRound
	binder           binder
	heights          recentHeights
}

func newReign(r *Replica) *reign {
	return &reign{
		Replica:  r,
		roll:     sealing.NewRollCall(r.env.Entropy(), r.verifier),
		repeater: node.NewRepeater(r.env),
		driver:   sealing.NewDriver(r.head(), r.verifier),
		heights:  recentHeights{r.head().Height()},
	}
}

// current reports whether the replica's head is, for all it knows, the latest.
func (g *reign) current() bool { return g.caughtUp && g.feed.Shown() == nil }

func (g *reign) begin() {
	g.group.Propose(nil)
	g.callRoll(everySigner)
}

func (g *reign) end() {
	if g.pacer != nil {
		g.pacer.Stop()
	}
}

// callRoll asks where sealing stands, unless a block is under way, whose votes will show that.
func (g *reign) callRoll(chosen func(*conn) bool) {
	if !g.answered && !g.caughtUp || !g.driver.Busy() {
		g.links.sendToSigners(&wire.RollCall{Nonce: g.roll.Nonce}, func(c *conn) bool { return chosen(c) && !c.health.Unable })
	}
}

// catchUp acts on the roll call. A receipt can be out before the signers have
// seen its seal, so a block that they are locked on is sealed first.
func (g *reign) catchUp() {
	standing, answered := g.roll.Result(g.head())
	if g.answered = answered; !answered {
		return
	}
	g.call(g.driver.Resume(standing))
	if standing.Lock == nil {
		g.caughtUp = true
		g.considerSoon()
	}
}

func (g *reign) fromSigner(id trust.SignerID, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.RollReport:
		if !g.caughtUp {
			g.roll.Add(g.head(), &m.Report)
			g.catchUp()
		} else if !g.driver.Busy() && m.Height == g.head().Height()+1 {
			g.call(g.driver.Resume(m.Standing)) // a lock proves itself, however late it turns up
		}
	case *wire.SealReply:
		if next := g.driver.Receive(id, &m.Reply); next != nil {
			g.ignored, g.carried = 0, 0
			g.call(next)
		}
		if sealed := g.driver.Sealed(); sealed != nil {
			g.store(sealed)
		}
	case *wire.BeaconVote:
		g.countBeaconVote(trust.Vote{Signer: id, Signature: m.Signature})
	default:
		return false
	}
	return true
}

func (g *reign) signerLinked(id trust.SignerID) {
	g.callRoll(func(c *conn) bool { return c.signer == id })
	g.call(g.driver.Resend(id))
}

func (g *reign) call(call *sealing.Call) {
	if call != nil && g.feed.Shown() == nil {
		frame := wire.Encode(&wire.SealRequest{Request: call.Request})
		g.links.toSigners(func(c *conn) bool { return slices.Contains(call.To, c.signer) }, func(link node.Link) { g.repeater.Send(link, frame) })
	}
}

func (g *reign) tick() {
	g.heights.note(g.head().Height())
	if !g.caughtUp && g.ticks%rollCallTicks == 0 {
		g.callRoll(everySigner)
	}
	if g.ticks%ticksPerSecond == 0 && g.group.Durable() < g.ledger.Stored() {
		g.group.Propose(nil) // Raft drops proposals while it hands over, or is far ahead of its followers
	}
	if g.caughtUp && !g.driver.Busy() || !g.hasQuorum() || g.feed.Shown() != nil {
		g.ignored, g.carried = 0, 0
	} else if g.links.carrying() && g.carried < carryTicks<<g.health.gaveUp {
		g.carried++
	} else {
		g.ignored++
	}
	busy := g.driver.Busy()
	g.call(g.driver.Tick())
	if sealed := g.driver.Sealed(); busy && sealed != nil {
		g.store(sealed)
	}
	if g.ticks%ticksPerSecond == 0 && (g.owesSeal() || len(g.sealable().removals) > 0) { // both depend on which signers run
		g.considerSoon()
	}
	g.reviewRefusals()
	g.rebuildForStarts()
	g.tickBeacon()
}

// advanced follows each new head, from this leader's seal or from the feed.
func (g *reign) advanced() {
	if g.proposal != nil && g.proposal.Head() == g.head().Head() {
		g.refuse(g.refused)
	}
	g.ignored, g.carried, g.rebuilding = 0, 0, rebuilding{}
	g.startHeight()
}

func (g *reign) startHeight() {
	g.driver, g.proposal, g.refused, g.proposed = sealing.NewDriver(g.head(), g.verifier), nil, nil, nil
	if !g.caughtUp {
		g.catchUp()
	}
	g.considerSoon()
}

// considerSoon lets the updates that have already arrived share a block.
func (g *reign) considerSoon() {
	if !g.posted && g.proposal == nil {
		g.posted = true
		g.env.Post(g.consider)
	}
}

// consider proposes a block if one is due, and otherwise waits until it is.
func (g *reign) consider() {
	g.posted = false
	if g.reign != g || !g.current() || g.proposal != nil {
		return
	}
	if inherited := g.inherited(); inherited != nil {
		g.propose(inherited)
		return
	}
	g.end()
	backlog := g.pool.backlog(g.head())
	backlog.urgent = backlog.urgent || g.sealable().any()
	switch wait, wanted := backlog.delay(g.env.Uptime() - g.lastBlock); {
	case g.healingDue(), g.bindingDue():
		g.build()
	case wanted && wait > 0:
		g.pacer = g.env.After(wait, g.consider)
	case wanted:
		g.build()
	}
}

// inherited returns the last leader's proposal for this height, if it is still
// good. Proposing it again keeps the signers in the round that they are in.
func (g *reign) inherited() *trust.Proposal {
	block := g.proposed
	if g.proposed = nil; block == nil || g.loading() {
		return nil
	}
	proposal, err := trust.CheckProposal(g.head(), g.ledger.Directory(), g.verifier, block)
	if err != nil || g.lacksStart(proposal) {
		return nil
	}
	return proposal
}

func (g *reign) build() {
	denials := g.sealable()
	directory, err := g.directory(denials.revocations)
	if err != nil {
		g.env.Fail(err)
		return
	}
	k := packing{
		head: g.head(), denials: denials, waits: g.waits, objection: g.objection(), keptOut: g.ledger.KeptOut, barred: g.ledger.Barred,
		builder: trust.NewBuilder(g.head(), directory, g.verifier), tried: map[trust.Hash]error{},
	}
	if !g.loading() {
		k.builder.Recall(g.ledger.TagsOfName)
	}
	if err := k.builder.SetAnnex(g.annexes.after(g.head())); err != nil {
		g.env.Fail(fmt.Errorf("the annex of block %d: %w", g.head().Height()+1, err))
		return
	}
	g.hurried = k.pack(g.pool, !g.hurried)
	g.addBinding(k.builder)
	g.addHeal(k.builder)
	if k.builder.Len() > 0 || g.healingDue() {
		g.refused = k.refused
		g.propose(k.builder.Finish(g.date()))
	} else if len(k.refused) > 0 {
		g.refuse(k.refused)
		g.considerSoon()
	}
	if g.disputes.makeWay {
		g.disputes.makeWay = false
		g.considerSoon()
	}
}

// directory is enough for what is in the pool, which the door keeps to revocations
// and withdrawals while the whole one is loading.
func (g *reign) directory(denials []trust.Update) (*trust.Directory, error) {
	if !g.loading() {
		return g.ledger.Directory(), nil
	}
	var slots []uint32
	add := func(u *trust.Update) {
		for item := range u.Items() {
			if machine, names := u.Ref(item); names {
				slots = append(slots, machine.Slot)
			}
		}
	}
	for _, s := range g.pool.queued() {
		add(s.update)
	}
	for i := range denials {
		add(&denials[i])
	}
	return g.ledger.Excerpt(slots)
}

// propose asks the signers at once. Raft carries the block to the followers
// meanwhile, for a successor to propose again.
func (g *reign) propose(proposal *trust.Proposal) {
	g.proposal = proposal
	g.driver.Prefer(g.convincing())
	g.call(g.driver.Propose(&proposal.Block))
	g.group.Propose(codec.Encode(&proposal.Block))
}

func decodeProposal(data []byte) *trust.Block {
	var block trust.Block
	if codec.Decode(data, &block) != nil {
		return nil
	}
	return &block
}

// store takes a block that the driver has sealed, which may be an earlier leader's.
func (g *reign) store(sealed *trust.SealedBlock) {
	g.counts.Blocks++
	var err error
	if g.proposal != nil && g.proposal.Head() == sealed.Head() {
		err = g.feed.Adopt(g.proposal.Adopt(sealed.Seal)) // the driver has verified each vote
	} else {
		err = g.feed.Offer([]trust.SealedBlock{*sealed})
	}
	if err != nil {
		g.env.Fail(err)
	}
}
