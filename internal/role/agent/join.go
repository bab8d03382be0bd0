package agent

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// A reply to a join proves nothing. So the machine asks again while no
	// verified head bears it out: later if it is one of a crowd, and now and then after a refusal.
	rejoinDelay, crowdedDelay, refusedDelay = 3 * time.Second, 12 * time.Second, 30 * time.Second
)

var errWriting = errors.New("the write is under way")

// An Admission is how a machine got in.
type Admission struct {
	Credential *trust.Credential
	// Update and Head are a replica's word for the update and its block. They
	// are zero if the machine had joined before this start.
	Update trust.Hash
	Head   trust.Head
}

// joining is a join under way. It has four commit points, each one write of
// the keyring: the identity; the application; the genesis; and the
// credential, once a durable head holds it. Every request repeats the same
// application, so an interrupted join costs no second use of the token.
type joining struct {
	agent *Agent
	// The genesis and the admission are asked for side by side.
	genesisCall *client.Call
	call        *client.Call
	timer       node.Timer
	offer       Admission // not yet verified
	refusal     error
	stopped     bool
	// putOff says that the last reply to a request with a token decided nothing.
	putOff  bool
	waiters []func(Admission, error)
}

// Joined calls done once the machine is in the network, or is refused. A refused
// machine keeps its keys, and goes on asking.
func (a *Agent) Joined(done func(Admission, error)) {
	switch {
	case a.keys.departed:
		done(Admission{}, ErrDeparted)
	case a.joining == nil:
		done(Admission{Credential: a.self.credential}, nil)
	case a.joining.refusal != nil:
		done(Admission{}, a.joining.refusal)
	default:
		a.joining.waiters = append(a.joining.waiters, done)
	}
}

// StopJoining reports whether the machine may be abandoned, and if so asks no more. It may not while a request
// can still admit it, since nothing could then make it leave. An application by hand is its operator's to withhold.
func (a *Agent) StopJoining() bool {
	j := a.joining
	if j == nil || a.self.credential != nil {
		return false
	}
	refused := j.refusal != nil && (j.call == nil || j.offer.Credential != nil)
	if j.stopped = refused || len(a.keys.nodeKeys) == 0 || a.keys.enrolment.Token == nil; j.stopped {
		j.genesisCall.Cancel()
		j.call.Cancel()
	}
	return j.stopped
}

func (j *joining) tell(admission Admission, err error) {
	waiters := j.waiters
	j.waiters = nil
	for _, done := range waiters {
		done(admission, err)
	}
}

func (j *joining) start() {
	a := j.agent
	if a.keys.genesis != nil {
		j.pursue()
		return
	}
	j.genesisCall = a.client.Genesis(a.keys.network, j.apply, func(genesis trust.Checkpoint) {
		a.keys.genesis = &genesis
		j.apply()
		a.keys.file.Save()
	})
}

// apply makes the application, unless there is one. That takes a link, which shows the machine its own address.
func (j *joining) apply() {
	if a := j.agent; len(a.keys.nodeKeys) == 0 && !j.stopped {
		a.keys.prepareApplication(a.moving.address(), a.env.Entropy())
		a.keys.file.Save()
	}
}

// pursue opens the log once the genesis is durable, and asks for admission once the node key is.
func (j *joining) pursue() {
	if j == nil || j.stopped || len(j.agent.keys.durable.nodeKeys) == 0 || j.agent.self.credential != nil || j.agent.keys.departed {
		return
	}
	a := j.agent
	if a.feed == nil && a.keys.durable.genesis != nil {
		if err := a.open(); err != nil {
			a.env.Fail(err)
		}
		return // opening has come back here
	}
	if j.call != nil || j.timer != nil {
		return
	}
	if j.offer.Credential != nil || j.refusal != nil {
		a.client.PreferAnother()
	}
	application := a.keys.application()
	if a.keys.enrolment.Token == nil {
		// A replica answers a request that has no issuer by its identity. That finds the machine under any name that it has applied with.
		request := trust.JoinRequest{Grant: trust.Grant{Issuer: trust.MaxSigners}, Application: application}
		j.call = a.client.Ask(
			func(tag uint64) wire.Message { return &wire.Join{Tag: tag, Request: request} },
			func(m wire.Message) bool {
				reply, ok := m.(*wire.JoinReply)
				return ok && reply.Credential != nil && j.answered(reply)
			})
		return
	}
	request := a.keys.enrolment.Token.Request(application)
	doubted := false // one replica's refusal is believed only when it is heard again
	j.call = a.client.AskPaced(
		func(tag uint64) wire.Message { return &wire.Join{Tag: tag, Request: request} },
		func(m wire.Message) bool {
			reply, ok := m.(*wire.JoinReply)
			j.putOff = ok && reply.Retry()
			if !ok || j.putOff || a.feed == nil { // an answer that overtakes the genesis is asked for again
				return false
			}
			if reply.Credential == nil && !doubted {
				doubted = true
				return false
			}
			return j.answered(reply)
		})
}

func (j *joining) answered(reply *wire.JoinReply) bool {
	a, offered := j.agent, reply.Credential
	if offered != nil && offered.Identity != a.identity.Public() {
		return false
	}
	j.call = nil
	if offered == nil {
		j.refusal = fmt.Errorf("the join was refused: %w", reply.Refusal)
		a.env.Log().Warn("the join was refused", "reason", reply.Refusal.Error())
		later(a.env, &j.timer, refusedDelay, j.pursue)
		j.tell(Admission{}, j.refusal)
		return true
	}
	placed := j.offer.Credential != nil && j.offer.Credential.Slot == offered.Slot
	j.refusal, j.offer = nil, Admission{offered, reply.Update, reply.Head}
	a.guard.Reintroduce()
	delay := rejoinDelay
	if a.client.Crowded() {
		delay = crowdedDelay
	}
	later(a.env, &j.timer, delay, j.pursue)
	if !placed && a.head.Height() == 0 {
		a.follow(offered.Slot, a.keys.enrolment.Depot, a.client.Answerer())
	}
	a.await.height(offered.Admitted, nil)
	a.feed.Seek()
	a.locate(nil)
	a.settle()
	return true
}

// ended gives up an identity that was admitted and has gone, if the token's issuer says so. A replica's word
// is not enough, or a liar could make each repeat of a join cost another identity and another use.
func (j *joining) ended(word *wire.Ended) {
	if j == nil || j.agent.feed == nil || j.agent.self.credential != nil || j.agent.keys.enrolment.Token == nil {
		return
	}
	a := j.agent
	if a.keys.enrolment.Token.IssuedBy(a.verifier, word.Issuer) &&
		a.verifier.Verify(word.Issuer, wire.EndedStatement(a.keys.network, a.identity.Public()), word.Signature) {
		j.call.Cancel()
		a.keys.enrolment = &Enrolment{Name: a.keys.enrolment.Name, Depot: a.keys.enrolment.Depot}
		a.withdraw()
		a.leaving.complete()
	}
}

// admitted takes the offered credential once the head bears it out.
func (j *joining) admitted() bool {
	if j == nil || j.offer.Credential == nil || !j.agent.caughtUp() {
		return false
	}
	a, offered := j.agent, j.offer.Credential
	if !a.gateView().Proves(offered.Slot) {
		return false
	}
	// A machine that is cut off, suspended or reinstated is in the roster all the same, and needs its credential to leave or to return.
	err := a.head.Gate(a.verifier, offered)
	held := (errors.Is(err, trust.ErrSuspended) || errors.Is(err, trust.ErrAwaitsKey)) && a.head.Shows(offered)
	if err != nil && !held && !errors.Is(err, trust.ErrVouchCutOff) {
		return false
	}
	a.show(offered)
	a.noteSuspension()
	if a.keys.holds(offered) == nil && !offered.AwaitsKey() {
		a.rotation.displaced(offered)
	}
	// A page is enough to be admitted by, so its roster may yet have to come from the parent that it has.
	if !a.relay.Placed(offered.Slot, offered.Depot) {
		a.env.Post(func() { a.follow(offered.Slot, offered.Depot, a.client.Answerer()) })
	}
	return true
}

// shutOut returns an error if the machine is suspended, or its voucher was removed with a cut-off before its vouch.
func (a *Agent) shutOut() error {
	if err := a.head.Current(a.self.credential); errors.Is(err, trust.ErrVouchCutOff) || errors.Is(err, trust.ErrSuspended) {
		return fmt.Errorf("this machine was admitted, but is shut out: %w", err)
	}
	return nil
}

// unstored is what holds up the join of a machine that is admitted.
func (a *Agent) unstored() error {
	return fmt.Errorf("this machine is admitted, but has not stored that: %w", cmp.Or(a.writer.Err(), errWriting))
}

// record swaps the token for the credential.
func (j *joining) record() {
	a := j.agent
	a.keys.enrolment, a.keys.rotated = nil, a.rotation.now()
	a.keys.adopt(a.self.credential)
	a.keys.file.Save()
}

// announce ends the join once the credential is durable.
func (j *joining) announce() {
	if j == nil || j.agent.keys.durable.credential == nil {
		return
	}
	a := j.agent
	a.joining = nil
	j.call.Cancel()
	own := a.self.credential
	if err := a.shutOut(); err != nil {
		j.tell(Admission{}, err)
		return
	}
	a.env.Log().Info("joined", "name", own.Name, "depot", own.Depot, "address", own.MeshAddress())
	j.tell(j.offer, a.denied())
}
