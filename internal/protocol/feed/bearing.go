package feed

import (
	"errors"
	"slices"
	"time"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// Both branches of a fork continue a log that ends before the fork, and a server never takes a block back. So signers
// and replicas tell each other their branch, and a server takes no blocks on which the other kind could not go on sealing.
// A server that tells nothing has no run yet, or runs a release up to 0.9.0. It counts for every branch.

var (
	errNoBearing  = errors.New("too few servers have said which branch of the log they are on")
	errLostBranch = errors.New("the blocks are of a branch of the log that the other servers are not on")
)

// A Pilot is the kind of server whose branch a server keeps to.
type Pilot uint8

// Machines have no pilot.
const (
	BySigners Pilot = iota + 1
	ByReplicas
)

// weight is 0 for a key of any other kind.
func (p Pilot) weight(a *trust.Authority, key trust.PublicKey) int {
	if p == ByReplicas && slices.ContainsFunc(a.Coordinators, func(c trust.Coordinator) bool { return c.Key == key }) {
		return 1
	}
	if id, found := a.Find(key); p == BySigners && found && a.Signers[id].SealingKey == key {
		return a.Weight(id)
	}
	return 0
}

// spare is the weight without which the log still goes on.
func (p Pilot) spare(a *trust.Authority) int {
	if p == ByReplicas {
		return (len(a.Coordinators) - 1) / 2
	}
	return a.TotalVotes() - a.Quorum()
}

// patience is how long a server that has started waits for its pilots' word. It then takes what it can get without.
// A signer's is short, since it cannot revoke a machine that it has yet to hear of.
func (p Pilot) patience() time.Duration {
	if p == ByReplicas {
		return 500 * time.Millisecond
	}
	return 5 * time.Second
}

// A bearing is what a signer and a replica have told each other of their branches.
type bearing struct {
	branch  *lineage.Head
	toldRun lineage.ID
}

// opposes gives the benefit of the doubt to heads that are too far apart to be compared.
func (b *bearing) opposes(head lineage.Head) bool {
	if b.branch == nil || !lineage.Parted(*b.branch, head) {
		return false
	} else if b.branch.Height > head.Height {
		return lineage.Relate(head, *b.branch) == lineage.Rival
	}
	return lineage.Relate(*b.branch, head) == lineage.Rival
}

// tellBranch goes before the first mark on a link, and follows each new run.
func (st *station) tellBranch(p *peer) {
	head, pilot := st.State(), st.config.Pilot
	if own := &head.Summary.Extension.Lineage; pilot != 0 && p.toldRun != own.Current() && pilot.weight(head.Authority(), p.Link.Peer()) > 0 {
		p.toldRun = own.Current()
		st.send(p, wire.Encode(&wire.ReplicaHead{Head: head.Head(), Runs: own.Runs}))
	}
}

// checkBearing says why a server must not take the blocks that lead to a head, or returns nil.
func (st *station) checkBearing(next *trust.Trail) error {
	pilot, authority := st.config.Pilot, next.Authority()
	if pilot == 0 || !authority.HasRecords() {
		return nil
	}
	weigh := func(counts func(*peer) bool) (sum int) {
		var counted []trust.PublicKey
		for _, p := range st.peers {
			if key := p.Link.Peer(); counts(p) && !slices.Contains(counted, key) && pilot.weight(authority, key) > 0 {
				sum, counted = sum+pilot.weight(authority, key), append(counted, key)
			}
		}
		return sum
	}
	head, spare := next.Lineage(), pilot.spare(authority)
	switch {
	case weigh(func(p *peer) bool { return p.opposes(head) }) > spare:
		return errLostBranch
	case st.env.Uptime() < st.startedAt+pilot.patience() && weigh(func(p *peer) bool { return p.Marked && !p.opposes(head) }) <= spare:
		return errNoBearing
	}
	return nil
}

func (b *bearing) noteBranch(m *wire.ReplicaHead) {
	b.branch = &lineage.Head{Height: m.Head.Height, Hash: m.Head.Hash, Lineage: lineage.Lineage{Runs: m.Runs}}
}
