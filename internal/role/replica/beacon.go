package replica

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

const (
	// beaconInterval is the longest that machines go without a block or a beacon.
	beaconInterval = 10 * time.Second
	beaconRetry    = 2 * time.Second
)

// A beaconRound gathers the signers' word that the head is still the newest.
type beaconRound struct {
	pending *trust.Beacon
	due     time.Duration // no request is made before this
}

func (g *reign) tickBeacon() {
	now := g.env.Uptime()
	if !g.current() || now < max(g.beacon.due, g.lastBlock+beaconInterval) {
		return
	}
	beacon := &trust.Beacon{Head: g.head().Head(), Time: g.date()}
	g.beacon = beaconRound{beacon, now + beaconRetry}
	g.links.sendToSigners(&wire.BeaconRequest{Head: beacon.Head, Time: beacon.Time}, everySigner)
	g.callRoll(everySigner) // another leader may have left a lock
}

func (g *reign) countBeaconVote(vote trust.Vote) {
	beacon, head := g.beacon.pending, g.head()
	authority := head.Authority()
	if beacon == nil || beacon.Head != head.Head() || authority.Weight(vote.Signer) == 0 ||
		slices.ContainsFunc(beacon.Votes, func(v trust.Vote) bool { return v.Signer == vote.Signer }) ||
		authority.CheckVote(g.verifier, beacon.Statement(head.Network), vote) != nil {
		return
	}
	beacon.Votes = append(beacon.Votes, vote)
	votes := 0
	for _, v := range beacon.Votes {
		votes += authority.Weight(v.Signer)
	}
	if votes >= authority.Quorum() {
		g.beacon = beaconRound{due: g.env.Uptime() + beaconInterval}
		g.counts.Beacons++
		_ = g.feed.OfferBeacon(*beacon) // each vote has been verified
	}
}
