// Package access lets the log, the roster and names leave a node only for its
// readers: the machines, signers and replicas of its head.
//
// A Guard stands between a role and its Env, so no handler checks anything. The dialler
// introduces itself in its first frame, and the answerer once it knows the dialler. Until an
// end is known to be a reader, its requests wait, and so do all frames for it but the few
// kinds in kinds.go. Whatever it offers is taken, since that proves itself.
//
//	standing.go  who is a reader
//	kinds.go     what the others may be sent
//	link.go      holding back the rest
//	outside.go   headers for those who may not read, and the proof that one is out
package access

import (
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// Config is what a Guard knows of its node. A machine sets all but Furthest, Register and Unrecorded, and a server those up to that.
type Config struct {
	// Head returns the head with its evidence, or nil before the genesis is known.
	Head func() *trust.Sight
	// Named returns the replicas that an operator or a token has named, besides the head's.
	Named func() []trust.Coordinator
	// Shown gets each verified head above Head that came in place of the log, with an unverified page or nil.
	Shown func(*trust.Trail, *roster.Proof)
	// Furthest is a server's. While blocks are lost it is above Head, and says who the machines are: they must hear denials.
	Furthest func() *trust.State
	// Register is a server's.
	Register Register
	// Unrecorded is a replica's. It gets a link whose other end has shown an admission that has ended, and that Register lacks.
	Unrecorded func(node.Link, trust.Target)

	// Own returns what a machine shows of itself: see wire.Introduce.
	Own func() []trust.Credential
	// Revouched returns the re-vouched credentials that a machine holds.
	Revouched func() []trust.Credential
	// Renewals lists what a re-vouch may have made of a credential.
	Renewals func(trust.Credential) []trust.Credential
	// Rotated reports whether a machine holds a block that rotates an admission.
	Rotated func(trust.Target) bool
	// Ended reports whether a head that a machine could not store, before it started, ended an admission.
	Ended func(*trust.Credential) bool
	// VotedOut says that a quorum of a head's signers has given its word that the machine's admission has ended.
	VotedOut func(*trust.Trail)
	// Unproved says that Guard.Unproved has grown.
	Unproved func()
	// Roll gets the messages of roll calls, which travel on any link between readers. Parted tells of a link to a machine that has ended.
	Roll   func(node.Link, wire.Message)
	Parted func(link node.Link, slot uint32)
}

// A Register knows machines by their identities.
type Register interface {
	// Member returns the admission of one that is in the roster, and Former of one that was.
	Member(identity trust.PublicKey) (trust.Target, bool)
	Former(identity trust.PublicKey) (trust.Target, bool)
}

// A Guard is an Env whose links serve only readers.
type Guard struct {
	node.Env
	cfg      Config
	verifier *trust.Verifier
	// settled follows Head once the wave has gone out.
	settled *trust.Sight
	posted  bool

	links []*link
	// waiting holds the open links whose other end is no reader, and sponsors those that have named guests.
	waiting, sponsors []*link
}

// New guards an Env. The role must call Review after each new head.
func New(env node.Env, verifier *trust.Verifier, cfg Config) *Guard {
	return &Guard{Env: env, cfg: cfg, verifier: verifier}
}

// Dial implements node.Env.
func (g *Guard) Dial(address string, peer trust.PublicKey, h node.Handler) node.Link {
	l := g.newLink(h)
	l.Link, l.dialled = g.Env.Dial(address, peer, (*events)(l)), true
	if l.key = peer; peer != (trust.PublicKey{}) {
		l.judge(g.cfg.Head())
	}
	return l
}

// Accept implements node.Env.
func (g *Guard) Accept(h node.Handler) { g.Env.Accept(door{g, h}) }

// A door hears of each accepted link once, and hands it its own events.
type door struct {
	guard   *Guard
	handler node.Handler
}

func (d door) Opened(raw node.Link) {
	l := d.guard.newLink(d.handler)
	l.Link = raw
	raw.Handle((*events)(l))
	(*events)(l).Opened(raw)
}

func (door) Received(node.Link, wire.Message) {}
func (door) Closed(node.Link, error)          {}

func (g *Guard) newLink(h node.Handler) *link {
	l := &link{guard: g, handler: h, index: len(g.links)}
	g.links = append(g.links, l)
	return l
}

func (g *Guard) forget(l *link) {
	last := g.links[len(g.links)-1]
	g.links[l.index], last.index = last, l.index
	g.links = slices.Delete(g.links, len(g.links)-1, len(g.links))
	if l.waiting || len(l.guests) > 0 {
		g.Review()
	}
}

// Review follows a new head, or anything else that may have made or ended a reader. It looks
// only at the links that wait. A reader's is looked at when it is next used.
func (g *Guard) Review() {
	if g.posted {
		return
	}
	g.posted = true
	g.Post(func() {
		g.posted, g.settled = false, g.cfg.Head()
		g.sponsors = slices.DeleteFunc(g.sponsors, func(l *link) bool { return l.closed || len(l.guests) == 0 })
		waiting := g.waiting
		g.waiting = nil
		for _, l := range waiting {
			l.waiting = false
			l.reconsider()
		}
	})
}

// Unproved returns the slots claimed by those that wait for their pages of the head.
func (g *Guard) Unproved() (slots []uint32) {
	for _, l := range g.waiting {
		if !l.closed && l.unproved() {
			slots = append(slots, l.shown[0].Slot)
		}
	}
	return slots
}

// Reintroduce follows a change in what Own returns.
func (g *Guard) Reintroduce() {
	for _, l := range slices.Clone(g.links) {
		if l.introduced {
			l.introduce()
		}
	}
}

// Member returns the slot of the machine at the other end of a guarded link, if that has been proved.
func Member(guarded node.Link) (slot uint32, proved bool) {
	if l, ok := guarded.(*link); ok {
		return l.Member()
	}
	return 0, false
}

// Renewed returns the credential that the other end lacks, if it was known by a re-vouch that it has missed.
func (l *link) Renewed() *trust.Credential { return l.standing.renewed }

func (l *link) Member() (slot uint32, proved bool) { return l.standing.slot, l.standing.machine }
