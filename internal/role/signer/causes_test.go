package signer

import (
	"fmt"
	"testing"
	"time"

	"meshlock/internal/core/proposal"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
	"meshlock/internal/edge/kv/kvtest"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/notes"
)

// wantCause checks the motive to which the log puts a machine's revocation down.
func (c *cluster) wantCause(target trust.Target, want Motive) {
	c.t.Helper()
	if got := c.causeOf(target); got != want {
		c.t.Errorf("the revocation is put down to %+v, want %+v", got, want)
	}
}

func (c *cluster) causeOf(target trust.Target) Motive {
	c.rest()
	l := c.signers[3].ledger
	m := trusttest.Must(l.Machine(target.Identity))
	ending := trusttest.Must(l.Ending(m))
	if note := ledger.NoteOn(&ending.Update, trusttest.Must(l.NotesOnRevoked(m.Credential, ending, m.End.Height, l.History()))); note != nil {
		return notes.MotiveOf(note.Record.(*trust.Note))
	}
	return Motive{}
}

func (c *cluster) skipDays(days time.Duration) {
	c.world.Run(time.Minute)
	for _, s := range c.signers {
		s.node.Skew += days * 24 * time.Hour
	}
	for _, r := range c.replicas {
		r.node.Skew += days * 24 * time.Hour
	}
	c.world.Run(time.Minute)
}

func TestARevocationIsNotPutDownToARequestThatCameToNothing(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 5), Motive{Permit: c.mdmPermit(), Actor: "jsmith"}
	for i, bobs := range []Motive{{}, {Reason: "scrapped"}} {
		c.mustDiscard(0, c.propose(0, Draft{Revoke: targets[i : i+1], Motive: mdm}).must())
		p := c.propose(1, Draft{Revoke: targets[i : i+1], Motive: bobs}).must()
		c.rest()
		trusttest.Must(c.signers[0].Endorse(p))
		c.wantCause(targets[i], bobs)
	}

	open := Motive{Reason: "still open"}
	batch := c.propose(0, Draft{Revoke: targets[2:], Motive: open}).must()
	c.revokeFor(Motive{}, targets[2]).must()
	c.wantCause(targets[2], Motive{})
	trusttest.Must(c.signers[0].Endorse(c.propose(1, Draft{Revoke: targets[3:4]}).must()))
	c.wantCause(targets[3], Motive{})
	trusttest.Must(c.signers[0].Endorse(batch))
	trusttest.Must(c.signers[1].Endorse(batch))
	c.wantCause(targets[4], open)
}

func TestARevocationIsNotPutDownToALaterRequest(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 3), Motive{Permit: c.mdmPermit(), Actor: "hr-bot"}
	c.revokeFor(Motive{}, targets[0]).must()
	c.rest()
	c.signers[0].restartWith(c.signers[0].db)
	c.rest()
	c.noteGone(mdm, targets[0]).must()
	c.wantCause(targets[0], Motive{})

	for i, first := range []Motive{{}, {Reason: "stolen"}} {
		c.revokeFor(first, targets[1+i])
		if receipt := c.revokeFor(mdm, targets[1+i]).must(); receipt.Outcomes[0].Refusal == 0 {
			t.Error("a request that came before the seal is told that it revoked the machine")
		}
		c.wantCause(targets[1+i], first)
	}

	c.skipDays(2)
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Run(time.Minute)
	c.noteGone(mdm, targets[0]).must()
	c.wantCause(targets[0], Motive{})
}

func TestARepeatFillsInWhatWasLeftOutAndChargesNoPermit(t *testing.T) {
	c := newCluster(t, 4)
	targets, permit := c.enrol(1, 4), c.mdmPermit()
	firsts := []Motive{{Actor: "jsmith"}, {Permit: permit}}
	for i, first := range firsts {
		c.revokeFor(first, targets[i]).must()
	}
	c.skipDays(1)
	c.noteGone(Motive{Actor: "another", Reason: "theirs"}, targets[0]).must()
	c.noteGone(Motive{Actor: "jsmith", Reason: "INC-7"}, targets[:2]...).must()
	for i, first := range firsts {
		c.wantCause(targets[i], Motive{Actor: "jsmith", Reason: "INC-7", Permit: first.Permit})
	}
	c.revokeFor(Motive{Permit: permit}, targets[2:]...).must()
}

func TestARetryOnAnotherSignerIsNotedOnceAndIsFree(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 5), Motive{Permit: c.mdmPermit(), Reason: "INC-1"}
	c.revoke(1, targets[:3]...).must()
	c.rest()
	for range 2 {
		c.noteGone(mdm, targets[:3]...).must()
	}
	if logged := trusttest.Must(c.signers[0].ledger.Notes(targets[0].Identity)); len(logged) != 1 || notes.MotiveOf(logged[0].Record.(*trust.Note)) != mdm {
		t.Errorf("the log has %d notes, want one of the retry", len(logged))
	}
	c.wantCause(targets[0], Motive{})
	c.revokeFor(mdm, targets[3:]...).must()
}

func TestUnsealedNotesKeepTheirOrder(t *testing.T) {
	for _, reasons := range [][]string{{"first", "corrected"}, {"first", "mistake", "first"}} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(reasons, restart), func(t *testing.T) {
				c := newCluster(t, 4)
				targets := c.enrol(1, 4)
				c.rest()
				c.stopReplicas()
				for _, reason := range reasons {
					for _, target := range targets {
						c.signers[0].RevokeFor([]trust.Target{target}, Motive{Reason: reason}, func(ledger.Receipt, error) {})
					}
				}
				c.world.Run(time.Second)
				if restart {
					c.signers[0].restartWith(c.signers[0].db)
				}
				c.startReplicas()
				c.world.Run(time.Minute)
				for _, target := range targets {
					c.wantCause(target, Motive{Reason: reasons[len(reasons)-1]})
				}
				if got := len(c.entries(trust.KindNote)); got != len(reasons)*len(targets) {
					t.Errorf("the log has %d notes", got)
				}
			})
		}
	}
}

func TestARetryNotesNoMachineTwiceIfOneHasLeft(t *testing.T) {
	n := trusttest.New(1, 4)
	machines := n.Enrol(0, "york", 2)
	stays, left, leave := n.Credential(machines[0]).Target(), n.Credential(machines[1]).Target(), n.Leave(machines[1])
	c := startCluster(t, n, 1)
	c.rest()
	mdm := Motive{Permit: c.mdmPermit(), Reason: "INC-1"}
	c.propose(0, Draft{Revoke: []trust.Target{stays, left}, Motive: mdm}).must()
	c.rest()
	c.send(leave).must()
	c.rest()
	if !c.signers[1].ledger.MayHaveRevokedName(trust.NameHashOf(machines[1].Application.Name)) {
		t.Error("nothing keeps a retry from revoking the next holder of the name")
	}
	c.revokeFor(mdm, stays).must()
	c.noteGone(mdm, left).must()
	if got := len(c.entries(trust.KindNote)); got != 1 {
		t.Errorf("the log has %d notes", got)
	}
}

func TestEachOfTwoOpenProposalsKeepsItsOwnMotive(t *testing.T) {
	for _, spans := range [][2][2]int{{{0, 2}, {0, 3}}, {{0, 3}, {0, 2}}, {{0, 2}, {1, 3}}} {
		for _, motives := range [][2]Motive{{{Reason: "first"}, {Reason: "second"}}, {{}, {Actor: "erin"}}, {{Actor: "ann"}, {}}} {
			for winner := range 2 {
				t.Run(fmt.Sprint(spans, motives[0].Actor, motives[1].Actor, winner), func(t *testing.T) {
					c := newCluster(t, 4)
					targets := c.enrol(1, 3)
					draft := func(i int) Draft { return Draft{Revoke: targets[spans[i][0]:spans[i][1]], Motive: motives[i]} }
					proposals := []*proposal.Proposal{c.propose(0, draft(0)).must(), c.propose(0, draft(1)).must()}
					c.rest()
					c.signers[0].restartWith(c.signers[0].db)
					c.rest()
					c.propose(0, draft(0)).must()
					causes := map[trust.Target]Motive{}
					for _, i := range []int{1 - winner, winner} {
						for _, target := range draft(i).Revoke {
							causes[target] = motives[i]
						}
					}
					for _, i := range []int{winner, 1 - winner} {
						c.submit(1, c.approve(proposals[i], 1)).must()
					}
					for _, target := range targets {
						c.wantCause(target, causes[target])
					}
				})
			}
		}
	}
}

func TestARepeatFillsInTheReasonOfOneMachineOfABatch(t *testing.T) {
	c := newCluster(t, 4)
	targets, first, whole := c.enrol(1, 2), Motive{Actor: "ann"}, Motive{Actor: "ann", Reason: "sold"}
	c.submit(1, c.approve(c.propose(0, Draft{Revoke: targets, Motive: first}).must(), 1)).must()
	c.rest()
	c.noteGone(whole, targets[0]).must()
	c.wantCause(targets[0], whole)
	c.wantCause(targets[1], first)
}

func TestASignerThatLostItsDiskBlamesNoLaterRequestOfTheSameDay(t *testing.T) {
	c := newCluster(t, 4)
	targets, mdm := c.enrol(1, 1), Motive{Permit: c.mdmPermit()}
	c.revokeFor(Motive{}, targets...).must()
	c.signers[0].restartWith(kvtest.NewMemory())
	c.world.Run(time.Minute)
	c.noteGone(mdm, targets...).must()
	c.wantCause(targets[0], Motive{})
}

func TestAProposalKeepsItsMotiveOnceItHasShrunkToAnother(t *testing.T) {
	c := newCluster(t, 4)
	targets, first, alone := c.enrol(1, 3), Motive{Reason: "first"}, Motive{Reason: "stolen"}
	p := c.propose(0, Draft{Revoke: targets, Motive: first}).must()
	c.mustDiscard(0, c.propose(0, Draft{Revoke: targets[:2], Motive: Motive{Reason: "wrong sheet"}}).must())
	c.revokeFor(alone, targets[2]).must()
	c.submit(1, c.approve(p, 1)).must()
	c.wantCause(targets[0], first)
	c.wantCause(targets[2], alone)
}

func TestASmallerProposalLeavesTheMotiveOfOneThatHasShrunk(t *testing.T) {
	for _, motives := range [][2]Motive{{{Actor: "ann"}, {}}, {{}, {Actor: "erin"}}} {
		for _, outcome := range []string{"discarded", "open", "approved"} {
			t.Run(motives[0].Actor+motives[1].Actor+" "+outcome, func(t *testing.T) {
				c := newCluster(t, 4)
				targets, want := c.enrol(1, 3), motives[0]
				p := c.propose(0, Draft{Revoke: targets, Motive: want}).must()
				c.revokeFor(Motive{Reason: "stolen"}, targets[2]).must()
				switch smaller := c.propose(0, Draft{Revoke: targets[:2], Motive: motives[1]}).must(); outcome {
				case "discarded":
					c.rest()
					c.mustDiscard(0, smaller)
				case "approved":
					p, want = smaller, motives[1]
				}
				c.rest()
				c.submit(1, c.approve(p, 1)).must()
				c.wantCause(targets[0], want)
				c.wantCause(targets[2], Motive{Reason: "stolen"})
			})
		}
	}
}

// Release 0.9.0 wrote no note if its last word was the same. Approve writes none either.
func TestADiscardedProposalsNoteHidesNoLaterOne(t *testing.T) {
	c := newCluster(t, 4)
	targets, sold := c.enrol(1, 3), Motive{Reason: "sold"}
	p := c.propose(0, Draft{Revoke: targets[:2], Motive: Motive{Reason: "wrong sheet"}}).must()
	larger := c.propose(0, Draft{Revoke: targets, Motive: sold}).must()
	c.rest()
	c.mustDiscard(0, p)
	c.mustDiscard(0, larger)
	c.rest()
	again := trusttest.Must(c.signers[0].Approve(trusttest.Must(c.signers[0].Draft(Draft{Revoke: targets[:2]}))))
	c.submit(1, c.approve(again.Proposal, 1)).must()
	c.wantCause(targets[0], sold)
}

func TestAProposalThatIsMadeAgainKeepsItsMotive(t *testing.T) {
	for _, motive := range []Motive{{}, {Actor: "ann"}} {
		c := newCluster(t, 4)
		targets := c.enrol(1, 3)
		proposeBoth := func() *proposal.Proposal {
			p := c.propose(0, Draft{Revoke: targets[:2], Motive: motive}).must()
			c.mustDiscard(0, c.propose(0, Draft{Revoke: targets, Motive: Motive{Actor: "erin"}}).must())
			c.rest()
			return p
		}
		c.mustDiscard(0, proposeBoth())
		third := c.propose(0, Draft{Revoke: targets[:2], Motive: motive}).must()
		c.rest()
		c.mustDiscard(0, third)
		c.submit(1, c.approve(proposeBoth(), 1)).must()
		c.wantCause(targets[0], motive)
	}
}
