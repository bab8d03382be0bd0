// Package agent is the program on each machine. It follows the sealed log, and
// lets WireGuard carry traffic only for peers that pass the gate at its head.
//
//	feed, relay --verified head--> enforce --> store --> settle own keys
//	                                  |
//	tunnel --needs a peer--> contact: credentials, catch-up, gate --> tunnel
//
// A head is enforced as soon as it is verified, and reported or relayed only
// once it is durable. So a failing disk delays nothing but the reporting.
//
// An Agent is a reactor on a node.Env. Call its methods from a callback of that
// Env; the functions that they are given are called in one too, perhaps at once.
package agent

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/role/agent/store"
)

// An Agent is one running machine.
type Agent struct {
	env      node.Env
	cfg      Config
	identity trust.PrivateKey
	verifier *trust.Verifier
	client   *client.Client

	keys    *keyring
	storage storage
	chores  chores
	// head is the newest verified head. It is ahead of the durable one only
	// while the disk fails. It, feed, relay and the stored heads are unset until
	// the genesis is known.
	head  *trust.State
	feed  *feed.Feed
	relay *relay.Relay

	self     self
	joining  *joining
	rotation rotation
	leaving  leaving
	offer    offer
	await    *await // nil unless the head is below one of the machine's own updates

	peers      []*livePeer // by slot
	contacts   []*contact
	wants      []*want
	places     places
	neighbours neighbours
	revouches  revouches
	names      names
	nameIndex  nameIndex
	refusals   refusals

	lockOff   bool
	nextDoubt time.Duration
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
	// A run that failed or was killed may have left keys that are only in the
	// cache. None may be submitted until it is durable.
	unsynced := cfg.Disk.SyncDir()
	a := &Agent{env: env, cfg: cfg, keys: keys, identity: trust.NewKey(*keys.identity), verifier: new(trust.Verifier)}
	a.chores.disk = &timedDisk{Disk: cfg.Disk, env: env}
	a.cfg.Disk = a.chores.disk
	a.client = client.New(env, client.Config{
		Coordinators: a.coordinators(),
		State:        func() *trust.State { return a.head },
		Verifier:     a.verifier,
		Handler:      replicaLinks{a},
	})
	if a.storage.keysUnsaved = unsynced != nil; unsynced != nil {
		a.diskFailed(unsynced)
	}
	env.Accept(inbound{a})
	cfg.Tunnel.SetEvents(tunnel.Events{Need: a.posted(a.needed), Silent: a.posted(a.needed), Idle: a.posted(a.idle)})
	if keys.genesis != nil {
		if err := a.open(); err != nil {
			return nil, err
		}
	}
	if keys.credential == nil {
		a.startJoining()
	}
	return a, nil
}

// posted brings an event from the tunnel's goroutines into the reactor.
func (a *Agent) posted(handle func(slot uint32)) func(netip.Addr) {
	return func(address netip.Addr) {
		if slot, ok := trust.SlotOf(address); ok {
			a.env.Post(func() { handle(slot) })
		}
	}
}

// open loads all that hangs from the genesis, and starts to follow the log.
func (a *Agent) open() error {
	genesis, err := trust.Begin(a.keys.network, *a.keys.genesis, a.cfg.Pool)
	if err != nil {
		return fmt.Errorf("the pinned genesis: %w", err)
	}
	heads, loss, err := store.OpenHeads(a.cfg.Disk, a.verifier, genesis, a.cfg.Pool, a.env.Rand())
	if err != nil {
		return fmt.Errorf("no traffic can pass without the stored head: %w", err)
	}
	a.storage.Heads, a.storage.disk, a.storage.pin, a.head = heads, a.cfg.Disk, a.keys.pin, heads.State()
	if err := errors.Join(a.recoverHeads(loss), a.loadNotices()); err != nil {
		return err
	}
	a.loadReserve()
	a.loadPlaces()
	a.loadNeighbours()
	a.loadRevouches()
	a.loadNames()
	a.loadNameIndex()
	a.feed = feed.New(a.env, a.verifier, headStore{&a.storage, a}, feed.Config{
		Fork:           a.loadFork(),
		Forked:         a.forked,
		Verified:       a.verified,
		Advanced:       a.advanced,
		NoticesChanged: a.noticesChanged,
		Revouches:      revouchKeeper{a},
		StoreFailed:    a.diskFailed,
	})
	a.feed.AnswerPolls(a.identity, a.conditions)
	if a.keys.credential != nil {
		a.show(a.keys.credential)
		a.follow(a.keys.credential.Slot, a.keys.credential.Depot)
	} else {
		a.follow(roster.MaxSlots, a.keys.enrolment.Depot) // fetches the roster while the admission is sealed
	}
	a.verified(a.head, nil)
	a.advanced(a.head, nil)
	a.startTimers()
	a.awaitNotices(a.env.Uptime())
	return nil
}

// follow takes a place in a depot's relay tree.
func (a *Agent) follow(slot uint32, depot string) {
	if a.relay != nil {
		a.relay.Stop()
	}
	a.relay = relay.Start(a.env, a.feed, relay.Config{
		Slot: slot, Depot: depot, Direct: a.cfg.Direct, Coordinators: a.extraCoordinators(), Neighbours: a.neighbours.addresses,
	})
}

// visitOthers evens out heads and notices with up to n machines at random.
func (a *Agent) visitOthers(n int) {
	own := uint32(roster.MaxSlots)
	if a.self.credential != nil {
		own = a.self.credential.Slot
	}
	relay.VisitOthers(a.env, a.feed, own, n)
}

// coordinators returns the newest list of replicas that the machine can trust.
func (a *Agent) coordinators() []trust.Coordinator {
	if extra := a.extraCoordinators(); len(extra) > 0 || a.head == nil {
		return extra
	}
	return a.head.Authority().Coordinators
}

// extraCoordinators returns those that know better than the head, if any.
func (a *Agent) extraCoordinators() []trust.Coordinator {
	if len(a.cfg.Coordinators) > 0 || a.head != nil && a.head.Reaches(a.keys.pin) {
		return a.cfg.Coordinators
	}
	return a.keys.pinned
}

// verified enforces a head, before it is stored.
func (a *Agent) verified(next *trust.State, applied []trust.Applied) {
	if next != a.head && !a.storage.onPinnedPath(next) {
		return
	}
	newEpoch := next.Authority().Epoch != a.head.Authority().Epoch
	sameReplicas := !newEpoch && next != a.head && a.head.Height() >= a.keys.pin.Height
	a.head = next
	a.enforce(newEpoch)
	if tell := a.cfg.Observer.Enforced; tell != nil {
		tell(Enforcement{Head: next, Replayed: applied != nil, WholeRoster: true})
	}
	a.locate(applied)
	a.keepReplayed(applied)
	if !sameReplicas {
		a.client.SetCoordinators(a.coordinators())
	}
	a.reviewAwait()
	a.reconsider()
}

// advanced does what must wait until a head is durable.
func (a *Agent) advanced(next *trust.State, applied []trust.Applied) {
	if next.Height() > a.head.Height() {
		a.verified(next, applied) // the feed had verified a higher head that was off the pin
	}
	// A disk that has failed may store a head that enforcement has left behind.
	if tell := a.cfg.Observer.Head; tell != nil && a.storage.Durable() && next.Height() >= max(a.keys.floor, a.head.Height()) {
		tell(next, applied)
	}
	a.indexNames(applied)
	a.reviewNeighbours()
	a.stored()
	a.settle()
}

func (a *Agent) noticesChanged() {
	a.enforce(false)
	a.markNotices()
	a.reconsider()
}

// Notify verifies a notice, enforces it and spreads it.
func (a *Agent) Notify(notice trust.Notice) error {
	if a.feed == nil {
		return ErrNotReady
	}
	return a.feed.Notify(notice)
}

// Disable switches the lock off, here and wherever the secret spreads, if the
// head lists it.
func (a *Agent) Disable(secret trust.Secret) error {
	return a.Notify(trust.Notice{Kind: trust.NoticeDisable, Secret: secret})
}

// State returns the stored head, or nil before the genesis is known. It is for
// looking things up: the head to report is that of Status.
func (a *Agent) State() *trust.State {
	if a.feed == nil {
		return nil
	}
	return a.storage.State()
}

func (a *Agent) noteWaiting() {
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
func (a *Agent) later(timer *node.Timer, d time.Duration, f func()) {
	if *timer == nil {
		*timer = a.env.After(node.Jitter(a.env, d/2, d*3/2), func() {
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
	node.Every(a.env, scheduleInterval/2, scheduleInterval*3/2, a.rotateIfDue)
	if a.cfg.Usable != nil {
		node.Every(a.env, addressInterval/2, addressInterval*3/2, a.checkAddress)
	}
}
