// Package agent is the program on each machine. It follows the sealed log, and
// lets WireGuard carry traffic only for peers that pass the gate at its head.
//
//	feed, relay --head, denials--> view --verdict--> peers --> tunnel
//	                                |                  ^
//	                      writer, beside the loop    contact <-- the tunnel needs a peer
//
// The view is enforced and passed on as soon as it is verified. Only three things wait for
// the disk: saying that a head or a denial is held, submitting a new key, and erasing an old one.
//
// An Agent is a reactor on a node.Env. Call its methods from a callback of that
// Env; the functions that they are given are called in one too, perhaps at once.
package agent

import (
	"errors"
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/exchange"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/role/agent/gate"
	"meshlock/internal/role/agent/store"
)

// An Agent is one running machine.
type Agent struct {
	env      node.Env
	cfg      Config
	identity trust.PrivateKey
	client   *client.Client
	override client.Override
	guard    *access.Guard
	circuits *circuit.Ends
	meetings *meet.Meetings

	// The view's head, feed, relay and chain are unset until the genesis is known.
	view
	feed     *feed.Feed
	relay    *relay.Relay
	exchange *exchange.Exchange

	self     self
	peers    *gate.Gate
	contacts contactSet
	wants    []*want
	room     wantRoom
	refusals refusals
	wake     wakeWatch
	// comparing has the slots of the peers to which the machine has dialled a comparison.
	comparing map[uint32]bool

	joining      *joining
	rotation     rotation
	leaving      leaving
	comeback     comeback
	moving       moving
	roaming      roaming
	offer        offer
	bulletins    bulletins
	presence     presence
	branchReport branchReport
	anchor       anchorKeeper
	await        await

	writer     *store.Writer
	keys       *keyFile
	chain      *store.Chain
	kept       keptDenials
	fork       storedFork
	places     places
	neighbours neighbours
	relayPorts relayPorts
	revouches  revouches
	vouches    vouches
	earlier    earlier
	// shown is the newest sealed authority that came from a node which does not serve this machine.
	shown     *trust.Authority
	names     names
	nameIndex nameIndex
	// damage is what the start found wrong with the files.
	damage error
	loss   lossWait

	// enforcing is set once the head found at the start, at firstHeight, has taken force.
	enforcing   bool
	firstHeight uint64
	// toldStored is the last durable evidence that the observer was told of.
	toldStored *trust.Sight
	// storedAhead is the gate's last head that is durable, if that is above the whole head.
	storedAhead *trust.Sight
}

// Start runs a machine from its disk, which Enrol or Provision has prepared.
// The Env must prove the key that Identity returns.
func Start(env node.Env, cfg Config) (*Agent, error) {
	if cfg.Disk == nil || cfg.Tunnel == nil || cfg.Address.Port() == 0 {
		return nil, errors.New("an agent needs a disk, a tunnel and a port")
	}
	keys, err := loadKeyring(cfg.Disk)
	if err != nil {
		return nil, err
	}
	if keys.identity == nil {
		return nil, errors.New("the machine has no identity yet")
	}
	a := &Agent{env: env, cfg: cfg, identity: trust.NewKey(*keys.identity), view: view{verifier: new(trust.Verifier)}}
	a.override.Replicas = cfg.Coordinators
	a.env = a.wrapMeetings()
	a.env = a.wrapCircuits()
	env = a.guardLinks()
	a.env = env
	a.presence.init(a)
	a.peers = a.newGate()
	a.rotation.agent, a.leaving.agent, a.moving.agent, a.loss.agent, a.comeback.agent = a, a, a, a, a
	a.roaming.agent = a
	a.writer = store.NewWriter(env, cfg.Disk, a.written)
	a.keys = newKeyFile(a.writer, keys, cfg.Disk.SyncDir() == nil)
	a.client = client.New(env, client.Config{
		Coordinators: a.coordinators(),
		State:        a.State,
		Newest:       a.Head,
		Verifier:     a.verifier,
		Handler:      replicaLinks{a},
	})
	env.Accept(inbound{a})
	cfg.Tunnel.SetEvents(tunnel.Events{
		Need: a.posted(a.needed), Silent: a.posted(a.needed), Idle: a.posted(a.peers.Idle), Hailed: a.posted(a.hailedInTunnel), Told: a.told,
		Offered: a.offered, Forgotten: a.forgotten, Datagram: a.takeDatagram,
	})
	if keys.genesis != nil {
		if err := a.open(); err != nil {
			return nil, err
		}
	}
	if keys.credential == nil {
		a.joining = &joining{agent: a}
		a.joining.start()
	}
	return a, nil
}

// posted brings an event from the tunnel's goroutines into the reactor.
func (a *Agent) posted(handle func(roster.Host)) func(netip.Addr) {
	return func(address netip.Addr) {
		if host, ok := trust.HostOf(address); ok {
			a.env.Post(func() { handle(host) })
		}
	}
}

// open starts to follow the log.
func (a *Agent) open() error {
	if err := a.load(); err != nil {
		return err
	}
	a.feed = feed.New(a.env, a.verifier, feedStore{a.chain, &a.kept, a.keys}, feed.Config{
		Fork:       a.fork.evidence,
		Forked:     a.forked,
		Superseded: a.superseded,
		Parted:     a.reportBranch,
		Left:       a.anchor.filed,
		Anchored:   a.anchored,
		Verified:   a.verified,
		Advanced:   a.advanced,
		Denied:     a.enforceDenial,
		Trace:      a.cfg.Observer.Taking,
		Revouches:  revouchKeeper{a},
		Evidence:   evidenceKeeper{a},
	})
	a.denials, a.await = a.feed.Blocklist(), await{env: a.env, client: a.client, feed: a.feed, seek: func(need relay.Need, waits func() bool) { a.relay.Seek(need, waits) }}
	a.anchored(a.feed.Anchor())
	a.setFloor()
	a.feed.Watch(a.guard.Review)
	a.feed.WatchDenials(func(trust.Denial) { a.wake.noteRunning() })
	a.startExchange()
	a.feed.AnswerPolls(a.identity, a.report)
	a.feed.ReportRelease(a.cfg.Release)
	a.feed.ReportFlows(a.trialFlows)
	if a.keys.credential != nil {
		a.show(a.keys.credential)
		a.follow(a.keys.credential.Slot, a.keys.credential.Depot, nil)
		a.relay.Survey(a.reconsider)
	} else {
		a.follow(roster.MaxSlots, a.keys.enrolment.Depot, a.client.Answerer())
	}
	a.stayOut()
	a.loss.start()
	a.firstHeight = a.State().Height()
	a.enforceHead(nil)
	a.client.SetCoordinators(a.coordinators())
	if head, durable := a.chain.Stored(); durable {
		a.headStored(head, nil)
	}
	a.tellStored()
	a.neighbours.review(a.env, a.State(), a.self.credential)
	a.settle()
	a.startTimers()
	if !a.kept.awaited {
		a.kept.resume()
	}
	return nil
}

// follow takes a place in a depot's relay tree. A link to a replica, if one is open, saves it dialling one to ask where.
func (a *Agent) follow(slot uint32, depot string, replica node.Link) {
	if a.relay != nil {
		a.relay.Stop()
	}
	a.relay = relay.Start(a.env, a.feed, relay.Config{
		Slot: slot, Depot: depot, Verifier: a.verifier, Direct: a.cfg.Direct, Coordinators: a.extraCoordinators(), Neighbours: a.neighbours.addresses, Guide: replica,
		Hint: a.onHintProbe, CutOff: a.setHailing, Rung: a.rung, Spares: a.meetings.Spares, Heard: a.wake.noteRunning, HostHas: a.cfg.HostHas,
		Address: a.roaming.start(), Stationary: a.cfg.Stationary, Pulse: a.pulse, Placed: a.placed,
		Onward: a.exchange.Onward, Roaming: a.exchange.Roaming,
	})
}

// coordinators returns the newest list of replicas that the machine can trust.
func (a *Agent) coordinators() []trust.Coordinator {
	if extra := a.extraCoordinators(); len(extra) > 0 || a.head == nil {
		return extra
	}
	return a.head.Authority().Coordinators
}

// Override returns the replicas that the machine was told to use in place of the log's, until that lapses.
func (a *Agent) Override() []trust.Coordinator { return a.override.Replicas }

// extraCoordinators returns those that know better than the head, if any.
func (a *Agent) extraCoordinators() []trust.Coordinator {
	if len(a.override.Replicas) == 0 && a.shown != nil && a.shown.Epoch > a.head.Authority().Epoch {
		return a.shown.Coordinators
	}
	if len(a.override.Replicas) > 0 || a.head != nil && a.head.Reaches(a.keys.pin) {
		return a.override.Replicas
	}
	return a.keys.pinned
}

// verified follows each whole head, before it is passed on.
func (a *Agent) verified(next *trust.State, applied []trust.Applied) {
	a.older = next.Roster
	a.vouches.learn(next, applied)
	a.keepRevouches(next, store.RevouchedIn(applied))
	a.enforceHead(applied)
}

// enforceHead takes up the feed's head and its evidence. Applied is the blocks just replayed, if any.
func (a *Agent) enforceHead(applied []trust.Applied) {
	last := a.head
	a.head = a.feed.Sight()
	a.loss.checkBranch(last)
	a.override.Follow(a.head.Authority().Coordinators)
	a.enforceBlocks(last, applied)
	a.tellEnforced(last, applied)
	a.locate(applied)
	a.noteSuspension()
	a.presence.review()
	if a.head.Authority().Epoch != last.Authority().Epoch || last.Height() < a.keys.pin.Height {
		a.client.SetCoordinators(a.coordinators())
	}
	a.await.review()
	a.reconsider()
	if a.loss.tally != nil || a.undecided != nil || a.kept.awaited {
		a.env.Post(a.loss.review) // it gives the feed denials, which is not for the middle of a change of head
	}
}

func (a *Agent) tellEnforced(last *trust.Sight, applied []trust.Applied) {
	whole := a.head.Whole()
	if tell := a.cfg.Observer.Enforced; tell != nil && (whole.Height() > last.Whole().Height() || !a.enforcing) {
		tell(Enforcement{Head: whole, Replayed: applied != nil})
	}
	if tell := a.cfg.Observer.Evidence; tell != nil && a.head != whole {
		tell(a.head, false)
	}
	a.enforcing = true
}

// advanced stores a head, once it has been passed on.
func (a *Agent) advanced(next *trust.State, applied []trust.Applied) {
	a.chain.Save()
	a.branchReport.follow(next)
	if a.feed.Followers() > 0 {
		a.chain.Relaying()
	}
	a.nameIndex.note(next.Roster, a.self.credential, applied)
	a.neighbours.review(a.env, next, a.self.credential)
}

// enforce brings the lock and the tunnel into line with a changed view.
func (a *Agent) enforce(scope gate.Scope) {
	wasOff := a.lockOff
	a.lockOff = a.denials.LockOff()
	if a.exchange != nil {
		a.exchange.Rejudge(a.peers.Affected(a.gateView(), scope))
	}
	a.part(a.peers.Review(a.gateView(), scope, a.self.credential))
	if a.lockOff != wasOff {
		a.env.Log().Warn("the lock was switched", "on", !a.lockOff)
		if tell := a.cfg.Observer.Lock; tell != nil {
			tell(!a.lockOff)
		}
	}
}

// Head returns the whole head with the evidence above it, or nil before the genesis is known. It is for
// looking things up: the head to report is the stored one.
func (a *Agent) Head() *trust.Sight { return a.head }

// State returns the whole head, or nil.
func (a *Agent) State() *trust.State {
	if a.chain == nil {
		return nil
	}
	return a.chain.State()
}

// Stored returns the durable head, or nil if there is none.
func (a *Agent) Stored() *trust.Sight {
	if a.chain != nil {
		if head, durable := a.chain.Stored(); durable {
			return head
		}
	}
	return nil
}

func (a *Agent) noteWaiting() {
	a.CatchUp()
	if tell := a.cfg.Observer.Waiting; tell != nil {
		tell()
	}
}

func (a *Agent) raise(alarm Alarm, advice string) {
	a.env.Log().Error(advice, "alarm", string(alarm))
	if tell := a.cfg.Observer.Alarm; tell != nil {
		tell(alarm)
	}
}

// later calls f after about d, unless the timer already has a call pending.
func later(env node.Env, timer *node.Timer, d time.Duration, f func()) {
	if *timer == nil {
		*timer = env.After(node.Jitter(env, d/2, d*3/2), func() {
			*timer = nil
			f()
		})
	}
}

// stop cancels what later has arranged.
func stop(timer *node.Timer) {
	if *timer != nil {
		(*timer).Stop()
		*timer = nil
	}
}

func (a *Agent) startTimers() {
	a.rotation.startTimers()
	if a.cfg.Usable != nil {
		node.Every(a.env, addressInterval/2, addressInterval*3/2, a.moving.check)
	}
	a.wake = wakeWatch{env: a.env, spares: a.meetings.Spares, stalled: a.stalled, woke: a.woke}
	a.wake.start()
}
