package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// A machine that is behind does not wait for the roster. One round trip brings it a newer checkpoint with
// the few pages that its traffic needs. Those are evidence beside the State, until that has caught up.

const (
	// The traffic that has waited for the first pages has the uplink to itself
	// for fillYields round trips, and for fillYieldLimit at most.
	fillYields     = 20
	fillYieldLimit = 2 * time.Second
	// The entries that shortJump blocks change are the bytes of about ten pages. Waiting would only have the machine fetch more pages than that.
	shortJump = 4 * maxReplay
	// A look at what is needed passes over every peer, so they are seekGap apart, and more where there are many.
	seekGap, seekGapPerSlot, seekGapPerPeer = 5 * time.Millisecond, 10 * time.Microsecond, 5 * time.Microsecond
	// pageBlocks small blocks are about as many bytes as a page with its checkpoint.
	pageBlocks = 12
	// smallRoster is the most slots that are as quickly fetched whole.
	smallRoster = 16 * roster.PageSlots
)

// An EvidenceKeeper is a machine, which goes by evidence until it has the whole roster.
type EvidenceKeeper interface {
	// Needs returns the slots whose entries the machine wants at the newest checkpoint.
	Needs() []uint32
	// Awaited returns those of them for which traffic or a reader waits.
	Awaited() []uint32
	// AwaitsHead reports whether the machine waits for a newer entry of its own, or to have all its Needs at one checkpoint.
	AwaitsHead() bool
	// PrefersBlocks reports whether the machine has so many peers that their pages would cost more than the blocks that it lacks.
	PrefersBlocks() bool
	// Stored returns what it had proved before the start.
	Stored() *trust.Sight
	// Accepts reports whether the machine may take the pages of a height, and the newest checkpoint that it would then have.
	Accepts(height uint64, newest *trust.Trail) bool
	// Proved enforces and stores new evidence.
	Proved(*trust.Sight)
}

// A scout fetches evidence.
type scout struct {
	*station
	// moved follows new evidence, and fill has the State catch up.
	moved func(last *trust.Sight)
	fill  func()

	again, soon node.Timer
	nextSeekAt  time.Duration
	// pause is set between two renewals, and renewed is the height that the last one reached: see renews.
	pause   node.Timer
	renewed uint64
	// missing holds the pages that the last look found lacking, and round counts the looks that found a new one.
	missing map[uint32]bool
	round   int
}

// A lookout is one peer's part in that.
type lookout struct {
	// toldAhead is the height in our last wire.Ahead.
	toldAhead uint64
	// question is unset unless it owes a wire.Front.
	question *question
	// missed is the last that it could not answer. It is not asked the same before nextAskAt.
	missed    question
	misses    int
	nextAskAt time.Duration
	// triedPage is set once it has handed over a page unasked. That proves nothing if it lacks bindings that have changed.
	triedPage bool
}

type question struct {
	at     time.Duration
	round  int
	height uint64
	slots  []uint32
	renews bool
}

// Sight returns the State with the evidence above it.
func (st *station) Sight() *trust.Sight {
	if st.evidence != nil {
		return st.evidence
	}
	return &st.State().Sight
}

// Near reports whether the evidence is so little ahead of the State that the blocks between will be replayed.
func (st *station) Near() bool { return !st.leaps(st.Sight().Height()) }

// Starved reports whether a newer head has been without its roster for so long that the node's sources may be withholding it.
func (st *station) Starved() bool {
	return st.evidence != nil && st.env.Uptime()-st.evidenceSince > StaleAfter
}

// far reports whether a node at one height would jump to another, and not replay.
func far(from, to uint64) bool { return to > from+maxReplay || from == 0 && to > 0 }

// offerFront tells a peer that is far behind where it can get pages at once. Marks tell it of later heads that are whole.
// A contact is told once, or each caller's proof would make all the other callers ask for pages.
func (st *station) offerFront(p *peer) {
	sight := st.Sight()
	if far(p.Height, sight.Height()) && sight.Summary.Slots > smallRoster && (p.toldAhead == 0 || st.evidence != nil && !p.Contact && p.toldAhead < sight.Height()) {
		st.sendAhead(p)
	}
}

func (st *station) sendAhead(p *peer) {
	p.toldAhead = st.Sight().Height()
	st.send(p, wire.Encode(&wire.Ahead{Height: p.toldAhead}))
}

func (sc *scout) offerFrontToAll() {
	for _, p := range sc.peers {
		if p.Marked {
			sc.offerFront(p)
		}
	}
}

// FrontOf answers from the newest checkpoint at which a node has any of some pages, even if the asker knows of a newer.
func FrontOf(sight *trust.Sight, ask *wire.AskFront) *wire.Front {
	var from *trust.Sight
	wants := roster.Located(ask.Wants, sight.Locate)
	for _, want := range wants {
		if at := sight.At(want.Page * roster.PageSlots); from == nil || at.Height() > from.Height() {
			from = at
		}
	}
	if from == nil {
		from = sight
	}
	after := ask.After
	if from.Height() < after {
		after = max(from.Height(), 1) - 1
	}
	return &wire.Front{Checkpoints: CheckpointsAfter(&from.Trail, after).Checkpoints, Proof: from.Known.Prove(wants)}
}

// FrontFor proves some slots, unasked, to a machine that knows the epochs up to one height and claims another.
//
// One that is only a little behind almost always has the pages' bindings, which are half of their bytes. So a node that
// has a whole head leaves them out. If they have changed after all, the machine asks, or takes that head instead.
func FrontFor(sight *trust.Sight, slots []uint32, after, claimed uint64) *wire.Front {
	wants := roster.Wants(slots)
	if !far(claimed, sight.Height()) && sight.Known.Whole() {
		for i, own := range roster.Wants(slots, sight.Known) {
			wants[i].Bindings = own.Bindings
		}
	}
	return FrontOf(sight, &wire.AskFront{After: after, Wants: wants})
}

// onAskFront takes no turn, since its answer is small and traffic waits for it.
func (sc *scout) onAskFront(p *peer, m *wire.AskFront) {
	front := new(wire.Front)
	if m.After != onlyEcho && p.Link.Backlog() <= maxUnread {
		front = FrontOf(sc.Sight(), m)
	}
	sc.tellUnsure(p)
	sc.send(p, wire.Encode(front))
	sc.seekForChild(p, m.Wants)
}

func (sc *scout) onAhead(p *peer, m *wire.Ahead) {
	if p.Ahead = m.Height; sc.evidence == nil {
		sc.seek() // before the mark that follows starts a jump
	} else {
		sc.Seek()
	}
}

// Seek fetches the pages that the EvidenceKeeper has come to need.
func (sc *scout) Seek() {
	if sc.evidence != nil {
		sc.seekSoon()
	}
}

// seekSoon asks at once, since traffic waits and the loop may have blocks to verify. The rest of a burst shares one more look.
func (sc *scout) seekSoon() {
	if wait := sc.nextSeekAt - sc.env.Uptime(); wait <= 0 {
		sc.seek()
	} else if sc.soon == nil {
		sc.soon = sc.env.After(wait, func() {
			sc.soon = nil
			sc.seek()
		})
	}
}

// seek asks one more peer for a newer checkpoint or for missing pages, unless one is about to answer.
func (sc *scout) seek() {
	if sc.config.Evidence == nil {
		return
	}
	now, sight := sc.env.Uptime(), sc.Sight()
	renews := sc.renews()
	oldest := sc.review(sight, renews)
	var best *peer
	useful, answering := false, false
	for _, p := range sc.settled {
		// Each machine of a depot that is a little late would fetch pages from its contacts, which costs more than the blocks do.
		mayHavePages := oldest < sight.Height() && p.Claim() > oldest && (!p.Contact && !p.Patient || far(sc.State().Height(), p.Claim()))
		useful = useful || mayHavePages || sc.leads(p)
		if !mayHavePages && (!renews || !sc.leads(p)) {
			continue
		}
		if sc.owesFront(p) {
			answering = answering || sc.answersSoon(p)
		} else if (now >= p.nextAskAt || p.missed.round != sc.round || p.missed.height < p.Claim() && p.misses == 1) && !sc.deferred(p) && !sc.leavesLine(p) && (best == nil || sc.worth(p) > sc.worth(best)) {
			best = p
		}
	}
	if best != nil && !answering {
		sc.askForNeeds(best, renews)
	}
	if useful && sc.again == nil {
		sc.again = sc.env.After(fetch.Hedge, func() {
			sc.again = nil
			sc.seek()
		})
	}
}

// leavesLine reports whether a page for which no traffic waits is left to the depot's download, which will bring it too.
func (sc *scout) leavesLine(p *peer) bool {
	return sc.Yielding() && !far(sc.State().Height(), p.Claim()) && sc.crosses(p)
}

// review notes which pages are missing, and returns the oldest height at which a needed slot is judged.
func (sc *scout) review(sight *trust.Sight, renews bool) (oldest uint64) {
	if oldest = sight.Height(); sc.evidence == nil {
		sc.missing = nil
		return oldest
	}
	needs, missing, news := sc.needs(renews), map[uint32]bool{}, false
	for _, slot := range needs {
		at, page := sight.At(slot), slot/roster.PageSlots
		if _, unlocated := roster.UnlocatedHost(slot); unlocated {
			page = slot // each address may be on another page
		}
		if at != sight && !sc.Renewed(slot) {
			oldest, missing[page], news = min(oldest, at.Height()), true, news || !sc.missing[page]
		}
	}
	if sc.missing = missing; news {
		sc.round++
	}
	sc.nextSeekAt = sc.env.Uptime() + max(seekGap, time.Duration(len(sc.settled))*seekGapPerPeer) + time.Duration(len(needs))*seekGapPerSlot
	return oldest
}

// leads reports whether a peer has a newer checkpoint that this node would not soon reach by replay.
func (sc *scout) leads(p *peer) bool {
	return p.Ahead > 0 && p.Claim() > sc.Sight().Height() && sc.leaps(p.Claim())
}

// renews reports whether it is time for a newer checkpoint, and for the pages for which nothing waits. A busy log has a new checkpoint
// several times a second, and each contact may show one. Fetching and storing every peer's page at each would leave a
// slow machine no time for its roster. So the pause grows with the age of the evidence, up to a leaf's wait for its turn.
func (sc *scout) renews() bool {
	return sc.evidence == nil || sc.pause == nil || sc.config.Evidence.AwaitsHead()
}

func (sc *scout) beginPause() {
	age := sc.env.Uptime() - sc.evidenceSince
	if sc.evidence == nil || sc.pause != nil || age < fetch.Hedge {
		return
	}
	sc.renewed = sc.Sight().Height()
	sc.pause = sc.env.After(min(age/2, wave.Round), func() {
		sc.pause = nil
		sc.seek()
	})
}

// Renewed reports whether a machine's entry is as new as the last renewal, and the next is not yet due.
func (sc *scout) Renewed(slot uint32) bool {
	sight := sc.Sight()
	height := sight.At(slot).Height()
	return !sc.renews() && height >= sc.renewed && sight.Entry(slot).Occupied() && sc.config.Evidence.Accepts(height, &sight.Trail)
}

func (sc *scout) needs(renews bool) []uint32 {
	if renews {
		return sc.config.Evidence.Needs()
	}
	return sc.config.Evidence.Awaited()
}

// worth puts strangers, who can claim anything, behind the rest. Of those it prefers one that has every page, and then the nearest.
func (sc *scout) worth(p *peer) (worth int) {
	for _, merit := range []bool{p.Chosen || sc.inAuthority(p), p.Ahead > 0, p.Height >= sc.Sight().Height(), p.misses == 0, sc.inDepot(p)} {
		if worth *= 2; merit {
			worth++
		}
	}
	return worth
}

// askForNeeds names the pages that it has too if the peer claims more, since they may differ there.
func (sc *scout) askForNeeds(p *peer, renews bool) {
	sight, slots := sc.Sight(), sc.needs(renews)
	wanted := slices.DeleteFunc(slices.Clone(slots), sight.Known.Knows)
	if p.Claim() > sight.Height() {
		wanted = append(wanted, slots...)
	}
	if own := sc.State().Height(); sc.fillAt == 0 && p.Ahead > 0 && (own == 0 || p.Claim() > own+shortJump) {
		sc.fillAt = sc.env.Uptime() + fillYieldLimit
	}
	sc.askFor(p, wanted)
	p.question.renews = renews
}

func (sc *scout) askFor(p *peer, slots []uint32) {
	sight := sc.Sight()
	p.question = &question{at: sc.env.Uptime(), round: sc.round, height: p.Claim(), slots: slots}
	sc.send(p, wire.Encode(&wire.AskFront{After: sight.Height(), Wants: roster.Wants(slots, sight.Parts()...)}))
}

// Asking reports whether the other end of a link owes an answer to that.
func (st *station) Asking(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && st.owesFront(p)
}

// owesFront gives a question up in the end, since sources up to 0.9.0 drop those that come on a full link.
func (st *station) owesFront(p *peer) bool {
	return p.question != nil && st.env.Uptime()-p.question.at < fetch.Limit
}

func (st *station) answersSoon(p *peer) bool {
	return p.question != nil && st.env.Uptime()-p.question.at < fetch.Hedge+st.plan.Slack
}

// Replays reports whether two ends of a link go by whole heads that are so close that the blocks between are less than a page.
func (st *station) Replays(link node.Link, ours, theirs uint64) bool {
	return ours <= st.State().Height() && (theirs <= st.Height(link) || !st.peer(link).Marked) && max(ours, theirs)-min(ours, theirs) <= pageBlocks && min(ours, theirs) > 0
}

// onFront takes an answer, or the proof that a contact hands over unasked.
func (sc *scout) onFront(p *peer, m *wire.Front) {
	asked, now, before := p.question, sc.env.Uptime(), sc.Sight()
	if sc.config.Evidence == nil || asked == nil && !p.Contact {
		return
	}
	evidence := &trust.Evidence{Checkpoints: m.Checkpoints, Proof: m.Proof}
	sight, err := before.Learn(sc.verifier, evidence)
	if errors.Is(err, trust.ErrBrokenChain) {
		sc.showBranch(p)
	}
	if p.question = nil; err == nil && sight != before && sc.config.Evidence.Accepts(evidence.HeightFor(before), &sight.Trail) {
		if sc.evidence == nil {
			sc.evidenceSince = now
		}
		sc.evidence = sight
		sc.moved(before)
	}
	if asked == nil {
		p.triedPage = true
		return
	}
	// A full answer may have had no room for all.
	sight = sc.Sight()
	lacking := slices.ContainsFunc(asked.slots, func(slot uint32) bool { return !knowsNewest(sight, slot) })
	full := len(m.Pages) == roster.MaxProofPages && sight != before
	if asked.renews && !full {
		sc.beginPause()
	}
	if sight.Height() < asked.height || lacking && !full {
		p.missed, p.nextAskAt = *asked, now+min(minRest<<min(p.misses, 8), fetch.Patience)
		p.misses++
	} else {
		p.misses, p.nextAskAt = 0, 0
	}
	if sc.leavesLine(p) { // pages take at most half of the download's time
		p.nextAskAt = max(p.nextAskAt, now+(now-asked.at))
	}
	// A contact of a machine that has heard nobody else has its traffic still to come, after the survey.
	if at := now + fillYields*(now-asked.at); at < sc.fillAt && (!p.Contact || !sc.unsure) {
		sc.fillAt = at
		sc.env.After(at-now, sc.fill)
	}
	sc.seekSoon()
}

// knowsNewest reports whether the newest checkpoint has a slot's page, or for an unlocated address the page of its slot.
func knowsNewest(sight *trust.Sight, slot uint32) bool {
	if host, unlocated := roster.UnlocatedHost(slot); unlocated && !sight.Known.Whole() {
		_, found := sight.Known.Find(host)
		return found
	}
	return sight.Known.Knows(slot)
}

// caughtUp follows each new State, which takes the place of the evidence that it has reached.
func (sc *scout) caughtUp(next *trust.State) {
	if sc.evidence != nil {
		if sc.evidence = sc.evidence.Over(next); sc.evidence.Known.Whole() {
			sc.evidence = nil
		}
	}
	if sc.evidence == nil && sc.pause != nil {
		sc.pause.Stop()
		sc.pause = nil
	}
	if sc.evidence == nil && sc.env.Uptime() >= sc.fillAt {
		sc.fillAt = 0
	}
}

// leaps reports whether this node would jump to a height, and not replay.
func (st *station) leaps(height uint64) bool { return far(st.State().Height(), height) }
