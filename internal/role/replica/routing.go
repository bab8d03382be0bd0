package replica

import (
	"errors"
	"maps"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// maxJoins bounds the join requests that await a signer's reply.
	maxJoins = 100_000
	// blockReadBytes is charged to a stranger for whom a block is searched.
	blockReadBytes = trust.MaxBody / 2
)

// joins remembers where each join request came from.
type joins struct {
	byTag   map[uint64]joinRoute
	lastTag uint64
	admitters
}

type joinRoute struct {
	machine waiter
	signer  *conn
	// issuer is that of the request's token.
	issuer trust.SignerID
	asked  time.Duration
}

// route returns the tag under which a signer is asked for a machine.
func (j *joins) route(machine waiter, signer *conn, issuer trust.SignerID, now time.Duration) uint64 {
	j.lastTag++
	j.byTag[j.lastTag] = joinRoute{machine, signer, issuer, now}
	return j.lastTag
}

func (j *joins) expire(since time.Duration) {
	maps.DeleteFunc(j.byTag, func(_ uint64, route joinRoute) bool { return route.asked < since })
}

// join passes a request to a signer, who judges it.
func (r *Replica) join(w waiter, request *trust.JoinRequest) {
	if !r.affordable(w, 0) {
		return
	}
	authority, id := r.head().Authority(), request.Grant.Issuer
	signer, served := r.admitterFor(&request.Grant)
	var admitted *trust.Credential
	if signer == nil {
		if !r.canSearch(w) {
			return
		}
		admitted = r.ledger.Directory().ByIdentity(request.Application.Identity)
	}
	switch {
	case admitted != nil && !admitted.StandsIn():
		r.repeatAdmission(w, admitted)
	case !served && (int(id) < len(authority.Signers) || r.reign != nil && r.reign.current()):
		w.conn.send(&wire.JoinReply{Tag: w.tag, Refusal: trust.ErrNotSigner})
	case signer == nil:
		w.conn.send(&wire.JoinReply{Tag: w.tag})
	case signer.congested() || len(r.joins.byTag) >= maxJoins:
		r.pushBack(w, "the signer that admits on the token is busy")
	default:
		signer.send(&wire.Join{Tag: r.joins.route(w, signer, id, r.env.Uptime()), Request: *request})
	}
}

// askEnd has the signers tell a machine that it is out, if it came and went where blocks were lost.
func (r *Replica) askEnd(link node.Link, target trust.Target) {
	machine := r.links.conns[link]
	if machine == nil || target.Since() > r.head().Summary.Recovered() || !r.affordable(waiter{conn: machine}, 0) {
		return
	}
	for _, c := range r.links.named {
		if c.role == roleSigner && !c.congested() && len(r.joins.byTag) < maxJoins {
			c.send(&wire.AskEnd{Tag: r.joins.route(waiter{conn: machine}, c, trust.MaxSigners, r.env.Uptime()), Target: target})
		}
	}
}

// repeatAdmission answers a machine that was admitted but missed the reply, when
// its issuer is down or removed.
func (r *Replica) repeatAdmission(w waiter, k *trust.Credential) {
	if k.Admitted > r.group.Saved() {
		w.conn.send(&wire.JoinReply{Tag: w.tag})
		return
	}
	if !r.affordable(w, blockReadBytes) {
		return
	}
	receipt, err := r.ledger.Cause(k.Admitted, trust.KindAdmit, k.Identity)
	if err != nil && !errors.Is(err, ledger.ErrLost) {
		r.env.Fail(err)
		return
	}
	w.conn.send(&wire.JoinReply{Tag: w.tag, Credential: k, Update: receipt.Update, Head: receipt.Head})
}

// tellOwn answers a revoked machine that asks whether it is in again. That is as cheap as a ping, so it
// does not use up the allowance of the other machines at its address.
func (r *Replica) tellOwn(w waiter) {
	if w.conn.congested() || !r.canSearch(w) {
		return
	}
	own := r.ledger.Directory().ByIdentity(w.conn.key)
	if own != nil && (own.StandsIn() || own.Admitted > r.group.Saved()) {
		own = nil
	}
	if own == nil && r.feed.Stale() {
		return // it cannot know, and the machine will ask another replica too
	}
	w.conn.send(&wire.Reinstated{Found: wire.Found{Tag: w.tag, Credential: own}})
}

// passBack gives a signer's message, whose tag it rewrites, to the machine that it was asked for.
func (r *Replica) passBack(from *conn, tag *uint64, message wire.Message) {
	if route, found := r.joins.byTag[*tag]; found && route.signer == from {
		if _, more := message.(*wire.Ended); !more {
			delete(r.joins.byTag, *tag)
		}
		*tag = route.machine.tag
		route.machine.conn.send(message)
		if reply, admits := message.(*wire.JoinReply); admits && reply.Credential != nil {
			r.guide(route.machine.conn, reply.Credential)
		} else if admits && reply.Retry() {
			r.joins.noteDeclined(from, route.issuer, r.env.Uptime())
		}
	}
}

// guide names a newcomer's parents, which it would ask for next. Only a member may learn them.
func (r *Replica) guide(to *conn, k *trust.Credential) {
	if !to.closed && to.key == k.Identity && r.head().Gate(r.verifier, k) == nil && r.feed.Blocklist().Refuses(k) == nil {
		r.feed.Handle(to.link, &wire.AskSources{Slot: k.Slot, Depot: trust.DepotOf(k.Depot)})
	}
}

// passMail carries a message between signers, who have no open ports.
func (r *Replica) passMail(from *conn, mail *wire.Mail) {
	if mail.From != from.key {
		return
	}
	frame := wire.Encode(mail)
	addressed := func(to *conn) bool { return to.key == mail.To || mail.To == trust.PublicKey{} && to.key != from.key }
	r.links.toSigners(addressed, func(link node.Link) { r.links.repeater.SendWrapped(link, frame, mail.Body) })
}
