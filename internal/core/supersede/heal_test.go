package supersede

import (
	"errors"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func (b branch) next(rival *trust.State, standing Standing) *trust.Heal {
	log := Log{Head: b.State, Directory: b.Directory, Fork: b.fork}
	_, applied, _ := b.Begin().Replay(b.Verifier, b.Blocks)
	for _, block := range applied {
		for _, effect := range block.Effects {
			if effect.Logged != nil {
				log.Records = append(log.Records, b.Directory.Registry.Find(keyOf(effect.Logged)))
			}
		}
	}
	log.Records = slices.DeleteFunc(log.Records, func(l *trust.Logged) bool { return l == nil })
	return NextHeal(log, rival, standing)
}

func keyOf(l *trust.Logged) trust.PublicKey {
	switch record := l.Record.(type) {
	case *trust.TokenBatch:
		return record.Tokens[0].Key
	case *trust.Permit:
		return record.Key
	}
	return trust.PublicKey{}
}

// heal seals heals until the log names the rival, or only approvers can go on. A machine that has no rival replays them.
func (b branch) heal(t *testing.T, rival *trust.State) (blocks int) {
	t.Helper()
	for ; !b.State.Healed().Names(rival.Head()); blocks++ {
		h := b.next(rival, Disowned)
		if h == nil {
			break
		} else if blocks > 3 {
			t.Fatalf("the heals do not end: %+v", h)
		}
		b.Commit(b.VoteFor(h))
	}
	if replayed, _, err := b.Begin().Replay(b.Verifier, b.Blocks); err != nil || replayed.Head() != b.State.Head() {
		t.Fatal("the healed log does not replay:", err)
	}
	return blocks
}

// An act is what one branch does to a machine after the fork.
type act struct {
	name string
	do   func(branch, *trusttest.Machine)
	// leaves is the machine's state afterwards, and readmits says that its admission from before the fork has ended.
	leaves   state
	readmits bool
}

type state int

const (
	member state = iota
	suspended
	revoked
)

func revoke(b branch, m *trusttest.Machine)  { b.Commit(b.Revoke(0, m)) }
func suspend(b branch, m *trusttest.Machine) { b.Commit(b.Suspension(1, 0, m).Update(nil)) }
func resume(b branch, m *trusttest.Machine)  { b.Commit(b.Resume(1, m)) }
func refillSlot(b branch, _ *trusttest.Machine) {
	b.Enrol(0, "rome", 2)
}

func reinstate(b branch, m *trusttest.Machine) {
	was := b.Credential(m)
	revoke(b, m)
	b.Commit(b.Reinstate(2, was))
}

func each(steps ...func(branch, *trusttest.Machine)) func(branch, *trusttest.Machine) {
	return func(b branch, m *trusttest.Machine) {
		for _, step := range steps {
			step(b, m)
		}
	}
}

var acts = []act{
	{"nothing", each(), member, false},
	{"suspend", suspend, suspended, false},
	{"suspend and resume", each(suspend, resume), member, false},
	{"suspend twice", each(suspend, resume, suspend), suspended, false},
	{"revoke", revoke, revoked, false},
	{"revoke and reuse the slot", each(revoke, refillSlot), revoked, false},
	{"reinstate", reinstate, member, true},
	{"reinstate and suspend", each(reinstate, suspend), suspended, true},
	{"reinstate and revoke", each(reinstate, revoke), revoked, true},
	{"reinstate, revoke and reuse the slot", each(reinstate, revoke, refillSlot), revoked, true},
}

func (b branch) stateOf(m *trusttest.Machine) state {
	switch k := b.Credential(m); {
	case k == nil:
		return revoked
	case b.State.Roster.Entry(k.Slot).Standing.Suspended():
		return suspended
	}
	return member
}

func TestAHealLeavesEachMachineInTheStricterState(t *testing.T) {
	for _, ours := range acts {
		for _, theirs := range acts {
			live, lost := parted()
			lost.Commit()
			ours.do(live, live.machines[1])
			theirs.do(lost, lost.machines[1])
			want, others := max(ours.leaves, theirs.leaves), int(live.State.Summary.Machines)
			if ours.leaves != revoked {
				others--
			}
			if theirs.readmits && !ours.readmits {
				want = revoked // or the key that the rival revoked would come back
			}
			if live.heal(t, lost.State) != 1 || live.stateOf(live.machines[1]) != want {
				t.Errorf("%s here and %s there: state %d, want %d", ours.name, theirs.name, live.stateOf(live.machines[1]), want)
			}
			if want != revoked {
				others++
			}
			if int(live.State.Summary.Machines) != others {
				t.Errorf("%s here and %s there: %d machines are left, want %d", ours.name, theirs.name, live.State.Summary.Machines, others)
			}
		}
	}
}

func TestNoResumptionOfEitherBranchEndsASuspensionThatAHealCarried(t *testing.T) {
	live, lost := parted()
	each(suspend, resume, suspend)(lost, lost.machines[1])
	suspend(live, live.machines[1])
	stale := []*trust.Resumption{live.Resumption(live.machines[1]), lost.Resumption(lost.machines[1])}
	live.heal(t, lost.State)
	for _, resumption := range stale {
		if _, err := live.Propose(live.Approved(resumption)); !errors.Is(err, trust.ErrSuspendedAgain) {
			t.Errorf("a resumption from before the heal gives %v", err)
		}
	}
	if holder := live.State.Roster.Entry(1).Standing.Holder; holder != roster.Approvers {
		t.Errorf("the suspension is held by %d", holder)
	}
}

func TestA6AHealLeavesAnIdleMachineIdleAndLoosensNoOtherSuspension(t *testing.T) {
	idle := func(b branch, m *trusttest.Machine) { b.Commit(b.End(trust.CauseIdle, m)) }
	for name, test := range map[string]struct {
		ours, theirs func(branch, *trusttest.Machine)
		want         roster.Holder
	}{
		"idle there":                    {each(), idle, roster.Idleness},
		"idle on both":                  {idle, idle, roster.Idleness},
		"suspended here and idle there": {suspend, idle, roster.HeldBy(1)},
		"idle here and suspended there": {idle, suspend, roster.Approvers},
	} {
		live, lost := parted()
		for _, b := range []branch{live, lost} {
			b.Commit(b.Set(func(s *trust.Settings) { s.ExpireAfter = 86400 }))
		}
		test.ours(live, live.machines[1])
		test.theirs(lost, lost.machines[1])
		live.heal(t, lost.State)
		if holder := live.State.Roster.Entry(1).Standing.Holder; holder != test.want || !live.State.Supersedes(&lost.State.Trail) {
			t.Errorf("%s: the suspension is held by %d, or the heal has not ended", name, holder)
		}
	}
}

func TestEndsAreCarriedAtOnceAndTheBranchIsNamedOnlyAfterItsChangesAreRepeated(t *testing.T) {
	live, lost := parted()
	lower := func(c *trust.Change) { c.Authority.Policy.Budget = 3 }
	lost.Commit(lost.Change(lower))
	revoke(lost, lost.machines[0])
	suspend(lost, lost.machines[1])
	if live.heal(t, lost.State) != 1 || live.stateOf(live.machines[0]) != revoked || live.stateOf(live.machines[1]) != suspended {
		t.Fatal("the rival's ends are not carried over in one block")
	} else if live.State.Supersedes(&lost.State.Trail) {
		t.Fatal("the rival is superseded, though the log lacks its change")
	}
	live.Commit(live.Change(lower))
	epoch := live.State.EpochAfter()
	if live.heal(t, lost.State); !live.State.Supersedes(&lost.State.Trail) || live.State.EpochAfter() != epoch {
		t.Errorf("superseded: %t, in epoch %d from %d", live.State.Supersedes(&lost.State.Trail), live.State.EpochAfter(), epoch)
	}
}

func TestAHealEndsTheProposalsFromBeforeTheForkAndTouchesNoTicket(t *testing.T) {
	live, lost := parted()
	revoke(lost, lost.machines[0])
	open, tickets := live.Order(live.machines[2]), live.State.Summary.Tickets(0).Unspent
	live.heal(t, lost.State)
	if _, err := live.Propose(open); err == nil {
		t.Error("a proposal that the rival may have cancelled is sealed")
	}
	if !slices.Equal(live.State.Summary.Tickets(0).Unspent, tickets) {
		t.Error("the tickets have changed")
	}
}

func TestAnEarlierHeadOfAHealedBranchUndoesNoLaterDecision(t *testing.T) {
	live, lost := parted()
	was := live.Credential(live.machines[0])
	revoke(lost, lost.machines[0])
	suspend(lost, lost.machines[1])
	earlier := lost.State
	lost.Commit()
	live.heal(t, lost.State)
	live.Commit(live.Reinstate(2, was), live.Approved(live.Resumption(live.machines[1])))
	if h := live.next(earlier, Disowned); h.Items() > 0 || h.Final == nil || h.Final.NewEpoch {
		t.Errorf("the heal does more than name the head: %+v", h)
	}
}

func TestAHeadOfTheLogItselfEndsNothing(t *testing.T) {
	live, _ := parted()
	suspend(live, live.machines[1])
	was := live.Credential(live.machines[0])
	revoke(live, live.machines[0])
	earlier := live.State
	resume(live, live.machines[1])
	live.Commit(live.Reinstate(2, was))
	if h := live.next(earlier, Ancestor); h.Items() > 0 || h.Final.NewEpoch {
		t.Errorf("the heal of an ancestor is %+v", h)
	}
	live.Commit(live.Recover())
	if h := live.next(earlier, Unknown); h.Items() > 0 || h.Final.NewEpoch {
		t.Errorf("the heal of a head below a recovery is %+v", h)
	}
}

func TestMoreEndsThanOneUpdateHoldsTakeSeveralHeals(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 4)
		b.BeginRun("founding")
		b.machines = slices.Concat(b.Enrol(0, "oslo", 600), b.Enrol(0, "oslo", 600))
	}
	live.BeginRun("restored")
	lost.Commit(lost.Order(lost.machines[1:600]...), lost.Order(lost.machines[600:]...))
	if blocks := live.heal(t, lost.State); blocks != 2 || live.State.Summary.Machines != 1 {
		t.Errorf("%d machines are left after %d heals", live.State.Summary.Machines, blocks)
	}
}

func TestARestoreToBeforeTheFirstRunEndsOnlyWhatTheRivalEnded(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 4, trusttest.FirstRules)
		b.machines = b.Enrol(0, "oslo", 4)
	}
	live.Enrol(1, "rome", 1) // no run says that this came after the fork
	for name, b := range map[string]branch{"restored": live, "upgraded": lost} {
		b.Commit(b.Switch())
		b.BeginRun(name)
	}
	revoke(lost, lost.machines[1])
	live.Enrol(1, "rome", 2)
	if got := live.ended(lost.State); len(got) != 1 || got[0] != live.Credential(live.machines[1]).Target() {
		t.Errorf("%v would be revoked", got)
	}
}

func TestAPermitThatWasLoggedAfterTheForkEndsOnlyIfItMayBeOlderThanTheRecords(t *testing.T) {
	for _, records := range []bool{false, true} {
		var live, lost branch
		for name, b := range map[string]*branch{"restored": &live, "upgraded": &lost} {
			b.Network = trusttest.New(1, 4, trusttest.FirstRules)
			if !records && b == &live {
				b.Commit() // so that the two switches differ
			}
			if b.Commit(b.Switch()); records {
				b.BeginRun("shared")
			}
			b.BeginRun(name)
		}
		permit := &trust.Permit{Key: trust.GenerateKey(live.Entropy).Public(), Label: "ci", Scopes: 1, MachinesPerDay: 1, TokenLifetime: 1, Expires: 1 << 40}
		live.Commit(live.Record(0, permit))
		if live.heal(t, lost.State); live.Directory.Token(permit.Key).Withdrawn == records {
			t.Errorf("the fork had records: %t, and the permit is withdrawn: %t", records, records)
		}
	}
}

// An agent of 0.9.1 can read no page with a suspension, and so would miss this heal's revocations and every later one.
func TestAHealRevokesWhatItCannotSuspendWhileOldAgentsRun(t *testing.T) {
	var live, lost branch
	for _, b := range []*branch{&live, &lost} {
		b.Network = trusttest.New(1, 5, trusttest.ThirdRules)
		b.machines = b.Enrol(0, "oslo", 4)
		b.Commit(b.Switch())
		b.BeginRun("switched")
	}
	live.BeginRun("restored")
	endOldAgents := func(s *trust.Settings) { s.OldAgentsEnded = true }
	lost.Commit(lost.Set(endOldAgents))
	revoke(lost, lost.machines[0])
	suspend(lost, lost.machines[1])
	was := live.Credential(live.machines[1])

	suspension := &trust.Heal{Ends: []trust.HealEnd{{Machine: was.Target().Ref(), Standing: lost.State.Roster.Entry(was.Slot).Standing}}}
	if _, err := live.Propose(live.VoteFor(suspension)); !errors.Is(err, trust.ErrOldAgents) {
		t.Errorf("a heal that suspends gives %v", err)
	}
	if live.heal(t, lost.State); live.stateOf(live.machines[0]) != revoked || live.stateOf(live.machines[1]) != revoked || live.State.Summary.Machines != 2 {
		t.Fatal("the heal does not revoke just the two machines")
	}
	live.Commit(live.Set(endOldAgents))
	live.heal(t, lost.State)
	if live.Commit(live.Reinstate(2, was)); !live.State.Supersedes(&lost.State.Trail) || live.stateOf(live.machines[1]) != member {
		t.Error("the rival is not superseded, or the machine cannot come back")
	}
}
