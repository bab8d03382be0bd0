// Package wave decides when a node passes a new head on, and to which peers.
//
// Every head that goes down the tree costs each machine a seal check and a write. So routine blocks are gathered,
// and released together as a wave. Blocks that change whom machines trust start a wave at once. Between waves, a
// head goes only to the few peers that wait for it. The leaves of a large depot take several waves
// at a time, each in its own turn. Package feed does the sending.
package wave

import (
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
)

const (
	// Every is the least time from one wave of blocks down the tree to the
	// next, unless that holds an authority change or a revocation with no denial. Each wave
	// costs every machine a seal check, and only the machine that joined or
	// rotated, and its peers, need its block at once. They pull it.
	Every = time.Second
	// Machines already enforce a revocation whose denial went ahead. Its wave is only heraldedHaste
	// early, which still has it sealed on every machine within a second.
	heraldedHaste = 350 * time.Millisecond
	// TreeFirst is how long a machine keeps a routine block that it got early
	// before it passes that on itself.
	TreeFirst    = Every + Overdue
	leadsPerWave = 2
	// Overdue is how long after a wave is due a node still expects it.
	Overdue = 500 * time.Millisecond
)

// A Pacer times one node's waves.
type Pacer struct {
	table *neighbour.Table
	// push sends the head to the chosen peers that lack it, and pushTo does so for one without a look at the others.
	push   func(chosen func(*neighbour.Peer) bool)
	pushTo func(*neighbour.Peer)
	links  neighbour.PerLink[lead]
	// rested has the roster entry that each mobile machine had when it last asked.
	rested neighbour.PerLink[roster.Entry]
	// mobile says that this machine is one of those, and resting that its own links rest.
	mobile, resting bool

	// released is the head of the last wave, and previous the height of the one before.
	released trust.Head
	previous uint64
	// quietUntil is when routine blocks may start the next wave.
	quietUntil time.Duration
	// next is set while the node holds a head back.
	next node.Timer
	// urgent says that the next wave waits for no leaf's turn.
	urgent bool
	// late is by how much the latest blocks shorten the leaves' Round.
	late time.Duration

	// leaves are the peers that take turns, and enrolled counts all that ever have.
	leaves   map[*neighbour.Peer]*leaf
	enrolled int
	// turn is the last that was served. nextTurn is set while a leaf is owed a head.
	turn     int
	nextTurn node.Timer

	// isLeaf is about this machine, and saidLeaf is what it has told each peer. inTurns is its parents' last word.
	isLeaf, inTurns bool
	saidLeaf        map[*neighbour.Peer]bool
	// promptUntil is when a machine that has had to catch up may take turns again.
	promptUntil time.Duration
	// awaited is the first height above its own of which a leaf has heard, at awaitedSince.
	awaited      uint64
	awaitedSince time.Duration
}

// lead counts the heads that a peer was to hear of before the wave that is due at a time.
type lead struct {
	heads int
	wave  time.Duration
}

// New returns a Pacer that takes the node's head as released.
func New(table *neighbour.Table, push func(chosen func(*neighbour.Peer) bool), pushTo func(*neighbour.Peer)) *Pacer {
	return &Pacer{table: table, push: push, pushTo: pushTo, released: table.State().Head(), leaves: map[*neighbour.Peer]*leaf{}, saidLeaf: map[*neighbour.Peer]bool{}}
}

// Released returns the head of the last wave.
func (w *Pacer) Released() trust.Head { return w.released }

// Missed reports whether a peer lacks a wave that it should have been sent before the last.
func (w *Pacer) Missed(p *neighbour.Peer) bool {
	return p.Height < w.previous && w.leaves[p] == nil && !p.Resting
}

// Due returns the uptime at which the next wave may start.
func (w *Pacer) Due() time.Duration { return w.quietUntil }

// Forget drops what is known of a link that has ended.
func (w *Pacer) Forget(p *neighbour.Peer) {
	w.links.Forget(p)
	w.rested.Forget(p)
	delete(w.leaves, p)
	delete(w.saidLeaf, p)
}

// Announce passes on a new head: at once to those that wait for it, and to the tree with the next wave.
// From is nil if no peer brought the head, and applied is nil after a jump.
func (w *Pacer) Announce(from *neighbour.Peer, applied []trust.Applied, haste time.Duration, large bool) {
	if twin := w.table.TwinOf(from); twin != nil && from.Follow != 0 {
		twin.Height = max(twin.Height, w.table.State().Height())
	}
	w.late = w.heldUp(applied)
	w.urgent = w.urgent || haste >= Every || len(applied) == 0
	machine, wait := !w.table.Server, w.quietUntil-w.table.Env.Uptime()-haste
	if machine {
		wait = TreeFirst
	}
	if haste >= Every || large && !machine || wait <= 0 || applied == nil || machine && from != nil && from.Standing() {
		w.release()
		return
	}
	w.push(func(p *neighbour.Peer) bool {
		if machine {
			return !p.Standing()
		}
		return w.table.InAuthority(p) || !p.Standing() && !p.Chosen && w.mayLead(p) || p.Spare && haste > 0
	})
	if w.next != nil && haste > 0 && !machine {
		w.next.Stop()
		w.next = nil
	}
	if w.next == nil {
		w.next = w.table.Env.After(wait, w.release)
	}
}

// Arrived notes that a wave has brought a machine only blocks that it had fetched already. They are no longer held back.
func (w *Pacer) Arrived() {
	if !w.table.Server && w.next != nil {
		w.release()
	}
}

// release starts a wave.
func (w *Pacer) release() {
	if w.next != nil {
		w.next.Stop()
	}
	w.previous = w.released.Height
	w.released, w.quietUntil, w.next = w.table.State().Head(), w.table.Env.Uptime()+Every, nil
	w.push(func(p *neighbour.Peer) bool {
		return w.leaves[p] == nil && !w.isOwnSpare(p) && (w.urgent || !w.rests(p))
	})
	w.releaseToLeaves(w.urgent || w.late > Every)
	w.urgent = false
	w.Review()
}

// mayLead limits how often a server tells a machine of a head between waves. In a burst
// each newcomer would otherwise get a summary, and each root a seal, for every other's block.
func (w *Pacer) mayLead(p *neighbour.Peer) bool {
	l := w.links.Of(p)
	if l.wave != w.quietUntil {
		*l = lead{wave: w.quietUntil}
	}
	l.heads++
	return l.heads <= leadsPerWave
}

// HasteOf returns how much sooner than others some blocks start a wave. It is asked before they settle their denials.
func HasteOf(denials *blocklist.List, applied []trust.Applied) (haste time.Duration) {
	for i := range applied {
		haste = max(haste, hasteOf(denials, applied[i].Entries))
	}
	return haste
}

// Urgent reports whether a block would go to every machine at once, without waiting for a wave or a leaf's turn. The block need not be verified.
func Urgent(denials *blocklist.List, block *trust.Block) bool {
	entries, err := block.Entries()
	return err != nil || hasteOf(denials, entries) >= Every
}

func hasteOf(denials *blocklist.List, entries []trust.Entry) (haste time.Duration) {
	for i := range entries {
		switch u := &entries[i].Update; u.Kind {
		case trust.KindChange, trust.KindHeal, trust.KindRelease, trust.KindResume, trust.KindResumption, trust.KindReinstate, trust.KindAmend, trust.KindAmendment:
			return Every
		case trust.KindHold, trust.KindOrder, trust.KindRevoke, trust.KindDenial:
			if !heralded(denials, u) {
				return Every
			}
			haste = heraldedHaste
		}
	}
	return haste
}

// heralded reports whether the node held a revocation or a suspension as a denial, which has then gone ahead of its block.
func heralded(denials *blocklist.List, u *trust.Update) bool {
	switch u.Kind {
	case trust.KindHold:
		return denials.Enforces(u.Hold.ID())
	case trust.KindOrder:
		return denials.Enforces(u.AsDenial(nil).ID())
	default:
		return !slices.ContainsFunc(u.Targets, func(t trust.Target) bool { return !denials.Blocks(t) })
	}
}

// PushToHosts has a server send blocks at once to the depots that they admit machines to, since
// a machine serves a newcomer only when its own head lists it. Other depots wait for the next wave.
func (w *Pacer) PushToHosts(directory *trust.Directory, applied []trust.Applied) {
	if directory == nil {
		return
	}
	depots := map[string]bool{}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Old == nil && effect.New != nil {
				depots[effect.New.Depot] = true
			}
		}
	}
	if len(depots) > 0 {
		w.push(func(p *neighbour.Peer) bool {
			k := directory.ByIdentity(p.Link.Peer())
			return p.Follower != 0 && k != nil && depots[k.Depot] && w.mayLead(p)
		})
	}
}
