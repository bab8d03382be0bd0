package replica

import (
	"errors"
	"strings"

	"meshlock/internal/codec"
	"meshlock/internal/trust"
	"meshlock/internal/wire"
)

// submit is the door. Only an update that its author really signed takes up room
// in the pool or counts against that author's rate.
func (r *Replica) submit(w waiter, u *trust.Update) {
	size := len(codec.Encode(u))
	if !r.affordable(w, size) {
		return
	}
	hash := u.Hash()
	s := r.pool.byHash[hash]
	if s == nil {
		if s = r.admit(w, u, hash, size); s == nil {
			return
		}
	}
	s.wait(w, r.env.Uptime())
	switch {
	case !s.queued():
	case r.reign != nil:
		r.reign.considerSoon()
	case w.conn.role != roleReplica: // a replica will find the leader itself
		r.forward(s)
	}
}

// admit puts a new update in the pool, or answers w and returns nil.
func (r *Replica) admit(w waiter, u *trust.Update, hash trust.Hash, size int) *submission {
	height, err := r.ledger.HeightOf(hash)
	switch {
	case err != nil:
		r.env.Fail(err)
		return nil
	case height > 0 && height <= r.group.Durable():
		r.repeatReceipt(w, height)
		return nil
	case height == 0 && !r.check(w, u):
		return nil
	}
	s := r.pool.add(u, hash, size)
	if s == nil {
		r.pushBack(w, "too many updates are waiting")
	} else if height > 0 {
		r.pool.markSealed(s, height)
	}
	return s
}

// check answers w unless the update may wait for a block.
func (r *Replica) check(w waiter, u *trust.Update) bool {
	var err error
	switch head := r.head(); {
	case !r.group.IsMember(r.cfg.Key):
		r.pushBack(w, "this is not one of the coordinator's replicas")
		return false
	case laneOf(u).class == classMachine && r.ledger.Directory().Target(u.Machine) == nil:
		err = trust.ErrNoSuchMachine
	case u.Kind == trust.KindChange && u.Change.Authority.Epoch != head.Authority().Epoch+1:
		err = trust.ErrWrongEpoch
	default:
		err = head.CheckAuthor(r.verifier, u)
	}
	switch {
	case err == nil && r.limiter.allowAuthor(r.env.Uptime(), u):
		return true
	case err == nil:
		r.pushBack(w, "its author is sending updates too fast")
	case r.reign != nil && r.reign.caughtUp || errors.Is(err, trust.ErrBadSignature):
		r.counts.Refusals++
		w.conn.send(refusalOf(err, w.tag))
	default: // this replica's head may be old
		r.pushBack(w, "only the leader can judge the update: "+err.Error())
	}
	return false
}

// affordable answers w with a pushback unless its request may be served now.
func (r *Replica) affordable(w waiter, bytes int) bool {
	if w.conn.role != roleStranger || !w.conn.congested() && r.limiter.allowStranger(r.env.Uptime(), bytes) {
		return true
	}
	r.pushBack(w, "the replica is busy")
	return false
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
	if leader := r.links.newest(r.group.Leader()); leader != nil && (s.lane.class.urgent() || !leader.congested()) {
		leader.send(&wire.Submit{Tag: s.tag, Update: *s.update})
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

// refuse ends the submissions that a block had no place for.
func (r *Replica) refuse(refused []refusal) {
	for _, each := range refused {
		if each.submission.queued() {
			r.counts.Refusals++
			r.answer(each.submission, func(tag uint64) wire.Message { return refusalOf(each.cause, tag) })
		}
	}
}

func (r *Replica) lookUp(w waiter, m *wire.Lookup) {
	if !r.affordable(w, 0) {
		return
	}
	found := r.ledger.Directory().Slot(m.Slot)
	if m.Name != "" {
		found = r.ledger.Directory().ByName(m.Name)
	}
	w.conn.send(&wire.Found{Tag: w.tag, Credential: found})
}
