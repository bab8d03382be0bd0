package group

import (
	"encoding/binary"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func nonce(env node.Env) uint64 {
	var bytes [8]byte
	_, _ = env.Entropy().Read(bytes[:]) // never fails
	return binary.BigEndian.Uint64(bytes[:]) | 1
}

// Presence is to be sent first on each new link to another replica.
func (g *Group) Presence() *wire.Presence {
	p := &wire.Presence{Boot: g.boot, Leading: g.Leading(), Height: g.height, CanSeal: g.canSeal}
	if g.current != nil {
		p.Incarnation, p.Members = g.current.id, g.current.members
	}
	return p
}

func (g *Group) announce() {
	presence := g.Presence()
	for _, p := range g.peers {
		g.cfg.Send(p.key, presence)
	}
}

func (g *Group) heard(p *peer, presence *wire.Presence) {
	p.Presence, p.alive = *presence, silenceTicks
	switch {
	case presence.Incarnation.Compare(g.highest) > 0 && g.mayJoin(presence.Members):
		g.join(presence.Incarnation, presence.Members)
		g.expectLeader() // its founder is standing for election
	case g.Leading() && g.outgrown():
		g.found()
	}
}

// mayJoin is the start-up rule: an incarnation admits this replica only if it
// was founded since this run began, as the boot number in it proves.
func (g *Group) mayJoin(members []wire.Member) bool {
	sameKey := func(m wire.Member, key trust.PublicKey) bool { return m.Key == key }
	return slices.EqualFunc(members, g.keys, sameKey) &&
		slices.Contains(members, wire.Member{Key: g.cfg.Key, Boot: g.boot})
}

// outgrown reports whether a running replica has no place in this incarnation.
func (g *Group) outgrown() bool {
	return g.current == nil || slices.ContainsFunc(g.peers, func(p *peer) bool {
		return p.alive > 0 && !slices.Contains(g.current.members, wire.Member{Key: p.key, Boot: p.Boot})
	})
}

// found begins an incarnation above all that are known and stands for election
// in it, unless too few replicas are running for that to succeed.
func (g *Group) found() {
	id, running := wire.IncarnationID{Number: g.highest.Number}, 1
	for _, p := range g.peers {
		id.Number = max(id.Number, p.Incarnation.Number)
		if p.alive > 0 {
			running++
		}
	}
	if !g.IsMember(g.cfg.Key) || running <= len(g.keys)/2 {
		return
	}
	id.Number, id.TieBreak = id.Number+1, nonce(g.env)
	members := make([]wire.Member, len(g.keys))
	for i, key := range g.keys {
		members[i] = wire.Member{Key: key, Boot: g.bootOf(key)}
	}
	g.join(id, members)
	g.campaign()
}

// bootOf is the likeliest boot number of a replica. A wrong guess only keeps
// that replica out until the next founding.
func (g *Group) bootOf(key trust.PublicKey) uint64 {
	p := g.peer(key)
	if p == nil {
		return g.boot
	}
	if p.alive > 0 {
		return p.Boot
	}
	for _, other := range g.peers { // it may be running beyond a broken link
		for _, m := range other.Members {
			if other.alive > 0 && m.Key == key && m.Boot != 0 {
				return m.Boot
			}
		}
	}
	return p.Boot
}

func (g *Group) join(id wire.IncarnationID, members []wire.Member) {
	g.highest, g.election.stood = id, 0
	g.current = newIncarnation(id, members, g.raftID(g.cfg.Key))
	g.reportLeader()
	g.announce()
}

func (g *Group) leave() {
	g.current = nil
	g.expectElection()
	g.reportLeader()
}
