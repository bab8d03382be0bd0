// Package clock tells a signer the time of most signers' clocks, so that no one wrong clock dates or ends a token.
package clock

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/mail"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/view"
)

// A Clock is what the signer knows of others' clocks. Each is kept as its time at an uptime of zero, so it runs
// on without news, whatever is done to the signer's own. None of it needs a beacon, which a busy log or a wrong clock holds up.
type Clock struct {
	env  node.Env
	view *view.View
	mail *mail.Office
	key  trust.PrivateKey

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

// Start returns a Clock that has begun to ask the others. It answers them with the sealing key.
func Start(v *view.View, office *mail.Office, key trust.PrivateKey) *Clock {
	k := &Clock{env: v.Env, view: v, mail: office, key: key, signers: map[trust.SignerID]toldClock{}}
	k.beginCall()
	return k
}

// NoteLeader takes the time in a leader's request for a beacon.
func (k *Clock) NoteLeader(unixMilli uint64) { k.leader = k.startOf(unixMilli) }

// Ask repeats the open question on some links.
func (k *Clock) Ask(via ...node.Link) {
	ask := &wire.AskTime{Nonce: k.nonce}
	for _, link := range via {
		node.Send(link, ask) // for the replica itself, if it leads
		k.mail.Send(link, trust.PublicKey{}, ask)
	}
}

// ReceiveLeader takes a replica's answer.
func (k *Clock) ReceiveLeader(m *wire.ToldTime) {
	if m.Nonce == k.nonce {
		k.leader = k.startOf(m.Time)
		k.concludeCall()
	}
}

// Receive takes each signer's first answer to the nonce. A coordinator that holds one up can only make that clock seem slow.
func (k *Clock) Receive(sender trust.SignerID, m *wire.ToldTime) {
	state := k.view.Head()
	if m.Nonce == k.nonce && k.signers[sender].nonce != k.nonce &&
		state.Authority().CheckVote(k.view.Verifier, m.Statement(state.Network), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		told := toldClock{k.startOf(m.Time), k.nonce}
		if last, had := k.signers[sender]; had && told.start.Sub(last.start) > agreeWithin {
			k.leader = time.Time{} // this signer may have been paused, and then that is as slow
		}
		k.signers[sender] = told
		k.concludeCall()
	}
}

func (k *Clock) startOf(unixMilli uint64) time.Time {
	return time.UnixMilli(int64(unixMilli)).Add(-k.env.Uptime())
}

// A reading is one signer's clock.
type reading struct {
	now   time.Time
	votes int
}

type readings []reading

// readClocks reads the signer's own clock too.
func (k *Clock) readClocks(others map[trust.SignerID]toldClock) (heard readings) {
	authority := k.view.Head().Authority()
	for _, id := range authority.ActiveIDs() {
		told, has := others[id]
		r := reading{told.start.Add(k.env.Uptime()), authority.Weight(id)}
		if authority.Signers[id].SealingKey == k.view.SealingKey {
			r.now, has = k.env.Now(), true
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

func (k *Clock) medianTime() (low, high time.Time, known bool) {
	return k.readClocks(k.signers).median(k.view.Head().Authority().Quorum())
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

// Known reports whether a quorum's clocks have been heard.
func (k *Clock) Known() bool {
	_, _, known := k.medianTime()
	return known
}

// busyWithin is the longest pause between blocks in which a leader asks for no beacon.
const busyWithin = 10 * time.Second

// NoteBlock takes the date of a block, as a busy leader asks for no beacon. An old block says nothing of the
// time, so a date counts backwards only if the signer has kept up with this block and with a recent parent.
func (k *Clock) NoteBlock(unixMilli uint64, keptUp bool) {
	now := k.env.Uptime()
	if start := k.startOf(unixMilli); start.After(k.leader) || keptUp && now < k.busyUntil {
		k.leader = start
	}
	if k.busyUntil = 0; keptUp {
		k.busyUntil = now + busyWithin
	}
}

// networkTime is the time of most signers' clocks. If they split evenly, the leader's clock chooses within the split.
func (k *Clock) networkTime() (now time.Time, known bool) {
	low, high, known := k.medianTime()
	if now = k.env.Now(); !k.leader.IsZero() {
		now = k.leader.Add(k.env.Uptime())
	}
	if now.Before(low) {
		return low, known
	} else if now.After(high) {
		return high, known
	}
	return now, known
}

// Now is the time by which tokens and permits are dated and expire: that of most signers' clocks.
// With an error it is only the signer's own. For a request, AwaitTime comes first.
func (k *Clock) Now() (time.Time, error) {
	if now, known := k.networkTime(); known {
		return now, nil
	}
	return k.env.Now(), retry.ErrBehind
}

// Skew is how far the signer's clock is ahead of the network's. It is only for reports.
func (k *Clock) Skew() time.Duration {
	now, known := k.networkTime()
	if !known {
		return k.view.Feed.Skew()
	}
	return k.env.Now().Sub(now)
}
