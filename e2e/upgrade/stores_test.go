package upgrade

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/sim/simtest"
)

// The old release runs alone and is killed. Each node then starts alone, so no other can mend its store.
func TestUP1WhatOlderReleasesStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for version := range olderReleases {
		t.Run(version, func(t *testing.T) {
			binary := release(t, version)
			t.Parallel()
			s := found(t, binary, version)
			p := s.makePast(true)
			s.Binary = harness.Binary
			for _, node := range p.nodes {
				for range 2 { // the first start converts what it finds
					s.must(node.Start())
					s.expectAsBefore(node, p)
					node.Kill()
				}
			}
			s.expectMachinesToTalkAlone(p)
			s.startServers()
			if version < "0.8.0" { // earlier stores do not show that they are no copies
				s.endWait()
			}
			s.expectServersToGoOn(p, version)
		})
	}
}

// Every server is lost, and comes back in a new directory from the backup that the old release made.
func TestUP1BackupsOfOlderReleasesAreRestoredWhole(t *testing.T) {
	t.Parallel()
	for version := range olderReleases {
		t.Run(version, func(t *testing.T) {
			binary := release(t, version)
			t.Parallel()
			s := found(t, binary, version)
			p := s.makePast(false) // restored signers wait for every machine, so all must run
			servers := slices.Concat(s.Replicas, s.Signers[:4])
			for _, node := range servers {
				s.run(node, "backup", "--with-keys", node.Name+".backup")
				s.must(os.RemoveAll(string(node.Dir)))
			}
			s.Binary = harness.Binary
			for _, node := range servers {
				s.run(node, "restore", "--yes", node.Name+".backup")
				s.must(node.Start())
				s.expectAsBefore(node, p)
				node.Kill()
			}
			s.expectMachinesToTalkAlone(p)
			s.startServers()
			s.expectServersToGoOn(p, version)
		})
	}
}

// A past is what an old release was left with.
type past struct {
	nodes                  []*localnet.Node
	statuses               map[*localnet.Node]control.Status
	machines               []control.Machine
	kept, rotated, blocked *localnet.Node
	token, proposal        string
	propose                func() string
	// enacted reports whether a head has what the proposal asks for.
	enacted func(control.Status) bool
}

func (s *site) makePast(large bool) *past {
	p, issuer := &past{statuses: map[*localnet.Node]control.Status{}}, s.Signers[0]
	join := func(name, depot string, voucher int) *localnet.Node {
		return harness.Must(harness.Join(s.ctx, s.Network, s.Signers[voucher], name, depot))(s.t)
	}
	p.kept = join("kept", "leeds", 4)
	if large {
		s.growRoster()
	}
	p.rotated, p.blocked = join("rotated", "york", 0), join("blocked", "leeds", 1)
	join("revoked", "leeds", 1).Kill()
	s.run(p.rotated, "rotate")
	s.run(s.Signers[1], "revoke", "--yes", "revoked")
	s.approve(s.Signers[1], s.propose(issuer, "signer", "remove", s.Signers[4].Name))
	s.Signers[4].Kill()
	s.must(harness.Settle(s.ctx, s.Network))
	s.run(p.kept, "ping", "rotated")
	p.token = harness.Must(s.Token(s.ctx, "--depot", "leeds", "--uses", "2"))(s.t)
	p.machines = harness.Must(localnet.Ask[[]control.Machine](s.ctx, issuer, "list", "--state", "any"))(s.t)
	if large {
		s.proposeRevocation(p)
	} else {
		p.propose = func() string { return s.propose(issuer, "policy", "set", "--budget", "77") }
		p.enacted = func(status control.Status) bool { return status.Authority.Budget == 77 }
	}
	p.proposal = p.propose()
	p.nodes = slices.Concat(s.Replicas, s.Signers[:4], []*localnet.Node{p.kept, p.rotated})

	// With two of four signers down, this revocation stays unsealed.
	for _, node := range []*localnet.Node{s.Signers[2], s.Signers[3], p.blocked} {
		p.statuses[node] = s.status(node)
		s.run(node, "stop")
		node.Kill()
	}
	s.exits(5, issuer, "revoke", "--yes", "blocked", "--timeout", "3s")
	for _, node := range p.nodes {
		if _, stopped := p.statuses[node]; !stopped {
			s.must(node.Await(s.ctx, "told of the revocation", func(status control.Status) bool { return status.Denials == 1 }))
			p.statuses[node] = s.status(node)
		}
	}
	s.Stop()
	return p
}

// proposeRevocation names more machines than one signer may revoke. Unlike a change, it outlasts the end of a wait.
func (s *site) proposeRevocation(p *past) {
	const count = 100
	names := s.absentNames(count)
	p.propose = func() string { return s.proposeFor("revoke", names...) }
	p.enacted = func(status control.Status) bool { return status.Machines < largeRoster-count/2 }
}

// endWait has signers go on without the machines that never run.
func (s *site) endWait() {
	s.t.Helper()
	s.must(localnet.Each(s.Signers[:4], func(signer *localnet.Node) error {
		return signer.Await(s.ctx, "waiting for machines", func(status control.Status) bool { return len(status.Starting) == 4 })
	}))
	s.approve(s.Signers[1], s.propose(s.Signers[0], "recover"))
}

func (s *site) expectAsBefore(node *localnet.Node, p *past) {
	s.t.Helper()
	s.must(node.AwaitUp(s.ctx))
	was, is := p.statuses[node], s.status(node)
	was.Authority.Rules, was.Authority.Moved = is.Authority.Rules, is.Authority.Moved // which older releases do not report
	was.Authority.OldAgentsEnded = false                                              // 0.9.0 and 0.9.1 mean the agents of 0.8.0
	if is.Height != was.Height || is.Head != was.Head || is.Machines != was.Machines || is.Denials != was.Denials || !reflect.DeepEqual(is.Authority, was.Authority) {
		s.t.Fatalf("%s was\n%+v\n%+v\nand is\n%+v\n%+v", node.Name, was, was.Authority, is, is.Authority)
	}
	s.expectNothingSetAside(node)
	if node.Role == home.Agent {
		if own := is.Agent.Machine; own.NodeKey != was.Agent.Machine.NodeKey || own.Identity != was.Agent.Machine.Identity || is.Agent.Standing != "member" {
			s.t.Fatalf("%s was %+v, and is %+v, %s", node.Name, was.Agent.Machine, own, is.Agent.Standing)
		}
		return
	}
	listed := harness.Must(localnet.Ask[[]control.Machine](s.ctx, node, "list", "--state", "any", "--local"))(s.t)
	if !slices.EqualFunc(listed, p.machines, func(is, was control.Machine) bool {
		if is.Reason = was.Reason; is.Name == "blocked" {
			is.State = was.State
		}
		explained := (is.Revoked != nil) == (was.State == control.StateRevoked)
		is.Revoked = was.Revoked // which older releases do not report
		return explained && reflect.DeepEqual(is, was)
	}) {
		s.t.Fatalf("%s lists %d machines, which are not the %d that there were", node.Name, len(listed), len(p.machines))
	}
	log := filepath.Join(s.t.TempDir(), "log")
	s.run(node, "export", log, "--local")
	s.run(node, "audit", log, "--network", fmt.Sprint(s.id))
}

func (s *site) expectNothingSetAside(node *localnet.Node) {
	s.t.Helper()
	alarms := s.status(node).Alarms
	if damaged, _ := filepath.Glob(node.Dir.Data() + "-damaged*"); len(damaged) > 0 || slices.ContainsFunc(alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "disk") }) {
		s.t.Fatalf("%s set %v aside, and has the alarms %q", node.Name, damaged, alarms)
	}
}

func (s *site) expectMachinesToTalkAlone(p *past) {
	s.must(localnet.Each([]*localnet.Node{p.kept, p.rotated}, func(node *localnet.Node) error { return cmp.Or(node.Start(), node.AwaitUp(s.ctx)) }))
	s.run(p.kept, "ping", "rotated")
	s.run(p.rotated, "ping", p.statuses[p.kept].Agent.Machine.MeshIP.String())
	s.must(cmp.Or(p.blocked.Start(), p.blocked.AwaitUp(s.ctx)))
	s.must(s.refuses(p.kept, p.statuses[p.blocked].Agent.Machine.MeshIP))
}

// revokeAgain is for a revocation of 0.5.0 or 0.6.0, which the log cannot take. It outlasts the switch, with an alarm.
func (s *site) revokeAgain(p *past) {
	s.t.Helper()
	address := p.statuses[p.blocked].Agent.Machine.MeshIP
	s.awaitSwitch(p.kept)
	s.must(s.refuses(p.kept, address))
	if alarms := s.status(s.Signers[0]).Alarms; !strings.Contains(fmt.Sprint(alarms), address.String()) {
		s.t.Errorf("no alarm names %v: %q", address, alarms)
	}
	simtest.ExpectedFailure(s.t)("the old revocation is not sealed until it is made again")
	s.run(s.Signers[0], "revoke", "--yes", "blocked")
}

func (s *site) startServers() {
	s.must(localnet.Each(slices.Concat(s.Replicas, s.Signers[:4]), func(node *localnet.Node) error { return node.Start() }))
}

// expectServersToGoOn switches the rules, uses the token and the revocation that the old signer kept, and replays the whole log.
func (s *site) expectServersToGoOn(p *past, version string) {
	servers := slices.Concat(s.Replicas, s.Signers[:4])
	s.must(localnet.Each(servers, func(node *localnet.Node) error { return node.AwaitReady(s.ctx) }))
	if listed := s.run(s.Signers[0], "proposal", "list", "--json"); !strings.Contains(listed, p.proposal) {
		s.t.Errorf("proposal %s is not among %s", p.proposal, listed)
	}
	s.switchRules(servers...)
	newcomer := s.NewNode(home.Agent, "newcomer")
	harness.Must(newcomer.Join(s.ctx, p.token))(s.t)
	s.run(newcomer, "ping", "kept")
	s.approve(s.Signers[2], p.propose()) // the switch has ended its epoch
	if version < "0.7.0" && !simtest.Strict() {
		s.revokeAgain(p)
	}
	s.must(p.kept.Await(s.ctx, "past the proposal, with no denial open", func(status control.Status) bool { return p.enacted(status) && status.Denials == 0 }))
	if shown := harness.Must(localnet.Ask[control.Machine](s.ctx, s.Signers[3], "show", "blocked"))(s.t); shown.State != control.StateRevoked {
		s.t.Errorf("the blocked machine is %s", shown.State)
	}

	latest := harness.Must(harness.Join(s.ctx, s.Network, s.Signers[1], "latest", "york"))(s.t)
	s.run(latest, "ping", "kept")
	second := s.NewNode(home.Agent, "second")
	harness.Must(second.Join(s.ctx, p.token))(s.t)
	log := filepath.Join(s.t.TempDir(), "log")
	s.run(s.Replicas[0], "export", log)
	s.run(s.Replicas[0], "audit", log, "--network", fmt.Sprint(s.id))
}
