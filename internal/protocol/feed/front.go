package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A machine that is far behind does not wait for the roster. One round trip brings it the newest
// checkpoint with the few pages that its traffic needs. That head, the front, is in force while the
// feed's State, which is always whole, catches up behind it.

const (
	// pagesPatience is how long a new front waits for the pages of live peers.
	pagesPatience = time.Second
	// The traffic that has waited for the first front has the uplink to itself
	// for fillYields round trips, and for fillYieldLimit at most.
	fillYields     = 20
	fillYieldLimit = 2 * time.Second
	// A look at what is needed passes over every peer, so seekGap spaces them out.
	seekGap = 5 * time.Millisecond
	// smallRoster is the most slots that are as quickly fetched whole.
	smallRoster = 16 * roster.PageSlots
)

var errOffFront = errors.New("the head is not on the way to the one in force")

// A FrontKeeper is a machine that enforces a head before it has the roster.
type FrontKeeper interface {
	// Needs returns the slots of the live peers, and the others whose entries the machine waits for.
	Needs() (live, others []uint32)
	// Stored returns the head that was in force before the start.
	Stored() *trust.Sight
	// Accepts reports whether the machine may take a head.
	Accepts(head *trust.Trail) bool
	// Lead enforces and stores a higher front, or the same with more pages.
	Lead(front *trust.Sight)
	// Guess returns what an unfinished jump has fetched, or else the State's roster. It proves nothing.
	Guess() roster.Roster
	KeepGuess(roster.Roster)
}

// A scout fetches the front and its pages.
type scout struct {
	*station
	// moved follows each new front, and fill has the State catch up.
	moved func(last *trust.Sight)
	fill  func()

	// next is a higher front that waits for its live peers' pages, until overdue.
	next           *trust.Sight
	overdue, again node.Timer
	seekPosted     bool
	soughtAt       time.Duration
}

// A lookout is one peer's part in that.
type lookout struct {
	// ahead is the height in its last wire.Ahead, and toldAhead that in ours.
	ahead, toldAhead uint64
	// marked is set once it has said what it has.
	marked bool
	// question is unset unless it owes a wire.Front.
	question  *question
	misses    int
	nextAskAt time.Duration
}

type question struct {
	at     time.Duration
	height uint64
	slots  []uint32
}

// Front returns the head in force. It is the State's, unless a higher one has come without its roster.
func (st *station) Front() *trust.Sight {
	if st.front != nil {
		return st.front
	}
	return &st.State().Sight
}

// Starved reports whether the front has been without its roster for so long that the node's sources may be withholding it.
func (st *station) Starved() bool {
	return st.front != nil && st.env.Uptime()-st.frontSince > StaleAfter
}

// far reports whether a node at one height would jump to another, and not replay.
func far(from, to uint64) bool { return to > from+maxReplay || from == 0 && to > 0 }

// offerFront tells a peer that is far behind where it can get a head at once. Marks tell it of later ones that are whole.
func (st *station) offerFront(p *peer) {
	front := st.Front()
	if far(p.height, front.Height()) && front.Summary.Slots > smallRoster && (p.toldAhead == 0 || st.front != nil && p.toldAhead < front.Height()) {
		st.sendAhead(p)
	}
}

func (st *station) sendAhead(p *peer) {
	p.toldAhead = st.Front().Height()
	st.send(p, wire.Encode(&wire.Ahead{Height: p.toldAhead}))
}

func (sc *scout) offerFrontToAll() {
	for _, p := range sc.peers {
		if p.marked {
			sc.offerFront(p)
		}
	}
}

// onAskFront takes no turn, since its answer is small and traffic waits for it.
func (sc *scout) onAskFront(p *peer, m *wire.AskFront) {
	if front := sc.Front(); p.link.Backlog() <= maxUnread {
		sc.send(p, wire.Encode(&wire.Front{Checkpoints: CheckpointsAfter(&front.Trail, m.After).Checkpoints, Proof: front.Known.Prove(m.Wants)}))
	}
}

func (sc *scout) onAhead(p *peer, m *wire.Ahead) {
	if p.ahead = m.Height; sc.latest().Known.Whole() {
		sc.seek() // before the mark that follows starts a jump
	} else {
		sc.Seek()
	}
}

func (sc *scout) latest() *trust.Sight {
	if sc.next != nil {
		return sc.next
	}
	return sc.Front()
}

// Seek fetches the pages that the FrontKeeper has come to need.
func (sc *scout) Seek() {
	if !sc.latest().Known.Whole() {
		sc.seekSoon()
	}
}

// seekSoon asks at once, since traffic waits and the loop may have blocks to verify. The rest of a burst shares one more look.
func (sc *scout) seekSoon() {
	if now := sc.env.Uptime(); now >= sc.soughtAt+seekGap {
		sc.soughtAt = now
		sc.seek()
	} else if !sc.seekPosted {
		sc.seekPosted = true
		sc.env.Post(func() {
			sc.seekPosted = false
			sc.seek()
		})
	}
}

// seek asks one more peer for a higher head or for missing pages, unless one is about to answer.
func (sc *scout) seek() {
	if sc.config.Front == nil {
		return
	}
	now, latest := sc.env.Uptime(), sc.latest()
	lacking := !latest.Known.Whole() && lacks(latest, sc.needs())
	var best *peer
	useful, answering := false, false
	for _, p := range sc.peers {
		mayHavePages, leads := lacking && max(p.height, p.ahead) > 0, (p.ahead > 0 || sc.overrun) && sc.leadsTo(p) > latest.Height()
		if !mayHavePages && !leads {
			continue
		}
		if useful = true; p.question != nil {
			answering = answering || now-p.question.at < hedgeAfter
		} else if now >= p.nextAskAt && !sc.deferred(p) && (best == nil || sc.worth(p) > sc.worth(best)) {
			best = p
		}
	}
	if best != nil && !answering {
		sc.askForFront(best)
	}
	if useful && sc.again == nil {
		sc.again = sc.env.After(hedgeAfter, func() {
			sc.again = nil
			sc.seek()
		})
	}
}

// leadsTo is the height of the front to be had from a peer, or 0. A roster that serves is not given
// up for the front of one that may never get the pages, so a depot that is cut off again keeps talking.
func (sc *scout) leadsTo(p *peer) uint64 {
	height := p.height
	if sc.State().Height() == 0 || sc.front != nil {
		height = max(height, p.ahead)
	}
	if !sc.leaps(height) {
		return 0
	}
	return height
}

// worth puts strangers, who can claim anything, behind the rest. Of those it prefers one that has every page, and then the nearest.
func (sc *scout) worth(p *peer) (worth int) {
	for _, merit := range []bool{p.chosen || sc.inAuthority(p), p.ahead > 0, p.height >= sc.latest().Height(), p.misses == 0, sc.inDepot(p)} {
		if worth *= 2; merit {
			worth++
		}
	}
	return worth
}

// inDepot reports whether a link is thought not to cross the depot's uplink.
func (st *station) inDepot(p *peer) bool { return p.inTree() && !p.far && !st.inAuthority(p) }

func (sc *scout) needs() []uint32 { return slices.Concat(sc.config.Front.Needs()) }

func lacks(head *trust.Sight, slots []uint32) bool {
	return slices.ContainsFunc(slots, func(slot uint32) bool { return !head.Known.Knows(slot) })
}

// held is where pages may be found without asking, the likeliest first.
func (sc *scout) held() []roster.Part {
	return []roster.Part{sc.latest().Known, sc.Front().Known, sc.config.Front.Guess().Part(), sc.State().Known}
}

// askForFront names the pages that it has too, since the answer may be of a head at which they differ.
func (sc *scout) askForFront(p *peer) {
	now, latest, slots := sc.env.Uptime(), sc.latest(), sc.needs()
	missing := slices.DeleteFunc(slices.Clone(slots), latest.Known.Knows)
	if sc.fillAt == 0 && p.ahead > 0 {
		sc.fillAt = now + fillYieldLimit
	}
	p.question = &question{now, sc.leadsTo(p), slots}
	sc.send(p, wire.Encode(&wire.AskFront{After: latest.Height(), Wants: roster.Wants(append(missing, slots...), sc.held()...)}))
}

func (sc *scout) onFront(p *peer, m *wire.Front) {
	asked, now := p.question, sc.env.Uptime()
	if asked == nil {
		return
	}
	before := sc.latest()
	head, err := sc.follow(m)
	// A full answer may have had no room for all.
	full := len(m.Pages) == roster.MaxProofPages && err == nil && (head.Height() > before.Height() || known(head, asked.slots) >= known(before, asked.slots)+len(m.Pages))
	if p.question = nil; err != nil || head.Height() < asked.height || lacks(head, asked.slots) && !full {
		p.nextAskAt = now + min(minRest<<min(p.misses, 8), time.Second)
		p.misses++
	} else {
		p.misses = 0
	}
	if err == nil && !head.Known.Whole() {
		p.ahead = max(p.ahead, head.Height())
		sc.consider(head)
	}
	if at := now + fillYields*(now-asked.at); at < sc.fillAt {
		sc.fillAt = at
		sc.env.After(at-now, sc.fill)
	}
	sc.seekSoon()
}

func known(head *trust.Sight, slots []uint32) (count int) {
	for _, slot := range slots {
		if head.Known.Knows(slot) {
			count++
		}
	}
	return count
}

// follow returns the latest head as a proof leaves it.
func (sc *scout) follow(m *wire.Front) (*trust.Sight, error) {
	latest := sc.latest()
	checkpoints := above(m.Checkpoints, latest.Height())
	if len(checkpoints) == 0 || latest.Known.Whole() && !sc.leaps(checkpoints[len(checkpoints)-1].Header.Height) {
		return latest.With(&m.Proof, sc.held()...), nil
	}
	trail, err := latest.Follow(sc.verifier, checkpoints)
	if err != nil {
		return nil, err
	}
	if !sc.config.Front.Accepts(&trail) {
		return nil, errOffFront
	}
	return trail.Sighted(&m.Proof, sc.held()...)
}

func above(checkpoints []trust.Checkpoint, height uint64) []trust.Checkpoint {
	for len(checkpoints) > 0 && checkpoints[0].Header.Height <= height {
		checkpoints = checkpoints[1:]
	}
	return checkpoints
}

// consider puts a head in force, unless that would hold up live peers whose pages may yet come.
func (sc *scout) consider(head *trust.Sight) {
	sc.next = head
	if live, _ := sc.config.Front.Needs(); head.Height() == sc.Front().Height() || !lacks(head, live) {
		sc.lead()
	} else if sc.overdue == nil {
		sc.overdue = sc.env.After(pagesPatience, sc.lead)
	}
}

func (sc *scout) lead() {
	last := sc.Front()
	if sc.front == nil {
		sc.frontSince = sc.env.Uptime()
	}
	sc.front = sc.next
	sc.dropNext()
	sc.moved(last)
}

func (sc *scout) dropNext() {
	if sc.overdue != nil {
		sc.overdue.Stop()
	}
	sc.next, sc.overdue = nil, nil
}

// guessed gives the front the pages that a jump has brought so far.
func (sc *scout) guessed() {
	if latest := sc.latest(); !latest.Known.Whole() {
		sc.consider(latest.With(nil, sc.held()...))
	}
}

// leadsToFront reports whether a whole head is of the front's epochs. Signers that the
// front shows removed could otherwise lead the old State past it, down a history of their own.
func (sc *scout) leadsToFront(next *trust.State) bool {
	if sc.front == nil {
		return true
	}
	passed := sc.front.Back(next.Height())
	return next.Reaches(passed.Pin())
}

// caughtUp follows each new State, which takes the place of a front that it has reached.
func (sc *scout) caughtUp(next *trust.State) {
	sc.overrun = false
	if sc.next != nil && (sc.next.Height() <= next.Height() || !sc.next.Reaches(next.Pin())) {
		sc.dropNext()
	}
	if sc.front != nil && sc.front.Height() > next.Height() {
		sc.front = sc.front.With(nil, next.Known)
	} else if sc.front = nil; sc.next == nil && sc.env.Uptime() >= sc.fillAt {
		sc.fillAt = 0
	}
}
