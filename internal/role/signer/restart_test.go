package signer

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/confirm"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/sim"
)

// runSettledFleet runs all but the last machines of a site, in trees whose roots have long been linked to the replicas.
func (r *rack) runSettledFleet(size, leftOut int, behindNAT bool) {
	var root *feedtest.Node
	for i := range len(r.members) - leftOut {
		n := r.run(i, r.old)
		n.Distance = 30 * time.Millisecond
		if i%size == 0 {
			to := r.old.Authority().Coordinators[i/size%len(r.replicas)]
			root = n
			n.Feed.Attach(n.Env().Dial(to.Address, to.Key, n), feed.Upstream)
		} else {
			n.Link(root, feed.Upstream)
		}
		for _, s := range r.signers {
			if behindNAT {
				r.world.Cut(s.node, n.Node)
			}
		}
	}
	r.world.Run(confirm.Settling + time.Second)
}

func (r *rack) restartSigners(count int) {
	for _, s := range r.signers[:count] {
		s.restartWith(s.db)
	}
}

func TestSealingResumesSoonAfterSignersRestartInAFleetThatAnswers(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		restarted, off int
		behindNAT      bool
		limit          time.Duration
	}{
		"all":                         {12, 0, false, 2 * time.Second},
		"all, behind NAT":             {12, 0, true, 2500 * time.Millisecond},
		"all, and a few are silent":   {12, 3, false, 6 * time.Second},
		"five":                        {5, 0, false, 2 * time.Second},
		"five, behind NAT":            {5, 0, true, 2 * time.Second},
		"five, and a depot is silent": {5, 20, true, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			depots, size := 30, 20
			if *fullFleet {
				depots, size = 300, 134
			}
			r, dials := newSite(t, 1, 12, slices.Repeat([]int{size}, depots)...), 0
			r.runSettledFleet(size, c.off, c.behindNAT)
			for i := range c.off {
				r.run(len(r.members)-1-i, r.old).PowerOff()
			}
			r.world.Dialled = func(*sim.Node, string) { dials++ }
			began := r.world.Elapsed()
			r.restartSigners(c.restarted)
			r.resumesWithin(c.limit, 12)
			t.Logf("sealing after %v and %d dials", r.world.Elapsed()-began, dials)
			if dials > c.restarted*len(r.members)/2 {
				t.Errorf("%d dials, though the machines answer the poll", dials)
			}
			r.enrol(0, 1)
		})
	}
}

func TestSettledReplicasDoNotHideAFarMachineWithALaterHead(t *testing.T) {
	for _, restarted := range []int{5, 12} {
		r := newSite(t, 1, 12, slices.Repeat([]int{3}, 6)...)
		latest := r.grow()
		r.canvassing = false
		r.restore(r.snapshot)
		r.resumesWithin(time.Second, 12)
		r.canvassing = true
		r.runSettledFleet(3, 1, false)
		r.restartSigners(restarted)
		r.run(len(r.members)-1, latest).Distance = 1500 * time.Millisecond
		r.neverVotes(25 * time.Second)
	}
}

func TestLinksThatAreNewDoNotShortenANewcomersTimeToDialIn(t *testing.T) {
	r := newSite(t, 1, 4, 1, 1, 1)
	latest := r.grow()
	r.restore(r.snapshot)
	for i, to := range r.old.Authority().Coordinators {
		n := r.run(i, r.old)
		n.Feed.Attach(n.Env().Dial(to.Address, to.Key, n), feed.Upstream)
	}
	newcomer := feedtest.Add(r.world, netip.MustParseAddrPort("127.9.9.9:1"), trust.PublicKey{9}, latest, nil)
	r.world.After(7*time.Second, func() { r.dialIn(newcomer) })
	r.neverVotes(10 * time.Second)
}
