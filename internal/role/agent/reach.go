package agent

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/meet"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/role/agent/gate"
)

const (
	// wantLimit is how long a caller waits for an answer, and the tunnel holds packets. While
	// it has any it asks again every second, and a want lasts needFor after that.
	wantLimit, needFor = 5 * time.Second, 2 * time.Second
	// A peer is dialled again after a random time of up to a pause, which doubles from redialDelay to lastRedialDelay.
	redialDelay, lastRedialDelay = 400 * time.Millisecond, 3 * time.Second
	// After a dial that was shed, it is busyDelay at least.
	busyDelay = 1500 * time.Millisecond
	// searchAfter is how long dials may go unanswered before the peer's keepers are asked where it is.
	searchAfter = 1500 * time.Millisecond
	// Contacts with a live peer are recontactRest apart, and on a slow path recontactTrips: its first exchange may still be under way.
	recontactRest, recontactTrips = time.Second, 5
	// longestRecontactRest leaves a new contact time within P6's five seconds. A handshake may have been slow only for a lost packet.
	longestRecontactRest = 3 * time.Second
)

var (
	// ErrUnknownName reports a name that the coordinator does not list.
	ErrUnknownName = errors.New("the coordinator knows no machine of that name")
	// ErrOwnAddress reports an attempt to reach the machine itself.
	ErrOwnAddress = errors.New("that is this machine's own address")
)

// A want is the attempt to make the machine in one slot a peer. Its call does the work, and
// links only remove that call's obstacles. It ends when the two are peers, or when no traffic waits any more.
type want struct {
	agent *Agent
	// slot may be roster.Unlocated. host is the mesh address by which the machine was asked for, or zero.
	slot uint32
	host roster.Host
	// until is when traffic stops waiting, unless more comes.
	began, until time.Duration
	// silentAt is when the tunnel last said that the machine, a live peer, does not answer.
	silentAt time.Duration
	contacts map[string]*contact
	// missed is set once a dial has come to nothing.
	// busy says that the last was shed, so the machine is there.
	// barred says that the last closed before the machine had spoken on it.
	missed, busy, barred bool
	// vacant says that the roster lacked the machine at the last dial, and guessed that its newest page had not come.
	vacant, guessed bool
	beganVacant     bool
	search          search
	detour          detour
	// call is its contact in datagrams, once it has begun one.
	call *meet.Call
	// shown is its credential, once a denial has refused that, and doubting is set while a denial parts the two.
	shown    *trust.Credential
	doubting bool

	pause, dialAt time.Duration
	timer         node.Timer
	problem       error
	// met says that it is over because the machine became a peer.
	over, met bool
	waiters   []waiter
	// queued says that it waits in the agent's wantQueue.
	queued bool
}

type waiter struct {
	done  func(Peer, error)
	until time.Duration
	// moot, if set, reports whether a head has ended the reason to wait.
	moot func() bool
}

func (w waiter) isMoot() bool { return w.moot != nil && w.moot() }

// ErrUnreachable means that no link to a peer could be made.
var ErrUnreachable = errors.New("cannot reach")

// Reach makes the machine at a mesh address a peer, or says within a few
// seconds why it cannot be one.
func (a *Agent) Reach(address netip.Addr, done func(Peer, error)) {
	if host, ok := trust.HostOf(address); ok {
		a.reachSlot(a.slotOf(host), host, done)
	} else {
		done(Peer{}, fmt.Errorf("%s is not a mesh address", address))
	}
}

// ReachAgain is Reach for a machine that does not answer. It makes a new contact even with a live peer.
func (a *Agent) ReachAgain(address netip.Addr, done func(Peer, error)) {
	if host, ok := trust.HostOf(address); ok {
		a.awaitContact(a.slotOf(host), host, waiter{done: done})
	} else {
		a.Reach(address, done)
	}
}

// reachSlot is Reach for the machine in a slot. If host is not zero, only a machine with that address will do.
func (a *Agent) reachSlot(slot uint32, host roster.Host, done func(Peer, error)) {
	a.awaitPeer(slot, host, waiter{done: done})
}

func (a *Agent) awaitPeer(slot uint32, host roster.Host, caller waiter) {
	if p := a.peers.At(slot); p != nil && p.Has(host) && a.denied() == nil {
		caller.done(p.Peer, nil)
	} else {
		a.awaitContact(slot, host, caller)
	}
}

func (a *Agent) awaitContact(slot uint32, host roster.Host, caller waiter) {
	if w, err := a.wantFor(slot, host); err != nil {
		caller.done(Peer{}, err)
	} else {
		if len(w.waiters) == 0 && !w.busy {
			w.dialAt = 0 // it is owed a fresh answer
		}
		caller.until = a.env.Uptime() + wantLimit
		w.waiters = append(w.waiters, caller)
		w.need(wantLimit)
	}
}

// PeerAt returns the live peer that has a mesh address.
func (a *Agent) PeerAt(address netip.Addr) (Peer, bool) {
	host, ok := trust.HostOf(address)
	if p := a.peers.AtHost(host); ok && p != nil {
		return p.Peer, true
	}
	return Peer{}, false
}

// redial soon contacts machines that were peers until now.
func (a *Agent) redial(hosts []roster.Host) {
	for _, host := range hosts {
		a.env.Post(func() { a.need(a.slotOf(host), host, wantLimit) })
	}
}

// needed contacts a machine that the tunnel lacks, or a live peer that has gone
// silent and may have restarted or moved.
func (a *Agent) needed(host roster.Host) {
	slot := a.slotOf(host)
	if a.room.bySlot[slot] == nil && !a.worthWanting(slot) {
		return
	}
	if a.meetings.Overloaded() && a.mayHaveGone(slot) {
		now := a.env.Uptime()
		if a.giveUpOn(slot); now < a.room.nextLongShot {
			return
		}
		a.room.nextLongShot = now + longShotEvery
	}
	if p := a.peers.At(slot); p == nil || a.env.Uptime()-p.Contacted >= min(max(recontactRest, recontactTrips*p.RoundTrip), longestRecontactRest) {
		a.need(slot, host, needFor)
	}
	if w := a.room.bySlot[slot]; w != nil && a.peers.At(slot) != nil {
		w.silentAt = a.env.Uptime()
		a.relay.TestWayOut()
	}
}

// A hearer is a Tunnel that knows when a peer's last packet came.
type hearer interface {
	HeardWithin(address netip.Addr, d time.Duration) bool
}

// endIfHeard ends a want that a peer's silence began, if its session has turned out to work. On a slow path a dial outlasts the silence.
func (w *want) endIfHeard() {
	a, p := w.agent, w.agent.peers.At(w.slot)
	if tunnel, can := a.cfg.Tunnel.(hearer); can && p != nil && w.silentAt > 0 && !w.over && a.denied() == nil && tunnel.HeardWithin(p.Address(), a.env.Uptime()-w.silentAt) {
		a.reached(p.Peer)
	}
}

func (a *Agent) need(slot uint32, host roster.Host, lasting time.Duration) {
	if w, err := a.wantFor(slot, host); err == nil { // or else the tunnel asks again
		w.need(lasting)
	}
}

// wantFor returns a slot's want. A new one does nothing yet.
func (a *Agent) wantFor(slot uint32, host roster.Host) (*want, error) {
	switch err := a.ready(); {
	case err != nil && (a.self.credential == nil || !errors.Is(err, ErrNotReady)):
		return nil, err
	case slot == a.self.credential.Slot:
		return nil, ErrOwnAddress
	}
	if w := a.room.bySlot[slot]; w != nil {
		w.host = cmp.Or(host, w.host)
		return w, nil
	}
	if a.ready() == nil {
		a.relay.Stir(a.reconsider)
		a.relay.HurrySurvey()
	}
	w := &want{agent: a, slot: slot, host: host, began: a.env.Uptime(), contacts: map[string]*contact{}, pause: redialDelay}
	return w, a.addWant(w)
}

func (w *want) need(lasting time.Duration) {
	if w.until == 0 {
		lasting = wantLimit
	}
	w.until = max(w.until, w.agent.env.Uptime()+lasting)
	w.planInTurn()
}

// advance follows a change of the view. It dials a machine that the view has only now come to hold, to show or to allow.
func (w *want) advance() {
	a := w.agent
	for _, caller := range w.waiters {
		if caller.isMoot() {
			a.env.Post(func() { caller.done(Peer{}, trust.ErrNoSuchMachine) })
		}
	}
	w.waiters = slices.DeleteFunc(w.waiters, waiter.isMoot)
	switch parted := w.parted() != nil; {
	case w.over:
	case w.host != 0 && !a.locates(w.host, w.slot):
		w.relocate()
	case parted != w.doubting, w.guessed && a.knowsLately(w.slot), w.vacant && a.head.Entry(w.slot).Occupied():
		w.dialAt, w.guessed = 0, false
		w.plan()
	}
}

// plan does what is due, and arranges to be called when more is.
func (w *want) plan() {
	a, now := w.agent, w.agent.env.Uptime()
	for len(w.waiters) > 0 && now >= w.waiters[0].until && !w.over {
		done := w.waiters[0].done
		w.waiters = w.waiters[1:]
		done(Peer{}, w.cause())
	}
	waits, next := now < w.until, time.Second
	switch parted := w.parted() != nil; {
	case w.over:
		return
	case !waits && !w.underWay() && (w.until > 0 || !parted || now-w.began >= relay.DoubtAfter):
		w.finish(Peer{})
		return
	case parted:
		w.doubt(waits)
	case waits:
		w.doubting = false
		next = w.pursue()
	}
	if len(w.waiters) > 0 {
		next = min(next, w.waiters[0].until-now)
	}
	stop(&w.timer)
	w.timer = a.env.After(min(next, time.Second), w.planInTurn)
}

// pursue looks for the machine, and returns the time until it is to go on.
func (w *want) pursue() time.Duration {
	a, now := w.agent, w.agent.env.Uptime()
	w.callFirst()
	lead := w.call.Lead()
	switch obstacle, route := w.call.Obstacle(); {
	case obstacle == meet.Declined, obstacle == meet.Unjudged:
		return w.consult(route)
	case w.lastResort():
	case lead > 0:
		return lead
	case obstacle != meet.Silence:
		return searchAfter / 3
	}
	mayLink := w.blind() || w.lastResort()
	if (w.dialAt > 0 || !mayLink) && !w.answered() && !w.busy {
		if w.missed || now-w.began >= searchAfter {
			w.askKeepers()
		}
		if a.mayBeFarBehind() {
			a.noteWaiting()
			a.relay.Urge(relay.AnyHead) // the roster may be too old to say where the machine is, and may list others that know
		}
	}
	if !mayLink {
		return searchAfter / 3
	}
	if now >= w.dialAt {
		w.dialAt = now + node.Jitter(a.env, w.pause/2, w.pause)
		if !w.blind() && !w.lacksRelays() { // the relays will most likely bring the answer
			w.dialAt = now + min(now-w.began, failureLife)
		}
		if w.dial() && !w.vacant {
			w.pause = min(2*w.pause, lastRedialDelay)
		}
	}
	return min(w.dialAt-now, searchAfter/3)
}

// consult opens a link, by the way on which the callee has spoken, and returns the time until it is to look again. The call goes on beside it.
// While heads only wait for this machine's processor they may settle the matter, and a link would slow them.
func (w *want) consult(route string) time.Duration {
	a, now := w.agent, w.agent.env.Uptime()
	if a.starved() {
		return restStep
	}
	for _, c := range w.contacts {
		if c.open || now-c.began < contactLinger {
			return searchAfter / 3
		}
	}
	if now >= w.dialAt && (len(w.contacts) > 0 || w.barred) {
		w.dialBeside(route)
	}
	if now >= w.dialAt && w.dialOnce(route) {
		w.dialAt, w.pause = now+node.Jitter(a.env, w.pause/2, w.pause), min(2*w.pause, lastRedialDelay)
	}
	return searchAfter / 3
}

// dialBeside tries the other kind of way, since one that carries datagrams may carry no link.
func (w *want) dialBeside(route string) {
	if circuit.IsAddress(route) {
		w.dialDirectly()
	} else {
		w.dialNextRelay()
	}
}

// dialDirectly reports whether there was room for it.
func (w *want) dialDirectly() bool {
	for _, address := range w.addresses() {
		if !w.dialOnce(address.String()) {
			return false
		}
	}
	return true
}

// goOn follows a link on which both gates have passed.
func (w *want) goOn(callee *trust.Credential) {
	if !w.over {
		w.problem, w.until = nil, max(w.until, w.agent.env.Uptime()+needFor)
		w.callFirst()
		w.call.Again(callee)
		w.plan()
	}
}

// dialOnce reports false if there is no room for a dial that is not yet under way.
func (w *want) dialOnce(address string) bool {
	if w.contacts[address] == nil {
		if !w.mayDial() {
			return false
		}
		c := w.agent.newContact(w)
		c.relayed, w.contacts[address] = circuit.IsAddress(address), c
		c.dial(address)
	}
	return true
}

// dial reports whether there was room for it.
func (w *want) dial() bool {
	a := w.agent
	entry, proved := a.head.Entry(w.slot), a.knowsLately(w.slot)
	if !entry.Occupied() {
		if w.problem = trust.ErrNoSuchMachine; !proved {
			w.problem = gate.ErrUnproved
		}
		a.noteWaiting()
		if a.relay != nil {
			a.relay.Hurry()
			a.feed.SeekEntry(w.slot, a.head.Height()+1)
		}
	} else if w.vacant {
		w.problem = nil
	}
	if w.vacant, w.guessed = !entry.Occupied(), !proved; w.guessed {
		a.noteWaiting()
		a.feed.Seek()
	}
	direct := w.dialCircuit()
	return !direct || w.dialDirectly()
}

// mayBeFarBehind reports whether the machine has had no head since it started, and has no source or is itself newer than its roster.
// A machine that has only just lost a source with which it was level is not far behind.
func (a *Agent) mayBeFarBehind() bool {
	return a.State().Height() == a.firstHeight && (a.relay.Source() == nil && (!a.relay.WasLevel() || a.feed.Stale()) || !a.self.inRoster)
}

// answered reports whether some address has a machine at it.
func (w *want) answered() bool {
	for _, c := range w.contacts {
		if c.answered() {
			return true
		}
	}
	return false
}

// underWay reports whether a contact that has been answered is yet to be decided.
func (w *want) underWay() bool {
	for _, c := range w.contacts {
		if c.answered() && c.objection == nil && c.turnedAway == nil {
			return true
		}
	}
	return false
}

func (w *want) cause() error {
	if err := cmp.Or(w.agent.ready(), w.parted()); err != nil {
		return err
	}
	if err := w.shutOut(); err != nil && (w.problem == nil || errors.Is(w.problem, ErrUnreachable)) {
		return err
	}
	if w.problem != nil {
		return w.problem
	}
	return fmt.Errorf("%w %s: no answer", ErrUnreachable, w.agent.head.Entry(w.slot).Address)
}

// ErrAstray comes with ErrUnreachable if a peer's address leads to some other machine, as where two depots have the same addresses.
var ErrAstray = errors.New("the address leads to the wrong machine")

var (
	errOtherAnswers = fmt.Errorf("%w: another machine answers there", ErrAstray)
	errSelfAnswers  = fmt.Errorf("%w: this machine itself answers there", ErrAstray)
)

// astray fails if a dial has reached this machine itself, or a live peer other than the one that is wanted.
// A greeting would have the first refuse it, and the second begin its session again.
func (w *want) astray(link node.Link) error {
	if link.Peer() == w.agent.identity.Public() {
		return errSelfAnswers
	}
	if p := w.agent.peers.Find(func(k *trust.Credential) bool { return k.Identity == link.Peer() }); p != nil && p.Credential.Slot != w.slot {
		return errOtherAnswers
	}
	return nil
}

// soleContact reports whether c's outcome decides the want.
func (w *want) soleContact(c *contact) bool {
	return (len(w.contacts) == 1 || c.relayed && c.reachedMachine()) && c.open
}

func (w *want) lost(c *contact, cause error) {
	w.agent.contacts.dialled--
	for address, other := range w.contacts {
		if other != c {
			continue
		}
		delete(w.contacts, address)
		if errors.Is(cause, node.ErrBusy) {
			w.busy, w.pause = true, min(max(w.pause, busyDelay), lastRedialDelay)
			w.dialAt = w.agent.env.Uptime() + node.Jitter(w.agent.env, w.pause/3, w.pause)
		} else {
			w.busy, w.missed, w.barred = false, true, c.theirs == nil && c.turnedAway == nil
			if c.theirs == nil && !w.met {
				w.agent.room.noteFailure(w.slot, w.agent.env.Uptime())
			}
		}
		if c.objection == nil && c.turnedAway == nil {
			w.problem = fmt.Errorf("%w %s: %w", ErrUnreachable, address, cause)
		}
	}
}

// reached ends the want for a new peer, whichever side dialled.
func (a *Agent) reached(peer Peer) {
	delete(a.room.failed, peer.Credential.Slot)
	for _, slot := range []uint32{peer.Credential.Slot, roster.Unlocated(peer.Credential.Host())} {
		if w := a.room.bySlot[slot]; w != nil && peer.Has(w.host) {
			w.met = true
			w.finish(peer)
		}
	}
}

// end answers those that wait, after a refusal. Whoever refused may have been a stranger
// at the machine's old address, so the keepers are asked for the sake of the next dial.
func (w *want) end(cause error) {
	if w.problem = cause; !gate.ByDenial(cause) && !w.over {
		w.askKeepers()
	}
	w.tell(Peer{}, cause)
}

func (w *want) tell(peer Peer, err error) {
	waiters := w.waiters
	w.waiters = nil
	for _, waiter := range waiters {
		waiter.done(peer, err)
	}
}

func (w *want) finish(peer Peer) {
	if w.over = true; !w.met && w.dialAt == 0 && w.call.Unheard() { // it was too late to dial
		w.agent.room.noteFailure(w.slot, w.agent.env.Uptime())
	}
	w.call.Cancel()
	stop(&w.timer)
	w.agent.dropWant(w)
	w.tell(peer, nil)
}
