package signer

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/sim"
)

// growLarge seals a few hundred kB.
func (r *rack) growLarge() *trust.State {
	for range 8 {
		keys := make([]trust.PublicKey, trust.MaxItems)
		for i := range keys {
			trusttest.Must(r.net.Entropy.Read(keys[i][:]))
		}
		sealed := expect[ledger.Receipt](r.cluster)
		r.signers[0].Book().Withdraw(admit.Withdrawal{Keys: keys}, sealed.done)
		sealed.must()
	}
	r.settle()
	return r.head()
}

// neverVotesBelow wants no signer to vote or to confirm a head below the latest, for some time.
func (r *rack) neverVotesBelow(latest *trust.State, span time.Duration) {
	r.t.Helper()
	for _, s := range r.signers {
		s.ConfirmHead(span, func(err error) {
			if err == nil && s.state().Height() < latest.Height() {
				r.t.Errorf("height %d was confirmed, under %d", s.state().Height(), latest.Height())
			}
		})
	}
	early := func(s *testSigner) bool { return s.sealer.Ready() && s.state().Height() < latest.Height() }
	if r.world.RunUntil(span, func() bool { return slices.ContainsFunc(r.signers, early) }) {
		r.t.Fatalf("a signer votes below height %d", latest.Height())
	}
}

func TestRestoredServersWaitForTheBlocksThatASurvivorIsSlowlySending(t *testing.T) {
	t.Parallel()
	for _, survivor := range []string{"signer", "replica", "all replicas"} {
		for _, rate := range []int{20_000, 125_000} {
			t.Run(fmt.Sprint(survivor, "/", rate), func(t *testing.T) {
				r := newRack(t, "oslo")
				latest := r.growLarge()
				r.run(0, r.old)
				r.dateHeadNow()
				line := &sim.Uplink{BytesPerSecond: rate}
				for i, replica := range r.replicas {
					if replica.node.Crash(); survivor == "all replicas" || survivor == "replica" && i == 0 {
						replica.node.Uplink = line
					} else {
						replica.db = r.snapshot.Clone()
					}
				}
				for i, s := range r.signers {
					if survivor == "signer" && i == 3 {
						s.node.Uplink = line
					} else {
						s.restartWith(r.snapshot.Clone())
					}
				}
				r.startReplicas()
				r.neverVotesBelow(latest, 25*time.Second)
				line.BytesPerSecond *= 1000
				r.resumesWithin(patience, 4)
			})
		}
	}
}

// keepPasts has each signer start with what it last gave to Remember.
func (c *cluster) keepPasts() {
	for _, s := range c.signers {
		s.remember = func(past Past) { s.past = past }
	}
}

// restoreBackups is restore by the command, on new hosts.
func (r *rack) restoreBackups(db *kvtest.Memory) {
	for _, s := range r.signers {
		s.past = Past{Height: 1, Restored: true}
	}
	r.restore(db)
}

func TestSignersWhoseStoresAloneAreSetBackKnowIt(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	r.grow()
	latest := r.grow()
	r.world.Run(time.Second)
	r.run(0, r.old)
	r.restore(r.snapshot)
	r.staysStopped(fmt.Sprint("it has held height ", latest.Height()))

	p := r.propose(0, resumption).must()
	if !p.Recovers() {
		t.Fatal("tokens are to be kept, though their withdrawals may be lost")
	}
	r.approve(p, 1)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.settle()
	if r.world.Run(time.Second); r.signers[0].past.Height != r.head().Height() {
		t.Errorf("at height %d, the next start would wait for height %d", r.head().Height(), r.signers[0].past.Height)
	}
}

func TestAPowerCutBeforeABlockIsStoredSetsNoSignerBack(t *testing.T) {
	r := newRack(t, "oslo")
	r.keepPasts()
	s := r.signers[0]
	s.db.SetWait(func() { s.node.Block(time.Second) })
	r.admit(1, r.net.NewMachine("oslo"))
	r.await("a block that is not stored", func() bool { return s.state().Height() > s.ledger.Stored() })
	if s.node.Restart(); s.state().Height() != r.old.Height() || s.startup.SetBack() {
		t.Errorf("the signer has height %d, and remembers %d", s.state().Height(), s.past.Height)
	}
}

func TestRestoredSignersHearEveryMachine(t *testing.T) {
	for holder := 0; holder < 300; holder += 140 {
		r := newSite(t, uint64(holder), 4, 100, 100, 100)
		latest := r.grow()
		for i := range r.members {
			if i != holder {
				r.run(i, r.old)
			}
		}
		r.restoreBackups(r.snapshot)
		r.staysStopped("waits for every machine, and 1 have not answered")
		r.run(holder, latest)
		r.neverVotes(5 * time.Second)
	}
}

func TestRestoredSignersGoOnOnceEveryMachineHasVouched(t *testing.T) {
	r := newSite(t, 1, 4, 100, 100, 100)
	r.keepPasts()
	for i := range r.members {
		r.run(i, r.old)
	}
	r.restoreBackups(r.snapshot)
	r.resumesWithin(20*time.Second, 4)
	if r.world.Run(time.Second); r.signers[0].past.Restored {
		t.Error("the next start would be taken for a restore too")
	}
}

func TestRestoredSignersAskOnlyASampleIfMostReplicasWereNotRestored(t *testing.T) {
	for kept := range 4 {
		r := newRack(t, "oslo", "oslo")
		r.run(0, r.old)
		r.send(r.net.Rotate(r.members[0])).must()
		r.world.Run(time.Second)
		r.stopReplicas()
		for _, replica := range r.replicas[kept:] {
			replica.db = r.snapshot.Clone()
		}
		for _, s := range r.signers {
			s.past = Past{Height: 1, Restored: true}
			s.restartWith(s.db)
		}
		if r.startReplicas(); kept < 2 {
			r.staysStopped("waits for every machine")
		} else {
			r.resumesWithin(10*time.Second, 4)
		}
	}
}

func TestOneRestoredSignerNeedsNoMachine(t *testing.T) {
	r := newRack(t, "oslo")
	r.grow()
	r.signers[0].past = Past{Height: 1, Restored: true}
	r.signers[0].restartWith(r.snapshot)
	r.resumesWithin(500*time.Millisecond, 4)
}

func TestABackupFromBeforeTheFirstMachineIsNoNewNetwork(t *testing.T) {
	for want, blocks := range map[string]bool{"the network is not new": false, "no machine to ask": true} {
		r := newRack(t)
		if blocks {
			r.enact(Draft{Edit: proposal.Edit{Refill: []string{"signer-0"}}}, 0, 1, 2)
			r.world.Run(time.Second)
		}
		r.restoreBackups(r.signers[0].db)
		r.staysStopped(want)
	}
}

func TestASurveyHearsMachinesThatCanOnlyDialOut(t *testing.T) {
	r := newRack(t, "oslo", "rome", "bern")
	latest := r.grow()
	r.run(0, latest)
	r.restore(r.snapshot)
	hidden := r.run(1, latest)
	hidden.Move(netip.AddrPort{})
	r.dialIn(hidden)
	if found := r.survey(0); found.From != latest.Height() || found.Answered != 2 || slices.ContainsFunc(found.Unheard, func(d startup.SilentDepot) bool { return d.Depot == "rome" }) {
		t.Errorf("the survey found %+v", found)
	}
}
