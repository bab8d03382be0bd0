package trust_test

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func budgetOf(budget uint32) func(*trust.Authority) {
	return func(a *trust.Authority) { a.Policy.Budget = budget }
}

// tickets expects a signer's unspent tickets, as a machine would compute them.
func tickets(t *testing.T, n *trusttest.Network, what string, id trust.SignerID, want ...trust.Ticket) {
	t.Helper()
	if got := replayed(t, n).Summary.Tickets(id).Unspent; !slices.Equal(got, want) {
		t.Errorf("%s: signer %d has the tickets %v, want %v", what, id, got, want)
	}
}

func TestVR2AHoldSpendsItsTicketWhateverItNames(t *testing.T) {
	n := trusttest.New(1, 4, budgetOf(4))
	ms := n.Enrol(0, "oslo", 3)
	first, twin, late, gone := n.Hold(1, 2, ms[0]), n.Hold(1, 2, ms[1]), n.Hold(1, 0, ms[0]), n.Credential(ms[0])
	outcome(t, n, "a hold", first.Update(nil), nil)
	gate(t, n, "its machine", gone, trust.ErrNoSuchMachine)
	refused(t, n, "the hold again", first.Update(nil), trust.ErrTicketSpent)
	refused(t, n, "another on its ticket", twin.Update(nil), trust.ErrTicketSpent)
	outcome(t, n, "a hold of a machine that has gone", late.Update(nil), trust.ErrNoSuchMachine)
	outcome(t, n, "a hold of nobody", n.SignHold(trust.Hold{Signer: 1, Ticket: 3, Machine: trust.Ref{Slot: 1 << 30, Seen: 99}}).Update(nil), trust.ErrNoSuchMachine)
	tickets(t, n, "after three", 1, 1)
	refused(t, n, "a ticket that is yet to come", n.SignHold(trust.Hold{Signer: 1, Ticket: 4, Machine: twin.Machine}).Update(nil), trust.ErrTicketUnknown)
	forged := *n.Hold(1, 0, ms[1])
	forged.Machine = n.Credential(ms[2]).Target().Ref()
	refused(t, n, "another machine than was signed", forged.Update(nil), trust.ErrBadSignature)
}

func TestVR2OnlyASealOrABurnEndsATicket(t *testing.T) {
	n := trusttest.New(1, 5, budgetOf(3))
	ms := n.Enrol(0, "oslo", 2)
	n.Commit(n.Revoke(1, ms[0]))
	waiting := n.Hold(1, 1, ms[1])
	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	tickets(t, n, "a refill", 1, 1, 2, 3)
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 1 }))
	tickets(t, n, "a lower budget", 1, 1, 2, 3)
	n.Commit(n.Remove(2, 0, 0, false))
	tickets(t, n, "a removal", 2, 0, 1, 2)
	refused(t, n, "a removed signer's hold", n.Hold(2, 0, ms[1]).Update(nil), trust.ErrNotSigner)
	if _, err := n.Propose(waiting.Update(nil)); err != nil || n.State.Budget(1) != 1 {
		t.Errorf("a hold from before three changes: %v, with a budget of %d", err, n.State.Budget(1))
	}
	n.Commit(n.Burn(1))
	refused(t, n, "a hold on a burnt ticket", waiting.Update(nil), trust.ErrTicketSpent)
	n.Commit(n.Change(func(c *trust.Change) { c.Authority.Policy.Budget = 2 }))
	if _, owed := n.State.Summary.NextReturn(1); owed || n.State.Budget(1) != 0 {
		t.Error("a released signer gets tickets without a refill")
	}
	n.Commit(n.Change(func(c *trust.Change) { c.Refill = []trust.SignerID{1} }))
	tickets(t, n, "a refill after a burn", 1, 4, 5)
}

func TestVR3ATicketReturnsOnceOnAQuorumsWordAndNeverPastTheBudget(t *testing.T) {
	n := trusttest.New(1, 4, budgetOf(2))
	ms := n.Enrol(0, "oslo", 2)
	refused(t, n, "a full budget", n.Return(0), trust.ErrNothingToDo)
	n.Commit(n.Revoke(1, ms[0]))
	n.Commit(n.Revoke(1, ms[1]))
	short, first := n.Return(1), n.Return(1)
	short.Votes = short.Votes[1:]
	refused(t, n, "too few votes", short, trust.ErrNoQuorum)
	n.Commit(first)
	refused(t, n, "the return again", first, trust.ErrNothingToDo)
	n.Commit(n.Return(1))
	tickets(t, n, "two returns", 1, 2, 3)
	if interval, _ := n.State.Summary.ReturnInterval(); n.State.Authority().Epoch != 0 || interval != 12*time.Hour {
		t.Errorf("epoch %d, interval %v", n.State.Authority().Epoch, interval)
	}
	n.Commit(n.Set(func(s *trust.Settings) { s.FixedReturns = true }))
	if _, returning := n.State.Summary.ReturnInterval(); returning {
		t.Error("tickets return at a rate of 0")
	}
}

func TestVR4AnApprovalCountsForOneProposalOfOneEpochOfOneBranch(t *testing.T) {
	n, other := trusttest.New(1, 4), trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 3)
	other.Enrol(0, "oslo", 3)
	n.Commit(n.Burn(1))
	other.Commit(other.Burn(2))
	order := n.Order(ms[0], ms[1])
	refused(t, other, "another branch's epoch of that number", order, trust.ErrWrongEpoch)
	swapped, padded, few := order, order, order
	swapped.Revocation, padded.Approvals, few.Approvals = n.Order(ms[2]).Revocation, append(slices.Clone(order.Approvals), order.Approvals[0]), order.Approvals[1:]
	refused(t, n, "another action", swapped, trust.ErrMalformed)
	refused(t, n, "an approver twice", padded, trust.ErrNotSigner)
	refused(t, n, "too few approvers", few, trust.ErrTooFewApprovals)
	stale := n.Order(ms[2])
	n.Commit(n.Leave(ms[0]))
	outcome(t, n, "an order of which one machine has gone", order, nil)
	refused(t, n, "the order again", order, trust.ErrNoSuchMachine)
	n.Commit(n.Change(func(c *trust.Change) { c.Dismiss = true }))
	refused(t, n, "an order of the last epoch", stale, trust.ErrWrongEpoch)
	if summary := &replayed(t, n).Summary; !summary.Dismisses(0) || summary.Dismisses(stale.Warrant.Epoch) {
		t.Error("a dismissal must end the orders that were stale before it, and no others")
	}
}

func TestVR4ACancelTakesBackItsOwnApprovalButStopsNoOrder(t *testing.T) {
	n := trusttest.New(1, 7)
	ms := n.Enrol(0, "oslo", 1)
	change, order, removal := n.Burn(1), n.Order(ms[0]), n.Remove(1, 0, 0, true)
	cancel := func(signer trust.SignerID, u trust.Update) trust.Update {
		return n.Record(signer, &trust.Cancel{Mandate: u.Warrant.Hash()})
	}
	n.Commit(cancel(1, change))
	if _, err := n.Propose(change); err != nil {
		t.Errorf("a signer that had not approved has a veto: %v", err)
	}
	for _, u := range []trust.Update{change, order, removal} {
		n.Commit(cancel(u.Approvals[0].Signer, u))
	}
	refused(t, n, "a cancelled change", change, trust.ErrDiscarded)
	n.Commit(order, removal)
}

func TestVR1OnlyItsOwnSignerOrApproversEndASuspension(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	k := n.Credential(m)
	n.Commit(n.Suspension(1, 0, m).Update(nil))
	gate(t, n, "a suspended machine", k, trust.ErrSuspended)
	refused(t, n, "its rotation", n.Rotate(m), trust.ErrSuspended)
	namesake := n.NewMachine("oslo")
	namesake.Application = trust.NewApplication(n.ID, namesake.Identity, k.Name, "oslo", namesake.Application.NodeKey, k.Address)
	outcome(t, n, "another machine of its name", n.Admit(0, namesake), trust.ErrNameTaken)
	outcome(t, n, "another signer's resumption", n.Resume(2, m), trust.ErrTooFewApprovals)
	withheld := n.Resume(1, m)
	n.Commit(n.Suspension(1, 0, m).Update(nil))
	outcome(t, n, "a resumption from before the second suspension", withheld, trust.ErrSuspendedAgain)
	outcome(t, n, "its own signer's", n.Resume(1, m), nil)
	gate(t, n, "a resumed machine", k, nil)

	n.Commit(n.Suspension(1, 0, m).Update(nil), n.Suspension(2, 0, m).Update(nil))
	outcome(t, n, "the first of two signers", n.Resume(1, m), trust.ErrTooFewApprovals)
	outcome(t, n, "the second", n.Resume(2, m), trust.ErrTooFewApprovals)
	approved := n.Approved(n.Resumption(m))
	outcome(t, n, "approvers", approved, nil)
	n.Commit(n.OrderSuspension(m))
	refused(t, n, "their resumption again", approved, trust.ErrSuspendedAgain)
}

func TestVR1AnApprovedSuspensionActsOnceAndAHeadShowsThat(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	order := n.OrderSuspension(m)
	n.Commit(n.Suspension(1, 0, m).Update(nil))
	n.Commit(n.Resume(1, m))
	if n.State.Fulfils(order.Revocation, 0) {
		t.Error("one signer has ended an order, by suspending and resuming its machine")
	}
	n.Commit(order)
	n.Commit(n.Approved(n.Resumption(m)))
	if !replayed(t, n).Fulfils(order.Revocation, 0) {
		t.Error("a head after the resumption does not show that the order was sealed")
	}
	refused(t, n, "the order again", order, trust.ErrNothingToDo)
}

func TestVR1ARevocationOutlastsEveryResumption(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 1)[0]
	k, earlier := n.Credential(m), n.Hold(2, 0, m)
	n.Commit(n.Suspension(1, 0, m).Update(nil))
	if n.State.Ended(earlier.Machine) {
		t.Error("a suspended machine counts as gone")
	}
	n.Commit(n.Resume(1, m))
	n.Commit(earlier.Update(nil))
	gate(t, n, "the machine", k, trust.ErrNoSuchMachine)
	if standing := n.State.Roster.Entry(k.Slot).Standing; standing != (roster.Standing{}) {
		t.Errorf("the slot's next machine would inherit %+v", standing)
	}
}

func TestVR1AReinstatedMachineIsANewAdmissionAtItsOldAddress(t *testing.T) {
	n := trusttest.New(1, 4)
	m := n.Enrol(0, "oslo", 2)[0]
	old, replay, order, oldRotation := n.Credential(m), n.Hold(2, 0, m), n.Order(m), n.Rotate(m)
	refused(t, n, "a machine that is in", n.Reinstate(1, old), trust.ErrNothingToDo)
	n.Commit(n.Revoke(1, m))
	reinstatement, second := n.Reinstate(1, old), n.Reinstate(2, old)
	n.Commit(reinstatement)
	gate(t, n, "before its new key", n.Credential(m), trust.ErrAwaitsKey)
	refused(t, n, "a rotation of the old admission", oldRotation, trust.ErrNoSuchMachine)
	refused(t, n, "an order of the old admission", order, trust.ErrNoSuchMachine)
	outcome(t, n, "a hold of the old admission", replay.Update(nil), trust.ErrNoSuchMachine)
	n.Commit(n.Rotate(m))
	k := n.Credential(m)
	gate(t, n, "with its new key", k, nil)
	gate(t, n, "its old credential", old, trust.ErrNoSuchMachine)
	if k.Subject != old.Subject || k.MeshAddress() != old.MeshAddress() || replay.Machine.Names(k.Target()) {
		t.Errorf("it came back as %+v at %v", k.Subject, k.MeshAddress())
	}
	expect(t, "the directory", n.Directory.Check(n.State), nil)

	n.Commit(n.Revoke(1, m))
	refused(t, n, "the reinstatement again", reinstatement, trust.ErrNothingToDo)
	refused(t, n, "another of the first admission", second, trust.ErrNothingToDo)
	namesake := n.NewMachine("oslo")
	namesake.Application = trust.NewApplication(n.ID, namesake.Identity, k.Name, "oslo", namesake.Application.NodeKey, k.Address)
	n.Commit(n.Admit(0, namesake))
	refused(t, n, "while its name is taken", n.Reinstate(1, k), trust.ErrNameTaken)
	n.Commit(n.Leave(namesake))
	n.Commit(n.Reinstate(1, k))
	n.Commit(n.Revoke(1, m))
	if n.Credential(m) != nil {
		t.Error("a revocation has not ended a reinstatement that was never used")
	}
}

func TestVR6AReasonCanBeMissingAndNeverWrong(t *testing.T) {
	n := trusttest.New(1, 4)
	m, reason := n.Enrol(0, "oslo", 1)[0], &trust.Reason{Salt: [16]byte{1}, Text: "stolen", Actor: "desk"}
	unsigned := *n.Hold(1, 0, m)
	unsigned.Motive.Reason = reason.Digest()
	h := n.SignHold(unsigned)
	refused(t, n, "another text", h.Update(&trust.Reason{Salt: reason.Salt, Text: "sold"}), trust.ErrMalformed)
	if with, without := h.Update(reason), h.Update(nil); with.Hash() != without.Hash() {
		t.Error("the text changes which receipt is the hold's")
	}
	if bytes.Contains(codec.Encode(codec.Func(func(c *codec.Coder) { trust.CodeDenial(c, new(trust.Denial(h))) })), []byte("stolen")) {
		t.Error("the denial shows the text")
	}
	n.Commit(h.Update(reason))
	if entries := trusttest.Must(n.Blocks[len(n.Blocks)-1].Entries()); *entries[0].Update.Reason != *reason {
		t.Error("the block lacks the text")
	}
}

func TestVR7AStatementNeedsNoCredentialAfterARecovery(t *testing.T) {
	n := trusttest.New(1, 4)
	ms := n.Enrol(0, "oslo", 2)
	kept, hold := n.Credential(ms[1]), n.Hold(1, 0, ms[0])
	n.Commit(n.Recover())
	suspension := n.SignHold(trust.Hold{Signer: 2, Suspend: true, Machine: trust.RefAt(kept.Slot, n.State.Roster.Entry(kept.Slot), n.State.Height())})
	for _, e := range n.Commit(hold.Update(nil), suspension.Update(nil)).Entries {
		if e.Outcomes[0] != (trust.Outcome{}) {
			t.Errorf("the outcome is %+v", e.Outcomes[0])
		}
	}
	n.Commit(trust.NewRestoration(n.State.Summary.Recovered(), kept))
	if gate(t, n, "a suspended machine that has given its credential", kept, trust.ErrSuspended); n.State.Summary.Machines != 1 {
		t.Error("the revoked machine is still in")
	}
}

func TestUP5UntilOldAgentsEndTheLogKeepsWhatTheyRead(t *testing.T) {
	for _, rules := range []func(*trust.Authority){trusttest.FirstRules, trusttest.ThirdRules} {
		n := trusttest.New(1, 4, rules, budgetOf(4))
		ms := n.Enrol(0, "oslo", 5)
		n.Commit(n.Revoke(1, ms[0]))
		oldForm, before := n.Revoke(1, ms[1]), n.State.Summary.Extension
		n.Commit(n.Switch())
		if !bytes.Equal(codec.Encode(&before), codec.Encode(&n.State.Summary.Extension)) {
			t.Error("the switch changes the extension, so 0.9.1 cannot replay it")
		}
		tickets(t, n, "at the switch", 1, 0, 1, 2)
		refused(t, n, "a numbered revocation", oldForm, trust.ErrOldForm)
		refused(t, n, "a suspension", n.Suspension(1, 0, ms[1]).Update(nil), trust.ErrOldAgents)
		refused(t, n, "an approved one", n.OrderSuspension(ms[1]), trust.ErrOldAgents)

		h := n.Hold(1, 1, ms[1])
		twin := h.NewTwin(n.State.Authority().Epoch, n.Credential(ms[1]).Target())
		twin.Signature = n.Signers[1].Signing.Sign(twin.Statement(n.ID))
		n.Commit(trust.NewSealedDenial(twin))
		tickets(t, n, "a twin", 1, 0, 2)
		n.Commit(sealedDenial(n, 1, 1, ms[2]))
		tickets(t, n, "a bare old denial", 1, 0)
		n.Commit(n.Revoke(1, ms[3]))
		if _, owed := n.State.Summary.NextReturn(1); owed || n.State.Summary.Tallies[1].Spent != 4 || n.State.Summary.DenialsFrom(1) != 2 {
			t.Errorf("a return is owed: %v; old agents would read %+v", owed, n.State.Summary.Tallies[1])
		}
		n.Commit(n.Set(func(s *trust.Settings) { s.OldAgentsEnded = true }))
		refused(t, n, "an old denial after the end", sealedDenial(n, 2, 2, ms[4]), trust.ErrOldForm)
		n.Commit(n.Return(1), n.Suspension(2, 0, ms[4]).Update(nil))
		gate(t, n, "a machine from before bindings", n.Credential(ms[4]), trust.ErrSuspended)
	}
}

func TestOneSignerCannotEmptyTheFleet(t *testing.T) {
	n := trusttest.New(1, 12)
	ms := n.Enrol(0, "oslo", 20)
	for _, m := range ms[:16] {
		outcome(t, n, "a hold within the budget", n.Revoke(1, m), nil)
	}
	for ticket := range trust.Ticket(32) {
		if _, err := n.Propose(n.SignHold(trust.Hold{Signer: 1, Ticket: ticket, Machine: n.Credential(ms[16]).Target().Ref()}).Update(nil)); err == nil {
			t.Errorf("ticket %d revokes one more", ticket)
		}
	}
	n.Commit(n.Set(func(s *trust.Settings) {
		s.Relays = []trust.Relay{{Machine: n.Credential(ms[16]).Target(), Addresses: []netip.AddrPort{n.Credential(ms[16]).Address}}}
	}))
	refused(t, n, "one signer revokes a relay", n.Revoke(2, ms[16]), trust.ErrRelay)
	refused(t, n, "or suspends it", n.Suspension(2, 0, ms[16]).Update(nil), trust.ErrRelay)
	outcome(t, n, "approvers do", n.Order(ms[16:]...), nil)
}

func TestARelaysDNSNameIsApprovedAndKept(t *testing.T) {
	n := trusttest.New(1, 4)
	k := n.Credential(n.Enrol(0, "oslo", 1)[0])
	at := func(host string) func(*trust.Settings) {
		return func(s *trust.Settings) {
			s.Relays = []trust.Relay{{Machine: k.Target(), Addresses: []netip.AddrPort{k.Address}, Host: host}}
		}
	}
	for _, host := range []string{"Hub.example", "hub.example.", "hub\nexample", "203.0.113.9", "-hub"} {
		refused(t, n, host, n.Set(at(host)), trust.ErrBadSettings)
	}
	n.Commit(n.Set(at("hub.example")))
	var stored trust.Extension
	if err := codec.Decode(codec.Encode(&replayed(t, n).Summary.Extension), &stored); err != nil || stored.Settings.Relays[0].Host != "hub.example" {
		t.Errorf("a machine keeps the relays %v: %v", stored.Settings.Relays, err)
	}

	old := trusttest.New(1, 4, trusttest.ThirdRules)
	k = old.Credential(old.Enrol(0, "oslo", 1)[0])
	refused(t, old, "version 3 has no room for a name", old.Set(at("hub.example")), trust.ErrUnknownRule)
}
