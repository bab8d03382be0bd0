package upgrade

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"strings"
	"testing"

	"meshlock"
	"meshlock/e2e/harness"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func TestU2ANetworkUpgradesNodeByNodeUnderTraffic(t *testing.T) {
	f := newFleet(t)
	for _, server := range f.servers() {
		f.expectRules(1)
		f.upgradeServers(server)
		f.revokeAGuest()
		if server == f.Replicas[1] || server == f.Signers[1] { // the quorum is of both releases
			f.everydayChanges()
		}
	}
	f.awaitSwitch(f.servers()...)
	f.revokeAGuest()

	for _, m := range f.named(upgradedFirst...) {
		f.upgradeMachine(m)
		f.revokeAGuest()
	}
	f.expectReleases(map[string]int{meshlock.Release(): 4, control.OldRelease: 4})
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

func TestU2ANetworkOf090UpgradesNodeByNodeUnderTraffic(t *testing.T) {
	f := fleetAt(foundUpgradable(t, "0.9.0"))
	for _, server := range f.servers() {
		f.upgradeServers(server)
		f.revokeAGuest()
		if server == f.Replicas[1] || server == f.Signers[1] { // the quorum is of both releases
			f.everydayChanges()
			f.approve(f.Signers[3], f.propose(f.Signers[0], "signer", "refill", f.Signers[0].Name))
		}
	}
	for _, half := range [][]string{upgradedFirst, upgradedLast} {
		for _, m := range f.named(half...) {
			f.upgradeMachine(m)
			f.revokeAGuest()
		}
		f.everydayChanges()
	}
	f.expectReleases(map[string]int{meshlock.Release(): 8})
	f.expectNoAlarm()
}

func (s *site) expectRules(version uint32) {
	s.t.Helper()
	if rules := s.status(s.Signers[0]).Authority.Rules; cmp.Or(rules, 1) != version { // 0.8.0 does not say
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

// upgradeAllButOneSigner returns that signer, once the first knows the releases of all.
func (s *site) upgradeAllButOneSigner() (old *localnet.Node) {
	servers := s.servers()
	old = servers[len(servers)-1]
	s.upgradeServers(servers[:len(servers)-1]...)
	s.must(s.Signers[0].Await(s.ctx, "waiting for one signer", func(status control.Status) bool {
		return strings.HasSuffix(status.Signer.Unswitched, "upgrade of signer "+old.Name+" (0.8.0 or older)")
	}))
	return old
}

func TestU3WhatWorksBeforeTheSwitch(t *testing.T) {
	f := newFleet(t)
	old, first := f.upgradeAllButOneSigner(), f.Signers[0]
	f.upgradeMachine(f.named("leeds0")[0])

	for _, node := range []*localnet.Node{first, f.Replicas[0]} {
		signers, replicas := f.run(node, "signer", "list"), f.run(node, "replica", "list")
		if strings.Count(signers, meshlock.Release()) != 4 || strings.Count(signers, control.OldRelease) != 1 || strings.Count(replicas, meshlock.Release()) != 3 {
			t.Errorf("%s lists\n%s%s", node.Name, signers, replicas)
		}
	}
	f.expectAdvice(old.Name, true)
	if refusal := f.exits(5, first, "policy", "set", "--end-old-agents", "--yes"); !strings.Contains(refusal, old.Name) {
		t.Errorf("the refusal does not name the old signer: %s", refusal)
	}

	f.everydayChanges()
	f.revokeWithoutReplicas(first)
	f.revokeWithoutReplicas(old)

	// A token of the old signer and one of an upgraded signer are withdrawn by their IDs.
	for _, issuer := range []*localnet.Node{old, f.Signers[2]} {
		token := f.tokens[tokenKey{issuer, "york"}]
		f.run(first, "token", "withdraw", "--yes", token.ID.String())
		late := f.NewNode(home.Agent, "late-for-"+issuer.Name)
		if _, err := late.Join(f.ctx, token.Secret); err == nil || !strings.Contains(err.Error(), "withdrawn") {
			t.Errorf("joining with a withdrawn token of %s: %v", issuer.Name, err)
		}
		late.Kill()
	}

	// The old signer approves the changes of servers.
	for _, node := range []*localnet.Node{f.NewNode(home.Signer, "signer6"), f.NewNode(home.Replica, "replica4")} {
		f.markUpgraded(node)
		f.must(node.Keygen(f.ctx))
		f.must(node.Start("--genesis", f.Genesis()))
		f.approve(old, f.propose(first, string(node.Role), "add", node.Dir.CardPath()))
		f.must(node.AwaitReady(f.ctx))
	}
	f.expectHead(f.admit(first, 1))
	f.expectRules(1)
	f.expectNoAlarm()
	f.disableAlone("york2")
}

func TestU3ARecoveryWorksBeforeTheSwitchAndApproversCanForceThat(t *testing.T) {
	s := foundPrevious(t)
	witness := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], "witness", "leeds"))(t)
	old := s.upgradeAllButOneSigner()
	witness.Kill()
	var top uint64
	for range 300 { // more blocks than a machine replays, so the witness comes to hold only the head
		top = s.admit(s.Signers[0], 1)
	}
	s.must(cmp.Or(witness.Start(), witness.AwaitHeight(s.ctx, top)))
	for _, server := range s.servers() {
		server.Kill()
		s.must(os.RemoveAll(server.Dir.Data()))
	}
	s.must(localnet.Each(s.servers(), func(server *localnet.Node) error { return server.Start() }))
	s.must(localnet.Each(s.Signers, func(signer *localnet.Node) error {
		return signer.Await(s.ctx, "aware of the gap", func(status control.Status) bool { return strings.Contains(fmt.Sprint(status.Alarms), "gap:") })
	}))
	s.approve(old, s.propose(s.Signers[0], "recover"))
	s.must(localnet.Each(append(s.servers(), witness), func(node *localnet.Node) error {
		return cmp.Or(node.AwaitHeight(s.ctx, top+1), node.AwaitReady(s.ctx))
	}))
	s.expectRules(trust.RulesRecovery)

	s.approve(old, s.propose(s.Signers[0], "policy", "set", "--rules", "3"))
	s.awaitSwitch(s.servers()[:len(s.servers())-1]...)
	newcomer := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[0], "newcomer", "leeds"))(t)
	s.run(newcomer, "ping", "witness")

	// The signer that was left behind catches up once it is upgraded.
	s.upgradeServers(old)
	s.awaitSwitch(old)
}
