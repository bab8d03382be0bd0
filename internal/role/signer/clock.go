package signer

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// clocks is what the signer knows of others' clocks. Each is kept as its time at an uptime of zero, so it runs
// on without news, whatever is done to the signer's own. None of it needs a beacon, which a busy log or a wrong clock holds up.
type clocks struct {
	nonce   trust.Hash
	signers map[trust.SignerID]toldClock
	call    clockCall
	// leader is unproved, and only settles a tie between the signers' clocks.
	leader time.Time
	// busyUntil is the uptime until which a block counts as following closely on the last.
	busyUntil time.Duration
}

type toldClock struct {
	start time.Time
	nonce trust.Hash
}

func (b *base) startClocks() error {
	b.clocks.signers = map[trust.SignerID]toldClock{}
	b.beginClockCall()
	return nil
}

func (b *base) askClocks(via ...node.Link) {
	ask := &wire.AskTime{Nonce: b.clocks.nonce}
	for _, link := range via {
		node.Send(link, ask) // for the replica itself, if it leads
		b.mail(link, trust.PublicKey{}, ask)
	}
}

// noteLeaderClock takes a replica's answer.
func (b *base) noteLeaderClock(m *wire.ToldTime) {
	if m.Nonce == b.clocks.nonce {
		b.clocks.leader = b.startOf(m.Time)
		b.concludeClockCall()
	}
}

// noteClock takes each signer's first answer to the nonce. A coordinator that holds one up can only make that clock seem slow.
func (b *base) noteClock(sender trust.SignerID, m *wire.ToldTime) {
	c, state := &b.clocks, b.state()
	if m.Nonce == c.nonce && c.signers[sender].nonce != c.nonce &&
		state.Authority().CheckVote(b.verifier, m.Statement(state.Network), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		told := toldClock{b.startOf(m.Time), c.nonce}
		if last, had := c.signers[sender]; had && told.start.Sub(last.start) > agreeWithin {
			c.leader = time.Time{} // this signer may have been paused, and then that is as slow
		}
		c.signers[sender] = told
		b.concludeClockCall()
	}
}

func (b *base) startOf(unixMilli uint64) time.Time {
	return time.UnixMilli(int64(unixMilli)).Add(-b.env.Uptime())
}

// A reading is one signer's clock.
type reading struct {
	now   time.Time
	votes int
}

type readings []reading

// readClocks reads the signer's own clock too.
func (b *base) readClocks(others map[trust.SignerID]toldClock) (heard readings) {
	authority := b.state().Authority()
	for _, id := range authority.ActiveIDs() {
		told, has := others[id]
		r := reading{told.start.Add(b.env.Uptime()), authority.Weight(id)}
		if authority.Signers[id].SealingKey == b.cfg.Sealing.Public() {
			r.now, has = b.env.Now(), true
		}
		if has {
			heard = append(heard, r)
		}
	}
	return heard
}

func (heard readings) votes() (total int) {
	for _, r := range heard {
		total += r.votes
	}
	return total
}

func (b *base) medianTime() (low, high time.Time, known bool) {
	return b.readClocks(b.clocks.signers).median(b.state().Authority().Quorum())
}

// median gives the latest time that most of the clocks have reached, by votes, and the earliest that most have
// not passed. They differ only if the votes split evenly. It takes a quorum's clocks, so signers that may lie cannot choose either.
func (heard readings) median(quorum int) (low, high time.Time, known bool) {
	total := heard.votes()
	if total < quorum {
		return low, high, false
	}
	slices.SortFunc(heard, func(x, y reading) int { return x.now.Compare(y.now) })
	earlier := 0
	for _, c := range heard {
		if 2*earlier < total {
			low = c.now
		}
		if 2*earlier <= total {
			high = c.now
		}
		earlier += c.votes
	}
	return low, high, true
}

func (b *base) knowsTime() bool {
	_, _, known := b.medianTime()
	return known
}

// busyWithin is the longest pause between blocks in which a leader asks for no beacon.
const busyWithin = 10 * time.Second

// noteDate takes the date of a block, as a busy leader asks for no beacon. An old block says nothing of the
// time, so a date counts backwards only if the signer has kept up with this block and with a recent parent.
func (b *base) noteDate(unixMilli uint64, keptUp bool) {
	c, now := &b.clocks, b.env.Uptime()
	if start := b.startOf(unixMilli); start.After(c.leader) || keptUp && now < c.busyUntil {
		c.leader = start
	}
	if c.busyUntil = 0; keptUp {
		c.busyUntil = now + busyWithin
	}
}

// networkTime is the time of most signers' clocks. If they split evenly, the leader's clock chooses within the split.
func (b *base) networkTime() (now time.Time, known bool) {
	low, high, known := b.medianTime()
	if now = b.env.Now(); !b.clocks.leader.IsZero() {
		now = b.clocks.leader.Add(b.env.Uptime())
	}
	if now.Before(low) {
		return low, known
	} else if now.After(high) {
		return high, known
	}
	return now, known
}

// JudgingTime is the time by which tokens and permits are dated and expire: that of most signers' clocks.
// With an error it is only the signer's own. For a request, AwaitTime comes first.
func (b *base) JudgingTime() (time.Time, error) {
	if now, known := b.networkTime(); known {
		return now, nil
	}
	return b.env.Now(), ErrBehind
}

// skew is how far the signer's clock is ahead of the network's. It is only for reports.
func (b *base) skew() time.Duration {
	now, known := b.networkTime()
	if !known {
		return b.feed.Skew()
	}
	return b.env.Now().Sub(now)
}
