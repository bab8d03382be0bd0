package agent

import (
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

var (
	// ErrNotReady reports a machine that is still joining or catching up.
	ErrNotReady = gate.ErrNotReady
	// ErrDeparted reports a machine that is out of the network.
	ErrDeparted = errors.New("this machine was revoked or has left")
	// ErrSuspended reports a machine that passes no traffic until a signer or the approvers resume it.
	ErrSuspended = errors.New("this machine is suspended")
	// ErrCloned reports a machine whose slot another copy of it holds.
	ErrCloned = errors.New("another machine with the same identity holds this one's slot")

	errOwnKeyChanged = errors.New("this machine's own key changed")
)

const (
	// lookupDelay lets a machine that is only behind catch up without asking.
	lookupDelay = 500 * time.Millisecond
	// keepersDelay is how long the replicas have before the keepers are asked
	// too, and again.
	keepersDelay = 2 * time.Second
)

// self is the machine's own place in the roster. It follows the verified head,
// and the keyring follows it once that head is durable.
type self struct {
	// credential is the newest that a verified head has held. It is nil until
	// the machine has joined.
	credential  *trust.Credential
	fingerprint [16]byte
	// keyed says that the machine holds that credential's node key.
	keyed bool
	// inRoster says that the credential is its slot's, as far as the view shows.
	inRoster bool
	gone     bool
	// suspended says that the view shows the machine suspended. It goes on following the log, which tells it of its resumption.
	suspended bool
	// since is the height at which the credential was taken up, or the machine found gone.
	since uint64

	// offered is a source's word for the credential. Only the roster can bear it out.
	offered     *trust.Credential
	lookup      *client.Call
	lookupTimer node.Timer
}

// ready returns why the machine passes no traffic, or nil.
func (a *Agent) ready() error {
	switch {
	case a.self.gone || a.keys.departed:
		return ErrDeparted
	case a.self.credential == nil:
		return fmt.Errorf("%w: it has not joined", ErrNotReady)
	case a.self.suspended:
		return ErrSuspended
	case !a.self.keyed && a.keys.yielded:
		return ErrCloned
	case !a.self.keyed:
		return fmt.Errorf("%w: it must replace a node key that it does not hold", ErrNotReady)
	case a.loss.active():
		return a.loss.reason()
	case !a.self.inRoster || !a.caughtUp() || a.kept.awaited:
		return fmt.Errorf("%w: it is catching up", ErrNotReady)
	}
	return nil
}

func (a *Agent) caughtUp() bool {
	return a.head.Height() >= a.keys.floor && a.head.Reaches(a.keys.pin)
}

// setFloor gives the view the greatest height that the machine knows the log to have reached: by a head that it
// has lost, by its token's pin, or by its own admission. It follows each change of those.
func (a *Agent) setFloor() {
	joined := a.keys.pin.Height
	if own := a.self.credential; own != nil {
		joined = max(joined, own.Admitted)
	}
	a.floor = max(a.keys.floor, a.kept.journal.Owed().Height, a.loss.confirmed, joined)
}

// behind reports whether the machine knows that its head is an old one, or has lost what would tell.
func (a *Agent) behind() bool {
	return a.feed != nil && (!a.caughtUp() || a.loss.active())
}

// show starts to use a credential.
func (a *Agent) show(credential *trust.Credential) {
	old, key := a.self.credential, a.keys.holds(credential)
	a.self.credential, a.self.fingerprint, a.self.keyed = credential, credential.Fingerprint(), key != nil
	a.self.since = a.head.At(credential.Slot).Height()
	a.setFloor()
	a.peers.Show(credential)
	if old != nil {
		a.earlier.note(a.head, old, credential)
	}
	if old != nil && old.NodeKey != credential.NodeKey {
		a.rotation.rest.switched(a.env.Uptime(), a.peers.Len() > 0)
		// Peers that were not prepared would go on sending to the old key until this head reached them.
		// Even one that an open contact lets in again is dialled, for it may have hung up.
		if !a.rotation.keepsPeers(credential.NodeKey) {
			a.redial(a.peers.Clear(errOwnKeyChanged))
		}
	}
	if key != nil {
		if err := a.cfg.Tunnel.SetIdentity(key.secret, credential.MeshAddress()); err != nil {
			a.self.keyed = false
			a.env.Fail(fmt.Errorf("giving the tunnel its key: %w", err))
			return
		}
		if tell := a.cfg.Observer.Credential; tell != nil {
			tell(credential)
		}
	}
	a.meetings.Show(credential)
	for _, c := range a.contacts.list() {
		c.startOver()
	}
	a.bulletins.review()
	a.presence.review()
}

// locate finds the machine in a new head. The roster alone says which of its
// keys is current, whatever was or was not acknowledged.
func (a *Agent) locate(applied []trust.Applied) {
	if a.self.credential == nil && !a.joining.admitted() || a.self.gone && !a.comeback.admitted() {
		return
	}
	own := a.self.credential
	if a.self.inRoster = a.head.Entry(own.Slot).Fingerprint == a.self.fingerprint; a.self.inRoster {
		a.self.stopLookup()
		return
	}
	if !a.gateView().Proves(own.Slot) || !a.caughtUp() {
		return
	}
	if a.head.Gone(own.Target()) {
		a.depart()
		return
	}
	for _, candidate := range a.successors(applied) {
		if a.succeed(candidate) && a.located() {
			return
		}
	}
	if a.self.inRoster = a.head.Current(a.self.credential) == nil; !a.self.inRoster {
		a.peers.Clear(errOwnKeyChanged)
	}
	later(a.env, &a.self.lookupTimer, lookupDelay, a.lookUpSelf)
}

// noteSuspension follows each change of head. The machine's peers enforce its suspension too, but may hear of it later.
func (a *Agent) noteSuspension() {
	was := a.self.suspended
	a.self.suspended = a.self.credential != nil && a.gateView().Suspends(a.self.credential)
	switch {
	case a.self.suspended && !was:
		a.env.Log().Warn("this machine is suspended, and passes no traffic until it is resumed")
		a.peers.Clear(ErrSuspended)
		a.rotation.refuse(ErrSuspended)
	case was && !a.self.suspended && !a.self.gone:
		a.env.Log().Info("this machine was resumed")
	}
}

// successors lists what the machine's credential may have become.
func (a *Agent) successors(applied []trust.Applied) (candidates []*trust.Credential) {
	vouches := []*trust.Credential{a.self.credential, a.keys.revouched, a.self.offered}
	vouches = append(vouches, a.revouches.moves(a.self.credential, a.head.Entry(a.self.credential.Slot).Depot)...)
	for i := range a.revouches.held {
		if k := &a.revouches.held[i]; k.Slot == a.self.credential.Slot {
			vouches = append(vouches, new(*k))
		}
	}
	for _, vouched := range vouches {
		if vouched == nil {
			continue
		}
		candidates = append(candidates, vouched)
		for i := range a.keys.nodeKeys {
			rotated := *vouched
			rotated.Claim = a.keys.nodeKeys[i].claim
			candidates = append(candidates, &rotated)
		}
	}
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.New != nil && effect.New.Slot == a.self.credential.Slot {
				candidates = append(candidates, new(*effect.New))
			}
		}
	}
	return candidates
}

// succeed moves on to a credential, if the head holds it and it is not one from
// the machine's own past.
func (a *Agent) succeed(next *trust.Credential) bool {
	own := a.self.credential
	if next.Slot != own.Slot || !a.head.Shows(next) && (next.Generation <= own.Generation || a.head.Current(next) != nil) {
		return false
	}
	if next.Target() != own.Target() {
		a.depart()
		return true
	}
	if (next.Generation < own.Generation || next.Revised() < own.Revised()) && !a.undone(next) {
		return false
	}
	if next.Revised() > own.Revised() {
		a.keys.revouched = next
		a.keys.file.Save()
	}
	a.self.inRoster = true
	a.self.stopLookup()
	a.show(next)
	if next.Depot != own.Depot {
		a.env.Post(a.followMove)
	}
	if a.self.keyed && next.NodeKey != own.NodeKey {
		a.rotation.step(RotationSwitched, next.Claim)
	} else if a.keys.holds(next) == nil && next.Generation > own.Generation { // keyed is also unset by a tunnel that has closed
		a.rotation.displaced(own)
	}
	return true
}

// followMove takes a place in the tree of the depot to which a signer has moved the machine.
func (a *Agent) followMove() {
	if own := a.self.credential; !a.self.gone && !a.relay.Placed(own.Slot, own.Depot) {
		a.follow(own.Slot, own.Depot, nil)
	}
}

// located reports whether the machine knows what its slot's newest entry stands for.
func (a *Agent) located() bool {
	return a.self.gone || a.head.Entry(a.self.credential.Slot).Fingerprint == a.self.fingerprint
}

// lookUpSelf fetches the credential that the machine cannot work out: after a
// restored disk, a clone's rotation, or a jump that left out its re-vouch.
func (a *Agent) lookUpSelf() {
	if a.located() {
		return
	}
	if slot := a.self.credential.Slot; a.self.lookup == nil {
		a.self.lookup = a.client.Lookup(slot, "", func(found *trust.Credential) bool {
			if found == nil {
				a.reclaim()
			}
			return a.foundSelf(found)
		})
	} else {
		a.askKeepers(slot, func(m wire.Message) {
			if found, ok := m.(*wire.Found); ok {
				a.foundSelf(found.Credential)
			}
		})
		a.relay.Urge(relay.AnyHead)
	}
	a.feed.AskOwn()
	later(a.env, &a.self.lookupTimer, keepersDelay, a.lookUpSelf)
}

// foundSelf tries a credential, and its vouch with each of the machine's keys. The
// next head tries it too.
func (a *Agent) foundSelf(found *trust.Credential) bool {
	if found == nil || a.self.credential == nil || a.self.gone {
		return false
	}
	if a.self.offered = found; a.located() {
		return false
	}
	if a.locate(nil); !a.located() {
		return false
	}
	a.reconsider()
	a.settle()
	return true
}

// stopLookup follows finding the machine's credential, or its absence.
func (s *self) stopLookup() {
	s.lookup.Cancel()
	s.lookup = nil
}

func (a *Agent) depart() {
	a.self.gone, a.self.inRoster, a.self.since = true, false, a.head.At(a.self.credential.Slot).Height()
	a.self.stopLookup()
	a.withdraw()
	a.peers.Depart(ErrDeparted)
}

// withdraw stops following the log. Nobody serves a machine that is out, and it would dial for ever.
func (a *Agent) withdraw() {
	a.await.stop()
	a.env.Post(func() { a.relay.Leave() })
}

// settle brings the keyring up to the machine's place in the roster, and does what that calls for.
// It waits until the disk proves that place: a crash must find the old key as long as it may find the old head.
func (a *Agent) settle() {
	switch {
	case a.self.credential == nil:
		a.joining.pursue()
	case !a.chain.Proves(a.self.credential.Slot, a.self.since):
	case a.keys.credential == nil:
		a.joining.record()
	case a.self.gone:
		a.leaving.complete()
	case a.self.inRoster:
		if a.keys.departed {
			a.comeback.record()
		}
		a.joining.announce()
		a.offerIfDue()
		if a.keys.credential != a.self.credential {
			a.rotation.record()
		}
		a.moving.check()
		a.rotation.pursue()
	}
}
