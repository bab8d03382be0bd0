// Package health knows which signers and replicas run, and so whether a change could be sealed now.
//
// Much of that is a replica's unproved word. It can only make a report worse, or hold back a change of the votes.
package health

import (
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/view"
)

// A Sealer is the part of the signer that votes.
type Sealer interface {
	Abreast() bool
	CanVote() bool
	WaitingFor() string
}

// A Monitor gathers the word of replicas and signers.
type Monitor struct {
	env    node.Env
	view   *view.View
	sealer Sealer
	key    trust.PrivateKey

	// replicasSay and standby have the last word on each link.
	replicasSay map[node.Link]*wire.Health
	standby     map[node.Link]*wire.Standby
	// ledAt is when a leader last asked for a beacon at the signer's head.
	ledAt time.Duration

	nonce trust.Hash
	drawn time.Duration
	// answered is when the last nonce that each signer answered was drawn.
	answered map[trust.SignerID]time.Duration
}

// Start returns a Monitor that tells the replicas how the signer is, and answers other signers with the sealing key.
func Start(v *view.View, sealer Sealer, key trust.PrivateKey) *Monitor {
	m := &Monitor{env: v.Env, view: v, sealer: sealer, key: key,
		replicasSay: map[node.Link]*wire.Health{}, standby: map[node.Link]*wire.Standby{}, answered: map[trust.SignerID]time.Duration{}}
	m.RenewNonce()
	node.Every(m.env, wire.HealthInterval*3/4, wire.HealthInterval*5/4, m.Tell)
	node.Every(m.env, ledger.ProbeInterval*3/4, ledger.ProbeInterval, v.Ledger.Probe)
	return m
}

// Opened tells a new link how the signer is.
func (m *Monitor) Opened(link node.Link) { link.Send(m.ownHealth()) }

// Closed forgets what was said on a link.
func (m *Monitor) Closed(link node.Link) {
	delete(m.replicasSay, link)
	delete(m.standby, link)
}

// NoteHealth takes a replica's word on itself and on the current signers.
func (m *Monitor) NoteHealth(link node.Link, said *wire.Health) { m.replicasSay[link] = said }

// NoteStandby takes a replica's word on the signers that proposals would add.
func (m *Monitor) NoteStandby(link node.Link, said *wire.Standby) { m.standby[link] = said }

// NoteBeaconRequest notes that a leader runs at a head.
func (m *Monitor) NoteBeaconRequest(head trust.Head) {
	if head == m.view.Head().Head() {
		m.ledAt = m.env.Uptime()
	}
}

func (m *Monitor) ownHealth() wire.Frame {
	return wire.Encode(&wire.Health{Unable: !m.sealer.CanVote(), Time: uint64(max(m.env.Now().UnixMilli(), 0))})
}

// Tell says on every link how the signer is.
func (m *Monitor) Tell() {
	frame := m.ownHealth()
	for _, link := range m.view.Replicas() {
		link.SendFirst(frame)
	}
}

// Voters returns the signers that have proved to be running and, by some replica's word, can vote.
// The idlers are those that run and cannot.
func (m *Monitor) Voters() (voters, idlers []trust.SignerID) {
	own, err := m.view.ID()
	for _, id := range m.view.Head().Authority().ActiveIDs() {
		votes, idles := false, false
		for _, link := range m.view.Replicas() {
			said := m.replicasSay[link]
			votes = votes || said == nil || slices.Contains(said.Voters, id)
			idles = idles || said != nil && slices.Contains(said.Idlers, id)
		}
		if id == own && err == nil {
			votes, idles = m.sealer.CanVote(), true
		}
		if votes && m.Hears(id) {
			voters = append(voters, id)
		} else if idles && !votes {
			idlers = append(idlers, id)
		}
	}
	return voters, idlers
}

// Unsealable says why a change made here cannot be sealed and acknowledged now, if so.
func (m *Monitor) Unsealable(dialled int) string {
	links, authority := m.view.Replicas(), m.view.Head().Authority()
	voters, _ := m.Voters()
	votes := 0
	for _, id := range voters {
		votes += authority.Weight(id)
	}
	switch _, err := m.view.ID(); {
	case len(links) == 0:
		return fmt.Sprintf("none of the %d replicas can be reached", dialled)
	case !m.sealer.Abreast():
		return m.sealer.WaitingFor()
	case err != nil:
		return err.Error()
	case m.view.Ledger.Hung() != nil:
		return "its disk takes no writes: " + m.view.Ledger.Hung().Error()
	case votes < authority.Quorum():
		return fmt.Sprintf("signers with %d votes can vote, and a seal needs %d", votes, authority.Quorum())
	case !slices.ContainsFunc(links, func(l node.Link) bool { said := m.replicasSay[l]; return said == nil || said.Trouble == "" }):
		return fmt.Sprintf("no replica that it reaches is ready; the one at %s says %q", links[0].Remote(), m.replicasSay[links[0]].Trouble)
	case m.view.Feed.Stale() && m.env.Uptime()-m.ledAt > feed.StaleAfter: // wrong clocks hold up a beacon, but no seal
		return "no block has come for 30 s, and no leader has asked for a beacon"
	}
	return ""
}

// Leaderless reports whether each replica that the signer reaches says that it has no leader.
func (m *Monitor) Leaderless() bool {
	return !slices.ContainsFunc(m.view.Replicas(), func(l node.Link) bool { said := m.replicasSay[l]; return said == nil || !said.Leaderless })
}
