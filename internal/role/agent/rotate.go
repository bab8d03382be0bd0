package agent

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
)

const (
	week = 7 * 24 * time.Hour
	// scheduleInterval is how often the weekly schedule is looked at.
	scheduleInterval = 10 * time.Minute
	// scheduleRest is the least time between a rotation and a scheduled one,
	// whatever the clocks do.
	scheduleRest = 24 * time.Hour
	// resubmitDelay follows a refusal, or a receipt that no head has followed.
	resubmitDelay = 2 * time.Second
	maxWaiters    = 1024
)

// ErrBusy reports too many callers waiting for one thing.
var ErrBusy = errors.New("too many requests are already waiting")

// A Rotation is a completed rotation.
type Rotation struct {
	Credential *trust.Credential
	Update     trust.Hash
	// Head is the first durable head of this machine that held the credential.
	Head trust.Head
}

// rotation is the part of rotating that a crash may lose. The rest is in the
// keyring: a new key is durable beside the old one before it is submitted, and
// the old one is erased only when a durable head shows the new.
type rotation struct {
	wanted bool
	// itsTurn is set while a key that has given way to contacts may be made.
	itsTurn bool
	// queued wait for a key that is yet to be made, and waiters for the
	// submitted one.
	queued, waiters []func(Rotation, error)
	call            *client.Call
	timer           node.Timer
	problem         error
	// receipted is the newest key that a majority of replicas is known to hold.
	receipted trust.NodeKey

	// made is the newest key of this run, and healing says that it was made to
	// take back the slot. Losing the slot again after either is no restored disk.
	made     trust.NodeKey
	healing  bool
	lastMade time.Duration

	rest keyRest
}

// rotationTime is when the key was made, by two clocks that can each be wrong.
type rotationTime struct {
	week    uint64 // of the wall clock, counted from this machine's own hour
	logTime uint64 // of the head
}

func (a *Agent) rotationTime() rotationTime {
	identity, seconds := a.identity.Public(), uint64(week/time.Second)
	phase := binary.BigEndian.Uint64(identity[:]) % seconds
	return rotationTime{1 + (uint64(max(0, a.env.Now().Unix()))+phase)/seconds, a.head.Header.Time}
}

// rotateIfDue rotates when the wall clock enters another week, forward or back.
// The log's clock and the uptime each cover for a wall clock that stands still.
func (a *Agent) rotateIfDue() {
	if a.ready() != nil || a.joining != nil || a.keys.submitted() != nil {
		return
	}
	now, last, age := a.rotationTime(), a.keys.rotated, a.env.Uptime()-a.rotation.lastMade
	if last.week == 0 {
		a.keys.rotated = now // provisioned with a key of unknown age
		_ = a.saveKeys()     // tried again until it works
		return
	}
	due := now.week != last.week || a.keyOlderThan(week+scheduleRest)
	if due && (a.rotation.made == trust.NodeKey{} || age > scheduleRest) {
		a.rotation.wanted = true
		a.settle()
	}
}

// keyOlderThan asks the uptime and the log's clock, not the wall clock.
func (a *Agent) keyOlderThan(age time.Duration) bool {
	made := a.keys.rotated.logTime
	return a.env.Uptime()-a.rotation.lastMade > age || made != 0 && a.head.Header.Time > made+uint64(age.Milliseconds())
}

// Rotate replaces the node key by one made after this call. It succeeds only on a
// receipt, however long the coordinator is away. It also takes the slot back from a
// clone, and clears that alarm. After an error from the disk the rotation goes on later.
func (a *Agent) Rotate(done func(Rotation, error)) {
	switch r := &a.rotation; {
	case a.self.gone || a.keys.departed:
		done(Rotation{}, ErrDeparted)
	case a.keys.credential == nil:
		done(Rotation{}, a.ready())
	case a.storage.failure != nil:
		done(Rotation{}, a.storage.failure)
	case len(r.queued) >= maxWaiters:
		done(Rotation{}, ErrBusy)
	default:
		r.wanted, r.queued = true, append(r.queued, done)
		a.settle()
	}
}

// pursueRotation makes the next key if one is called for, and submits it.
func (a *Agent) pursueRotation() {
	r := &a.rotation
	switch {
	case a.keys.submitted() != nil:
	case r.wanted && a.self.keyed && r.rest.goesOn(a.env.Uptime(), len(a.wants) > 0):
		a.later(&r.rest.timer, restStep, a.settle)
	case r.wanted && a.self.keyed && !r.itsTurn && a.chores.giveWay():
		a.putOff("the next key", func() {
			r.itsTurn = true
			a.settle()
			r.itsTurn = false
		})
	case r.wanted || !a.self.keyed && !a.keys.yielded:
		a.makeKey()
	}
	if next := a.keys.submitted(); next != nil && r.call == nil && r.timer == nil && !a.storage.keysUnsaved {
		a.submit(next.claim)
	}
}

func (a *Agent) makeKey() {
	r, own, address := &a.rotation, a.keys.credential, a.ownAddress()
	if trust.CheckAddress(address) != nil {
		address = own.Address
	}
	if len(r.queued) > 0 {
		a.keys.cloned, a.keys.yielded = false, false
	}
	secret := randomSecret(a.env.Entropy())
	update := a.rotationTo(own.Generation+1, PublicNodeKey(secret), address)
	a.keys.nodeKeys = append(a.keys.nodeKeys, nodeKey{secret, update.Claim})
	r.wanted, r.waiters, r.queued = false, append(r.waiters, r.queued...), nil
	r.made, r.healing, r.lastMade = update.Claim.NodeKey, !a.self.keyed, a.env.Uptime()
	if err := a.saveKeys(); err != nil {
		r.tell(Rotation{}, err)
		return
	}
	r.step(a, RotationStored, update.Claim)
}

func (a *Agent) rotationTo(generation uint32, key trust.NodeKey, address netip.AddrPort) trust.Update {
	return trust.NewRotation(a.keys.network, a.identity, a.self.credential.Target(), generation, key, address)
}

func (a *Agent) rotationOf(claim trust.Claim) *trust.Update {
	return &trust.Update{Kind: trust.KindRotate, Machine: a.self.credential.Target(), Claim: claim}
}

func (a *Agent) submit(claim trust.Claim) {
	r := &a.rotation
	r.call = a.client.Submit(a.rotationOf(claim), func(receipt client.Receipt, err error) {
		if err == nil {
			err = receipt.Outcomes[0].Refusal.Err()
		}
		r.call, r.problem = nil, err
		a.later(&r.timer, resubmitDelay, a.settle)
		switch {
		case err == nil:
			r.receipted = claim.NodeKey
			r.step(a, RotationAcknowledged, claim)
			a.awaitReceipt(receipt)
		case a.offerIfAsked(err):
		case errors.Is(err, trust.ErrNodeKeyTaken) && len(a.keys.nodeKeys) < maxNodeKeys:
			a.makeKey() // the refused key is kept, in case the refusal is a lie
		}
	})
	r.step(a, RotationSubmitted, claim)
}

func (r *rotation) step(a *Agent, step RotationStep, claim trust.Claim) {
	if tell := a.cfg.Observer.Rotation; tell != nil {
		tell(step, a.rotationOf(claim))
	}
}

func (r *rotation) tell(result Rotation, err error) {
	waiters := r.waiters
	r.waiters = nil
	for _, done := range waiters {
		done(result, err)
	}
}

// stop ends the submission, whose generation has been used.
func (r *rotation) stop() {
	r.call.Cancel()
	stop(&r.timer)
	r.call, r.problem = nil, nil
}

// recordCredential writes the credential that a durable head holds.
func (a *Agent) recordCredential() {
	r, old, own := &a.rotation, a.keys.credential, a.self.credential
	held := a.keys.holds(old) != nil
	a.keys.adopt(own)
	rotated := own.Generation > old.Generation
	if rotated {
		r.stop()
		a.keys.rotated = a.rotationTime()
	}
	if rotated && !a.self.keyed {
		a.displaced(old, held)
	}
	if !rotated || !a.self.keyed {
		_ = a.saveKeys() // tried again until it works
		return
	}
	update, waiters := a.rotationOf(own.Claim), r.waiters
	result, receipted := Rotation{own, update.Hash(), a.head.Head()}, r.receipted == own.NodeKey
	r.waiters = nil
	succeed := func() {
		for _, done := range waiters {
			done(result, nil)
		}
	}
	a.putOff(fmt.Sprint("the keys before generation ", own.Generation), func() {
		// The durable head and the durable key together decide, so the rotation is
		// complete even if the old key could not be erased yet.
		if a.saveKeys() == nil {
			r.step(a, RotationErased, own.Claim)
		}
		a.env.Log().Info("rotated the node key", "generation", own.Generation)
		if receipted || len(waiters) == 0 {
			succeed()
		} else {
			a.client.AwaitReceipt(update, succeed)
		}
	})
}
