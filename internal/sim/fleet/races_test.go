package fleet

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/internal/core/blocklist"
	"meshlock/internal/core/proposal"
	"meshlock/internal/core/sealing"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/signer"
	"meshlock/internal/sim"
)

var races = flag.Uint64("races", 40, "how many seeds race denials against changes")

// While nothing is sealed, operators revoke, remove and change the authority in any order. Whom
// the first machine has once refused, it must refuse from then on, and the log must come to agree, or else the machine must raise an alarm (VR4).
// An alarm is not enough where a quorum of signers refuses the machine too.
func TestD6NoChangeUndoesWhatMachinesEnforce(t *testing.T) {
	t.Parallel()
	seeds, log := [2]uint64{*first, *first + *races}, io.Writer(nil)
	if *replay != 0 {
		seeds, log = [2]uint64{*replay, *replay + 1}, os.Stdout
	}
	for seed := seeds[0]; seed < seeds[1]; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &race{refused: map[*machine]bool{}}
			if err := stage(seed, log, func(f *fleet) { r.build(f, seed) }, func(*fleet) { r.play() }).Err; err != nil {
				t.Errorf("-replay %d: %v", seed, err)
			}
		})
	}
}

// Of a race's nine signers, the first three stay. One more makes a change need four approvals and not three.
const raceSigners, raceBudget = 9, 3

type race struct {
	*fleet
	// The suspect has vouched for the last three machines, at heights 2 to 4. The issuers revoke alone.
	suspect *server
	issuers []*server
	victims []*machine
	refused map[*machine]bool
	// spared are those that one approved removal shut out, and that another, which was sealed first, has kept.
	spared []*machine
	// drafted are proposals that have yet to get their other approvals.
	drafted []*proposal.Proposal
}

func (r *race) build(f *fleet, seed uint64) {
	r.fleet = f
	f.network = trusttest.New(seed, raceSigners, func(a *trust.Authority) { a.Policy.Budget = raceBudget })
	f.notary = newNotary(raceSigners, 0)
	members := f.network.Enrol(0, "north", 7)
	early := f.firstDisk()
	for range 3 {
		members = append(members, f.network.Enrol(raceSigners-1, "north", 1)...)
	}
	f.knowHistory(members)
	f.addServers(f.firstDisk())
	for _, s := range slices.Concat(f.replicas, f.signers) {
		s.backups = []*kvtest.Memory{early, s.db.Clone()}
	}
	for _, m := range members {
		f.addMember(m, f.network.State)
	}
	r.suspect, r.issuers, r.victims = f.signers[raceSigners-1], f.signers[raceSigners-3:raceSigners-1], f.machines[2:]
}

func (r *race) play() {
	r.await("progress", r.recovered)
	r.rotateOn(r.machines[0])
	r.watch(3 * time.Second)
	resume := pick(r.fleet, []func() func(){r.dropUpdates, r.dropPrepares, r.dropPrepares, r.stopReplicas, r.loseBlocks})()
	moves := []func(){r.revokeAlone, r.revokeAlone, r.revokeTogether, r.retireIssuer, r.retireSuspect, r.removeSuspect, r.removeSuspect, r.cutBudget, r.raiseThreshold, r.replaceSecret}
	for range 3 + r.random.IntN(6) {
		pick(r.fleet, moves)()
		for r.watch(time.Second); len(r.drafted) > 0 && !r.oneIn(3); r.watch(time.Second) {
			r.complete()
		}
	}
	for ; len(r.drafted) > 0; r.watch(time.Second) {
		r.complete()
	}
	for _, s := range some(r.fleet, r.issuers) {
		s.PowerOff()
	}
	resume()
	r.watch(20 * time.Second)
	for _, s := range r.signers {
		if !s.Up() {
			s.Restart()
		}
	}
	r.await("D5", func() error {
		r.check()
		for _, m := range r.victims {
			switch slot, in := r.newest().find(m.Key); {
			case !in || !r.newest().trusts(slot, m.tunnel.key):
			case r.refused[m] && !r.alarms(m):
				return fmt.Errorf("the log still trusts %s, and no alarm says so", m.Name)
			case r.quorumRefuses(m):
				return fmt.Errorf("the log still trusts %s, which a quorum of signers refuses on approvers' word", m.Name)
			}
		}
		for _, m := range r.spared {
			silent := func(s *server) bool {
				return s != r.suspect && s.Up() && r.newest().authority.Active(s.id) != nil && !strings.Contains(fmt.Sprint(s.signer.Status().Alarms), m.Name)
			}
			if r.kept(m) && slices.ContainsFunc(r.signers, silent) {
				return fmt.Errorf("a removal has kept %s against another, and not every signer's alarm says so", m.Name)
			}
		}
		return nil
	})
	r.watch(10 * time.Second)
	if !r.failed() { // the end of a run revokes one more, and expects traffic of every machine that the log trusts
		r.signers[0].signer.Propose(signer.Draft{Edit: proposal.Edit{Budget: new(uint32(16)), Dismiss: true}}, func(p *proposal.Proposal, err error) {
			r.After(0, func() { r.approve(trusttest.Must(p, err)) })
		})
		r.await("progress of a change", func() error {
			if r.newest().authority.Policy.Budget != 16 {
				return errors.New("it is not sealed")
			}
			return nil
		})
	}
}

func (r *race) watch(d time.Duration) {
	for end := r.Elapsed() + d; r.Elapsed() < end && !r.failed(); r.check() {
		height := r.machines[0].agent.Head().Height()
		r.RunUntil(poll, func() bool { return r.machines[0].agent.Head().Height() != height })
	}
}

func (r *race) check() {
	witness := r.machines[0].agent
	for _, m := range r.victims {
		refuses := witness.Blocklist().Refuses(m.tunnel.own) != nil || witness.Head().Gone(m.tunnel.own.Target()) || witness.Head().Standing(m.slot()).Suspended() ||
			witness.Head().Authority().Honours(m.tunnel.own) != nil && !r.kept(m)
		if !refuses && r.refused[m] && r.kept(m) && r.newest().slots[m.slot()].voucher != r.suspect.id && m.tunnel.own.Admitted > 1 {
			r.spared, r.refused[m] = append(r.spared, m), false
		}
		r.require(refuses || !r.refused[m], "D6: %s is back in at height %d", m.Name, witness.Head().Height())
		r.refused[m] = refuses
	}
}

// alarms reports whether the witness says that it blocks a machine, or cuts off its voucher, by a denial that the log can no longer take.
func (r *race) alarms(m *machine) bool {
	trouble := r.machines[0].agent.Blocklist().Trouble()
	return slices.Contains(trouble.Unremoved, m.tunnel.own.Voucher) ||
		slices.ContainsFunc(trouble.Stale, func(stale trust.Ref) bool { return stale.Names(m.tunnel.own.Target()) })
}

// quorumRefuses leaves out the holds of removed signers, which take approvers or a release.
func (r *race) quorumRefuses(m *machine) bool {
	votes, authority := 0, r.newest().authority
	for _, s := range r.signers {
		list := s.signer.Denials()
		approved := slices.ContainsFunc(list.Cases(), func(c blocklist.Case) bool { return len(c.Signers) > 1 && c.Machine.Names(m.tunnel.own.Target()) })
		if approved || errors.Is(list.Refuses(m.tunnel.own), trust.ErrSignerSuspended) {
			votes += authority.Weight(s.id)
		}
	}
	return votes >= authority.Quorum()
}

// kept is true of a machine that has a new vouch, even if it has yet to hear so.
func (r *race) kept(m *machine) bool {
	t := r.truthAt(r.machines[0].agent.Head().Height())
	slot, in := t.find(m.Key)
	return in && t.trusts(slot, m.tunnel.key)
}

func (r *race) dropUpdates() (resume func()) {
	return r.censor(func(_, _ *sim.Node, m wire.Message) bool { return m.Kind() == new(wire.Submit).Kind() })
}

// dropPrepares leaves the leader with the block that it built first, and the signers with their votes for it.
func (r *race) dropPrepares() (resume func()) {
	return r.censor(func(_, _ *sim.Node, m wire.Message) bool {
		reply, is := m.(*wire.SealReply)
		return is && reply.Step == sealing.StepPrepare
	})
}

func (r *race) stopReplicas() (resume func()) {
	for _, s := range r.replicas {
		s.Crash()
	}
	return func() {
		for _, s := range r.replicas {
			s.Restart()
		}
	}
}

// loseBlocks ends in a recovery, with every server on an old disk and the machines' denials all that is left.
func (r *race) loseBlocks() (resume func()) {
	r.stopReplicas()
	return func() {
		r.forgetBlocksOnMachines()
		for _, s := range slices.Concat(r.replicas, r.signers) {
			if len(s.backups) > 1 {
				r.restore(s)
			}
			s.Restart()
		}
		r.recoverAbove(r.newest().height, nil)
	}
}

func (r *race) doomed() trust.Target {
	m := pick(r.fleet, r.victims)
	m.doomed = true
	return m.tunnel.own.Target()
}

func (r *race) revokeAlone() {
	s, target := pick(r.fleet, r.issuers), r.doomed()
	r.note("revoke", "slot %d by %s", target.Slot, s.Name)
	s.signer.Revoke([]trust.Target{target}, func(ledger.Receipt, error) {})
}

func (r *race) revokeTogether() { r.draft(signer.Draft{Revoke: []trust.Target{r.doomed()}}) }

func (r *race) retireIssuer() {
	s := pick(r.fleet, r.issuers)
	s.removed, s.cutOff = true, 4
	r.change(proposal.Edit{Remove: []proposal.Removal{{Signer: s.Name}}})
}

func (r *race) retireSuspect() {
	r.suspect.removed = true
	r.change(proposal.Edit{Remove: []proposal.Removal{{Signer: r.suspect.Name}}})
}

func (r *race) removeSuspect() {
	removal := proposal.Removal{Signer: r.suspect.Name, Stolen: true, CutOff: new(1 + r.random.Uint64N(3))}
	if r.suspect.removed = true; r.oneIn(3) {
		removal.Keep = []trust.Target{r.machines[len(r.machines)-1].tunnel.own.Target()}
	}
	if sealed := r.newest().authority.Signers[r.suspect.id].HandOver; sealed != nil { // to ask for less now is to decide that machines come back
		removal.CutOff, removal.Keep = new(min(*removal.CutOff, sealed.CutOff.Height)), nil
	}
	last := r.machines[len(r.machines)-1] // another removal may keep it, with a new voucher
	last.doomed = last.doomed || removal.Keep == nil
	r.change(proposal.Edit{Remove: []proposal.Removal{removal}})
}

func (r *race) cutBudget() { r.change(proposal.Edit{Budget: new(uint32(1))}) }

func (r *race) raiseThreshold() {
	if len(r.signers) > raceSigners || r.oneIn(2) {
		r.change(proposal.Edit{Approvals: new(4)})
		return
	}
	recruit := r.network.NewSigner()
	r.addSigner(raceSigners, kvtest.NewMemory())
	r.change(proposal.Edit{AddSigners: []trust.Signer{recruit}})
}

func (r *race) replaceSecret() {
	r.change(proposal.Edit{Disablements: []trust.Hash{trust.Secret(trust.GenerateKey(r.network.Entropy).Seed()).Hash()}})
}

func (r *race) change(edit proposal.Edit) { r.draft(signer.Draft{Edit: edit}) }

func (r *race) draft(d signer.Draft) {
	s := pick(r.fleet, r.signers[:3])
	if p, err := s.signer.Draft(d); err == nil {
		r.note("propose", "%s on %s: %v", p.ID(), s.Name, p.Describe())
		if review, err := s.signer.Approve(p); err == nil {
			r.drafted = append(r.drafted, review.Proposal)
		}
	}
}

// complete gives a proposal its other approvals, from any signers, and sometimes one to spare.
func (r *race) complete() {
	at := r.random.IntN(len(r.drafted))
	p, spare := r.drafted[at], r.random.IntN(2)
	r.drafted = slices.Delete(r.drafted, at, at+1)
	for _, id := range r.random.Perm(raceSigners) {
		if len(p.Approvals) >= p.Authority().Approvals()+spare {
			return
		}
		if review, err := r.signers[id].signer.Approve(copyOf(p)); err == nil {
			r.note("approve", "%s on %s", p.ID(), r.signers[id].Name)
			p = review.Proposal
		}
	}
}
