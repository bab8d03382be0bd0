package e2e

import (
	"slices"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

func sealsNoDenial(p passage) bool { return p.inward && carriesDenial(p) }

func TestG4AReleaseEndsAThiefsDenialsThatTheCoordinatorWillNotSeal(t *testing.T) {
	s := newSiege(t, "a", "b", "c", "laptop")
	f := s.lie()
	f.hold(func(p passage) bool { return sealsNoDenial(p) || submits(trust.KindChange)(p) })
	s.exits(5, "signer3", "revoke", "laptop")
	s.deny("c", "a", "b", "c")
	s.must("signer1", "token", "create") // the log goes on
	s.awaitDenials(3, "a", "b", "c", "signer1")

	s.approve("2s", "revoke-keys", "signer4", "--cut-off", "9", "--release")
	s.awaitTalk("a", "b")
	if s.talks("c", "laptop") {
		t.Error("another signer's denial has ended")
	}

	// The coordinator now seals the released holds, and ignores the removal for as long as it can. That costs the thief's two tickets.
	f.repeat(func(p passage) bool { _, is := p.message.(*wire.Denial); return is })
	s.await("the holds are sealed", func() bool { return len(s.revoked("a", "b", "laptop")) == 3 })
	f.relent()
	s.awaitDenials(0, "replica1", "c", "signer1")
	if len(s.revoked("c")) > 0 || !strings.Contains(s.say("signer1", "signer", "list"), "stolen") {
		t.Errorf("the thief has a third machine, or is not removed:\n%s", s.say("signer1", "log"))
	}
}

func TestG3NoReplayOrChangeLiftsADenialThatTheCoordinatorWillNotSeal(t *testing.T) {
	s := newSiege(t, "a", "spent", "released", "laptop")
	f := s.lie()
	s.must("signer3", "revoke", "spent")
	f.hold(sealsNoDenial)
	s.exits(5, "signer3", "revoke", "released")
	s.approve("2s", "signer", "release", "signer3")
	s.approve("30s", "signer", "refill", "signer3")
	s.exits(5, "signer3", "revoke", "laptop")
	s.approve("30s", "signer", "refill", "signer3")
	s.approve("30s", "policy", "set", "--budget", "1")

	// Every old denial and the old release go back out, and every old submission comes in again.
	f.repeat(func(p passage) bool {
		if carriesDenial(p) {
			passage{p.line, false, p.message}.send()
		}
		return submits()(p) || carriesProposal(p)
	})
	s.must("signer1", "token", "create")
	harness.Must(0, harness.SettleSigners(s.ctx, s.Network))(t)
	s.awaitDenials(1, "a", "signer1", "signer3")
	s.awaitTalk("a", "released")
	if s.talks("a", "laptop") {
		t.Error("the denied machine talks")
	}
	if fleet := s.say("signer1", "fleet"); !strings.Contains(fleet, "by signer3: blocked until it is sealed") {
		t.Errorf("fleet does not list the denial:\n%s", fleet)
	}
}

// recoverFromImages has some machines join and go off, loses the blocks that admitted them, and recovers from the machines that are on.
func (s *siege) recoverFromImages(on, off []string) {
	servers := []string{"replica1", "signer1", "signer2", "signer3"}
	var rollBacks []func()
	for _, name := range servers {
		rollBacks = append(rollBacks, s.image(name))
	}
	s.join(off...)
	for range 20 { // a machine would replay a short log, and not jump over it
		s.must("signer1", "token", "create")
	}
	s.kill(slices.Concat(on, off)...)
	for _, name := range on { // it then starts from a checkpoint, and has no block to give back
		harness.Must(0, harness.LoseHeads(s.Find(name), true))(s.t)
	}
	s.startReady(on...)
	harness.Must(0, harness.Settle(s.ctx, s.Network))(s.t)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	s.start(servers...)
	s.await("the gap is found", func() bool { return strings.Contains(s.say("signer1", "status"), "gap: blocks") })
	s.approve("30s", "recover")
	harness.Must(0, harness.Settle(s.ctx, s.Network))(s.t)
}

func TestG4AThiefCannotFillTheLeaderWithDenialsOfMachinesThatARecoveryLost(t *testing.T) {
	s := newSiege(t, "a", "server")
	s.recoverFromImages([]string{"a", "server"}, []string{"off1", "off2"})
	s.kill("a")
	s.deny("replica1", "off1", "off2")
	others := []string{"replica1", "signer1", "signer2", "signer3", "server"}
	s.kill(others...)
	s.start("a")
	s.deny("a", "server")
	s.awaitDenials(1, "a")
	s.start(others...)
	s.awaitDenials(0, "replica1")
	s.approve("30s", "signer", "release", "signer4") // a keeps its hold, whose ticket the log has spent
	s.awaitDenials(0, "a")
	s.awaitTalk("a", "server")
	if got := s.status(s.replica).Machines; got != 2 {
		t.Errorf("%d of 4 machines are left after a budget of 2", got)
	}
}

func TestG4AThiefCannotBlockARelayUnnoticedOnAMachineThatWasAway(t *testing.T) {
	s := newSiege(t, "away", "old")
	s.kill("away")
	s.join("new")
	for _, name := range []string{"old", "new"} {
		s.approve("30s", "relay", "add", name, "--address", s.Find(name).At(7413))
	}
	others := []string{"replica1", "signer1", "signer2", "signer3", "old", "new"}
	s.kill(others...)
	s.start("away")
	s.deny("away", "old", "new")
	s.start(others...)
	harness.Must(0, harness.Settle(s.ctx, s.Network))(t)

	// The machine keeps both holds, which no leader can seal.
	s.await("fleet asks for a person", func() bool { return strings.Contains(s.say("signer1", "fleet"), "meshlock signer release") })
	s.approve("30s", "signer", "release", "signer4")
	s.awaitTalk("away", "old")
	s.awaitTalk("away", "new")
}
