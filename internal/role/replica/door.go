package replica

import (
	"errors"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

const (
	// doorSlice is how many routine updates are checked at one go, as one batch
	// of signatures. Votes and revocations are handled between slices.
	doorSlice = 64
	// doorBytes bounds the updates that wait to be checked.
	doorBytes = 24 << 20
	// jumpBytes is charged to a stranger whose update jumps that queue.
	jumpBytes = 32 << 10
)

// An arrival is an update that has not been checked.
type arrival struct {
	waiter
	update *trust.Update
	hash   trust.Hash
	size   int
}

// door holds routine updates until they are checked. While the directory is
// loading, it holds all that need one.
type door struct {
	queue []arrival
	bytes int
}

// submit checks an urgent update at once, and queues any other.
func (r *Replica) submit(w waiter, u *trust.Update) {
	a := arrival{w, u, u.Hash(), len(codec.Encode(u)) + submissionOverhead}
	switch class := laneOf(u).class; {
	case r.attach(a):
	case class == classControl || u.Kind == trust.KindOrder || class.urgent() && !r.loading():
		if r.affordable(w, a.size+jumpBytes) {
			r.admit([]arrival{a})
		}
	case r.door.bytes+a.size > doorBytes || w.conn.role == roleStranger && r.door.bytes > doorBytes/2:
		r.pushBack(w, "too many updates are waiting")
	case r.affordable(w, a.size):
		if len(r.door.queue) == 0 && !r.loading() {
			r.env.Post(r.admitSlice)
		}
		r.door.queue, r.door.bytes = append(r.door.queue, a), r.door.bytes+a.size
	}
}

func (r *Replica) admitSlice() {
	n, bytes := 0, 0
	for n < min(len(r.door.queue), doorSlice) && bytes < trust.MaxBody {
		n, bytes = n+1, bytes+r.door.queue[n].size
	}
	slice := r.door.queue[:n]
	r.door.queue, r.door.bytes = r.door.queue[n:], r.door.bytes-bytes
	if len(r.door.queue) > 0 {
		r.env.Post(r.admitSlice)
	} else {
		r.door.queue = nil
	}
	r.admit(slice)
}

// admit puts updates in the pool, or answers them. Only one that its author
// really signed takes up room there, or counts against that author's rate.
func (r *Replica) admit(arrivals []arrival) {
	var fresh []arrival
	var updates []*trust.Update
	for _, a := range arrivals {
		if !r.attach(a) && !r.findInLog(a) && r.plausible(a) {
			fresh, updates = append(fresh, a), append(updates, a.update)
		}
	}
	for i, err := range r.head().CheckAuthors(r.verifier, updates) {
		switch a := fresh[i]; {
		case err != nil:
			r.turnAway(a.waiter, err)
		case r.refusesDenial(a):
		case r.attach(a): // it came twice in this slice
		case !r.limiter.allowUpdate(r.env.Uptime(), a.update, r.head(), r.ledger.Directory()):
			r.pushBack(a.waiter, "its author is sending updates too fast")
		case r.addToPool(a) != nil:
			r.attach(a)
		}
	}
}

// refusesDenial answers a hold or an order that the blocklist does not take.
func (r *Replica) refusesDenial(a arrival) bool {
	err := r.enforce(a.update)
	if err != nil {
		r.turnAway(a.waiter, err)
	}
	return err != nil
}

func (r *Replica) addToPool(a arrival) *submission {
	s := r.pool.add(a.update, a.hash, a.size)
	if s == nil {
		r.pushBack(a.waiter, "too many updates are waiting")
	}
	return s
}

// attach makes an arrival wait for the same update in the pool, if it is there,
// and sends that on its way.
func (r *Replica) attach(a arrival) bool {
	s := r.pool.byHash[a.hash]
	if s == nil {
		return false
	}
	s.wait(a.waiter, r.env.Uptime())
	if reason := a.update.Reason; s.update.Reason == nil && reason != nil && reason.Digest() == s.update.Motive().Reason {
		s.update.Reason = reason // anyone can submit the same update without it
	}
	switch {
	case !s.queued():
	case r.reign != nil:
		r.reign.considerSoon()
	case a.conn.role != roleReplica: // a replica will find the leader itself
		r.forward(s)
	}
	return true
}

// findInLog deals with the retry of an update that is already sealed.
func (r *Replica) findInLog(a arrival) (found bool) {
	height, err := r.ledger.HeightOf(a.hash)
	switch {
	case err != nil:
		r.env.Fail(err)
	case height == 0:
		return false
	case height <= r.group.Saved():
		r.repeatReceipt(a.waiter, height)
	default:
		if s := r.addToPool(a); s != nil {
			r.pool.markSealed(s, height)
			r.attach(a)
		}
	}
	return true
}

// plausible answers an arrival that is not worth a signature check.
func (r *Replica) plausible(a arrival) bool {
	u := a.update
	switch err := r.machineProblem(u); {
	case !r.group.IsMember(r.cfg.Key):
		r.pushBack(a.waiter, "this is not one of the coordinator's replicas")
	case u.Kind == trust.KindDenial, u.Kind == trust.KindRelease:
		// Anyone can repeat one, so none may take a place in the pool. It is submitted only to get its receipt.
		r.pushBack(a.waiter, "this replica has yet to see that denial sealed")
	case u.Kind == trust.KindHeal: // only a leader makes one
		r.turnAway(a.waiter, trust.ErrMalformed)
	case u.Kind == trust.KindReturn && !r.owes(u.Return), u.Kind == trust.KindEnd && !r.head().EndsAny(u):
		r.turnAway(a.waiter, trust.ErrNothingToDo)
	case err != nil:
		r.turnAway(a.waiter, err)
	case u.Kind == trust.KindChange && u.Change.Authority.Epoch != r.head().Authority().Epoch+1:
		r.turnAway(a.waiter, trust.ErrWrongEpoch)
	default:
		return true
	}
	return false
}

func (r *Replica) owes(t *trust.TicketReturn) bool {
	next, owed := r.head().Summary.NextReturn(t.Signer)
	return owed && next == *t
}

// machineProblem says why the directory has no place for a machine's own update, if so.
func (r *Replica) machineProblem(u *trust.Update) error {
	switch directory := r.ledger.Directory(); {
	case laneOf(u).class != classMachine:
		return nil
	case (u.Kind == trust.KindRestore || u.Kind == trust.KindReclaim) && u.Recovered != r.head().Summary.Recovered():
		return trust.ErrWrongEpoch
	case u.Kind == trust.KindRestore:
		return directory.CheckRestoration(u.Credential)
	case u.Kind == trust.KindReclaim && !u.Credential.Owns(r.head().Roster.Entry(u.Credential.Slot)):
		return trust.ErrNotCurrent
	case u.Kind == trust.KindReclaim:
		return directory.CheckReclaim(u.Credential)
	case directory.Target(u.Machine) != nil:
		return nil
	case r.head().Holds(u.Machine) && directory.Slot(u.Machine.Slot).StandsIn():
		return trust.ErrCredentialUnknown
	}
	return trust.ErrNoSuchMachine
}

// turnAway refuses an update, unless the fault may lie with this replica's head.
func (r *Replica) turnAway(w waiter, cause error) {
	if r.reign != nil && r.reign.current() || errors.Is(cause, trust.ErrBadSignature) {
		r.counts.Refusals++
		w.conn.send(refusalOf(cause, w.tag))
	} else {
		r.pushBack(w, "only the leader can judge the update: "+cause.Error())
	}
}

// affordable answers w with a pushback unless its request may be served now.
func (r *Replica) affordable(w waiter, bytes int) bool {
	if w.conn.role != roleStranger || !w.conn.congested() && r.limiter.allowStranger(r.env.Uptime(), w.conn.link.Remote().Addr(), bytes) {
		return true
	}
	r.pushBack(w, "the replica is busy")
	return false
}

// canSearch answers w with a pushback while there is no directory.
func (r *Replica) canSearch(w waiter) bool {
	if r.loading() {
		r.pushBack(w, "the replica is starting")
	}
	return !r.loading()
}

func (r *Replica) pushBack(w waiter, reason string) {
	r.counts.Pushbacks++
	if !w.conn.congested() {
		w.conn.send(&wire.Pushback{Tag: w.tag, Reason: clipped(reason)})
	}
}

func refusalOf(cause error, tag uint64) *wire.Refusal {
	refusal := &wire.Refusal{Tag: tag, Reason: trust.ErrMalformed, Detail: clipped(cause.Error())}
	errors.As(cause, &refusal.Reason)
	return refusal
}

func clipped(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), wire.MaxReason)], "")
}

// forward passes a submission to the leader. It stays in the pool, and is passed
// again to each new leader and at each retry of its client.
func (r *Replica) forward(s *submission) {
	if leader := r.links.linkTo(r.group.Leader()); leader != nil && (s.lane.class.urgent() || !leader.congested()) {
		r.links.repeater.Send(leader.link, wire.Encode(&wire.Submit{Tag: s.tag, Update: *s.update}))
	}
}

func (r *Replica) replicaLinked(key trust.PublicKey) {
	if key == r.group.Leader() {
		for _, s := range r.pool.queued() {
			r.forward(s)
		}
	}
}

// forwarded returns the submission that the leader's reply is about, or nil.
func (r *Replica) forwarded(from *conn, tag uint64) *submission {
	if s := r.pool.byTag[tag]; s != nil && s.queued() && from.key == r.group.Leader() {
		return s
	}
	return nil
}

// answer removes a submission and sends each of its waiters a reply.
func (r *Replica) answer(s *submission, reply func(tag uint64) wire.Message) {
	r.pool.remove(s)
	for _, w := range s.waiters {
		w.conn.send(reply(w.tag))
	}
}

// refuse ends the submissions that a block had no place for. A recovery may have passed since the door
// let one in, so only the door's own test calls a machine gone. One that passes it again stays for the next block.
func (r *Replica) refuse(refused []refusal) {
	for _, each := range refused {
		if u := each.submission.update; errors.Is(each.cause, trust.ErrNoSuchMachine) && laneOf(u).class == classMachine && !r.loading() {
			each.cause = r.machineProblem(u)
		}
		if each.cause != nil && each.submission.queued() {
			r.counts.Refusals++
			r.answer(each.submission, func(tag uint64) wire.Message { return refusalOf(each.cause, tag) })
		}
	}
}

func (r *Replica) lookUp(w waiter, m *wire.Lookup) {
	if !r.affordable(w, 0) || !r.canSearch(w) {
		return
	}
	found := r.ledger.Directory().Slot(m.Slot)
	if m.Name != "" {
		found = r.ledger.Directory().ByName(m.Name)
	}
	if found != nil && found.StandsIn() {
		found = nil
	}
	w.conn.send(&wire.Found{Tag: w.tag, Credential: found})
}
