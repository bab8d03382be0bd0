// Package upgrade runs older releases of the binary before and beside this one.
//
// $V0_9_1 is the absolute path of 0.9.1, $V0_9 that of 0.9.0, $PREVIOUS that of 0.8.0, $RELEASED that of 0.7.0, $OLD that of 0.6.0 and $OLDER that of 0.5.0.
// A test skips if its release is not given. `.ci/releases` builds them all.
package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/e2e/short"
	"meshlock/e2e/turn"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// largeRoster is more slots than a machine fetches whole.
const largeRoster = 2100

const budget = 64

// patience only turns a hang into a failure. The longest test takes about two minutes.
const patience = 6 * time.Minute

func TestMain(m *testing.M) {
	short.None(m)
	// All the networks at once would starve each other.
	_ = flag.Set("test.parallel", fmt.Sprint(max(1, runtime.NumCPU()/4))) // the testing package defines this flag
	os.Exit(harness.MainInTurn(m, turn.TakeAll))                          // its networks have hundreds of processes, which all keep pinging
}

// previous is the one older release that runs beside this one.
const previous = "0.9.1"

var olderReleases = map[string]string{"0.5.0": "OLDER", "0.6.0": "OLD", "0.7.0": "RELEASED", "0.8.0": "PREVIOUS", "0.9.0": "V0_9", "0.9.1": "V0_9_1"}

func release(t *testing.T, version string) string {
	t.Helper()
	variable := olderReleases[version]
	path := os.Getenv(variable)
	if path == "" {
		t.Skipf("$%s names no older binary", variable)
	}
	return path
}

// A site is a network, and the test that runs it.
type site struct {
	*localnet.Network
	t   *testing.T
	ctx context.Context
	id  trust.Hash
	// absent is never started. Its address is that of the machines which are only in the log.
	absent *localnet.Node
}

func found(t *testing.T, binary, version string) *site {
	flags := []string{"--budget", fmt.Sprint(budget)}
	if version < "0.9.0" {
		flags = append(flags, "--rest", "100000")
	}
	s := &site{t: t, Network: harness.Start(t, localnet.Config{Binary: binary, Replicas: 3, Signers: 5, Init: flags})}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	s.ctx, s.absent = ctx, s.NewNode(home.Agent, "absent")
	s.id = s.status(s.Signers[0]).Network
	return s
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) status(node *localnet.Node) control.Status {
	s.t.Helper()
	return harness.Must(node.Client().Status(s.ctx))(s.t)
}

func (s *site) run(node *localnet.Node, args ...string) string {
	s.t.Helper()
	return string(harness.Must(node.Run(s.ctx, "", args...))(s.t))
}

// exits runs a command that must end with a code other than 0, and returns its message.
func (s *site) exits(code int, node *localnet.Node, args ...string) string {
	s.t.Helper()
	_, err := node.Run(s.ctx, "", args...)
	failure, failed := errors.AsType[*localnet.Failure](err)
	if !failed || failure.Code != code {
		s.t.Fatalf("%s %v: want exit code %d, got %v", node.Name, args, code, err)
	}
	return failure.Stderr
}

// propose returns the ID of a proposal that lacks one approval.
func (s *site) propose(by *localnet.Node, args ...string) string {
	s.t.Helper()
	made, err := localnet.Ask[struct{ ID string }](s.ctx, by, append(args, "--yes")...)
	if made.ID == "" {
		s.t.Fatalf("%v made no proposal: %v", args, err)
	}
	return made.ID
}

// admit seals one block of machines that never run, and returns its height.
func (s *site) admit(by *localnet.Node, count int) uint64 {
	s.t.Helper()
	applications := make([]trust.Application, count)
	for i := range applications {
		identity := trust.GenerateKey(rand.Reader)
		applications[i] = trust.NewApplication(s.id, identity, "absent-"+rand.Text(), "absent", trust.NodeKey(identity.Public()), netip.MustParseAddrPort(s.absent.Listen()))
	}
	receipt := harness.Must(control.AdmitRoute.Call(s.ctx, by.Client(), applications))(s.t)
	if receipt.Refusals != nil {
		s.t.Fatal(receipt.Refusals)
	}
	return receipt.Height
}

func (s *site) growRoster() {
	s.t.Helper()
	for range 3 {
		s.admit(s.Signers[0], largeRoster/3)
	}
}

// refuses reports an error unless a machine's own gate keeps it from an address.
func (s *site) refuses(node *localnet.Node, address netip.Addr) error {
	_, err := control.PingRoute.Call(s.ctx, node.Client(), address.String())
	if !control.Is(err, control.Refused) {
		return fmt.Errorf("%s does not refuse %s: %v", node.Name, address, err) //nolint:errorlint // it may be nil
	}
	return nil
}

// approve gives a proposal its last approval, once that signer has heard of it.
func (s *site) approve(by *localnet.Node, id string) {
	s.t.Helper()
	s.awaitProposals(by, id)
	s.run(by, "approve", "--yes", id)
}

func (s *site) awaitProposals(on *localnet.Node, ids ...string) {
	s.t.Helper()
	for _, id := range ids {
		for giveUp := time.Now().Add(check.Reach); !strings.Contains(s.run(on, "proposal", "list", "--json"), id); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(giveUp) {
				s.t.Fatalf("%s has not heard of proposal %s, and lists\n%s", on.Name, id, s.run(on, "proposal", "list"))
			}
		}
	}
}

// proposeFor returns the ID of the proposal for an act on machines that the first signer may not do alone.
func (s *site) proposeFor(act string, names ...string) string {
	s.t.Helper()
	made, err := localnet.Ask[struct{ Proposals []struct{ ID string } }](s.ctx, s.Signers[0], append([]string{act, "--yes"}, names...)...)
	if len(made.Proposals) != 1 {
		s.t.Fatalf("%s of %d machines made no proposal: %v", act, len(names), err)
	}
	return made.Proposals[0].ID
}

// switchRules has the switch approved, once the first signer has heard that some servers are upgraded.
func (s *site) switchRules(upgraded ...*localnet.Node) {
	s.t.Helper()
	s.approve(s.Signers[1], s.proposeSwitch(upgraded...))
	s.awaitSwitch(upgraded...)
}

func (s *site) proposeSwitch(upgraded ...*localnet.Node) string {
	s.t.Helper()
	s.must(s.Signers[0].Await(s.ctx, "aware of the upgraded servers", func(status control.Status) bool {
		heard := slices.DeleteFunc(slices.Collect(maps.Values(status.Releases)), control.IsOldRelease)
		return status.Ready && len(heard) >= len(upgraded)
	}))
	return s.propose(s.Signers[0], "policy", "set", "--rules", fmt.Sprint(trust.Rules))
}

// awaitSwitch waits until every node that is given has the newest rules.
func (s *site) awaitSwitch(servers ...*localnet.Node) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, check.Reach)
	defer cancel()
	s.must(localnet.Each(servers, func(node *localnet.Node) error {
		return node.Await(ctx, "under the newest rules", func(status control.Status) bool { return status.Ready && status.Authority.Rules == trust.Rules })
	}))
}

// foundUpgradable starts a network of an older release, whose nodes markUpgraded can move to this release one by one.
func foundUpgradable(t *testing.T, version string) *site {
	binary := filepath.Join(t.TempDir(), "meshlock")
	script := fmt.Sprintf("#!/bin/sh\nV0_9_1='%s' NEW='%s' exec '%s' \"$@\"\n", release(t, version), harness.Binary, harness.Must(filepath.Abs("../promises/upgrading"))(t))
	harness.Must(0, os.WriteFile(binary, []byte(script), 0o700))(t) //nolint:gosec // it is to be run
	t.Parallel()
	return found(t, binary, version)
}

func foundPrevious(t *testing.T) *site { return foundUpgradable(t, previous) }

// markUpgraded has a node run this release from its next start.
func (s *site) markUpgraded(node *localnet.Node) {
	s.must(os.WriteFile(string(node.Dir)+".upgraded", nil, 0o600))
}

func (s *site) markOld(node *localnet.Node) { s.must(os.Remove(string(node.Dir) + ".upgraded")) }

func (s *site) leader() *localnet.Node {
	s.t.Helper()
	s.must(s.Replicas[0].AwaitReady(s.ctx))
	address := s.status(s.Replicas[0]).Replica.LeaderAddress
	return s.Replicas[slices.IndexFunc(s.Replicas, func(replica *localnet.Node) bool { return replica.Listen() == address })]
}

func (s *site) upgradeServers(servers ...*localnet.Node) {
	s.t.Helper()
	for _, node := range servers {
		node.Kill()
		s.markUpgraded(node)
		s.must(node.Start())
		s.must(node.AwaitReady(s.ctx))
	}
}

func (s *site) servers() []*localnet.Node { return slices.Concat(s.Replicas, s.Signers) }
