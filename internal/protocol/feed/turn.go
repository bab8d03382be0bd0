package feed

import (
	"slices"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// One download in a depot has the turn, and says so. While it does, nothing else that is large crosses a line that is full: no other
// download, no proof and no list of denials. Those grow with the depot's contacts and its lateness, and would keep it from ending.

// A line is what a machine knows of its uplink, and of the download that has it.
type line struct {
	// usual is the quickest round trip across it while no download had it, or 0.
	usual time.Duration
	// It counts as full until queuedUntil if the last round trip has stood in a queue, and until slowUntil after a slow part.
	queuedUntil, slowUntil time.Duration
	// toldAt is when the depot last told of a download, and toldOf its height.
	toldAt time.Duration
	toldOf uint64
	// It has told of large denials from denialSince to denialAt.
	denialSince, denialAt time.Duration
	// outrankedAt is when it last told of one that goes before this machine's.
	outrankedAt time.Duration
	// passed is the precedence in the word that was last passed on, at passedAt.
	passed   uint32
	passedAt time.Duration
}

// precedence decides between downloads that have taken the turn at once. The lowest keeps it.
func (st *station) precedence() uint32 {
	if !st.hasParent() {
		return 0
	}
	return uint32(st.rank) + 1
}

// heedsWord notes word of a newer head. On a slow line that cannot be tested, so it counts only for as long as a download that is promising can last.
func (pl *puller) heedsWord() bool {
	now, own := pl.env.Uptime(), pl.State().Height()
	if pl.wordSince == 0 || pl.wordOver != own || now-pl.wordAt > downloadLimit {
		pl.wordSince, pl.wordOver = now, own
	}
	pl.wordAt = now
	return now-pl.wordSince < longestDownload/2+time.Duration(pl.rank)*longestStall
}

func (st *station) noteWord(from *peer, height uint64) {
	if st.toldOf, st.toldAt = height, st.env.Uptime(); from.precedence < st.precedence() {
		st.outrankedAt = st.toldAt
	}
	st.tellDepot(height, from)
}

// tellDepot passes word of a download up and down the tree. A newcomer's first roster is nothing for the others to wait for.
func (st *station) tellDepot(height uint64, from *peer) {
	now, precedence := st.env.Uptime(), st.precedence()
	if from != nil {
		precedence = from.precedence
	}
	gap := comingEvery / 2
	if precedence > st.passed { // which is about to give way
		gap = comingLife
	} else if precedence < st.passed {
		gap = 0
	}
	if now < st.passedAt+gap || st.isServer() || st.State().Height() == 0 {
		return
	}
	st.passed, st.passedAt = precedence, now
	fetcher, coming := wire.Encode(&wire.Fetcher{Precedence: precedence}), wire.Encode(&wire.Coming{Height: height})
	for _, p := range st.peers {
		if p != from && st.inDepot(p) {
			st.send(p, fetcher)
			st.send(p, coming)
		}
	}
}

// toldWithin reports whether the depot has lately said that it is fetching a head which this machine still lacks. Fresh word
// may be missing because the stream has lost packets, or because the blocks are here and the relays are verifying them.
func (st *station) toldWithin(d time.Duration) bool {
	return st.toldOf > st.State().Height() && st.env.Uptime()-st.toldAt < d
}

func (st *station) noteDenialWord() {
	now := st.env.Uptime()
	if st.denialAt == 0 || now-st.denialAt > downloadLimit {
		st.denialSince = now
	}
	st.denialAt = now
}

// awaitsDenial reports whether the line is left to a large denial. Anyone in the depot can name one after another, so they share one downloadLimit.
func (st *station) awaitsDenial() bool {
	now := st.env.Uptime()
	return st.denialAt > 0 && now-st.denialAt < depotsWord && now-st.denialSince < downloadLimit
}

// contested reports whether another download has the line. The top of a depot's tree takes nobody's word for that.
// One of many sources gives the other longer to move again.
func (pl *puller) contested(p *peer) bool {
	if !pl.crosses(p) {
		return false
	}
	patient := pl.isOneOfMany(p)
	switch {
	case pl.isTop(p):
	case p.turn:
		if pl.toldWithin(depotsWord) && pl.env.Uptime()-pl.outrankedAt < depotsWord {
			return true
		}
	case pl.awaitsDenial(), patient && pl.toldWithin(longestStall), slices.ContainsFunc(pl.peers, pl.reports):
		return true
	}
	return slices.ContainsFunc(pl.peers, func(other *peer) bool {
		if other == p || !pl.crosses(other) {
			return false
		}
		moves := pl.downloads(other) || (patient || other.begun()) && pl.preferred(other) && pl.lives(other)
		return moves && (other.asked && other.turn && pl.promising(other) || !other.asked && patient)
	})
}

// queued reports whether a round trip across the line has stood in a queue.
func (l *line) queued(roundTrip time.Duration) bool {
	return roundTrip >= max(longPath, l.usual+longQueue)
}

// Queued reports whether a link's handshake has, at either end of the path.
func (st *station) Queued(link node.Link) bool { return st.queued(link.RoundTrip()) }

// NoteRoundTrip takes one across the line, such as a ping's. If it is quick, the line is not full.
func (pl *puller) NoteRoundTrip(roundTrip time.Duration) {
	if !pl.lineTaken() && (pl.usual == 0 || roundTrip < pl.usual) {
		pl.usual = roundTrip
	}
	if !pl.queued(roundTrip) {
		pl.queuedUntil = 0
	}
}

// gauge judges the line by a new link's handshake, which costs nothing.
func (pl *puller) gauge(p *peer) {
	if !pl.crosses(p) {
		return
	}
	if pl.NoteRoundTrip(p.Link.RoundTrip()); pl.Queued(p.Link) {
		pl.queuedUntil = pl.nextTry()
	}
}

// nextTry returns until when a line that is full is left to its download: the longer, the longer that has lasted, and the more machines come before this one.
func (pl *puller) nextTry() time.Duration {
	now, share, rest := pl.env.Uptime(), pl.env.Rand().Float64(), downloadLimit/2
	if now-pl.wordAt < downloadLimit && pl.wordOver == pl.State().Height() {
		rest = max(rest, 2*(now-pl.wordSince))
	}
	return now + rest + time.Duration(share*float64(rest)) + pl.doubtSpread(share)
}

func (st *station) full() bool { return st.env.Uptime() < max(st.queuedUntil, st.slowUntil) }

// lineTaken reports whether a download has the turn, here or by the depot's word.
func (pl *puller) lineTaken() bool {
	return pl.toldWithin(longestStall) || pl.awaitsDenial() || slices.ContainsFunc(pl.peers, func(p *peer) bool {
		return p.asked && p.turn && pl.crosses(p) && pl.lives(p) && pl.promising(p)
	})
}

// Yielding reports whether the machine has found its line full, and leaves it to a download.
func (pl *puller) Yielding() bool { return pl.full() && pl.lineTaken() }

// yields reports whether a contact puts off its proof and its list of denials. The head that is on its way makes most of both needless.
func (pl *puller) yields(p *peer) bool {
	return p.Contact && pl.env.Uptime()-p.since < downloadLimit && pl.crosses(p) && pl.Queued(p.Link) && pl.lineTaken()
}

// proofYields is yields for a proof, which traffic waits for. Only a large depot needs so many that they would fill its line.
func (pl *puller) proofYields(p *peer) bool {
	return pl.yields(p) && pl.env.Uptime()-p.since < time.Duration(pl.rank)*proofWaitPerRank
}

// isTop reports whether a source is one of those that the top of a depot's tree has chosen.
func (st *station) isTop(p *peer) bool { return p.Chosen && p.Standing() && !st.hasParent() }
