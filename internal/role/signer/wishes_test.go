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
	"meshlock/internal/edge/kv"
)

// wish does what `meshlock revoke` does beyond the budget, with or without --keep-tokens.
func (c *cluster) wish(signer int, keep bool, targets ...trust.Target) *proposal.Proposal {
	if !keep {
		return c.proposeCommand(signer, targets...)
	}
	c.signers[signer].ExpectRevocation(targets, true)
	return c.propose(signer, Draft{Revoke: targets}).must()
}

// Commands for some of a depot's machines come one after another on any signer, amid restarts, discards and closures by hand.
// Then the last of each machine's proposals is approved, perhaps with a signer gone.
func TestTheLastCommandForTheLastMachinesSaysWhetherTokensEnd(t *testing.T) {
	t.Parallel()
	for seed := range depotSeeds(32) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, random := startCluster(t, trusttest.New(1, 7), seed), rand.New(rand.NewPCG(seed, 3))
			_, machines := c.york(2)
			keeps, files := map[trust.Target]bool{}, map[trust.Target]*proposal.Proposal{}
			command := func(targets []trust.Target) (int, *proposal.Proposal) {
				signer, keep := random.IntN(2), random.IntN(2) == 0
				t.Logf("signer %d revokes %d from slot %d, keep %v", signer, len(targets), targets[0].Slot, keep)
				p := c.wish(signer, keep, targets...)
				for _, target := range targets {
					keeps[target], files[target] = keep, p
				}
				c.world.Run(2 * time.Second)
				return signer, p
			}
			command(machines)
			for range 4 {
				targets := [][]trust.Target{machines, machines, machines[:1], machines[1:]}[random.IntN(4)]
				switch random.IntN(6) {
				case 0:
					signer, p := command(targets)
					t.Log("discarded")
					c.check(c.signers[signer].Discard(p))
					command(targets)
				case 1:
					t.Log("closed by hand")
					c.closeDepot(2, "york").must()
				case 2:
					t.Log("a restart")
					s := c.signers[random.IntN(2)]
					c.stored(s)
					s.restartWith(s.db)
					c.rest()
				default:
					command(targets)
				}
			}
			if gone := random.IntN(4); gone < 2 {
				t.Logf("signer %d stops", gone)
				c.signers[gone].node.Crash()
			}
			for _, i := range random.Perm(len(machines)) {
				p := files[machines[i]]
				going := slices.DeleteFunc(slices.Concat(p.Targets()...), func(t trust.Target) bool { return !c.newest().stillIn(t) })
				if len(going) == 0 {
					continue
				}
				asked := len(going) == c.newest().countIn(machines) && slices.ContainsFunc(going, func(t trust.Target) bool { return !keeps[t] })
				token, told := c.confirmedToken(3, "york"), len(c.signers[4].DepotsClosedBy(p)) > 0
				c.approve(p, 4, 5)
				c.rest()
				if dead := c.signers[3].tokenWithdrawn(&token.Grant); dead != asked || told != dead {
					t.Errorf("the seal of %d from slot %d: asked %v, told %v, ended %v", len(going), going[0].Slot, asked, told, dead)
				}
			}
		})
	}
}

func TestOfTwoCommandsThatCannotKnowOfEachOtherTheOneThatEndsTokensWins(t *testing.T) {
	for _, keeperReturnsLast := range []bool{false, true} {
		c := newCluster(t, 4)
		_, targets := c.york(2)
		c.stopReplicas()
		c.wish(1, true, targets[0])
		p := c.wish(0, false, targets[0])
		c.revokeCommand(2, targets[1])
		late := c.signers[map[bool]int{false: 0, true: 1}[keeperReturnsLast]]
		late.node.Pause()
		c.startReplicas()
		c.world.Run(10 * time.Second)
		late.node.Resume()
		c.rest()
		if c.signers[3].kept(&p.Machines[0]) {
			t.Errorf("with the keeper back last %v, the tokens are kept", keeperReturnsLast)
		}
	}
}

func TestARestartedSignerSaysThatItsRevocationClosesBeforeItSubmitsIt(t *testing.T) {
	for _, diskWasFull := range []bool{false, true} {
		c := newCluster(t, 4)
		token, targets := c.york(1)
		s := c.signers[0]
		c.stopReplicas()
		c.revokeCommand(0, targets...)
		c.stored(s)
		last := s.Signer
		if diskWasFull {
			var batch kv.Batch
			batch.Delete(last.closings[0].row)
			s.disk.Put(&batch)
			c.stored(s)
		}
		if s.restartWith(s.db); diskWasFull {
			s.Inherit(last)
		}
		c.startReplicas()
		for c.newest().countIn(targets) > 0 {
			c.world.Run(50 * time.Microsecond)
		}
		s.node.Crash()
		c.rest()
		c.want(c.joinNew(token, "york").wait(), trust.ErrTokenWithdrawn)
	}
}

// Each command's proposal is exported. The last is given in an outage, and its signer then dies.
func TestAProposalCarriesItsCommandsPlaceInTheOrder(t *testing.T) {
	for name, test := range map[string]struct {
		keeps    []bool
		approved int
		// keptAfter has a signer that holds the proposal keep the tokens once the outage is over.
		keptAfter, ends bool
	}{
		"a repeat that ends tokens":    {keeps: []bool{true, false}, approved: 1, ends: true},
		"the second such repeat":       {keeps: []bool{false, true, false}, approved: 2, ends: true},
		"a file from before a keep":    {keeps: []bool{false, true, true}},
		"a keep that knows of the end": {keeps: []bool{true, false}, approved: 1, keptAfter: true},
	} {
		for _, byMail := range []bool{false, true} {
			c := newCluster(t, 4)
			_, targets := c.york(2)
			var files []string
			for i, keep := range test.keeps {
				if i == len(test.keeps)-1 {
					for _, r := range c.replicas[map[bool]int{true: 1}[byMail]:] {
						r.node.Crash()
					}
					c.world.Run(5 * time.Second)
				}
				files = append(files, c.wish(0, keep, targets...).Text())
				c.world.Run(2 * time.Second)
			}
			c.signers[0].node.Crash()
			c.stopReplicas()
			c.startReplicas()
			c.rest()
			p, approver := new(proposal.Proposal), c.signers[1]
			c.check(p.UnmarshalText([]byte(files[test.approved])))
			if !byMail {
				trusttest.Must(approver.Import(p))
			}
			c.stored(approver)
			approver.restartWith(approver.db)
			if c.rest(); test.keptAfter {
				approver.ExpectRevocation(targets, true)
				c.rest()
			} else {
				p = trusttest.Must(approver.FindProposal(p.ID()))
			}
			token, told := c.confirmedToken(3, "york"), len(approver.DepotsClosedBy(p)) > 0
			c.approve(p, 1)
			c.rest()
			if dead := c.signers[3].tokenWithdrawn(&token.Grant); dead != test.ends || told != dead {
				t.Errorf("%s, by mail %v: told %v, ended %v", name, byMail, told, dead)
			}
		}
	}
}

// Signer 0 revokes a depot's last machine alone and is lost, so its command takes no turn. Others then revoke it in its place.
func TestAKeepOutranksALostSignersRevocationOnlyIfItKnewOfIt(t *testing.T) {
	for _, keep := range []string{"before", "before, discarded", "by that command", "after"} {
		for _, removal := range []string{"revokes first", "waits", "stolen"} {
			c := newCluster(t, 5)
			token, targets := c.york(1)
			successor := c.signers[1]
			p := trusttest.Must(successor.Draft(retire("signer-0")))
			switch keep {
			case "before":
				c.wish(3, true, targets...)
			case "before, discarded":
				c.check(c.signers[3].Discard(c.wish(3, true, targets...)))
			case "by that command":
				c.signers[0].ExpectRevocation(targets, true)
			}
			c.rest()
			if c.denyAndDie(targets...); keep == "after" {
				c.signers[4].ExpectRevocation(targets, true)
			}
			c.enrol(2, 1)
			kept := keep == "after" || keep == "by that command"
			switch c.rest(); removal {
			case "revokes first":
				if p = trusttest.Must(successor.Draft(retire("signer-0"))); (len(successor.DepotsClosedBy(p)) == 0) != kept {
					t.Errorf("kept %s: the plan closes %v", keep, successor.DepotsClosedBy(p))
				}
			case "stolen":
				p = trusttest.Must(successor.Draft(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: new(c.head().Height())})))
			}
			c.approve(p, 1, 2)
			c.awaitGone(targets...)
			c.rest()
			if err := c.joinNew(token, "york").wait(); (err == nil) != kept {
				t.Errorf("kept %s, and the removal %s: a join gives %v", keep, removal, err)
			}
		}
	}
}

func TestAThiefsEndedDenialOutranksNoKeep(t *testing.T) {
	c := newCluster(t, 7)
	_, targets := c.york(2)
	c.rest()
	cutOff := c.head().Height()
	c.signers[3].node.Crash()
	c.denyAndDie(targets[0])
	c.enact(remove(proposal.Removal{Signer: "signer-0", Stolen: true, CutOff: &cutOff}), 1, 2, 4)
	c.rest()
	c.signers[3].node.Restart()
	c.rest()
	p := c.wish(2, false, targets...)
	c.rest()
	c.signers[3].ExpectRevocation(targets, true)
	c.rest()
	if closed := c.signers[1].DepotsClosedBy(p); len(closed) > 0 {
		t.Errorf("the plan closes %v", closed)
	}
	token := c.confirmedToken(2, "york")
	c.approve(p, 1, 4)
	c.awaitGone(targets...)
	if c.rest(); c.signers[2].tokenWithdrawn(&token.Grant) {
		t.Error("the token was withdrawn")
	}
}
