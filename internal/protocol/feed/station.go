package feed

import (
	"cmp"
	"slices"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/fetch"
	"meshlock/internal/protocol/monitor"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A station is what every part of a Feed works on: what the node holds, and its links.
type station struct {
	env      node.Env
	verifier *trust.Verifier
	store    Store
	config   Config

	denials *blocklist.List
	board   *broadcast.Board
	forks   *monitor.Witness
	// evidence is the Sight, or nil if that is only the State. No roster is asked for before fillAt.
	evidence              *trust.Sight
	fillAt, evidenceSince time.Duration

	anchoring

	plan fetch.Scheduler[*peer]
	// replays wait for their turn, and the first is under way.
	replays []replay
	// bulk is the newest run of large blocks, of which peers are told until bulkUntil.
	bulk      wire.Coming
	bulkUntil time.Duration
	// usualTrip is the quickest round trip across the uplink, or 0.
	usualTrip time.Duration
	// queuedUntil is how long the last handshake that stood in a queue counts as a sign of other traffic.
	queuedUntil time.Duration
	// depotUntil ends LeaveToDepot.
	depotUntil time.Duration

	depot       roster.Depot
	top, unsure bool
	// mobile says that this machine is, and so has nobody to share a download with.
	mobile   bool
	met      []uint32
	visitors int
	// settled is the peers without the mobile machines, of which a relay has thousands.
	peers, settled []*peer
	byLink         map[node.Link]*peer
	// table has the same peers, in the same order, as other packages see them.
	table *neighbour.Table
	// introduced follows the first mark that is sent on a link.
	introduced func(*peer)
	startedAt  time.Duration
}

// A peer is the other end of one link.
type peer struct {
	neighbour.Peer
	// depot is where it was last proved to be. It is still there when a block ends it.
	depot          roster.Depot
	since, heard   time.Duration
	quick, hurried bool
	// admitted marks one that has let the other end in, and so owes it no more marks.
	admitted bool
	// visitor marks one that the other end has dialled, and keeps for no place in the overlay.
	visitor bool
	// delivered counts the heads that came from it first, and brought holds the heights of the last two.
	delivered int
	brought   [2]uint64
	// toldHeight is that of the last summary which it was sent.
	toldHeight uint64
	// pushed is the last height that it sent unasked, news or not.
	pushed uint64
	// pieces are the frames of answers that are about to be sent to it.
	pieces wire.Frame
	// servedUntil is how long it counts as downloading from this node.
	servedUntil time.Duration
	// toldUnsure and isUnsure are the last wire.Unsure that was sent and received.
	toldUnsure, isUnsure bool
	// pulsedAt is when a mobile machine last asked for what is held back.
	pulsedAt time.Duration
	// ignoresAsking is set while it has left a wire.AskPermit unanswered.
	ignoresAsking bool

	sharing
	standby
	claim
	pull
	transfer
	lookout
	release
	rivalry
	bearing
}

// State returns the verified head.
func (st *station) State() *trust.State { return st.store.State() }

// SyncSummary returns what this node can pass on.
func (st *station) SyncSummary() wire.SyncSummary {
	return st.SyncSummaryOf(&st.State().Sight, st.denials.Digest())
}

// SyncSummaryOf is SyncSummary with another head and another digest of denials.
func (st *station) SyncSummaryOf(state *trust.Sight, denials [8]byte) wire.SyncSummary {
	head := state.Head()
	return wire.SyncSummary{Height: head.Height, Head: [8]byte(head.Hash[:]), Denials: denials, Forked: st.forks.Fork() != nil}
}

// Blocklist returns those that the node knows, at its head. The caller only reads them.
func (st *station) Blocklist() *blocklist.List { return st.denials }

func (st *station) isServer() bool { return st.table.Server }

// blocks reads a batch.
func (st *station) blocks(after uint64) []trust.SealedBlock {
	blocks, err := st.store.Blocks(after, maxBatchBytes)
	if err != nil {
		st.storeFailed(err)
		return nil
	}
	return blocks
}

// withFewSeals leaves out the seals that replaying a batch does not need.
func withFewSeals(blocks []trust.SealedBlock) []trust.SealedBlock {
	blocks = slices.Clone(blocks)
	for i := 1; i < len(blocks); i++ {
		if blocks[i].Header.Epoch == blocks[i-1].Header.Epoch {
			blocks[i-1].Seal = trust.Certificate{}
		}
	}
	return blocks
}

func (st *station) storeFailed(err error) {
	if st.config.StoreFailed != nil {
		st.config.StoreFailed(err)
	}
}

// inAuthority reports whether a peer is a current signer or replica.
func (st *station) inAuthority(p *peer) bool { return st.Sight().Authority().Lists(p.Link.Peer()) }

func (st *station) peer(link node.Link) *peer {
	p := st.byLink[link]
	if p == nil {
		p = &peer{Peer: neighbour.Peer{Link: link}, since: st.env.Uptime(), heard: st.env.Uptime()}
		st.peers, st.settled, st.byLink[link] = append(st.peers, p), append(st.settled, p), p
		st.table.Add(&p.Peer)
	}
	return p
}

func (st *station) hear(link node.Link) *peer {
	p := st.peer(link)
	p.heard = st.env.Uptime()
	return p
}

func (st *station) send(p *peer, frame wire.Frame) { st.table.Send(&p.Peer, frame) }

func (st *station) sendHave(p *peer) {
	st.tellUpgraded(p)
	st.announceBulk(p)
	st.tellUnsure(p)
	st.tellBranch(p)
	mark := st.SyncSummary()
	p.toldHeight = mark.Height
	st.send(p, wire.Encode(&wire.Have{SyncSummary: mark, Follow: p.Follow}))
	if !p.Introduced {
		p.Introduced = true
		st.board.Introduced(&p.Peer, mark)
		st.introduced(p)
	}
}

// Height returns the height that the other end of a link has claimed or been sent.
func (st *station) Height(link node.Link) uint64 {
	if p := st.byLink[link]; p != nil {
		return p.Height
	}
	return 0
}

// Level reports whether the other end of a link has said what it has, and this node has all of that.
func (st *station) Level(link node.Link) bool {
	p := st.byLink[link]
	return p != nil && p.Height > 0 && max(p.Height, p.Ahead) <= st.Sight().Height() && st.board.HoldsAllOf(&p.Peer)
}

// Activity returns how long no bytes have come on a link, how many new heads
// it has brought, and whether a catch-up is under way on it.
func (st *station) Activity(link node.Link) (silence time.Duration, delivered int, busy bool) {
	p := st.byLink[link]
	if p == nil {
		return 0, 0, false
	}
	_, owes := st.plan.Owes(p)
	return link.Silence(), p.delivered, owes || p.aheadSince != 0 && st.Dragging() || p.offer != nil || st.env.Uptime() < p.servedUntil || p.asked || p.serving || p.waiting != nil || p.Ahead > 0 && st.env.Uptime() < st.fillAt
}

// KeepsUp reports whether a source has pushed the heads that another link brought first. The last of
// several may still be on its way, or a look that fell in step with the heads would never see the source catch up.
func (st *station) KeepsUp(source, other node.Link) bool {
	s, o := st.byLink[source], st.byLink[other]
	return s != nil && o != nil && s.pushed >= cmp.Or(o.brought[0], o.brought[1])
}

// Followers returns the number of links that this node pushes to.
func (st *station) Followers() int {
	count := 0
	for _, p := range st.peers {
		if p.Follower != 0 {
			count++
		}
	}
	return count
}

// Compare sends a link this node's mark, which has the other end send what it lacks.
func (st *station) Compare(link node.Link) {
	if p := st.byLink[link]; p != nil {
		st.sendHave(p)
	}
}

// noteVisitor follows a peer's word on what it wants of the link.
func (st *station) noteVisitor(p *peer, is bool) {
	if is && !p.visitor {
		st.visitors++
	} else if !is && p.visitor {
		st.visitors--
	}
	p.visitor = is
}

// tooBusyFor reports whether a peer is a visitor, and this machine has too many of those to be their source.
// One that has waited for long has no other.
func (st *station) tooBusyFor(p *peer) bool {
	return p.visitor && st.visitors > maxVisitorsServed && !st.isServer() && st.env.Uptime()-p.since < maxRest
}

// A memberLink knows which machine is at its other end, once that is proved.
type memberLink interface {
	Member() (slot uint32, proved bool)
}

// SetRank tells a machine's feed how many of its depot come before it in looking outside.
func (st *station) SetRank(rank int) { st.plan.Rank = rank }

// SetDepot tells a machine's feed where it is.
func (st *station) SetDepot(depot roster.Depot) { st.depot = depot }

// mate reports whether a peer is proved to be of this machine's depot, or else is its twin. A mobile machine is away from its depot.
func (st *station) mate(p *peer) (is, known bool) {
	if p.Roams {
		return false, true
	}
	if link, ok := p.Link.(memberLink); ok && st.depot != 0 {
		if slot, proved := link.Member(); proved {
			if at := st.Sight().Location(slot); at.Occupied() {
				p.depot = at.Depot
			}
			return p.depot == st.depot, true
		}
	}
	return p.Spare && !p.far && st.table.IsTwin(&p.Peer), false
}

// inDepot reports whether a link is of the tree, and is thought not to cross the depot's uplink.
func (st *station) inDepot(p *peer) bool {
	mate, known := st.mate(p)
	return p.InTree() && (mate || !known && !p.far && !st.inAuthority(p))
}

// shared returns what other packages know of a peer. It takes nil, which stands for this node itself.
func (p *peer) shared() *neighbour.Peer {
	if p == nil {
		return nil
	}
	return &p.Peer
}
