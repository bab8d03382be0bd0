package signer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/protocol/feed/feedtest"
	"meshlock/internal/role/signer/health"
	"meshlock/internal/sim/simtest"
)

// The signers of a race. Those below awaySigner run throughout.
const awaySigner, accusedSigner = 3, 4

// A race has operators approve and discard one proposal, and change the threshold, while a signer is away.
type race struct {
	*cluster
	random  *rand.Rand
	machine *feedtest.Node
	subject *proposal.Proposal
	story   []string
	// word is each operator's last confirmed word on the subject: true for an approval, and false for a discard.
	word map[int]bool
	// agreed says that enough approvals have stood together, and completed that an operator's approval seemed to be the last.
	agreed, completed bool
}

func (r *race) tell(format string, args ...any) {
	r.story = append(r.story, fmt.Sprintf(format, args...))
}

func (r *race) breach(what string) {
	r.t.Helper()
	r.t.Errorf("%s, after %q", what, r.story)
}

func (r *race) pass() {
	standing := 0
	for _, approves := range r.word {
		if approves {
			standing++
		}
	}
	r.agreed = r.agreed || standing >= r.head().Authority().Approvals()
	r.world.Run(time.Duration(1+r.random.IntN(3)) * time.Second)
}

// approveSubject approves the signer's own copy, if it has one.
func (r *race) approveSubject(signer int) {
	review, err := r.signers[signer].Approve(r.subject)
	if r.tell("%d approves: %v", signer, err); err == nil && !review.Done {
		current := r.subject.Change == nil || r.subject.Change.Authority.Epoch > r.head().Authority().Epoch
		r.word[signer], r.completed = true, r.completed || current && review.Proposal.Missing() == 0
	}
	r.pass()
}

func (r *race) discardSubject(signer int) {
	if r.word[signer] && len(trusttest.Must(r.signers[signer].PlanDiscard(r.subject))) > 0 && r.discard(signer, r.subject) {
		r.tell("%d discards", signer)
		r.word[signer] = false
	}
	r.pass()
}

func (r *race) changeThreshold() {
	approvals := 5 - r.head().Authority().Approvals()
	r.tell("%d approvals: %v", approvals, r.enactAmongTheRest(needApprovals(approvals)))
	r.pass()
}

func (r *race) enactAmongTheRest(d Draft) error {
	p := r.propose(0, d).must()
	for _, s := range r.signers[1:awaySigner] {
		review, err := s.Approve(p)
		if err != nil {
			return err
		}
		p = review.Proposal
	}
	return r.submit(2, p).wait()
}

// comeBack gives the signer its links some time before its blocks, as on a thin line.
func (r *race) comeBack() {
	if r.random.IntN(2) == 0 {
		r.tell("a thin line")
		r.starve(awaySigner)
	}
	r.world.Heal()
	r.world.Run(2 * health.Round)
	r.world.Intercept = nil
	r.settle()
	r.world.Run(3 * health.Round)
}

// judgeLog reads the log in order, as an auditor would.
func (r *race) judgeLog() {
	var discards trust.Registry
	released := map[trust.SignerID]bool{}
	for _, block := range trusttest.Must(r.newest().ledger.Blocks(0, 1<<30)) {
		authority := &r.head().Epochs[block.Header.Epoch].Summary.Authority
		for _, e := range trusttest.Must(block.Entries()) {
			switch u := &e.Update; {
			case u.Kind == trust.KindDiscard:
				discards.Add(&trust.Logged{Signer: u.Signer, Record: u.Record})
			case u.Kind == trust.KindDenial && released[u.Signer]:
				r.breach("a released machine is revoked")
			case u.Kind == trust.KindRelease:
				released[u.Release.Signer] = true
				if len(standingIn(&discards, u.Release.Statement(r.net.ID), u)) < authority.Approvals() {
					r.breach("a release rests on a discarded approval")
				}
			case u.Kind == trust.KindRevoke:
				r.judgeSealed(standingIn(&discards, trust.RevokeStatement(r.net.ID, u.Targets), u))
			case u.Change != nil && len(authority.NewHandOvers(&u.Change.Authority)) > 0:
				r.judgeSealed(standingIn(&discards, u.Change.Statement(r.net.ID), u))
			}
		}
	}
}

func standingIn(discards *trust.Registry, s trust.Statement, u *trust.Update) []trust.Vote {
	return slices.DeleteFunc(slices.Clone(u.Approvals), func(v trust.Vote) bool { return discards.Discarded(s, v) })
}

func (r *race) judgeSealed(standing []trust.Vote) {
	if !r.agreed && !r.completed {
		r.breach("the proposal took effect, and nobody completed it")
	}
	for _, v := range standing {
		if approves, spoke := r.word[int(v.Signer)]; spoke && !approves && !r.agreed {
			r.breach("a signer approved again what it had discarded")
		}
	}
}

func (r *race) judgeNodes() {
	head := r.head()
	for _, id := range head.Authority().ActiveIDs() {
		if head.Summary.DenialsFrom(id) == trust.AllEpochs {
			r.breach("a current signer is released for good")
		}
		if r.machine.Feed.Denials().From(id) != head.Summary.DenialsFrom(id) {
			r.breach("a machine keeps a release that the log lacks")
		}
		if r.machine.Feed.Denials().Suspends(id) && !r.agreed {
			r.breach("a machine enforces a removal that was never agreed")
		}
	}
}

func TestG2DiscardsReleasesAndThresholdsRaceASignerThatReturns(t *testing.T) {
	for seed := range simtest.Seeds(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &race{random: rand.New(rand.NewPCG(seed, 55)), word: map[int]bool{}}
			r.cluster = startCluster(t, trusttest.New(1, 6, func(a *trust.Authority) { a.Policy.Approvals = 2 + uint16(seed/3%2) }), seed)
			targets := r.enrol(0, 3)
			removal := stolen(fmt.Sprint("signer-", accusedSigner), 0)
			removal.Edit.Remove[0].Release = true
			subject := []Draft{{Revoke: targets[:1]}, {Release: fmt.Sprint("signer-", awaySigner)}, removal}[seed%3]
			r.machine, r.subject = r.hermit(targets[2]), trusttest.Must(r.signers[0].Draft(subject))
			for signer := range r.head().Authority().Approvals() - 1 {
				r.approveSubject(signer)
			}

			away := r.signers[awaySigner]
			r.stored(away)
			r.world.Isolate(away.node)
			r.revoke(awaySigner, targets[1])
			for range 2 + r.random.IntN(5) {
				switch step := r.random.IntN(6); step {
				case 0:
					r.approveSubject(r.random.IntN(awaySigner))
				case 1, 2:
					r.changeThreshold()
				default:
					r.discardSubject(r.random.IntN(2))
				}
			}
			if r.random.IntN(2) == 0 {
				r.tell("it and the machine restart")
				away.node.Restart()
				r.machine.Restart()
			}
			if r.random.IntN(2) == 0 {
				r.approveSubject(awaySigner)
			}
			r.comeBack()
			r.judgeLog()
			r.judgeNodes()
		})
	}
}
