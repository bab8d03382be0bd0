package e2e

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/outside/trust/stolen"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// A siege is a network of one replica and four signers, each with a budget of 2.
// The test holds the key of the last signer, which is not running.
type siege struct {
	*localnet.Network
	t       *testing.T
	ctx     context.Context
	key     stolen.Key
	replica *localnet.Node
	targets map[string]trust.Target
	ips     map[string]string
	// flags are those with which start runs a node.
	flags map[string][]string
}

func newSiege(t *testing.T, machines ...string) *siege {
	t.Parallel()
	s := &siege{t: t, ctx: harness.Context(t), targets: map[string]trust.Target{}, ips: map[string]string{}}
	s.Network = harness.Start(t, localnet.Config{Replicas: 1, Signers: 4, Init: []string{"--budget", "2"}})
	s.replica, s.key = s.Replicas[0], stolen.KeyIn(string(s.Signers[3].Dir))
	s.join(machines...)
	s.Signers[3].Kill()
	return s
}

func (s *siege) join(names ...string) {
	for _, name := range names {
		node := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], name, "leeds"))(s.t)
		m := s.status(node).Agent.Machine
		s.targets[name], s.ips[name] = trust.Target{Identity: m.Identity, Slot: m.Slot, Admitted: m.Admitted}, m.MeshIP.String()
	}
	harness.Must(0, harness.Settle(s.ctx, s.Network))(s.t)
}

func (s *siege) status(node *localnet.Node) control.Status {
	return harness.Must(node.Client().Status(s.ctx))(s.t)
}

// hold returns the stolen key's revocation of a machine, on one of its two tickets.
func (s *siege) hold(ticket int, name string) trust.Denial {
	h := &trust.Hold{Signer: s.key.ID, Ticket: trust.Ticket(ticket), Machine: s.targets[name].Ref()}
	h.Signature = s.key.Signing.Sign(h.Statement(s.key.Network))
	return h
}

// deny offers one node the stolen key's holds of some machines, on its tickets in turn.
func (s *siege) deny(to string, names ...string) {
	var holds []trust.Denial
	for i, name := range names {
		holds = append(holds, s.hold(i%2, name))
	}
	stolen.Offer(s.Find(to).Listen(), holds...)
}

func (s *siege) kill(names ...string) {
	for _, name := range names {
		s.Find(name).Kill()
	}
}

func (s *siege) start(names ...string) {
	for _, name := range names {
		harness.Must(0, s.Find(name).Start(s.flags[name]...))(s.t)
		harness.Must(0, s.Find(name).AwaitUp(s.ctx))(s.t)
	}
}

// say runs a command, and returns all that it printed whether or not it failed.
func (s *siege) say(node string, args ...string) string {
	out, err := s.Find(node).Run(s.ctx, "", args...)
	if err != nil {
		return string(out) + err.Error()
	}
	return string(out)
}

// approve has signer1 propose something and signer2 approve it from a file, which needs no coordinator.
func (s *siege) approve(timeout string, args ...string) {
	proposed := s.say("signer1", append(args, "--yes")...)
	id := regexp.MustCompile(`Proposal (\w+)`).FindStringSubmatch(proposed)
	if id == nil {
		s.t.Fatal(proposed)
	}
	out, err := s.Signers[1].Run(s.ctx, s.say("signer1", "proposal", "export", id[1]), "approve", "--yes", "--timeout", timeout, "-")
	s.t.Log(args, proposed, string(out), err)
}

func (s *siege) await(what string, met func() bool) {
	s.t.Helper()
	for giveUp := time.Now().Add(40 * time.Second); !met(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(giveUp) {
			s.t.Fatalf("never happened: %s\n%s", what, s.say("signer1", "fleet"))
		}
	}
}

func (s *siege) awaitDenials(count int, names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.await(fmt.Sprint(name, " enforces ", count), func() bool { return s.status(s.Find(name)).Denials == count })
	}
}

func (s *siege) talks(from, to string) bool {
	_, err := s.Find(from).Run(s.ctx, "", "ping", "--timeout", "3s", s.ips[to])
	return err == nil
}

func (s *siege) awaitTalk(from, to string) {
	s.t.Helper()
	s.await(from+" talks to "+to, func() bool { return s.talks(from, to) })
}

func (s *siege) revoked(names ...string) []string {
	return slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(s.say("signer1", "show", name), "revoked") })
}

func TestG4AReleaseEndsWhatAThiefHasShownEachNode(t *testing.T) {
	s := newSiege(t, "a", "b", "c", "d", "e", "f")
	s.kill("a", "b", "c", "d", "e", "f", "replica1", "signer1", "signer2", "signer3")
	for _, shown := range [][]string{{"replica1", "e", "f", "a"}, {"a", "b", "c", "d"}, {"b", "a", "d", "c"}} {
		s.start(shown[0])
		s.deny(shown[0], shown[1:]...)
		s.awaitDenials(2, shown[0])
		s.kill(shown[0])
	}
	s.start("replica1", "signer1") // a signer that starts beside the machines takes the holds of whoever answers first
	s.awaitDenials(2, "signer1")
	s.kill("signer1")
	s.start("a", "b", "c", "d")
	s.awaitDenials(2, "replica1", "a", "b", "c", "d")
	s.start("signer1", "signer2", "signer3")
	s.awaitDenials(0, "replica1", "signer1")
	for _, name := range []string{"a", "b"} {
		s.await(name+" says that the log cannot take its holds", func() bool { return strings.Contains(s.say(name, "status"), "unsealed: ") })
	}
	s.awaitDenials(2, "a", "b")
	if fleet := s.say("signer1", "fleet"); !regexp.MustCompile(`[234] denial alarm`).MatchString(fleet) {
		t.Errorf("the machines that keep holds do not say so:\n%s", fleet)
	}
	s.approve("30s", "signer", "release", "signer4")
	s.awaitDenials(0, "a", "b", "c", "d")
	s.awaitTalk("a", "b")
	s.awaitTalk("b", "d")
	if got := s.revoked("a", "b", "c", "d", "e", "f"); !slices.Equal(got, []string{"e", "f"}) {
		t.Errorf("%v are revoked", got)
	}
}

func TestG3AReplicaThatRestartsSealsTheFirstHoldOnATicket(t *testing.T) {
	s := newSiege(t, "spent", "laptop", "till")
	s.deny("replica1", "spent")
	s.await("one is sealed", func() bool { return len(s.revoked("spent")) == 1 })
	s.kill("signer1", "signer2", "signer3", "spent", "laptop", "till")

	owners, thiefs := s.hold(1, "laptop"), s.hold(1, "till")
	stolen.Offer(s.replica.Listen(), owners, thiefs)
	s.awaitDenials(1, "replica1")
	s.kill("replica1")
	s.start("replica1")
	stolen.Offer(s.replica.Listen(), thiefs)
	s.start("signer1", "signer2", "signer3")
	s.await("another is sealed", func() bool { return len(s.revoked("laptop", "till")) > 0 })
	if got := s.revoked("laptop", "till"); !slices.Equal(got, []string{"laptop"}) {
		t.Errorf("%v is revoked", got)
	}
}

func TestG4AKeyThatWasRemovedBeforeAMachineJoinedCannotBlockIt(t *testing.T) {
	s := newSiege(t, "away")
	s.kill("away")
	s.approve("30s", "revoke-keys", "signer4", "--cut-off", "1")
	s.join("server")
	s.kill("replica1", "signer1", "signer2", "signer3", "server")
	s.start("away")
	s.deny("away", "server")
	s.start("replica1", "signer1", "signer2", "signer3", "server")
	harness.Must(0, harness.Settle(s.ctx, s.Network))(t)
	s.awaitTalk("away", "server")
}

func TestG3AReleaseOutlastsCrashesAndStallsNoBlockThatHoldsItsDenials(t *testing.T) {
	s := newSiege(t, "a", "b", "off")
	s.kill("signer3") // the leader proposes the denials, and two signers are no quorum
	s.deny("replica1", "a", "b")
	s.awaitDenials(2, "a", "b", "off", "signer1")
	if s.talks("off", "a") {
		t.Fatal("a denied machine talks")
	}
	s.kill("off", "replica1")
	s.approve("2s", "revoke-keys", "signer4", "--cut-off", "1", "--release")
	s.awaitTalk("a", "b")
	s.kill("a", "b", "signer1", "signer2")
	s.start("a", "b", "off")
	s.awaitTalk("off", "a")
	s.kill("a", "b", "off")
	s.start("replica1", "signer3", "signer1", "signer2", "a", "b", "off")
	s.join("later")
	s.awaitDenials(0, "replica1", "signer1", "off", "later")
	s.awaitTalk("off", "later")
	if len(s.revoked("a", "b")) == 0 { // the signers may finish the block that they had voted for
		s.awaitTalk("a", "b")
	}
}

func TestG3ADenialThatOnlyAMachineHoldsIsSealedInALaterEpoch(t *testing.T) {
	s := newSiege(t, "a", "laptop")
	s.kill("replica1", "signer1", "signer2", "signer3", "laptop")
	s.deny("a", "laptop")
	s.kill("a")
	s.start("replica1", "signer1", "signer2", "signer3")
	s.approve("30s", "policy", "set", "--budget", "3")
	s.start("a")
	s.await("it is sealed", func() bool { return len(s.revoked("laptop")) == 1 })
}
