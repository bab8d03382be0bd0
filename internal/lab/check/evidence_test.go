package check

import (
	"slices"
	"testing"

	"meshlock/internal/lab/record"
)

// A sighting is a machine's step for its newest checkpoint.
type sighting struct {
	machine record.MachineID
	enforcement
}

func (f *fixture) sight(id record.MachineID, seconds float64, height uint64, flags record.Flags) {
	f.sightings = append(f.sightings, sighting{id, enforcement{at(seconds), f.heads[height], flags}})
}

// prove gives a machine a checkpoint with a peer's page.
func (f *fixture) prove(id, peer record.MachineID, seconds float64, height uint64, flags record.Flags) {
	f.sight(id, seconds, height, flags)
	slot := f.credentials[joinHeight][peer].Slot
	f.Proofs = append(f.Proofs, record.Proof{Machine: id, At: at(seconds), Slot: slot, Height: height, Stored: flags&record.Stored != 0})
}

// fromOldKey is a payload by a session with the key that the rotator had first.
func (f *fixture) fromOldKey(to record.MachineID, seconds float64) {
	old := f.end(rotator, seconds)
	old.Key = f.credentials[1][rotator].NodeKey
	f.deliver(3, old, to)
}

// crashBehind keeps the crasher's whole head at the start's until 8 s, through its crash.
func (f *fixture) crashBehind() {
	f.delay(crasher, joinHeight, 8)
	f.delay(victim, revokeHeight, 8)
	f.restart().Height = 1
}

// newEpoch changes the authority at 6 s, and returns that height.
func (f *fixture) newEpoch() uint64 {
	return f.commit(record.Authority, f.machines[steady], f.net.Remove(2, 0, markerHeight, false))
}

// fall has a machine enforce a lower head at a time, just before it takes the marker's.
func (f *fixture) fall(id record.MachineID, seconds float64, height uint64) {
	f.changeEnforcement(id, markerHeight, func(e enforcement) []enforcement {
		return []enforcement{{at(seconds), f.heads[height], 0}, e}
	})
}

var evidenceBreaches = []breach{
	{"new key passes before any proof of it", "P1", "machine 4, at heights 2 to 2", func(f *fixture) {
		f.delay(remote, rotateHeight, 8)
		f.deliver(3, f.end(rotator, 6), remote)
		f.prove(remote, rotator, 7, markerHeight, 0)
	}},
	{"new key passes on a checkpoint without its page", "P1", "machine 4, at heights 2 to 2", func(f *fixture) {
		f.delay(remote, rotateHeight, 8)
		f.prove(remote, steady, 5.5, markerHeight, 0)
		f.deliver(3, f.end(rotator, 6), remote)
	}},
	{"new key passes on a proof that a crash has lost", "P1", "machine 3, at heights 1 to 1", func(f *fixture) {
		f.crashBehind()
		f.prove(crasher, rotator, 4, rotateHeight, 0)
		f.deliver(3, f.end(rotator, 6), crasher)
	}},
	{"old key passes after its page has come", "P1", "machine 4, at heights 5 to 5", func(f *fixture) {
		f.delay(remote, rotateHeight, 8)
		f.prove(remote, rotator, 5.5, markerHeight, 0)
		f.fromOldKey(remote, 6)
	}},
	{"older proof follows a newer one", "P1", "machine 4, at heights 5 to 5", func(f *fixture) {
		f.delay(remote, joinHeight, 8)
		f.prove(remote, rotator, 5.5, markerHeight, 0)
		f.prove(remote, rotator, 5.6, joinHeight, 0)
		f.fromOldKey(remote, 6)
	}},
	{"proof counts below the whole head", "P1", "machine 4, at heights 5 to 5", func(f *fixture) {
		f.prove(remote, rotator, 5.5, joinHeight, 0)
		f.fromOldKey(remote, 6)
	}},
	{"entry counts below the machine's own admission", "P1", "machine 5, at heights 2 to 1", func(f *fixture) {
		f.delay(joiner, joinHeight, 8)
		f.adoptions = slices.Insert(f.adoptions, 0, adoption{joiner, at(2.01), f.heads[1]})
	}},
	{"payload under way arrives after the page that revokes its sender", "P1", "having shut it out", func(f *fixture) {
		f.delay(steady, revokeHeight, 8)
		f.prove(steady, victim, 4.025, revokeHeight, 0)
		f.staleDelivery(victim, steady, 4.02)
	}},
	{"restart forgets whom stored evidence revoked", "P1", "machine 3, at heights 4 to 4", func(f *fixture) {
		f.crashBehind()
		f.prove(crasher, victim, 4.2, revokeHeight, record.Stored)
		f.staleDelivery(victim, crasher, 5.5)
	}},
	{"restart forgets a stored page's new key", "P1", "machine 3, at heights 3 to 3", func(f *fixture) {
		f.crashBehind()
		f.prove(crasher, rotator, 4.2, rotateHeight, record.Stored)
		f.fromOldKey(crasher, 5.5)
	}},
	{"old key opens a session for a payload that was queued in its time", "P1", "machine 0,", func(f *fixture) {
		f.Deliveries = append(f.Deliveries, record.Delivery{Exchange: 3, From: f.end(steady, 2.5), To: f.end(rotator, 2.5), Session: at(3.5)})
		f.Deliveries[len(f.Deliveries)-1].To.At = at(3.6)
	}},

	{"power cut loses a stored head", "P3", "went back from height 4 to 3", func(f *fixture) { f.fall(crasher, 5.01, rotateHeight) }},
	{"restart without a power cut loses a head", "P3", "went back from height 4 to 3", func(f *fixture) {
		f.storeLate(remote, revokeHeight, 6)
		f.Starts = append(f.Starts, record.Start{Machine: remote, At: at(4.5), Height: rotateHeight})
		f.fall(remote, 4.51, rotateHeight)
	}},
	{"head is stored and not enforced", "P3", "on its disk", func(f *fixture) {
		f.changeEnforcement(remote, markerHeight, func(e enforcement) []enforcement { return []enforcement{{at(9), e.head, e.flags}} })
	}},
	{"evidence is of a fork", "P3", "took as evidence a head that is not in the log", func(f *fixture) {
		f.sight(remote, 4.05, revokeHeight, 0)
		f.sightings[0].head.Hash[0] ^= 1
	}},
	{"evidence has other signers", "P3", "took as evidence other trusted keys", func(f *fixture) {
		f.sight(remote, 4.05, revokeHeight, record.Stored)
		f.sightings[0].head.Keys[0] ^= 1
	}},
	{"proved epoch falls", "P3", "back to the authority", func(f *fixture) {
		f.delay(remote, revokeHeight, 9)
		f.sight(remote, 6.05, f.newEpoch(), 0)
		f.sight(remote, 6.06, markerHeight, 0)
	}},
	{"evidence is of an epoch before the whole head's", "P3", "back to the authority", func(f *fixture) {
		f.newEpoch()
		f.sight(remote, 7, markerHeight, 0)
	}},
	{"restart forgets a stored epoch", "P3", "back to the authority", func(f *fixture) { f.sight(crasher, 4.2, f.newEpoch(), record.Stored) }},

	{"machine ends with evidence and no whole head", "P2", "below the final head", func(f *fixture) {
		f.adoptions = slices.DeleteFunc(f.adoptions, func(a adoption) bool { return a.machine == crasher && a.head.Height == markerHeight })
		f.sight(crasher, 5.1, markerHeight, record.Stored|record.OwnPage)
	}},
	{"evidence stands in for a connected machine's head", "P2", "over 1m0s", func(f *fixture) {
		f.delay(remote, markerHeight, 70)
		f.sight(remote, 5.1, markerHeight, record.Stored|record.OwnPage)
	}},
	{"proof is of no checkpoint", "record", "so new a checkpoint", func(f *fixture) {
		f.Proofs = append(f.Proofs, record.Proof{Machine: remote, At: at(6), Height: markerHeight + 1})
	}},
}

func TestEachSlotIsJudgedByItsOwnNewestProof(t *testing.T) {
	f := newFixture()
	f.delay(remote, rotateHeight, 8)
	f.delay(victim, revokeHeight, 8)
	f.prove(remote, rotator, 5.5, markerHeight, 0)
	f.deliver(3, f.end(rotator, 6), remote)
	f.staleDelivery(victim, remote, 6) // its page has not come
	mustPass(t, f)
}

func TestAPowerCutMayLoseEvidenceThatWasNotStored(t *testing.T) {
	f := newFixture()
	f.crashBehind()
	f.prove(crasher, victim, 4.2, revokeHeight, 0)
	f.staleDelivery(victim, crasher, 5.5)
	mustPass(t, f)
}

func TestARestartNeedsOnlyTheEpochThatWasStored(t *testing.T) {
	f := newFixture()
	height := f.newEpoch()
	f.sight(crasher, 4.2, height, 0)
	mustPass(t, f)
	f.sight(crasher, 4.3, height, record.Stored)
	f.restart().Proved = height
	mustPass(t, f)
}

func TestRecoveryTakesTheOwnPageStoredAndTheRosterAWholeHead(t *testing.T) {
	f := newFixture()
	expectLatency(t, "with the head", mustPass(t, f).RosterComplete, 1, 100)
	f.delay(crasher, markerHeight, 8)
	f.sight(crasher, 5.05, markerHeight, record.OwnPage)
	f.sight(crasher, 5.06, markerHeight, record.Stored)
	f.sight(crasher, 5.1, markerHeight, record.Stored|record.OwnPage)
	r := mustPass(t, f)
	expectLatency(t, "after the checkpoint", r.RosterComplete, 1, 3000)
	expectLatency(t, "recovery", r.Recovery, 1, 100)
}
