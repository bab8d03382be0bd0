package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"meshlock"
	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func TestUP3ANetworkUpgradesNodeByNodeUnderTraffic(t *testing.T) {
	f := newFleet(t)
	for _, server := range slices.Concat(f.Signers, f.Replicas) {
		f.upgradeServers(server)
		f.revokeAGuest()
		if server == f.Signers[1] || server == f.Replicas[1] { // the quorum is of both releases
			f.everydayChanges()
		}
	}
	f.expectRules(trust.RulesRecords)
	f.expectAdvice("--rules", true)
	f.switchRules(f.servers()...)
	f.revokeAGuest()

	for _, m := range f.named(upgradedFirst...) {
		f.upgradeMachine(m)
		f.revokeAGuest()
	}
	f.everydayChanges()
	f.expectReleases(map[string]int{meshlock.Release(): 4, previous: 4})
	f.expectAdvice("--end-old-agents", true)
	for _, m := range f.named(upgradedLast...) {
		f.upgradeMachine(m)
		f.revokeAGuest()
	}
	f.expectReleases(map[string]int{meshlock.Release(): 8})

	f.approve(f.Signers[1], f.propose(f.Signers[0], "policy", "set", "--end-old-agents"))
	f.expectHead(f.status(f.Signers[1]).Height, f.Signers[0])
	f.expectAdvice("--end-old-agents", false)
	f.revokeAGuest()
	f.renewTokens(f.Signers...)
	f.revokeAGuest()
	f.expectNoAlarm()
}

// The servers go back with a revocation that is not sealed, and with a switch that lacks an approval.
func TestUP3ServersGoBackUntilTheSwitch(t *testing.T) {
	f := newFleet(t)
	f.upgradeServers(f.servers()...)
	f.everydayChanges()
	f.proposeSwitch(f.servers()...)
	f.revokeWithoutReplicas(f.Signers[2], func() {
		for _, server := range f.servers() {
			server.Kill()
			f.markOld(server)
		}
		f.must(localnet.Each(f.Signers, func(signer *localnet.Node) error { return signer.Start() }))
	})
	for _, server := range f.servers() {
		f.must(server.AwaitReady(f.ctx))
		if release := f.status(server).Release; release != previous {
			t.Fatalf("%s runs %s", server.Name, release)
		}
		f.expectNothingSetAside(server)
	}
	f.everydayChanges()
	f.approve(f.Signers[3], f.propose(f.Signers[0], "signer", "refill", f.Signers[0].Name))
	f.expectNoAlarm()

	f.upgradeServers(f.servers()...)
	f.switchRules(f.servers()...)
	f.everydayChanges()
	f.expectNoAlarm()
}

// One signer and the leading replica stay old.
func TestUP3AQuorumAndMostReplicasAreEnoughForTheSwitch(t *testing.T) {
	f := newFleet(t)
	first, oldSigner, oldReplica := f.Signers[0], f.Signers[4], f.leader()
	newReplicas := slices.DeleteFunc(slices.Clone(f.Replicas), func(node *localnet.Node) bool { return node == oldReplica })
	f.upgradeMachine(f.named("leeds0")[0])
	f.upgradeServers(f.Signers[:4]...)
	f.upgradeServers(newReplicas[0])
	if refusal := f.exits(5, first, "policy", "set", "--rules", fmt.Sprint(trust.Rules), "--yes"); !strings.Contains(refusal, newReplicas[1].Listen()) {
		t.Errorf("the refusal does not name an old replica: %s", refusal)
	}
	f.upgradeServers(newReplicas[1])
	upgraded := slices.Concat(f.Signers[:4], newReplicas)
	id := f.proposeSwitch(upgraded...)
	if signers := f.run(first, "signer", "list"); strings.Count(signers, meshlock.Release()) != 4 || strings.Count(signers, previous) != 1 {
		t.Errorf("the signers are\n%s", signers)
	}
	f.expectAdvice(oldSigner.Name, true)
	if refusal := f.exits(5, first, "policy", "set", "--end-old-agents", "--yes"); !strings.Contains(refusal, oldSigner.Name) {
		t.Errorf("the refusal does not name the old signer: %s", refusal)
	}
	if f.leader() != oldReplica {
		t.Fatal("the old replica no longer leads")
	}

	f.approve(f.Signers[1], id)
	f.awaitSwitch(upgraded...)
	f.everydayChanges()

	// The servers that were left behind catch up once they are upgraded.
	f.upgradeServers(oldSigner, oldReplica)
	f.awaitSwitch(oldSigner, oldReplica)
	f.revokeAGuest()
	f.expectNoAlarm()
}

func TestUP3RevocationAndDisablementWorkWhileTheServersAreMixed(t *testing.T) {
	f := newFleet(t)
	f.upgradeServers(f.Signers[0], f.Signers[1], f.Replicas[0])
	for _, m := range f.named(upgradedFirst...) {
		f.upgradeMachine(m)
	}
	f.revokeWithoutReplicas(f.Signers[0], func() {})
	f.revokeWithoutReplicas(f.Signers[4], func() {})
	f.expectNoAlarm()
	f.disableAlone("york2")
}

// Every server has lost its data before the switch.
func TestUP1ANetworkThatNeedsARecoveryGetsToTheSwitch(t *testing.T) {
	s := foundPrevious(t)
	witness := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], "witness", "leeds"))(t)
	witness.Kill()
	var top uint64
	for range 300 { // more blocks than a machine replays, so the witness comes to hold only the head
		top = s.admit(s.Signers[0], 1)
	}
	s.must(cmp.Or(witness.Start(), witness.AwaitHeight(s.ctx, top)))
	for _, server := range s.servers() {
		server.Kill()
		s.markUpgraded(server)
		s.must(os.RemoveAll(server.Dir.Data()))
	}
	s.must(localnet.Each(s.servers(), func(server *localnet.Node) error { return server.Start() }))
	s.must(localnet.Each(s.Signers, func(signer *localnet.Node) error {
		return signer.Await(s.ctx, "aware of the gap", func(status control.Status) bool { return strings.Contains(fmt.Sprint(status.Alarms), "gap:") })
	}))
	s.approve(s.Signers[1], s.propose(s.Signers[0], "recover"))
	s.must(localnet.Each(append(s.servers(), witness), func(node *localnet.Node) error {
		return cmp.Or(node.AwaitHeight(s.ctx, top+1), node.AwaitReady(s.ctx))
	}))
	s.switchRules(s.servers()...)
	newcomer := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], "newcomer", "leeds"))(t)
	s.run(newcomer, "ping", "witness")
}

func (s *site) expectRules(version uint32) {
	s.t.Helper()
	if rules := s.status(s.Signers[0]).Authority.Rules; rules != version {
		s.t.Fatalf("the rules are of version %d, and should be of %d", rules, version)
	}
}

// expectReleases leaves out the machines that are only in the log.
func (f *fleet) expectReleases(want map[string]int) {
	f.t.Helper()
	got := map[string]int{}
	for _, depot := range depots {
		for release, count := range harness.Must(localnet.Ask[control.Fleet](f.ctx, f.Signers[0], "fleet", "--depot", depot))(f.t).Releases {
			got[release] += count
		}
	}
	if !maps.Equal(got, want) {
		f.t.Errorf("fleet counts %v, and should count %v", got, want)
	}
}

func (s *site) expectAdvice(advice string, given bool) {
	s.t.Helper()
	said, _ := s.Signers[0].Run(s.ctx, "", "doctor") // only its words matter here
	if strings.Contains(string(said), advice) != given || len(said) == 0 {
		s.t.Errorf("doctor should ask for %s: %v; it says\n%s", advice, given, said)
	}
}
