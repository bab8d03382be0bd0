package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

func (c *contact) ready() error {
	c.agent.answered(c.began)
	return c.agent.readyToJudge(c.link.Peer())
}

// answered follows a round trip with another machine that began at an uptime. A sleep may lie between the two.
func (a *Agent) answered(began time.Duration) {
	if a.ready() == nil {
		a.wake.look()
		a.relay.Stir(a.reconsider)
		a.relay.Answered(began)
	}
}

// readyToJudge returns why this machine is not yet in a state to judge the holder of an identity key, or nil.
func (a *Agent) readyToJudge(other trust.PublicKey) error {
	if err := a.ready(); err != nil {
		return err
	}
	a.wake.look()
	if !a.relay.Surveyed(other) {
		return errSurveying
	}
	return nil
}

func (c *contact) check(credential *trust.Credential) (gate.Pass, error) {
	a := c.agent
	if credential.Identity != c.link.Peer() {
		return gate.Pass{}, ErrNotOwner
	}
	if err := c.ready(); err != nil {
		return gate.Pass{}, err
	}
	given, err := a.gateView().Judge(credential)
	if errors.Is(err, trust.ErrUnproved) {
		err = gate.ErrUnproved
	}
	if err == nil && !a.knowsLately(credential.Slot) && a.env.Uptime()-c.began < contactLinger {
		return gate.Pass{}, errPageDue
	}
	if err != nil && c.mayHaveMissed(credential, err) {
		err = &behindError{a.head.At(credential.Slot).Height(), c.theirs.Height}
	}
	if err == nil || !a.lockOff {
		return given, err
	}
	switch ifListed, denied := a.gateView().JudgeListed(credential); {
	case denied != nil:
	case c.listed != nil && *c.listed == *credential:
		return ifListed, nil
	case c.lookup == nil:
		c.lookup = a.client.Lookup(credential.Slot, "", func(found *trust.Credential) bool {
			c.listed = cmp.Or(found, new(trust.Credential))
			c.advance()
			return true
		})
	}
	return gate.Pass{}, err
}

// A behindError is no verdict. The other machine claims a newer head, which may have the credential that this one's lacks.
type behindError struct{ ours, theirs uint64 }

func (e *behindError) Error() string {
	return fmt.Sprintf("this machine is not ready to judge that peer: it is at height %d, and waits for proof of the peer's credential at %d", e.ours, e.theirs)
}

func (*behindError) Unwrap() error { return ErrNotReady }

// mayHaveMissed reports whether the gate's refusal may come only from blocks that the other machine claims and this one lacks:
// a rotation, an admission or a resumption.
func (c *contact) mayHaveMissed(credential *trust.Credential, refusal error) bool {
	a := c.agent
	byEntry := errors.Is(refusal, trust.ErrNotCurrent) || errors.Is(refusal, trust.ErrNoSuchMachine) || errors.Is(refusal, trust.ErrSuspended)
	return byEntry && a.head.At(credential.Slot).Height() < c.theirs.Height && !a.head.Gone(credential.Target()) &&
		a.denials.Refuses(credential) == nil && !errors.Is(a.head.CheckSignatures(a.verifier, credential), trust.ErrBadSignature)
}

// awaitsProof reports whether the page that will decide the contact has been asked for, and is on its way.
func (c *contact) awaitsProof() bool {
	return errors.As(c.objection, new(*behindError)) && c.agent.feed.Asking(c.link)
}

// hopeless reports whether no catching up, by either side, can lift the objection.
func (c *contact) hopeless() bool {
	ours, theirs := c.agent.head.At(c.theirs.Credential.Slot).Height(), c.theirs.Height
	switch {
	case errors.Is(c.objection, ErrNotOwner), errors.Is(c.objection, ErrDeparted), errors.Is(c.objection, ErrCloned):
		return true
	case errors.Is(c.objection, ErrNotReady), gate.ByDenial(c.objection), c.lookup != nil && c.listed == nil:
		return false
	case errors.Is(c.objection, trust.ErrNotCurrent), errors.Is(c.objection, trust.ErrVouchCutOff):
		return ours == theirs // one that is behind may yet learn of its next credential
	}
	return ours >= theirs
}

// refuse tells them, the observer and the operator why.
func (c *contact) refuse() {
	if c.told || c.theirs == nil {
		return
	}
	c.told = true
	a, reason := c.agent, c.objection.Error()
	m := &wire.TurnedAway{Fingerprint: c.theirs.Credential.Fingerprint(), Height: a.head.At(c.theirs.Credential.Slot).Height(), Reason: reason[:min(len(reason), wire.MaxReason)]}
	m.NotReady = !errors.As(c.objection, &m.Refusal) && errors.Is(c.objection, ErrNotReady)
	node.Send(c.link, m)
	a.refusals.add(a.env, a.cfg.Observer.PeerRefused, Refusal{Credential: &c.theirs.Credential, From: c.link.Remote(), Height: m.Height, Cause: c.objection})
	c.endWant(c.objection, m.NotReady)
}

// endWant gives a refusal to those that wait. An end that is not ready has refused nobody, so they wait on for the next contact.
func (c *contact) endWant(cause error, notReady bool) {
	if c.want != nil && !notReady && c.want.soleContact(c) {
		c.want.end(cause)
	}
}
