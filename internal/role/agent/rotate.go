package agent

import (
	"cmp"
	"errors"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
)

const (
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
	agent  *Agent
	wanted bool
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

	rest         keyRest
	announcement announcement
}

// Rotate replaces the node key by one made after this call. It succeeds only on a
// receipt, however long the coordinator is away. It also takes the slot back from a
// clone, and clears that alarm. After an error from the disk the rotation goes on later.
func (a *Agent) Rotate(done func(Rotation, error)) {
	switch r := &a.rotation; {
	case a.self.gone || a.keys.departed:
		done(Rotation{}, ErrDeparted)
	case a.self.suspended:
		done(Rotation{}, ErrSuspended)
	case a.keys.credential == nil:
		done(Rotation{}, cmp.Or(a.ready(), a.unstored()))
	case a.writer.Err() != nil:
		done(Rotation{}, a.writer.Err())
	case len(r.queued) >= maxWaiters:
		done(Rotation{}, ErrBusy)
	default:
		r.wanted, r.queued = true, append(r.queued, done)
		a.settle()
	}
}

// pursue makes the next key if one is called for, and submits it.
func (r *rotation) pursue() {
	a := r.agent
	if a.self.suspended { // the log would refuse it
		return
	}
	switch {
	case a.keys.submitted() != nil:
	case r.wanted && a.self.keyed && a.feed.Yielding(): // its peers would have the new key long before it saw the block
		later(a.env, &r.rest.timer, resubmitDelay, a.settle)
	case r.wanted && a.self.keyed && r.rest.goesOn(a.env.Uptime(), len(a.wants) > 0):
		later(a.env, &r.rest.timer, restStep, a.settle)
	case r.wanted || !a.self.keyed && !a.keys.yielded:
		r.makeKey()
	}
	if next := a.keys.submitted(); next != nil && a.keys.isDurable(next) && r.announced(next) && r.call == nil && r.timer == nil {
		r.submit(next.claim)
	}
}

func (r *rotation) makeKey() {
	a := r.agent
	own, address := a.keys.credential, a.moving.toLog()
	if trust.CheckAddress(address) != nil {
		address = own.Address
	}
	if len(r.queued) > 0 {
		a.keys.cloned, a.keys.yielded = false, false
	}
	secret := randomSecret(a.env.Entropy())
	update := trust.NewRotation(a.keys.network, a.identity, own.Target(), own.Generation+1, PublicNodeKey(secret), address)
	a.keys.nodeKeys = append(a.keys.nodeKeys, nodeKey{secret, update.Claim})
	r.wanted, r.waiters, r.queued = false, append(r.waiters, r.queued...), nil
	r.made, r.healing, r.lastMade = update.Claim.NodeKey, !a.self.keyed, a.env.Uptime()
	a.keys.save(func(err error) {
		if err != nil {
			r.tell(Rotation{}, err)
		} else {
			r.step(RotationStored, update.Claim)
		}
	})
}

func (r *rotation) updateOf(claim trust.Claim) *trust.Update {
	return &trust.Update{Kind: trust.KindRotate, Machine: r.agent.self.credential.Target(), Claim: claim}
}

func (r *rotation) submit(claim trust.Claim) {
	a := r.agent
	r.call = a.client.Submit(r.updateOf(claim), func(receipt client.Receipt, err error) {
		if err == nil {
			err = receipt.Outcomes[0].Refusal.Err()
		}
		r.call, r.problem = nil, err
		later(a.env, &r.timer, resubmitDelay, a.settle)
		switch {
		case err == nil:
			r.receipted = claim.NodeKey
			r.step(RotationAcknowledged, claim)
			a.await.receipt(receipt)
		case a.offerIfAsked(err):
		case errors.Is(err, trust.ErrNodeKeyTaken) && len(a.keys.nodeKeys) < maxNodeKeys:
			r.makeKey() // the refused key is kept, in case the refusal is a lie
		}
	})
	r.step(RotationSubmitted, claim)
}

func (r *rotation) step(step RotationStep, claim trust.Claim) {
	if tell := r.agent.cfg.Observer.Rotation; tell != nil {
		tell(step, r.updateOf(claim))
	}
}

func (r *rotation) tell(result Rotation, err error) {
	waiters := r.waiters
	r.waiters = nil
	for _, done := range waiters {
		done(result, err)
	}
}

// refuse stops submitting, and gives all who wait the reason.
func (r *rotation) refuse(cause error) {
	r.stop()
	r.waiters, r.queued = append(r.waiters, r.queued...), nil
	r.tell(Rotation{}, cause)
}

// stop ends the submission, whose generation has been used.
func (r *rotation) stop() {
	r.call.Cancel()
	stop(&r.timer)
	r.call, r.problem = nil, nil
}

// record writes the credential that a durable head holds, which erases the old key.
func (r *rotation) record() {
	a := r.agent
	own, rotated := a.self.credential, a.self.credential.Generation > a.keys.credential.Generation
	if a.keys.adopt(own); rotated {
		r.stop()
		a.keys.rotated = r.now()
	}
	if !rotated || !a.self.keyed {
		a.keys.file.Save()
		return
	}
	update, waiters := r.updateOf(own.Claim), r.waiters
	result, receipted := Rotation{own, update.Hash(), a.chain.Proved().At(own.Slot).Head()}, r.receipted == own.NodeKey
	r.waiters = nil
	succeed := func() {
		a.keys.file.Then(func(err error) {
			for _, done := range waiters {
				done(result, unerased("this machine has rotated", err))
			}
		})
	}
	a.keys.save(func(err error) {
		// The durable head and the durable key together decide, so the rotation is
		// complete even if the old key could not be erased yet.
		if err == nil {
			r.step(RotationErased, own.Claim)
		}
		a.env.Log().Info("rotated the node key", "generation", own.Generation)
		if receipted || len(waiters) == 0 {
			succeed()
		} else {
			a.client.AwaitReceipt(update, succeed)
		}
	})
}
