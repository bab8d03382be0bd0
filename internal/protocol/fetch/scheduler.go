package fetch

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// A Scheduler runs one node's downloads. S names a source. The zero value is ready to use.
type Scheduler[S comparable] struct {
	// Rank is how many machines of the depot come before this one in fetching from outside. Both heads of a depot have 0.
	Rank int
	// Slack is added to every wait for another node, while this node's own host is short of processor time.
	Slack time.Duration

	// offers are sorted by class, and within a class the best source is first.
	offers  []*Offer[S]
	parts   map[partKey]*part
	goals   map[wire.ObjectName]*goal
	streams map[S]*stream[S]
	// unsent are the requests that Next has yet to return, and tag is that of the last.
	unsent []Request[S]
	tag    uint32

	// lineUntil is, for each class, how long chunks of that class or a more urgent one keep Standby sources waiting.
	lineUntil [wire.ClassPages + 1]time.Duration
	// startedAt is when a source outside the depot was last started, and busySince when the uplink last stopped being idle.
	startedAt, busySince time.Duration
	pace                 pace
}

// A goal is the state of the offers that are alternatives to each other.
type goal struct {
	// No other source is started before until, and no other Near one before nearUntil.
	until, nearUntil time.Duration
	// streams counts those that this node has started. shared says that another machine of the depot has started one.
	streams  int
	shared   bool
	sharedAt time.Duration
}

// A pace measures how fast verified chunks cross the uplink. It forgets an eighth with each chunk.
type pace struct {
	bytes        int
	took, lastAt time.Duration
}

func (p *pace) add(now time.Duration, bytes int) {
	p.bytes, p.took, p.lastAt = p.bytes-p.bytes/8+bytes, p.took-p.took/8+now-p.lastAt, now
}

func (p *pace) timeFor(bytes int) time.Duration {
	return time.Duration(float64(p.took) * float64(bytes) / float64(max(p.bytes, trust.ChunkSize)))
}

// Add takes an offer.
func (s *Scheduler[S]) Add(now time.Duration, o *Offer[S]) {
	if s.parts == nil {
		s.parts, s.goals = map[partKey]*part{}, map[wire.ObjectName]*goal{}
	}
	o.name, o.parts, o.madeAt, o.movedAt = o.Manifest.Name(), make([]*part, len(o.Chunks)), now, now
	for i, chunk := range o.Chunks {
		if page := uint32(i); page < o.Base.Pages() && o.Base.PageHash(page) == chunk.Hash {
			continue
		}
		key := partKey{chunk.Hash, o.Class}
		if s.parts[key] == nil {
			s.parts[key] = &part{hash: chunk.Hash, class: o.Class}
		}
		o.parts[i], o.cost = s.parts[key], o.cost+o.costOf(uint32(i))
	}
	s.offers = append(s.offers, o)
	g := s.goals[o.goal()]
	if g == nil {
		g = new(goal)
		s.goals[o.goal()] = g
	}
	// The manifest is a download's first chunk. It counts once, however many follow.
	if o.Way == Shared && !g.shared {
		s.begin(now, g)
		g.shared, g.sharedAt = true, now
	}
	slices.SortStableFunc(s.offers, func(a, b *Offer[S]) int {
		return cmp.Or(cmp.Compare(a.Class, b.Class), before(a.Preferred, b.Preferred), cmp.Compare(a.Way, b.Way))
	})
}

// before sorts true ahead of false.
func before(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// Offers returns all that are open. The caller must not change the slice.
func (s *Scheduler[S]) Offers() []*Offer[S] { return s.offers }

// Drop ends an offer. The verified chunks of blocks and pages stay until the head moves.
func (s *Scheduler[S]) Drop(now time.Duration, o *Offer[S]) {
	s.offers = slices.DeleteFunc(slices.Clone(s.offers), func(other *Offer[S]) bool { return other == o })
	if g := s.goals[o.goal()]; g != nil && o.running() && !g.shared {
		g.until, g.nearUntil = 0, 0
	}
	if o.Class == wire.ClassDenial && !slices.ContainsFunc(s.offers, func(other *Offer[S]) bool { return other.name == o.name }) {
		delete(s.goals, o.name)
		s.sweep(now, func(class wire.Class) bool { return class == wire.ClassDenial })
	}
}

// Forget gives up the requests that a source has yet to answer. Those of its offers that stay open ask for the same chunks again.
func (s *Scheduler[S]) Forget(source S) {
	if st := s.streams[source]; st != nil {
		for _, a := range slices.Backward(st.asked) {
			a.job.putBack()
		}
	}
	delete(s.streams, source)
}

// Advanced follows a new head, here or at a parent, once the offers that it has overtaken are dropped.
func (s *Scheduler[S]) Advanced(now time.Duration) {
	if s.parts == nil {
		return
	}
	if !slices.ContainsFunc(s.offers, func(o *Offer[S]) bool { return o.goal() == headGoal && o.Crossing() }) {
		s.goals[headGoal] = new(goal)
	}
	s.sweep(now, func(class wire.Class) bool { return class != wire.ClassDenial })
	if len(s.offers) == 0 {
		s.parts, s.goals = nil, nil
	}
}

// sweep frees the chunks of some classes that no offer lists. Whoever was fetching gets a moment to begin the next object.
func (s *Scheduler[S]) sweep(now time.Duration, swept func(wire.Class) bool) {
	maps.DeleteFunc(s.parts, func(key partKey, _ *part) bool { return swept(key.class) })
	for _, o := range s.offers {
		for _, p := range o.parts {
			if p != nil && swept(p.class) {
				s.parts[partKey{p.hash, p.class}] = p
			}
		}
	}
	for class, until := range s.lineUntil {
		s.lineUntil[class] = min(until, now+s.briefPatience())
	}
}

// eager reports whether this machine is a head, and all that it lacks is small. On a line that loses packets any one connection can
// stall for many seconds, and a second stream of a small object costs little. So it starts sooner, and is not raced.
func (s *Scheduler[S]) eager() bool { return s.Rank == 0 && s.allSmall() }

// allSmall reports whether another copy of any open object would cost little. Machines that are not heads are many, so their limit is lower.
func (s *Scheduler[S]) allSmall() bool {
	small := 48 << 10
	if s.Rank == 0 {
		small = 128 << 10
	}
	return !slices.ContainsFunc(s.offers, func(o *Offer[S]) bool {
		return o.cost > small || o.Class == wire.ClassDenial && o.cost > small/8 // its block is eight times as large
	})
}

// stagger has later ranks wait longer, so that the first to give up can supply the rest.
func (s *Scheduler[S]) stagger() time.Duration {
	const middleRank = 32
	return 4 * Patience * time.Duration(s.Rank) / time.Duration(s.Rank+middleRank)
}

func (s *Scheduler[S]) briefPatience() time.Duration { return Patience/2 + s.stagger()/8 + s.Slack }

// patience is how long the next chunk is waited for.
func (s *Scheduler[S]) patience() time.Duration {
	if s.allSmall() {
		return s.briefPatience()
	}
	return min(Patience+s.stagger()+s.pace.timeFor(min(1+s.Rank, 3)*trust.ChunkSize), Limit) + s.Slack
}

// begin notes that a stream across the uplink has started, here or elsewhere in the depot.
func (s *Scheduler[S]) begin(now time.Duration, g *goal) {
	if !s.Downloading(now) {
		s.pace, s.busySince = pace{lastAt: now}, now
	}
	g.until = now + s.patience()
}

// heldUntil returns when a source outside the depot takes the chunks to have stopped.
func (s *Scheduler[S]) heldUntil(name wire.ObjectName, class wire.Class, way Way) time.Duration {
	var until time.Duration
	if g := s.goals[name]; g != nil {
		until = g.until
		if g.nearUntil > 0 {
			until = max(until, g.nearUntil-Hedge+Patience)
		}
	}
	if way == Standby {
		until = max(until, s.lineUntil[class], s.denialsFirstUntil(class))
	}
	return until
}

// trialAt returns when a source is tried whatever else goes on. Later ranks make fewer trials, so that a depot of any size makes few.
func (s *Scheduler[S]) trialAt(since time.Duration) time.Duration {
	if s.busySince > 0 && s.lineUntil[wire.ClassPages] > since { // a source that was dialled beside a long download need not wait as long again
		since = min(since, s.busySince)
	}
	return max(since, s.startedAt) + time.Duration(1+s.Rank)*trialEvery + s.Slack
}

// denialsFirstUntil keeps less urgent classes off the line until the first chunk of a denial is due,
// if the depot has begun on that denial and a preferred source has offered the same.
func (s *Scheduler[S]) denialsFirstUntil(class wire.Class) (until time.Duration) {
	for _, o := range s.offers {
		if g := s.goals[o.goal()]; o.Class == wire.ClassDenial && class > o.Class && o.Preferred && o.Way != Shared && g.shared {
			until = max(until, g.until)
		}
	}
	return until
}

func (s *Scheduler[S]) startsAt(o *Offer[S]) time.Duration {
	if o.Way == Near {
		return max(o.NotBefore, min(s.goals[o.goal()].nearUntil, o.Since+Patience+s.Slack))
	}
	// A roster is asked for because blocks would not do, so only another roster holds it back.
	if o.Class == wire.ClassPages && !slices.ContainsFunc(s.offers, func(other *Offer[S]) bool {
		return other.Class == o.Class && (other.started || other.Way == Shared)
	}) {
		return o.NotBefore
	}
	// The top of the tree never leaves a denial to another machine.
	if o.Class == wire.ClassDenial && o.Way == Lead && s.goals[o.name].streams == 0 {
		return o.NotBefore
	}
	trial := s.trialAt(o.Since)
	if o.started { // it has lost a race, so any source that is yet to be tried goes first
		trial += trialEvery / 2
	}
	return max(o.NotBefore, min(s.heldUntil(o.goal(), o.Class, o.Way), trial))
}

func (s *Scheduler[S]) start(now time.Duration, o *Offer[S]) {
	g := s.goals[o.goal()]
	if !o.started {
		earlier := g.streams
		if g.shared {
			earlier += 1 + s.Rank
		}
		o.arrange(earlier)
		g.streams++
	}
	if o.Way == Near {
		g.nearUntil = now + Hedge + s.Slack
	} else {
		s.begin(now, g)
		s.startedAt = now
	}
	o.started, o.lag, o.Since = true, 0, now
}

// progressed follows each verified chunk. By is the offer whose source was asked for it, or nil if it was shared.
func (s *Scheduler[S]) progressed(now time.Duration, p *part, by *Offer[S]) {
	near := by != nil && by.Way == Near
	if !near {
		s.pace.add(now, len(p.bytes))
	}
	until, holdsLine := now+s.patience(), false
	// Equal streams all lose their races. The one that brought the last chunk then goes on, and only one can have.
	if by != nil && by.Outpaced() && !slices.ContainsFunc(s.offers, (*Offer[S]).running) {
		until = min(until, now+Hedge+s.pace.timeFor(trust.ChunkSize)+s.Slack)
	}
	for _, o := range s.offers {
		if !o.gains(p) {
			continue
		}
		o.movedAt = now
		if o.Class == p.class && !s.eager() && (by != nil || o.Way != Lead) { // no other machine can stop the top of the tree
			o.race(o == by)
		}
		if g := s.goals[o.goal()]; near {
			g.nearUntil = now + Hedge + s.Slack
		} else {
			g.until = until
		}
		// A denial that only strangers or the depot have offered may be made up.
		holdsLine = holdsLine || o.Class != wire.ClassDenial || o.Preferred && o.Way != Shared
	}
	if near || !holdsLine {
		return
	}
	for class := p.class; class <= wire.ClassPages; class++ {
		s.lineUntil[class] = until
	}
	if head := s.goals[headGoal]; head != nil && head.until > now { // its download stands behind the denial
		head.until = until
	}
}

// Complete returns an offer that has all its chunks, or nil. The caller takes the object and drops the offer.
// Of several, it returns one whose source was still being asked.
//
// A shared denial cannot be taken, since its sender has not verified it. If it has several chunks it stays open, so that they
// complete the sender's own offer as soon as that comes.
func (s *Scheduler[S]) Complete() (found *Offer[S]) {
	for _, o := range s.offers {
		if o.Class == wire.ClassDenial && o.Way == Shared && len(o.Chunks) > 1 {
			continue
		}
		if o.complete() && (found == nil || o.Class == found.Class && o.running()) {
			found = o
		}
	}
	return found
}

// Abandoned returns an offer whose source has left it without an answer for long, or a shared one that has stood still as long, or nil.
func (s *Scheduler[S]) Abandoned(now time.Duration) *Offer[S] {
	for _, o := range s.offers {
		if heardAt, owes := s.Owes(o.Source); o.Way != Shared && owes && now-heardAt >= keepFor || o.Way == Shared && now-o.movedAt >= keepFor {
			return o
		}
		if o.Way == Shared && o.complete() && now-o.movedAt >= Patience+s.Slack { // no sender has vouched for this denial
			return o
		}
	}
	return nil
}

// Owes reports whether a source has requests to answer, and since when it has been silent.
func (s *Scheduler[S]) Owes(source S) (heardAt time.Duration, owes bool) {
	if st := s.streams[source]; st != nil {
		return st.heardAt, len(st.asked) > 0
	}
	return 0, false
}

// Downloading reports whether verified chunks are crossing the uplink, or the first of a sealed head's are due.
// On a full line, those of a shared manifest may take long.
func (s *Scheduler[S]) Downloading(now time.Duration) bool {
	head := s.goals[headGoal]
	return s.Moving(now) || head != nil && head.shared && now < head.sharedAt+Limit
}

// Moving is Downloading without that allowance: no chunk is overdue.
func (s *Scheduler[S]) Moving(now time.Duration) bool {
	head := s.goals[headGoal]
	return now < s.lineUntil[wire.ClassPages] || head != nil && now < head.until
}

// Left returns how long the rest of an offer will take at the uplink's present pace.
func (s *Scheduler[S]) Left(o *Offer[S]) time.Duration {
	missing := 0
	for i, chunk := range o.Chunks {
		if o.lacks(i) {
			missing += int(chunk.Size)
		}
	}
	return s.pace.timeFor(missing)
}

// Drags reports whether an offer has made no progress for a while, or will need over Limit more.
func (s *Scheduler[S]) Drags(now time.Duration, o *Offer[S]) bool {
	return now-o.movedAt > 2*s.patience() || s.Left(o) > Limit
}

// TimeFor returns how long some bytes take at that pace.
func (s *Scheduler[S]) TimeFor(bytes int) time.Duration { return s.pace.timeFor(bytes) }

// Lasting reports whether one object has been crossing for so long that the whole depot should know, and spare the uplink.
func (s *Scheduler[S]) Lasting(now time.Duration) bool {
	return slices.ContainsFunc(s.offers, func(o *Offer[S]) bool { return o.Crossing() && now-o.madeAt > Patience+s.Slack })
}
