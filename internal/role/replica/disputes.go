package replica

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/trust"
)

// A signer may refuse a block for what only it knows. However few refuse, the rest may be no quorum. So the leader leaves
// out what needed signers say that they would refuse, and has a change that they do refuse make way for other updates.

// A disputed block waits firstPatience ticks for slower signers. That doubles while the epoch lasts, so a liar's refusal only delays a change.
const firstPatience, lastPatience = ticksPerSecond, 16 * ticksPerSecond

var errDisputed = errors.New("signers that a quorum needs refuse the change; `meshlock proposal list` on each says why")

// disputes is what a reign keeps of the refusals in one epoch.
type disputes struct {
	epoch uint32
	// ticks counts those for which the proposal has been disputed, and patience is how many it gets.
	ticks, patience int
	// setbacks counts how often each change has made way.
	setbacks map[trust.Hash]int
	// makeWay keeps all changes out of the next block.
	makeWay bool
}

// reviewRefusals builds the block again if more signers refuse it than may lie, or if it is disputed, has had its time, and holds other updates up.
func (g *reign) reviewRefusals() {
	d := &g.disputes
	if epoch := g.head().Authority().Epoch; d.epoch != epoch || d.setbacks == nil {
		*d = disputes{epoch: epoch, patience: firstPatience, setbacks: map[trust.Hash]int{}}
	}
	err := g.driver.Rejected()
	if d.ticks++; !g.driver.Disputed() {
		d.ticks = 0
	}
	switch {
	case err != nil && g.ticks%ticksPerSecond == 0:
	case d.ticks >= d.patience && g.proposal != nil && g.holdsOthersUp():
		d.patience = min(2*d.patience, lastPatience)
	default:
		return
	}
	err, d.ticks = cmp.Or(err, errDisputed), 0
	g.env.Log().Warn("building the block again", "error", err)
	g.setChangeAside(err)
	g.startHeight()
}

// holdsOthersUp reports whether another block could leave out what signers dispute, and seal something else.
func (g *reign) holdsOthersUp() bool {
	entries, objection := g.proposal.Entries, g.objection()
	if slices.ContainsFunc(entries, func(e trust.Entry) bool { return objection(&e.Update) != nil }) {
		return true
	} else if len(entries) == 0 || entries[len(entries)-1].Update.Change == nil {
		return false
	}
	change := entries[len(entries)-1].Update.Hash()
	return slices.ContainsFunc(g.pool.queued(), func(s *submission) bool { return s.hash != change }) || len(g.sealable().revocations) > 0 || g.healingDue()
}

// setChangeAside also ends the change's submission, which its approvers repeat.
// Signers judge the end of a wait by the heads that they have been shown, and signers of 0.9.1 judge any change by their denials.
func (g *reign) setChangeAside(cause error) {
	for i := range g.proposal.Entries {
		if u := &g.proposal.Entries[i].Update; u.Change != nil && !u.Recovers() {
			g.disputes.setbacks[u.Hash()]++
			if g.disputes.makeWay = true; g.pool.byHash[u.Hash()] != nil {
				g.refuse([]refusal{{g.pool.byHash[u.Hash()], cause}})
			}
		}
	}
}

// objection returns the test of whether an update must stay out of the next block. ErrBlockFull and ErrNumberEarly leave it for a later one.
func (g *reign) objection() func(*trust.Update) error {
	authority, suspects := g.head().Authority(), g.suspects()
	return func(u *trust.Update) error {
		switch {
		case len(suspects) > 0 && u.NeedsAny(authority, suspects):
			return trust.ErrSignerSuspended
		case len(g.feed.Blocklist().Endangered(u)) > 0:
			return trust.ErrDenied
		case u.Change != nil && !u.Recovers() && g.disputes.makeWay:
			return trust.ErrBlockFull
		case u.Kind == trust.KindOrder && g.loading(): // the directory may show that it was called off
			return trust.ErrNumberEarly
		case u.Warrant != nil && u.ActsAtOnce(authority) && g.feed.Blocklist().CalledOff(u.AsDenial(authority)):
			return trust.ErrDiscarded
		}
		return nil
	}
}

// waits reports a change that is to stay out of the next block. Disputed changes take turns.
func (g *reign) waits(change *submission) bool {
	setbacks := g.disputes.setbacks
	return g.awaitsLearners(change) || setbacks[change.hash] > 0 && slices.ContainsFunc(change.lane.queue, func(other *submission) bool {
		return setbacks[other.hash] < setbacks[change.hash] && !g.awaitsLearners(other)
	})
}

// suspects lists the signers whose updates no quorum of the running signers would vote for. A liar who is not needed keeps nothing out.
func (r *Replica) suspects() (ids []trust.SignerID) {
	voters, _ := r.heardSigners()
	authority := r.head().Authority()
	for _, id := range authority.ActiveIDs() {
		willing := slices.DeleteFunc(slices.Clone(voters), func(voter trust.SignerID) bool {
			c := r.links.linkTo(authority.Signers[voter].SealingKey)
			return c != nil && slices.Contains(c.suspects, id)
		})
		if len(willing) < len(voters) && r.votesOf(willing) < authority.Quorum() {
			ids = append(ids, id)
		}
	}
	return ids
}
