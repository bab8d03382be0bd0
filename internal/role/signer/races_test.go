package signer

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/sim/simtest"
)

// A race has operators act on a few machines while signers are cut off, restarted and put back on old disks.
type race struct {
	*cluster
	random   *rand.Rand
	machines []trust.Target
	backups  map[int]*kvtest.Memory
	story    []string
	// discarded has the approvals whose discards were confirmed, with the height by which each was logged.
	discarded map[approval]uint64
	// asked counts the requests to block each machine, by identity.
	asked map[trust.PublicKey]int
	// open are the requests that have yet to end, each with a test of whether its signer still runs.
	open map[*string]func() bool
}

type approval struct {
	signer  trust.SignerID
	mandate trust.Hash
}

func TestAnswersAreTrueWhileCommandsRaceSignersThatAreCutOffAndRestored(t *testing.T) {
	t.Parallel()
	for seed := range simtest.Seeds(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &race{cluster: startCluster(t, trusttest.New(1, 5, budgetOf(3)), seed), random: rand.New(rand.NewPCG(seed, 4)),
				backups: map[int]*kvtest.Memory{}, discarded: map[approval]uint64{}, asked: map[trust.PublicKey]int{}, open: map[*string]func() bool{}}
			t.Cleanup(func() {
				if t.Failed() {
					t.Log(strings.Join(r.story, "\n"))
				}
			})
			r.machines = r.enrol(0, 4)
			for range 60 {
				signer := r.random.IntN(len(r.signers))
				[]func(int){r.actAlone, r.actAlone, r.proposeSomething, r.approveSomething, r.approveSomething, r.discardSomething, r.disturb}[r.random.IntN(7)](signer)
				r.world.Run(time.Duration(r.random.Int64N(int64(time.Second))) >> r.random.IntN(10))
			}
			r.world.Heal()
			r.world.Run(time.Minute)
			r.settle()
			r.judgeLog()
			for what, runs := range r.open {
				if runs() {
					t.Errorf("%s never ends", *what)
				}
			}
		})
	}
}

// begin returns the callback of a request. If that succeeds, holds must be true of the signer's head.
func (r *race) begin(signer int, what string, holds func(*Signer) bool) func(ledger.Receipt, error) {
	s := r.signers[signer].Signer
	what = fmt.Sprintf("%v: signer %d: %s", r.world.Elapsed(), signer, what)
	r.story, r.open[&what] = append(r.story, what), func() bool { return r.signers[signer].Signer == s }
	return func(_ ledger.Receipt, err error) {
		delete(r.open, &what)
		if r.story = append(r.story, fmt.Sprintf("  %s ends with %v", what, err)); err == nil && !holds(s) {
			r.t.Errorf("%s succeeds, and is not so", what)
		}
	}
}

// did returns a test of whether a signer's log shows an act. Another may follow within the same blocks, so it counts suspensions.
func did(act proposal.Act, machine trust.Target, before roster.Standing) func(*Signer) bool {
	return func(s *Signer) bool {
		k := s.ledger.Directory().ByIdentity(machine.Identity)
		switch now := s.view.Standing(machine); {
		case act == proposal.Reinstate:
			return k != nil
		case k == nil:
			return true
		case act == proposal.Suspend:
			return now.Suspended() || now.Times != before.Times || k.Target() != machine
		case act == proposal.Resume:
			return !now.Suspended() || now.Times != before.Times
		default:
			return false
		}
	}
}

func (r *race) pick(signer int) trust.Target {
	machine := r.signers[signer].view.Latest(r.machines[r.random.IntN(len(r.machines))])
	if m := trusttest.Must(r.signers[signer].ledger.Machine(machine.Identity)); m.Credential != nil {
		return m.Target()
	}
	return machine
}

func (r *race) actAlone(signer int) {
	s, machine, which := r.signers[signer], r.pick(signer), r.random.IntN(3)
	act := []proposal.Act{proposal.Revoke, proposal.Suspend, proposal.Resume}[which]
	if act != proposal.Resume {
		r.asked[machine.Identity]++
	}
	done := r.begin(signer, fmt.Sprint(act, " slot ", machine.Slot), did(act, machine, s.view.Standing(machine)))
	[]func([]trust.Target, Motive, func(ledger.Receipt, error)){s.RevokeFor, s.Suspend, s.Resume}[which]([]trust.Target{machine}, Motive{Reason: "race"}, done)
}

func (r *race) proposeSomething(signer int) {
	one, name := []trust.Target{r.pick(signer)}, fmt.Sprint("signer-", r.random.IntN(len(r.signers)))
	d := []Draft{{Revoke: one}, {Suspend: one}, {Resume: one}, {Reinstate: one}, {Reinstate: one}, {Release: name}, refill(name), {Edit: proposal.Edit{Dismiss: true}}}[r.random.IntN(8)]
	if act, _ := d.Machines(); act == proposal.Revoke || act == proposal.Suspend {
		r.asked[one[0].Identity]++
	}
	r.signers[signer].Propose(d, func(p *proposal.Proposal, err error) {
		if err == nil {
			r.story = append(r.story, fmt.Sprintf("%v: signer %d proposes %s: %s", r.world.Elapsed(), signer, p.ID(), p.Describe()))
		}
	})
}

func (r *race) someProposal(signer int) *proposal.Proposal {
	if listed := r.signers[signer].Proposals(); len(listed) > 0 {
		return listed[r.random.IntN(len(listed))].Proposal
	}
	return nil
}

// approveSomething takes the proposal as a file from any signer.
func (r *race) approveSomething(signer int) {
	s, p := r.signers[signer], r.someProposal(r.random.IntN(len(r.signers)))
	if p == nil {
		return
	}
	review, err := s.Approve(p)
	if err != nil {
		return
	}
	holds := func(s *Signer) bool { return s.state().Authority().Epoch >= p.Change().Authority.Epoch }
	if act := p.Parts[0].Act(); p.Change() == nil {
		k := p.Machines(act)[0]
		holds = did(act, k.Target(), s.view.Standing(k.Target()))
	}
	s.Submit(review.Proposal, r.begin(signer, "approve "+p.ID(), holds))
}

func (r *race) discardSomething(signer int) {
	s, p := r.signers[signer].Signer, r.someProposal(signer)
	if p == nil {
		return
	}
	done := r.begin(signer, "discard "+p.ID(), func(*Signer) bool { return true })
	s.Discard(p, func(err error) {
		if review, _ := s.Review(p); err == nil && review.OwnRetracted {
			r.discarded[approval{trust.SignerID(signer), p.Digest()}] = s.state().Height()
		}
		done(ledger.Receipt{}, err)
	})
}

// disturb keeps to the last signer, so that the others stay a quorum.
func (r *race) disturb(int) {
	const last = 4
	s := r.signers[last]
	switch r.random.IntN(4) {
	case 0:
		r.story = append(r.story, "signer 4 is cut off")
		r.world.Isolate(s.node)
	case 1:
		r.story = append(r.story, "the network heals")
		r.world.Heal()
	case 2:
		r.backups[last] = s.db.Clone()
	default:
		r.story = append(r.story, "signer 4 is restored")
		s.restartWith(cmp.Or(r.backups[last], s.db).Clone())
	}
}

// judgeLog checks that nothing was signed unasked, and that no confirmed discard was overruled.
func (r *race) judgeLog() {
	log := r.newest().ledger
	for height := uint64(1); height <= r.head().Height(); height++ {
		for _, e := range trusttest.Must(log.Decoded(height)).Entries {
			u := &e.Update
			if old := e.Outcomes; (u.Kind == trust.KindHold || u.Kind == trust.KindOrder) && old[0].Refusal == 0 {
				if r.asked[old[0].Old.Identity]--; r.asked[old[0].Old.Identity] < 0 {
					r.t.Errorf("block %d blocks a machine more often than was asked", height)
				}
			}
			overruled := func(v trust.Vote) bool {
				by, discarded := r.discarded[approval{v.Signer, u.Warrant.Hash()}]
				return discarded && by < height
			}
			if u.Warrant != nil && u.Kind != trust.KindOrder && len(slices.DeleteFunc(slices.Clone(u.Approvals), overruled)) < r.head().Authority().Approvals() {
				r.t.Errorf("block %d rests on a discarded approval", height)
			}
		}
	}
}
