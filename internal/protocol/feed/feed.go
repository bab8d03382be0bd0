// Package feed keeps a node's head and denials in step with its neighbours'.
//
// Replicas, signers and machines all speak it, and alike in both directions of
// a link. Each side says what it has. A node pushes new blocks to those that
// follow it, and pulls from any that claims more: blocks if it is a little
// behind, checkpoints and the roster pages that differ if it is far behind.
// Everything carried proves itself, so no neighbour is trusted; the worst that
// one can do is to waste a little time. For the same reason, nothing waits for a disk before it is passed on.
package feed

import (
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate/notices"
	"meshlock/internal/protocol/broadcast"
	"meshlock/internal/protocol/monitor"
	"meshlock/internal/protocol/neighbour"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wave"
	"meshlock/internal/protocol/wire"
)

// A Store holds a node's verified head and denials. It may take them before they are
// durable, and keeps a denial on disk until the head that settles it is. An error
// means that it has not taken them.
type Store interface {
	State() *trust.State
	// Blocks returns consecutive blocks after a height, about maxBytes of
	// them, ending in one with a seal. It returns none if it has none.
	Blocks(after uint64, maxBytes int) ([]trust.SealedBlock, error)
	Append(next *trust.State, applied []trust.Applied) error
	// Denials returns those that were stored before the start.
	Denials() []trust.Denial
	// KeepDenials adds one, unless it is nil, and drops others by their IDs.
	KeepDenials(news trust.Denial, forgotten []trust.Hash) error
}

// A Jumper is a Store that need not hold the whole log.
type Jumper interface {
	Jump(next *trust.State) error
}

// Config connects a Feed to its node. Every field is optional. In both head
// callbacks, applied is nil after a jump.
type Config struct {
	// Verified is called before a new head is passed on, and Advanced after.
	Verified, Advanced func(next *trust.State, applied []trust.Applied)
	// Denied is called before a new denial is passed on or stored, and with nil after RestoreDenials.
	Denied func(trust.Denial)
	// Trace is told how far the taking of a denial has come.
	Trace broadcast.Tracer
	// StoreFailed reports an error from the store.
	StoreFailed func(error)
	// Fork is evidence that the node stored earlier, and Forked reports new.
	Fork   *trust.Fork
	Forked func(trust.Fork)
	// Parted reports to a machine that it has met another branch of the log, and to a server, again and again, that it has Rivals.
	Parted func()
	// Superseded shows a machine a head that supersedes its own, whether or not it may read that head's roster.
	Superseded func(by *trust.Trail)
	// Left is the head of the Anchor that a machine stored earlier, and Anchored reports each later anchor, or nil.
	Left     *trust.State
	Anchored func(*Anchor)
	// Outrun reports that a server has been shown a sealed head above its own: see Shown.
	Outrun func()
	// Disowned reports that such a head has turned out to be on another branch.
	Disowned func()
	// Revouches is for a machine. Other nodes serve them from their store's Directory.
	Revouches RevouchKeeper
	// Evidence is for a machine too. Without it nothing counts but whole heads.
	Evidence EvidenceKeeper
	// Attest is for a signer. It answers a machine that has lost state, or returns nil.
	Attest func(wire.Question) *wire.Attestation
	// Pilot is for a server.
	Pilot Pilot
}

// A Role is what a node wants of a link.
type Role uint8

const (
	// Visit only compares heads and denials, and evens them out.
	Visit Role = 0
	// Upstream also asks the other end to push new blocks.
	Upstream Role = 1 << iota
	// Patient is for a contact, until Hurry is called. A full line keeps many of those open, so it leaves later
	// revocations to the standing links, and gives those a while to bring its blocks too.
	Patient
	// Quick marks such a link that shows no sign of a full line. It is asked for a few blocks that the tree is late with.
	Quick
)

// A Feed is one node's end of the protocol, on any number of links. It moves the
// head, and hands each message to the part whose job that is.
type Feed struct {
	*station
	puller
	pusher
	server
	*monitor.Witness
	*monitor.Freshness
	census
	guide
	scout
	rivals
	permits
	attesting attesting
	watchers  []func()
	furthest  *trust.State
	// seekAgainAt is when the next wire.Seek may be sent.
	seekAgainAt time.Duration
	// seeking is set by OnSeek.
	seeking func()
	// pingAnswers is a server's.
	pingAnswers *rate.Limiter
}

// New returns a feed on a store's head.
func New(env node.Env, verifier *trust.Verifier, store Store, config Config) *Feed {
	st := &station{env: env, verifier: verifier, store: store, config: config, startedAt: env.Uptime(), byLink: map[node.Link]*peer{}}
	_, machine := store.(Jumper)
	st.table = &neighbour.Table{Heads: st, Env: env, Verifier: verifier, Server: !machine}
	f := &Feed{station: st, server: server{station: st}, census: census{station: st}, guide: guide{station: st}, permits: permits{station: st}}
	f.rivals = rivals{station: st, pullAgain: f.pullSoon, forget: f.forgetDisowned}
	f.pusher = pusher{station: st, pacer: wave.New(st.table, f.push, f.pushOne), manifestOf: f.offerBlocks}
	f.Freshness = monitor.NewFreshness(st.table)
	f.census.freshness = f.Freshness
	f.Witness = monitor.NewWitness(st.table, monitor.WitnessConfig{
		Fork: config.Fork, Forked: config.Forked, Outrun: config.Outrun, Blocks: store.Blocks, StoreFailed: st.storeFailed,
		ShowBranch: func(p *neighbour.Peer) { st.showBranch(st.byLink[p.Link]) }, Disowned: f.disowns,
	})
	st.forks = f.Witness
	f.puller = puller{station: st, head: f, waves: f.pacer, freshness: f.Freshness, witness: f.Witness, scout: &f.scout, permits: &f.permits}
	f.scout = scout{station: st, moved: f.learned, fill: f.pullSoon}
	if f.guess = store.State().Roster; config.Evidence != nil && !config.Evidence.Stored().Known.Whole() {
		st.evidence, st.evidenceSince = config.Evidence.Stored(), env.Uptime()
	}
	if left := config.Left; left != nil && left.Height() < store.State().Height() {
		st.anchor = anchorFor(left, store.State())
	}
	f.startAttesting()
	st.introduced = func(p *peer) {
		f.PassShown(&p.Peer)
		f.askSigners(p)
	}
	if f.isServer() {
		f.pingAnswers = rate.NewLimiter(pingsPerSecond, pingsPerSecond)
		env.AcceptProbes(f.onProbe)
	}
	st.board = broadcast.New(st.table, notices.Sift(store.Denials(), st.Sight()), forBoard{f}, store, broadcast.Config{Denied: config.Denied, StoreFailed: st.storeFailed, Trace: config.Trace})
	st.board.List().Consult(st.registry)
	st.denials = st.board.List()
	st.board.Settle()
	return f
}

// Watch calls changed after each new head.
func (f *Feed) Watch(changed func()) { f.watchers = append(f.watchers, changed) }

// Attach starts the feed on a link, which need not be open yet.
func (f *Feed) Attach(link node.Link, role Role) {
	p := f.peer(link)
	p.Patient, p.Contact = role&Patient != 0, role&Patient != 0
	p.Chosen, p.quick = true, role&Quick != 0
	if role&Upstream != 0 {
		p.Follow = 1
	}
	f.sendHave(p)
}

// Follow is Attach as Upstream, with a sign of life every so many seconds.
func (f *Feed) Follow(link node.Link, seconds uint8) {
	p := f.peer(link)
	p.Follow, p.Chosen = seconds, true
	f.sendHave(p)
}

// Detach forgets a link, if it was attached. The caller closes it.
func (f *Feed) Detach(link node.Link) {
	p := f.byLink[link]
	if p == nil {
		return
	}
	delete(f.byLink, link)
	f.noteSupplier(p)
	f.noteVisitor(p, false)
	f.peers[f.table.Remove(&p.Peer)] = f.peers[len(f.peers)-1]
	f.peers = slices.Delete(f.peers, len(f.peers)-1, len(f.peers))
	f.unsettle(p)
	f.board.Forget(&p.Peer)
	f.pacer.Forget(&p.Peer)
	f.forks.Forget(&p.Peer)
	f.endTransfer(p)
	f.dropOffersOf(p)
	if p.asked {
		f.pullSoon()
	}
	if p.question != nil {
		f.seekSoon()
	}
}

// Handle takes a message if it belongs to the feed. The link's owner must call
// Detach when it closes.
func (f *Feed) Handle(link node.Link, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Have:
		f.onHave(f.hear(link), m)
	case *wire.Pull:
		f.onPull(f.hear(link), m)
	case *wire.Manifest:
		f.onManifest(f.hear(link), m)
	case *wire.Get:
		f.onGet(f.hear(link), m)
	case *wire.Piece:
		f.onPiece(f.hear(link), m)
	case *wire.DenialPiece:
		f.onPiece(f.hear(link), &m.Piece)
	case *wire.Leaf, *wire.InTurns:
		f.pacer.Handle(&f.hear(link).Peer, m)
	case *wire.Watch:
		f.onWatch(f.hear(link))
	case *wire.AskPermit:
		f.onAskPermit(f.hear(link), m)
	case *wire.Permit:
		f.onPermit(f.hear(link), m)
	case *wire.Seek:
		f.onSeek(f.hear(link), m)
	case *wire.SharedChunk:
		f.onSharedChunk(f.hear(link), m)
	case *wire.PullManifest:
		f.servePages(f.hear(link), &pageRequest{0, m})
	case *wire.Denial, *wire.Decree, *wire.OldDenial, *wire.OldDecree, *wire.AskHead, *wire.Inventory, *wire.Even, *wire.NoDatagrams, *wire.CalledOff:
		f.board.Handle(&f.hear(link).Peer, m)
	case *wire.Saved:
		f.onSaved(link)
	case *wire.Unsure:
		f.hear(link).isUnsure = m.Still
	case *wire.Announcement:
		f.onAnnouncement(f.hear(link), m)
	case *wire.Coming:
		if m.Bytes > 0 {
			f.hear(link).largeUpTo = m.Height
		}
	case *wire.Blocks:
		f.onBlocks(f.hear(link), m)
	case *wire.Checkpoints:
		if f.isServer() {
			f.OnCheckpoints(&f.hear(link).Peer, m)
		} else {
			f.takeAnswer(f.hear(link), func(p *peer) { f.onCheckpoints(p, m) })
		}
	case *wire.ReplaysRecords: // it is meant for 0.9.1
	case *wire.ReplaysTickets:
		f.onUpgraded(f.hear(link))
	case *wire.Ahead:
		f.onAhead(f.hear(link), m)
	case *wire.AskFront:
		f.onAskFront(f.hear(link), m)
	case *wire.Front:
		f.onFront(f.hear(link), m)
	case *wire.PullPages:
		f.servePages(f.hear(link), &pageRequest{m.First, m})
	case *wire.PullRun:
		f.servePages(f.hear(link), &pageRequest{m.First, m})
	case *wire.Pages, *wire.Run:
		f.takeAnswer(f.hear(link), func(p *peer) { f.onRoster(p, m) })
	case *wire.Revouched:
		f.onRevouched(f.hear(link), m)
	case *wire.Changed:
		f.onChanged(f.hear(link), m)
	case *wire.AskVouches:
		f.onAskVouches(f.hear(link), m)
	case *wire.Vouches:
		f.onVouches(f.hear(link), m)
	case *wire.MoreVouches:
		f.onMoreVouches(f.hear(link))
	case *wire.AskOwn:
		f.onAskOwn(f.hear(link))
	case *wire.Fresh:
		_ = f.TakeBeacon(&f.hear(link).Peer, &m.Beacon) // a bad beacon only fails to refresh us
	case *wire.Witness:
		f.OnWitness(&m.SealedHeader)
	case *wire.Forked:
		f.TakeFork(m.Fork)
	case *wire.AskSigners:
		f.onAskSigners(link, m)
	case *wire.SignedQuestion:
		f.onSignedQuestion(link, m)
	case *wire.Attestation:
		f.onAttestation(m)
	case *wire.Branch:
		f.onBranch(f.hear(link), m)
	case *wire.ReplicaHead:
		f.hear(link).noteBranch(m)
		return false // the replicas' group reads it too
	case *wire.AskEpochs:
		f.onAskEpochs(f.hear(link), m)
	case *wire.Epochs:
		f.onEpochs(f.hear(link), m)
	case *wire.AskDescent:
		f.onAskDescent(f.hear(link), m)
	case *wire.Descent:
		f.onDescent(f.hear(link), m)
	case *wire.AskAncestry:
		f.onAskAncestry(f.hear(link), m)
	case *wire.Ancestry:
		f.onAncestry(f.hear(link), m)
	case *wire.AskBranch:
		f.onAskBranch(f.hear(link), m)
	case *wire.BranchPart:
		f.onBranchPart(f.hear(link), m)
	case *wire.Poll:
		f.onPoll(f.hear(link), m)
	case *wire.Reports:
		f.onReports(m)
	case *wire.Spare:
		f.hear(link).standBy(m.Twin)
		f.noteVisitor(f.peer(link), false)
	case *wire.DialBack:
		f.dialBack(link, m.Slot)
	case *wire.AskSources:
		node.Send(link, new(f.sourcesFor(m.Slot, m.Depot)))
	default:
		return false
	}
	return true
}

// onSaved makes one replica a source for the block that it has named, in case the tree does not bring that.
func (f *Feed) onSaved(link node.Link) {
	if !slices.ContainsFunc(f.settled, func(p *peer) bool { return p.Link == link || p.Patient && !p.Contact }) {
		p := f.hear(link)
		p.Patient = true
		f.sendHave(p)
	}
}

func (f *Feed) onHave(p *peer, m *wire.Have) {
	own := f.SyncSummary()
	f.noteLead(p, m.Height)
	p.Height = max(p.Height, m.Height)
	f.board.Heard(&p.Peer, m.SyncSummary)
	if m.Follow != 0 {
		f.adoptFollower(p, m.Follow)
	}
	if (p.serving || p.pinned != nil) && m.Height >= p.leadsTo {
		f.endTransfer(p)
	}
	if !p.Marked {
		p.Marked = true
		f.gauge(p)
	}
	f.noteVisitor(p, !p.Chosen && !p.Standing() && !f.inAuthority(p))
	if f.offerFront(p); f.leads(p) || f.evidence != nil && p.Claim() > f.State().Height() {
		f.seekSoon()
	}
	if !p.Introduced {
		f.sendHave(p)
		if m.Height == own.Height {
			f.SendBeacon(&p.Peer)
		}
	}
	f.CompareSummary(&p.Peer, m.SyncSummary)
	if own.Forked && !m.Forked {
		f.SendFork(&p.Peer)
	}
	f.board.Reconcile(&p.Peer, m.SyncSummary)
	switch {
	case m.Height <= own.Height:
	case p.Follow != 0 && len(p.inbox) == 0:
		f.pull() // a source has nothing more on its way
	case p.Roams:
		f.wakeAt(0) // one pull serves them all
	default:
		f.pullSoon()
	}
}

// StaleAfter is how long a node goes without a new head or beacon before it calls itself stale.
const StaleAfter = monitor.StaleAfter
