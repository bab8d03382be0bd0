package wave

import (
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/wire"
)

// Nearly every machine is a leaf: no other machine depends on it for blocks. A parent with many leaves gives each
// of them one turn in a Round, and sends it then all the waves since its last turn. So a leaf checks one seal and
// syncs once for many updates, and only a small share of the fleet is doing that at any moment.
//
// The parents stay at the pace of the waves. A leaf that needs a newer head is therefore one round trip
// inside its depot away from it: see CatchUp. A mobile machine that is awake is a leaf of its relay.

const (
	// Round is the time from one turn of a leaf to its next.
	Round = 4 * Every
	// turnsPerRound is the number of groups into which a parent divides its leaves.
	turnsPerRound = 16
	// A parent of up to fewLeaves sends them each wave at once.
	fewLeaves = 8
	// Once work has waited for longer than crowdedWait, the host counts as crowded for crowdedFor.
	crowdedWait, crowdedFor = 30 * time.Millisecond, 4 * Round
	// blocksPerWave is the most that a node expects one wave to bring. A node that lacks more has missed some.
	blocksPerWave = 32
)

// A leaf is what a parent, or the parent's twin, keeps for a peer that has said that it is one.
type leaf struct {
	turn int
	// owed says that a wave has been released since the peer was last served.
	owed bool
	// toldOfTurns is the last InTurns that the peer was sent.
	toldOfTurns bool
	// entry is the peer's own in the roster, as of the last wave.
	entry roster.Entry
	// polledFor is the height on which a mobile machine has last been asked to report.
	polledFor uint64
}

// CatchUp has a leaf's parents pass on at once what they are holding for its turn, and each wave of the next Round.
// So a machine that newcomers often call takes no turns at all.
func (w *Pacer) CatchUp() {
	w.promptUntil = w.table.Env.Uptime() + Round
	if w.isLeaf {
		w.Review()
	}
}

// TakeTurn has a leaf's parents pass on at once what they are holding, and no more.
func (w *Pacer) TakeTurn() {
	for _, p := range w.table.Peers() {
		if w.saidLeaf[p] && p.Follow != 0 {
			w.table.Send(p, wire.Encode(&wire.Leaf{Is: true}))
		}
	}
}

// Polled comes before a poll is passed on. Mobile machines that lack its height get that out of turn: now, or else with the wave that has it.
func (w *Pacer) Polled(height uint64) {
	height = min(height, w.table.State().Height()+blocksPerWave)
	due := map[*leaf]bool{}
	for p, l := range w.leaves {
		if p.Roams && p.Height < height {
			l.polledFor, due[l] = max(l.polledFor, height), height <= w.released.Height
		}
	}
	if len(due) > 0 {
		w.serve(func(l *leaf) bool { return due[l] })
	}
}

// WaitsForTurns reports whether the machine is a leaf, and so may be a Round behind its parents.
func (w *Pacer) WaitsForTurns() bool { return w.isLeaf && w.inTurns }

// isParent reports whether a peer is this machine's parent or that one's twin, or the relay that a mobile machine follows.
func (w *Pacer) isParent(p *neighbour.Peer) bool {
	return w.table.IsTwin(p) || w.mobile && p.Follow != 0
}

// Review tells the machine's parents whether it is a leaf, if that has changed. It follows a change of parents, and each wave.
func (w *Pacer) Review() {
	peers := w.table.Peers()
	// A machine that also follows a source on trial must see whether its parent keeps up, or the trial would never end.
	needsPace := func(p *neighbour.Peer) bool {
		return p.Follower != 0 || p.Spare && !p.Chosen || p.Follow != 0 && !w.isParent(p)
	}
	w.isLeaf = w.table.Env.Uptime() >= w.promptUntil && !w.resting && slices.ContainsFunc(peers, w.isParent) && !slices.ContainsFunc(peers, needsPace)
	for _, p := range peers {
		is := w.isLeaf && w.isParent(p)
		if is == w.saidLeaf[p] {
			continue
		}
		w.saidLeaf[p] = is
		w.table.Send(p, wire.Encode(&wire.Leaf{Is: is}))
	}
}

// Await returns how long the tree may yet take to bring a height of which the node has just heard.
// It is zero if the next wave is overdue, or if the height is not a little ahead.
func (w *Pacer) Await(height uint64) time.Duration {
	own, now, most := w.table.State().Height(), w.table.Env.Uptime(), uint64(blocksPerWave)
	if w.WaitsForTurns() {
		most *= uint64(Round/Every + 1)
	}
	if height <= own || height > own+most {
		return 0
	}
	if !w.WaitsForTurns() {
		return max(0, w.quietUntil+Overdue-now)
	}
	if w.awaited <= own {
		w.awaited, w.awaitedSince = height, now
	}
	if now-w.awaitedSince >= Round+TreeFirst { // the parent has missed a turn
		return 0
	}
	return Round + TreeFirst
}

// Handle takes a Leaf or an InTurns.
func (w *Pacer) Handle(from *neighbour.Peer, message wire.Message) {
	switch m := message.(type) {
	case *wire.InTurns:
		if w.isParent(from) {
			w.inTurns = m.Are
		}
	case *wire.Leaf:
		if !w.table.Server {
			w.onLeaf(from, m.Is)
		}
	}
}

func (w *Pacer) onLeaf(from *neighbour.Peer, is bool) {
	known := w.leaves[from]
	if known != nil && known.owed {
		known.owed = false
		w.pushTo(from)
	}
	switch {
	case !is:
		delete(w.leaves, from)
	case known == nil:
		w.leaves[from] = &leaf{turn: w.enrolled % turnsPerRound, entry: w.entryOf(from)}
		if w.enrolled++; len(w.leaves) > fewLeaves+1 { // the others know, and a relay has thousands
			w.tellLeaf(from, true)
		} else {
			w.tellLeaves(len(w.leaves) > fewLeaves)
		}
	}
}

func (w *Pacer) entryOf(p *neighbour.Peer) roster.Entry {
	if link, can := p.Link.(interface{ Member() (uint32, bool) }); can {
		if slot, proved := link.Member(); proved {
			return w.table.State().Roster.Entry(slot)
		}
	}
	return roster.Entry{}
}

func (w *Pacer) tellLeaves(inTurns bool) {
	for _, p := range w.table.Peers() {
		w.tellLeaf(p, inTurns)
	}
}

func (w *Pacer) tellLeaf(p *neighbour.Peer, inTurns bool) {
	if l := w.leaves[p]; l != nil && l.toldOfTurns != inTurns {
		l.toldOfTurns = inTurns
		w.table.Send(p, wire.Encode(&wire.InTurns{Are: inTurns}))
	}
}

// heldUp returns how much longer than a wave blocks have spent on their way, as behind a full uplink. The leaves' turns make that up.
// Blocks are late too on a host that is short of processor time, but that needs the turns most.
func (w *Pacer) heldUp(applied []trust.Applied) time.Duration {
	if len(applied) == 0 || w.table.Env.Uptime() < w.table.CrowdedUntil {
		return 0
	}
	// The date is only a replica's word, so one that is far off says nothing.
	if age := w.table.Env.Now().Sub(time.UnixMilli(int64(applied[0].Header.Time))); age < time.Minute {
		return max(0, age-Every)
	}
	return 0
}

// gaugeHost finds out whether work has to wait for the processor.
func (w *Pacer) gaugeHost() {
	posted := w.table.Env.Uptime()
	w.table.Env.Post(func() {
		if now := w.table.Env.Uptime(); now-posted > crowdedWait {
			w.table.CrowdedUntil = now + crowdedFor
		}
	})
}

// releaseToLeaves passes a wave to the leaves: at once if it is urgent, changes the leaf's own entry or is polled for, and otherwise in turns.
func (w *Pacer) releaseToLeaves(urgent bool) {
	if len(w.leaves) == 0 {
		return
	}
	w.gaugeHost()
	many, concerned := len(w.leaves) > fewLeaves, map[*leaf]bool{}
	for p, l := range w.leaves {
		l.owed = true
		if entry := w.entryOf(p); entry != l.entry || p.Height < l.polledFor {
			l.entry, concerned[l] = entry, true
		}
	}
	// A leaf whose parent is frozen must know that it need not wait a Round before it asks the twin.
	w.tellLeaves(many && !urgent)
	w.serve(func(l *leaf) bool { return urgent || !many || concerned[l] })
	w.tellLeaves(many)
	w.planTurn()
}

// serve passes the head to the chosen leaves that are owed it.
func (w *Pacer) serve(chosen func(*leaf) bool) {
	w.push(func(p *neighbour.Peer) bool {
		l := w.leaves[p]
		return l != nil && l.owed && chosen(l)
	})
	for _, l := range w.leaves {
		l.owed = l.owed && !chosen(l)
	}
}

// planTurn keeps the turns going while any leaf is owed a head.
func (w *Pacer) planTurn() {
	for _, l := range w.leaves {
		if l.owed && w.nextTurn == nil {
			w.nextTurn = w.table.Env.After((Round-min(w.late, Every))/turnsPerRound, w.takeTurn)
		}
	}
}

func (w *Pacer) takeTurn() {
	w.nextTurn, w.turn = nil, (w.turn+1)%turnsPerRound
	w.serve(func(l *leaf) bool { return l.turn == w.turn })
	w.planTurn()
}

// IsLeaf reports whether a peer has said that it is one.
func (w *Pacer) IsLeaf(p *neighbour.Peer) bool { return w.leaves[p] != nil }
