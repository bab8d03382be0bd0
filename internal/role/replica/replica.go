// Package replica is one replica of the coordinator. The coordinator orders
// updates into blocks, has the signers seal them, and serves the log. It holds
// no key that a machine trusts, so it can delay but not forge.
//
// An update takes this path:
//
//  1. Any replica's door checks its signature and rate, keeps it in the pool
//     and passes it to the leader (door.go, pool.go).
//  2. The leader decides when to make a block and what goes in (pacing.go,
//     packing.go), and gathers the signers' two rounds of votes (leader.go).
//  3. The feed takes the sealed block to the other replicas, the signers and
//     the machines at once, since a seal is final. Each stores it meanwhile.
//  4. When the block is on a majority of disks (package group), the
//     replica that took the update gives the receipt (receipts.go).
//
// A replica's disk holds only its ledger, and may be old or empty at any start.
// That is harmless, because the signers will not seal a second block at a
// height. A new leader calls their roll before it proposes or refuses anything,
// fetches the blocks that it lacks, and seals any that they are locked on.
package replica

import (
	"fmt"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/recovery"
	"meshlock/internal/protocol/stampbook"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/replica/group"
)

const (
	tickInterval   = sealing.TickInterval
	ticksPerSecond = int(time.Second / tickInterval)
	// requestLife is how long a request is kept after it was last made. Clients
	// repeat theirs much sooner.
	requestLife = 15 * time.Second
)

// Config describes a replica.
type Config struct {
	// Key is the key that the Env proves on its links.
	Key     trust.PublicKey
	DB      kv.Store
	Genesis trust.Checkpoint
	// Peers without this replica's key are more replicas to sync from while the
	// log does not name this one. With its key, they are a replacement
	// coordinator, which acts in place of the log's until the log names it.
	Peers  []trust.Coordinator
	Limits Limits
	// Early starts the replica before its directory is loaded, which is the slow part
	// of a start. It seals only revocations until the caller gives it that, by Loaded.
	Early bool
	// Release is what it tells the other servers that it runs.
	Release wire.Release
}

// A Replica is a running replica. Call its methods only from its Env.
type Replica struct {
	crowd    crowd
	env      node.Env
	cfg      Config
	verifier *trust.Verifier
	ledger   *ledger.Live
	feed     *feed.Feed
	group    *group.Group
	links    *links
	guard    *access.Guard
	limiter  *limiter
	door     door
	pool     *pool
	joins    joins
	roll     *confirm.Roll
	canvass  canvass
	health   health
	bridge   *recovery.Bridge
	annexes  annexes
	heals    healVotes
	stamps   *stampbook.Book

	bulletins *bulletin.Exchange

	members   []trust.Coordinator
	reign     *reign       // nil unless this replica leads
	proposed  *trust.Block // the last proposal that Raft committed
	lastBlock time.Duration
	lastProof encodedProof
	toldSaved uint64 // the last height that the signers were told is saved
	epoch     uint32
	ticks     int
	counts    Counts

	// lineage is that of the head.
	lineage lineage.Head
	// believed has the link on which the group last heard each replica, even if that has closed.
	believed map[trust.PublicKey]*conn
}

// Start opens the ledger and begins to serve.
func Start(env node.Env, cfg Config) (*Replica, error) {
	r := &Replica{
		env: env, cfg: cfg, verifier: &trust.Verifier{}, limiter: newLimiter(cfg.Limits), pool: newPool(), canvass: newCanvass(), annexes: annexes{}, heals: healVotes{},
		joins: joins{byTag: map[uint64]joinRoute{}, admitters: newAdmitters()}, lastBlock: env.Uptime() - routinePace,
	}
	open := ledger.Open
	if cfg.Early {
		open = ledger.OpenHead
	}
	var err error
	if r.ledger, err = ledger.Start(env, cfg.DB, func(db kv.Map) (*ledger.Ledger, error) { return open(db, cfg.Genesis, r.verifier) }); err != nil {
		return nil, fmt.Errorf("open the ledger: %w", err)
	}
	r.lineage, r.believed = r.head().Lineage(), map[trust.PublicKey]*conn{}
	r.guard = access.New(env, r.verifier, access.Config{
		Head: r.ledger.Sight, Named: r.named, Register: r.ledger.Ledger, Furthest: func() *trust.State { return r.feed.Furthest() },
		Unrecorded: r.askEnd,
	})
	env, r.env = r.guard, r.guard
	r.links, r.roll, r.stamps = newLinks(r), r.newRoll(), stampbook.Open(r.ledger, r.verifier)
	if r.bulletins, err = bulletin.Open(env, r.ledger, r.verifier, true); err != nil {
		return nil, fmt.Errorf("read the machines' bulletins: %w", err)
	}
	r.feed = feed.New(env, r.verifier, r.ledger, feed.Config{
		Advanced:    r.advanced,
		Denied:      r.denied,
		Pilot:       feed.BySigners,
		StoreFailed: r.ledger.Failed,
		Fork:        r.ledger.Fork(),
		Forked:      func(fork trust.Fork) { r.ledger.Failed(r.ledger.SaveFork(fork)) },
	})
	r.feed.Watch(r.guard.Review)
	r.bridge = recovery.New(env, recovery.Config{Ledger: r.ledger.Ledger, Feed: r.feed, Verifier: r.verifier, Servers: r.links.servers})
	r.group = group.New(env, group.Config{
		Key:           cfg.Key,
		Send:          r.links.sendToReplica,
		LeaderChanged: r.leaderChanged,
		Committed:     r.committed,
		Shared:        r.sharedWith,
	})
	r.group.SetHeight(r.head().Height())
	r.followAuthority()
	env.Accept(r.links)
	env.After(tickInterval, r.tick)
	return r, nil
}

// Loaded ends an Early start, with the result of the ledger's ReadDirectory.
func (r *Replica) Loaded(directory *ledger.Loaded) {
	r.ledger.SetDirectory(directory)
	r.feed.ReviewDenials()
	r.guard.Review()
	r.bulletins.Advanced()
	if len(r.door.queue) > 0 {
		r.env.Post(r.admitSlice)
	}
	if r.reign != nil {
		r.reign.considerSoon() // there may be machines to bind
	}
}

func (r *Replica) loading() bool { return r.ledger.Directory() == nil }

// Ledger returns the replica's copy of the log, for reading.
func (r *Replica) Ledger() *ledger.Ledger { return r.ledger.Ledger }

// Storage says how far the ledger has reached the disk.
func (r *Replica) Storage() *ledger.Live { return r.ledger }

// Feed returns the replica's feed, for its denials and alarms.
func (r *Replica) Feed() *feed.Feed { return r.feed }

func (r *Replica) head() *trust.State { return r.ledger.State() }

// advanced follows each new head. The next block need not wait for the disk.
func (r *Replica) advanced(head *trust.State, applied []trust.Applied) {
	r.lastBlock = r.env.Uptime()
	r.health.unsealed, r.health.resting, r.health.gaveUp = 0, 0, 0
	r.noteSealed(applied)
	r.annexes.settle(applied)
	r.lineage = head.Lineage()
	r.reviewBranches()
	r.group.SetVerified(head.Height())
	if r.reign != nil {
		r.reign.advanced()
	}
	if head.Authority().Epoch != r.epoch {
		r.followAuthority()
	}
	r.roll.Advanced()
	r.stamps.Advanced()
	r.bulletins.Advanced()
	r.ledger.StoreHead(r.stored)
}

// stored follows the disk. A receipt waits for this on a majority of replicas.
func (r *Replica) stored() {
	r.group.SetHeight(r.ledger.Stored())
	if r.reign != nil {
		r.group.Propose(nil)
	}
	r.giveReceipts()
}

func (r *Replica) denied(trust.Denial) {
	if r.reign != nil {
		r.reign.considerSoon()
	}
}

func (r *Replica) leaderChanged() {
	if r.reign != nil {
		r.reign.end()
		r.reign = nil
	}
	if r.group.Leader() == (trust.PublicKey{}) {
		return
	}
	r.counts.Elections++
	r.env.Log().Info("leader elected", "leader", r.leaderAddress(), "self", r.group.Leading())
	if r.group.Leading() {
		r.reign = newReign(r)
		r.reign.begin()
		return
	}
	for _, s := range r.pool.queued() {
		r.forward(s)
	}
}

func (r *Replica) committed(entry group.Entry) {
	if block := decodeProposal(entry.Proposal); block != nil {
		r.proposed = block
	}
	r.giveReceipts()
}

func (r *Replica) tick() {
	r.env.After(tickInterval, r.tick)
	r.ticks++
	r.links.tick()
	r.tickCanvass()
	r.tickHealth()
	if r.reign != nil {
		r.reign.tick()
	}
	if now := r.env.Uptime(); r.ticks%(5*ticksPerSecond) == 0 {
		r.pool.expire(now - requestLife)
		r.joins.expire(now - requestLife)
		r.limiter.forgetFull(now)
	}
}

// received sorts a message by who may send it.
func (r *Replica) received(from *conn, message wire.Message) {
	r.noteForCanvass(from, message)
	from.noteFollower(message)
	handled := r.bridge.Handle(from.link, message) || r.feed.Handle(from.link, message) ||
		from.role != roleStranger && (r.handleStamps(from, message) || r.bulletins.Handle(from.link, message)) ||
		from.role == roleReplica && r.fromReplica(from, message) ||
		from.role == roleSigner && r.fromSigner(from, message)
	if handled {
		return
	}
	switch m := message.(type) {
	case *wire.Submit:
		r.submit(waiter{from, m.Tag}, &m.Update)
	case *wire.Join:
		r.join(waiter{from, m.Tag}, &m.Request)
	case *wire.Lookup:
		r.lookUp(waiter{from, m.Tag}, m)
	case *wire.AskReinstated:
		r.tellOwn(waiter{from, m.Tag})
	case *wire.AskWhyOut:
		r.tellWhyOut(waiter{from, m.Tag}, m)
	case *wire.PostBulletin:
		r.postBulletin(waiter{from, m.Tag}, m.Bulletin)
	case *wire.Crowd:
		from.send(&wire.Crowd{Size: r.crowd.add(r.env.Uptime())})
	case *wire.GetGenesis:
		r.crowd.add(r.env.Uptime())
		if w := (waiter{from, m.Tag}); r.affordable(w, 0) {
			from.send(&wire.Genesis{Tag: m.Tag, Checkpoint: r.head().Epochs[0]})
		}
	case *wire.ReplicaHead:
		from.noteHead(m)
	case *wire.GetStamps:
		from.wantsStamps = m
	case *wire.Running:
		from.running = m
		r.reviewBranches()
	case *wire.Health:
		r.heardHealth(from, m)
	case *wire.Ping:
		from.send(m)
	}
}

func (r *Replica) fromReplica(from *conn, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Ping: // sending it back could go on for ever
	case *wire.Refusal:
		if s := r.forwarded(from, m.Tag); s != nil {
			r.answer(s, func(tag uint64) wire.Message { return &wire.Refusal{Tag: tag, Reason: m.Reason, Detail: m.Detail} })
		}
	case *wire.Pushback:
		if s := r.forwarded(from, m.Tag); s != nil {
			r.answer(s, func(tag uint64) wire.Message { return &wire.Pushback{Tag: tag, Reason: m.Reason} })
		}
	case *wire.Presence, *wire.Raft:
		r.passToGroup(from, message)
	case *wire.ReplicaHead:
		r.heardHead(from, m)
	default:
		return false
	}
	return true
}

func (r *Replica) fromSigner(from *conn, message wire.Message) bool {
	switch m := message.(type) {
	case *wire.Mail:
		r.passMail(from, m)
		return true
	case *wire.JoinReply:
		r.passBack(from, &m.Tag, m)
		return true
	case *wire.Ended:
		r.passBack(from, &m.Tag, m)
		return true
	case *wire.EndVote:
		r.passBack(from, &m.Tag, m)
		return true
	case *wire.Annex:
		r.receiveAnnex(from.signer, m)
		return true
	case *wire.HealVote:
		r.receiveHealVote(from.signer, m)
		return true
	case *wire.Suspects:
		from.suspects = m.Signers
		return true
	case *wire.Starting:
		r.signerStarting(from, m)
		return true
	case *wire.AskMachines:
		r.canvass.asking[from.signer] = askedAt{m.Nonce, r.ticks}
		return true
	case *wire.AskTime:
		if r.reign != nil {
			from.send(&wire.ToldTime{Nonce: m.Nonce, Time: r.date()})
		}
		return true
	case *wire.RollReport:
		r.roll.Heard(&m.Report) // a leader has a roll call of its own too
	}
	return r.reign != nil && r.reign.fromSigner(from.signer, message)
}
