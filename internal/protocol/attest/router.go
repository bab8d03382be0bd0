package attest

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

const (
	// routeLife is how long a node remembers where a question came from.
	routeLife = 15 * time.Second
	// Within that time a node takes maxRoutes questions from machines, and as many from each server.
	// It takes maxPerMachine from any one machine, and floods maxFloods.
	maxRoutes, maxPerMachine, maxFloods = 1024, 32, 64
	// Signed questions have room of their own: a node floods maxSigned, of which one machine may have asked maxPerAsker.
	// A signer answers as many on each link.
	maxSigned, maxPerAsker = 32, 2
	// maxBacklog is where an answer is dropped rather than delay the feed.
	maxBacklog = 1 << 20
)

// Config connects a Router to its node.
type Config struct {
	Verifier *trust.Verifier
	Head     func() *trust.Sight
	// Onward returns the links to which a question is passed.
	Onward func(from node.Link, flood bool) []node.Link
	// Answer is set only for a signer. It returns nil while the signer has not caught up.
	Answer func(wire.Question) *wire.Attestation
}

// A Router is one node's part in carrying questions and answers. Call its methods only from its Env.
type Router struct {
	env node.Env
	cfg Config
	// routes are those of unsigned questions. Both lists have the oldest first.
	routes, signed []*route
	// latest has the time of each machine's last signed question, so that a replay takes nobody's room.
	latest map[trust.PublicKey]uint64
}

// A route leads back to the node from which a question first came.
type route struct {
	wire.AskSigners
	from     node.Link
	byServer bool
	opened   time.Duration
	// asker is the identity that signed the question, if one did.
	asker trust.PublicKey
	// passed lists the signers whose answers have gone back.
	passed []trust.PublicKey
}

// NewRouter returns a router without routes.
func NewRouter(env node.Env, cfg Config) *Router {
	return &Router{env: env, cfg: cfg, latest: map[trust.PublicKey]uint64{}}
}

func (r *Router) expired(old *route) bool { return r.env.Uptime()-old.opened >= routeLife }

// Asked takes a question. A signer answers on every link, since some paths may drop the answer. Other nodes pass the question on once.
func (r *Router) Asked(from node.Link, m *wire.AskSigners) {
	r.routes = slices.DeleteFunc(r.routes, r.expired)
	isSigner := r.cfg.Answer != nil
	byServer := r.cfg.Head().Authority().Lists(from.Peer()) && !AskedBy(m.Question, from.Peer()) // its own have a machine's limits
	next := &route{AskSigners: *m, from: from, byServer: byServer, opened: r.env.Uptime()}
	if !isSigner && find(r.routes, m.Question) != nil || !r.hasRoom(next, m.Flood && !isSigner) {
		return
	}
	r.routes = append(r.routes, next)
	r.pass(next, m)
}

// AskedSigned is Asked for a signed question. It drops one that the head does not show to be a member's.
func (r *Router) AskedSigned(from node.Link, m *wire.SignedQuestion) {
	r.signed = slices.DeleteFunc(r.signed, r.expired)
	isSigner, asker, head := r.cfg.Answer != nil, m.Asker.Identity, r.cfg.Head()
	taken, byAsker := 0, 0
	for _, known := range r.signed {
		if isSigner && known.from.Peer() != from.Peer() {
			continue
		}
		taken++
		if known.asker == asker {
			byAsker++
		}
	}
	if taken >= maxSigned || byAsker >= maxPerAsker || !isSigner && m.Time <= r.latest[asker] {
		return
	}
	if head.Current(&m.Asker) != nil || !r.cfg.Verifier.Verify(asker, m.Statement(head.Network), m.Signature) {
		return
	}
	next := &route{AskSigners: wire.AskSigners{Question: m.Question, Flood: true}, from: from, opened: r.env.Uptime(), asker: asker}
	r.signed, r.latest[asker] = append(r.signed, next), m.Time
	r.pass(next, m)
}

// pass answers the message that opened a route, or sends it on.
func (r *Router) pass(opened *route, m wire.Message) {
	if r.cfg.Answer == nil {
		frame := wire.Encode(m)
		for _, link := range r.cfg.Onward(opened.from, opened.Flood) {
			link.Send(frame)
		}
	} else if answer := r.cfg.Answer(opened.Question); answer != nil {
		sendAnswer(opened.from, answer)
	}
}

// Answered passes an answer back. It verifies the answer first, so that a forgery cannot take the real one's place.
// Anyone can repeat a signed question without its signature, so a question may have two routes.
func (r *Router) Answered(answer *wire.Attestation) {
	for _, back := range []*route{find(r.routes, answer.Question), find(r.signed, answer.Question)} {
		if back != nil && isNews(r.cfg.Verifier, r.cfg.Head(), answer, back.passed) {
			back.passed = append(back.passed, answer.Key)
			sendAnswer(back.from, answer)
		}
	}
}

func find(routes []*route, q wire.Question) *route {
	if i := slices.IndexFunc(routes, func(known *route) bool { return known.Question == q }); i >= 0 {
		return routes[i]
	}
	return nil
}

// hasRoom applies the limits. A replica asks on behalf of many machines, so it has as much room as all machines together.
// That room is its own, or a lying replica could keep a signer from answering anybody else.
func (r *Router) hasRoom(next *route, floods bool) bool {
	asked, byMachines, flooded := 0, 0, 0
	for _, known := range r.routes {
		if known.from.Peer() == next.from.Peer() {
			asked++
		}
		if !known.byServer {
			byMachines++
		}
		if !known.byServer && known.Flood {
			flooded++
		}
	}
	if next.byServer {
		return asked < maxRoutes
	}
	return byMachines < maxRoutes && asked < maxPerMachine && (!floods || flooded < maxFloods)
}

func sendAnswer(link node.Link, answer *wire.Attestation) {
	if frame := wire.Encode(answer); len(frame) <= wire.MaxAttestation && link.Backlog() < maxBacklog {
		link.Send(frame)
	}
}
