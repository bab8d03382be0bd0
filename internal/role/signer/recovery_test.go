package signer

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer/startup"
	"meshlock/internal/sim"
)

func (r *rack) survey(signer int) startup.Survey {
	found := expect[startup.Survey](r.cluster)
	r.signers[signer].Survey(func(s startup.Survey) { found.done(s, nil) })
	return found.must()
}

// approveRecovery has all the approvals gathered by file, and leaves them with signer 0.
func (r *rack) approveRecovery() *proposal.Proposal {
	p := r.approve(r.propose(0, Draft{Recover: true}).must(), 1)
	_, err := r.signers[0].Import(p)
	r.check(err)
	r.world.Run(time.Second)
	return p
}

func TestARecoveryFromAnEarlierRunEndsNoWait(t *testing.T) {
	r := newRack(t, "oslo")
	r.restore(r.snapshot)
	r.stopReplicas()
	p := r.approveRecovery()
	replayed := &wire.GoAhead{Order: *r.signers[0].approver.Backed()}
	replayed.Signature = r.net.Signers[0].Sealing.Sign(replayed.Statement(r.net.ID, trust.Hash{1}))

	r.restoreBackup(r.signers[0].db) // every disk now holds the approvals
	for _, s := range r.signers {
		s.sealer.ReceiveGoAhead(0, replayed)
	}
	r.staysStopped("waits for every machine")
	if again := r.propose(3, Draft{Recover: true}).must(); again.ID() != p.ID() || again.Missing() > 0 {
		t.Fatal("repeating the command needs the approvals again")
	}
	r.resumesWithin(2*time.Second, 4)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() == r.old.Height()+1 })
}

func TestAHigherHeadThatTurnsUpBeforeTheSealNeedsNoNewApprovals(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	lower, higher := r.grow(), r.grow()
	r.run(0, lower)
	r.restore(r.snapshot)
	r.stopReplicas()
	if found := r.survey(0); found.From != lower.Height() || found.Heard != 1 || len(found.Unheard) != 2 || found.Unheard[0].Depot != "rome" {
		t.Fatalf("the survey found %+v", found)
	}
	if r.approveRecovery(); r.signers[0].state().Head() != lower.Head() {
		t.Fatal("the signer has not crossed")
	}
	r.startReplicas()
	r.dialIn(r.run(1, higher))
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	if r.settle(); r.head().Epochs[1].Header.Parent != higher.Head().Hash {
		t.Errorf("it recovered at height %d, and the highest head was %d", r.head().Summary.Recovered(), higher.Height())
	}
}

func TestASignerThatHasTheLogDoesNotApproveItsLoss(t *testing.T) {
	r := newRack(t, "oslo")
	r.run(0, r.grow())
	r.stopReplicas()
	r.signers[0].restartWith(r.snapshot)
	r.survey(0)
	_, err := r.signers[1].Approve(r.propose(0, Draft{Recover: true}).must())
	r.want(err, ErrNothingLost)
	r.startReplicas()
	if r.settle(); len(r.signers[0].ledger.Gaps()) > 0 {
		t.Error("one approval made a gap")
	}
}

func TestSignersThatVoteCanEndTheWaitOfOneThatTheyNeed(t *testing.T) {
	r := newRack(t, "oslo")
	r.signers[3].node.Crash()
	r.signers[0].restartWith(r.signers[0].db)
	if r.world.Run(10 * time.Second); r.ready() != 2 {
		t.Fatalf("%d signers vote, want those that did not restart", r.ready())
	}
	_, err := r.signers[1].Approve(r.propose(0, Draft{Recover: true}).must())
	r.check(err)
	r.resumesWithin(time.Second, 3)
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

func TestAnApprovedRecoveryOutlastsARestartOfEachSignerInTurn(t *testing.T) {
	r := newRack(t, "oslo")
	r.restore(r.snapshot)
	r.world.Intercept = func(_, _ *sim.Node, m wire.Message) bool {
		_, sealing := m.(*wire.SealRequest)
		return !sealing
	}
	r.signers[3].node.Crash()
	r.approveRecovery()
	for _, s := range r.signers[:3] {
		s.restartWith(s.db)
		r.world.Run(2 * time.Second)
	}
	r.world.Intercept = nil
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
}

func TestARevocationFromBeforeARecoveryIsSealedWithoutTheCredential(t *testing.T) {
	r := newRack(t, "oslo", "rome")
	stolen := r.signers[0].ledger.Directory().Slot(1).Target()
	r.send(r.net.Rotate(r.members[1])) // no restored disk has its credential
	r.await("the rotation", func() bool { return r.head().Height() > r.old.Height() })
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.signers[2].Revoke([]trust.Target{stolen}, func(ledger.Receipt, error) {})
	r.approveRecovery()
	r.await("the revocation", func() bool { return !r.head().Holds(stolen) })
	if r.settle(); r.head().Summary.Machines != 1 || r.signers[2].Denials().Len() > 0 {
		t.Errorf("%d machines and %d denials are left", r.head().Summary.Machines, r.signers[2].Denials().Len())
	}
}

// loseAdmissions restores every server to before two machines joined, and returns their credentials and roster entries.
func (r *rack) loseAdmissions() (witness *feedtest.Node, joined []*trust.Credential, entries []trust.Target) {
	latest := r.grow()
	r.settle()
	for slot := uint32(len(r.members)); slot < latest.Summary.Slots; slot++ {
		joined = append(joined, r.signers[0].ledger.Directory().Slot(slot))
		entries = append(entries, trust.StandIn(slot, latest.Roster.Entry(slot), latest.Height()).Target())
	}
	r.restore(r.snapshot)
	witness = r.run(0, latest)
	r.dialIn(witness)
	r.await("the roster", func() bool {
		return !slices.ContainsFunc(r.signers, func(s *testSigner) bool { return s.feed.Furthest().Height() < latest.Height() })
	})
	return witness, joined, entries
}

func TestAMachineKnownOnlyByItsEntryIsCutOffAtOnceAndSealedHoweverTheGapEnds(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rack, []*trust.Credential, *kvtest.Memory){
		"a recovery": func(r *rack, _ []*trust.Credential, _ *kvtest.Memory) { r.approveRecovery() },
		"a recovery, and the credentials first": func(r *rack, joined []*trust.Credential, _ *kvtest.Memory) {
			r.dropRevocations()
			dropRevocations := r.world.Intercept
			r.world.Intercept = func(from, to *sim.Node, m wire.Message) bool {
				return m.Kind() != new(wire.HealVote).Kind() && dropRevocations(from, to, m)
			}
			r.approveRecovery()
			r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
			for _, k := range joined[1:] { // the leader seals the single signer's denial before anything else
				r.send(trust.NewRestoration(r.head().Summary.Recovered(), k)).must()
			}
			r.world.Intercept = nil
		},
		"a disk with the blocks": func(r *rack, _ []*trust.Credential, whole *kvtest.Memory) {
			r.signers[3].restartWith(whole)
			r.world.Run(10 * time.Second)
			for _, s := range r.signers {
				s.EndWait() // no machine runs in the depot that was lost
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "oslo")
			whole := r.signers[3].db
			witness, joined, entries := r.loseAdmissions()
			alone := r.revoke(2, entries[0])
			r.revoke(2, entries[0])
			together := r.submit(1, r.approve(r.propose(0, Draft{Revoke: entries[1:]}).must(), 1))
			r.world.Run(200 * time.Millisecond)
			if set := witness.Feed.Blocklist(); set.Refuses(joined[0]) == nil || set.Refuses(joined[1]) == nil || set.Len() != 2 || alone.calls > 0 {
				t.Fatalf("the machine holds %+v, and the revocation was answered %d times", set.All(), alone.calls)
			}

			end(r, joined, whole)
			r.awaitGone(joined[0].Target(), joined[1].Target())
			if receipt := alone.must(); receipt.Outcomes[0].Refusal != 0 || receipt.Head.Height == 0 {
				t.Errorf("its receipt is %+v", receipt)
			}
			together.must()
			r.world.Run(10 * time.Second)
			if head := r.head(); head.Summary.Machines != 1 || head.Summary.Tallies[2].Spent != 1 || r.signers[2].Denials().Len()+len(r.signers[0].Proposals()) > 0 {
				t.Errorf("left are %+v, %+v and %d proposals", head.Summary, r.signers[2].Denials().All(), len(r.signers[0].Proposals()))
			}
		})
	}
}

func TestRevokingAStandInActsBeforeItIsSealed(t *testing.T) {
	r := newRack(t, "oslo")
	witness, joined, _ := r.loseAdmissions()
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > 0 })
	r.settle()
	r.dropRevocations()
	sealed := r.revoke(1, r.signers[1].ledger.Directory().Slot(joined[0].Slot).Target())
	if r.world.Run(200 * time.Millisecond); witness.Feed.Blocklist().Refuses(joined[0]) == nil || witness.Feed.Blocklist().Refuses(joined[1]) != nil {
		t.Fatalf("the machine holds %+v", witness.Feed.Blocklist().All())
	}
	r.send(trust.NewRestoration(r.head().Summary.Recovered(), joined[0])).must()
	r.world.Intercept = nil
	if receipt := sealed.must(); receipt.Outcomes[0].Refusal != 0 || r.head().Holds(joined[0].Target()) {
		t.Errorf("its receipt is %+v", receipt)
	}
}

// A tempter keeps offering a head, and never gives it.
type tempter struct {
	witness
	env node.Env
}

func (h tempter) Opened(link node.Link) {
	node.Every(h.env, 100*time.Millisecond, 200*time.Millisecond, func() { node.Send(link, &wire.Landing{Height: 1 << 40}) })
}

func TestAHijackedReplicasOffersDoNotHoldUpARecovery(t *testing.T) {
	r := newRack(t, "oslo")
	latest := r.grow()
	r.restore(r.snapshot)
	hijacked := r.old.Authority().Coordinators[2]
	r.replicas[2].node.Crash()
	r.replicas[2].node.Move(netip.MustParseAddrPort("127.9.9.9:1"))
	r.world.Add("hijacked", netip.MustParseAddrPort(hijacked.Address), hijacked.Key, func(env node.Env) error {
		env.Accept(tempter{env: env})
		return nil
	})
	r.run(0, latest)
	r.world.Run(5 * time.Second)
	if found := r.survey(0); found.From != latest.Height() {
		t.Fatalf("the survey found %+v, want height %d", found, latest.Height())
	}
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.head().Summary.Recovered() > latest.Height() })
}

func TestARemovalThatIsApprovedWhileARecoveryWaitsIsEnforcedUntilItIsApprovedAgain(t *testing.T) {
	r := newRack(t, "oslo")
	latest := r.growLarge()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.await("the gap", func() bool {
		_, err := r.signers[0].Draft(Draft{Recover: true})
		return err == nil && r.signers[0].feed.Furthest().Height() == latest.Height()
	})
	r.signers[2].node.Crash()
	r.signers[3].node.Crash()
	r.approveRecovery()
	r.await("the crossing", func() bool { return r.signers[1].ledger.Directory().AwaitsRecovery() })

	r.approve(r.propose(0, remove(proposal.Removal{Signer: "signer-3", Stolen: true, CutOff: new(r.old.Height())})).must(), 1)
	r.await("the removal's denial", func() bool { return r.signers[0].Denials().Stolen(3) })
	r.signers[2].node.Restart()
	r.await("the recovery", func() bool { return r.signers[0].state().Summary.Recovered() > 0 })
	if r.rest(); !r.signers[0].Denials().Stolen(3) || !r.signers[0].Denials().Trouble().Any() {
		t.Fatal("the removal has lapsed, or raises no alarm")
	}
	r.enact(stolen("signer-3", r.old.Height()), 0, 1)
}

func TestARetirementWhoseCutOffIsLostWaitsForTheRecovery(t *testing.T) {
	r := newRack(t, "oslo")
	r.admit(3, r.net.NewMachine("bath")).must()
	r.admit(0, r.net.NewMachine("bath")).must()
	r.settle()
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.stopReplicas()
	r.approveRecovery()
	r.await("the crossing", func() bool { return r.signers[0].ledger.Directory().AwaitsRecovery() })
	retire := remove(proposal.Removal{Signer: "signer-3"})
	_, err := r.signers[0].Draft(retire)
	r.want(err, ErrBehind)
	r.startReplicas()
	r.await("the recovery", func() bool { return r.signers[0].state().Summary.Recovered() > 0 })
	_, err = r.signers[0].Draft(retire)
	r.check(err)
}

func TestAStolenSignersCutOffIsNotGuessedWhileBlocksAreLost(t *testing.T) {
	r := newRack(t, "oslo")
	r.world.Run(time.Minute)
	r.admit(3, r.net.NewMachine("bath")).must()
	r.settle()
	latest, theft := r.head(), r.signers[0].env.Now().Add(time.Second)
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	if lacks := r.signers[0].MayLack(); !strings.Contains(lacks, fmt.Sprintf("height %d is sealed", latest.Height())) {
		t.Errorf("it says %q of the blocks up to %d", lacks, latest.Height())
	}
	for _, draft := range []Draft{stolen("signer-3", latest.Height()), remove(proposal.Removal{Signer: "signer-3", Stolen: true, Before: theft})} {
		_, err := r.signers[0].Draft(draft)
		r.want(err, ErrBehind)
	}
	_, err := r.signers[0].Draft(stolen("signer-3", r.old.Height()))
	r.check(err)
}

func TestARemovalFromBeforeARecoveryIsNotCorrectedByItsRepeat(t *testing.T) {
	r := newRack(t, "oslo")
	removal := stolen("signer-3", r.old.Height())
	r.approve(r.propose(0, removal).must(), 1)
	r.await("the removal", func() bool { return r.head().Authority().Active(3) == nil })
	r.admit(0, r.net.NewMachine("bath")).must()
	r.settle()
	latest := r.head()
	r.restore(r.snapshot)
	r.run(0, latest)
	r.survey(0)
	r.approveRecovery()
	r.await("the recovery", func() bool { return r.signers[0].state().Summary.Recovered() > 0 })
	_, err := r.signers[0].Draft(removal)
	r.want(err, ErrNothingToDo)
}
