package signer

import (
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

func (s *Signer) startHealth() error {
	s.replicasSay, s.standby = map[node.Link]*wire.Health{}, map[node.Link]*wire.Standby{}
	node.Every(s.env, wire.HealthInterval*3/4, wire.HealthInterval*5/4, func() {
		s.checkAwake()
		s.tellHealth()
	})
	node.Every(s.env, ledger.ProbeInterval*3/4, ledger.ProbeInterval, s.ledger.Probe)
	return nil
}

// abreast reports whether the signer has caught up, or has only just fallen behind. It is for reports.
func (b *base) abreast() bool { return b.voter.Ready() || b.env.Uptime() < b.abreastUntil }

// canVote reports whether a vote that was asked for now would leave.
func (b *base) canVote() bool { return b.abreast() && b.ledger.Hung() == nil }

func (b *base) ownHealth() wire.Frame {
	return wire.Encode(&wire.Health{Unable: !b.canVote(), Time: uint64(max(b.env.Now().UnixMilli(), 0))})
}

func (b *base) tellHealth() {
	frame := b.ownHealth()
	for _, link := range b.client.Links() {
		link.SendFirst(frame)
	}
}

// voters returns the signers that have proved to be running and, by some replica's word, can vote.
// The idlers are those that run and cannot.
func (s *Signer) voters() (voters, idlers []trust.SignerID) {
	own, err := s.id()
	for _, id := range s.state().Authority().ActiveIDs() {
		votes, idles := false, false
		for _, link := range s.client.Links() {
			said := s.replicasSay[link]
			votes = votes || said == nil || slices.Contains(said.Voters, id)
			idles = idles || said != nil && slices.Contains(said.Idlers, id)
		}
		if id == own && err == nil {
			votes, idles = s.canVote(), true
		}
		if votes && s.hears(id) {
			voters = append(voters, id)
		} else if idles && !votes {
			idlers = append(idlers, id)
		}
	}
	return voters, idlers
}

// unsealable says why a change made here cannot be sealed and acknowledged now, if so.
func (s *Signer) unsealable() string {
	links, authority := s.client.Links(), s.state().Authority()
	voters, _ := s.voters()
	votes := 0
	for _, id := range voters {
		votes += authority.Weight(id)
	}
	switch _, err := s.id(); {
	case len(links) == 0:
		return fmt.Sprintf("none of the %d replicas can be reached", len(s.coordinators()))
	case !s.abreast():
		return s.waitingFor()
	case err != nil:
		return err.Error()
	case s.ledger.Hung() != nil:
		return "its disk takes no writes: " + s.ledger.Hung().Error()
	case votes < authority.Quorum():
		return fmt.Sprintf("signers with %d votes can vote, and a seal needs %d", votes, authority.Quorum())
	case !slices.ContainsFunc(links, func(l node.Link) bool { said := s.replicasSay[l]; return said == nil || said.Trouble == "" }):
		return fmt.Sprintf("no replica that it reaches is ready; the one at %s says %q", links[0].Remote(), s.replicasSay[links[0]].Trouble)
	case s.feed.Stale() && s.env.Uptime()-s.ledAt > feed.StaleAfter: // wrong clocks hold up a beacon, but no seal
		return "no block has come for 30 s, and no leader has asked for a beacon"
	}
	return ""
}

// leaderless reports whether each replica that the signer reaches says that it has no leader.
func (s *Signer) leaderless() bool {
	return !slices.ContainsFunc(s.client.Links(), func(l node.Link) bool { said := s.replicasSay[l]; return said == nil || !said.Leaderless })
}
