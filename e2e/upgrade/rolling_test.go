package upgrade

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/role/agent/store"
)

// The first two of a depot are its roots. Those of leeds are upgraded and those of york are not, and
// below each pair is an agent of either release.
var upgradedMachines = []string{"leeds0", "leeds1", "leeds3", "york2"}

func (f *fleet) upgradeReplicas() { f.upgradeServers(f.Replicas) }
func (f *fleet) upgradeSigners()  { f.upgradeServers(f.Signers) }

// upgradeServers also revokes, joins and rotates halfway, when the quorum is of both releases.
func (f *fleet) upgradeServers(nodes []*localnet.Node) {
	for i, node := range nodes {
		node.Kill()
		f.markUpgraded(node)
		f.must(node.Start())
		f.must(node.AwaitReady(f.ctx))
		f.expectHead(f.admit(f.Signers[i], 1), node)
		if f.expectTalk(); i == 1 {
			f.everydayChanges()
		}
	}
}

func (f *fleet) upgradeMachines() {
	for _, m := range f.named(upgradedMachines...) {
		key := f.status(m.Node).Agent.Machine.NodeKey
		f.stop(m)
		f.markUpgraded(m.Node)
		f.start(m)
		f.expectHead(f.admit(f.Signers[0], 1))
		f.expectTalk()
		if s := f.status(m.Node); s.Agent.Machine.NodeKey != key || len(s.Alarms) > 0 {
			f.t.Fatalf("%s came back with key %v for %v, and the alarms %q", m.Name, s.Agent.Machine.NodeKey, key, s.Alarms)
		}
	}
}

// everydayChanges joins, rotates and revokes. The signers that revoke are the first to be upgraded, and almost the last.
func (f *fleet) everydayChanges() {
	guests := f.invite(f.Signers[1])
	f.must(localnet.Each(nodesOf(f.running()), func(node *localnet.Node) error {
		_, err := node.Run(f.ctx, "", "rotate")
		return err
	}))
	f.expectTalk()
	f.freeze(guests)
	var height uint64
	for i, guest := range guests {
		height = harness.Must(localnet.Ask[struct{ Receipt control.Receipt }](f.ctx, f.Signers[i/2*3], "revoke", guest.Name, "--yes"))(f.t).Receipt.Height
	}
	f.expectOut(height, guests)
}

func (f *fleet) freeze(guests []*machine) {
	f.must(localnet.Each(nodesOf(guests), (*localnet.Node).Freeze))
}

// expectOut gives a sealed head as long to shut machines out as a denial has. They are frozen
// until their tunnels have closed, so the residents have done that by themselves.
func (f *fleet) expectOut(height uint64, guests []*machine) {
	f.t.Helper()
	began := time.Now()
	if f.expectHead(height); time.Since(began) > check.Spread {
		f.t.Errorf("height %d took %v to reach every resident", height, time.Since(began))
	}
	for _, m := range f.running() {
		if peers := f.status(m.Node).Agent.Peers; peers >= len(f.running()) {
			f.t.Errorf("%s still has %d peers", m.Name, peers)
		}
	}
	f.must(localnet.Each(nodesOf(guests), func(node *localnet.Node) error { return node.Signal(syscall.SIGCONT) }))
	f.expectRefused(guests...)
	for _, guest := range guests {
		guest.Kill()
	}
	f.expectTalk()
}

// expectToFollow waits until a machine follows a root of its depot.
func (f *fleet) expectToFollow(child string, roots ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(f.Find(child).Await(ctx, fmt.Sprint("following ", roots), func(s control.Status) bool {
		return slices.ContainsFunc(f.named(roots...), func(root *machine) bool { return root.Listen() == s.Agent.Source })
	}))
}

func (f *fleet) expectNoAlarm() {
	f.t.Helper()
	for _, node := range slices.Concat(f.Replicas, f.Signers[:4], nodesOf(f.running())) {
		if s := f.status(node); len(s.Alarms) > 0 || s.Restarts > 0 {
			f.t.Errorf("%s has restarted %d times, and has the alarms %q", node.Name, s.Restarts, s.Alarms)
		}
	}
}

// disableAlone presents a secret to one machine with every server down.
func (f *fleet) disableAlone(at string) {
	f.t.Helper()
	for _, server := range slices.Concat(f.Replicas, f.Signers) {
		server.Kill()
	}
	secrets := harness.Must(filepath.Glob(filepath.Join(f.Secrets(), "*")))(f.t)
	f.run(f.Find(at), "disable", "--yes", "--secret-file", secrets[0])
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(localnet.Each(nodesOf(f.running()), func(node *localnet.Node) error {
		return node.Await(ctx, "unlocked", func(s control.Status) bool { return s.LockOff })
	}))
	f.expectTalk()
}

func TestAnUpgradeInAnyOrderLocksNobodyOut(t *testing.T) {
	replicas, signers, machines := (*fleet).upgradeReplicas, (*fleet).upgradeSigners, (*fleet).upgradeMachines
	for name, steps := range map[string][]func(*fleet){
		"replicas first": {replicas, signers, machines},
		"signers first":  {signers, machines, replicas},
		"machines first": {machines, replicas, signers},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			for _, step := range steps {
				step(f)
				f.everydayChanges()
			}
			f.expectNoAlarm()
			f.disableAlone("leeds2")
		})
	}
}

// mixedFleet has every server upgraded, and half of the machines.
func mixedFleet(t *testing.T) *fleet {
	f := newFleet(t)
	for _, node := range slices.Concat(f.Replicas, f.Signers) {
		node.Kill()
		f.markUpgraded(node)
		f.must(node.Start())
		f.must(node.AwaitReady(f.ctx))
	}
	f.upgradeMachines()
	return f
}

func TestChangesReachOldAndUpgradedAgentsThroughEachOther(t *testing.T) {
	f := mixedFleet(t)
	followEachOther := func() {
		t.Helper()
		f.expectToFollow("leeds2", "leeds0", "leeds1")
		f.expectToFollow("york2", "york0", "york1")
	}
	followEachOther()
	f.everydayChanges()

	// Old agents skip an upgraded signer's denial. It reaches them once the replicas are back to seal it.
	guests := f.invite(f.Signers[1])
	f.must(f.Signers[0].AwaitHeight(f.ctx, f.status(guests[3].Node).Height))
	f.freeze(guests)
	for _, replica := range f.Replicas {
		replica.Kill()
	}
	for _, guest := range guests {
		f.exits(5, f.Signers[0], "revoke", guest.Name, "--yes", "--timeout", "1s")
	}
	f.expectTalk()
	f.must(localnet.Each(f.Replicas, func(replica *localnet.Node) error { return replica.Start() }))
	f.expectOut(f.admit(f.Signers[0], 1), guests) // a signer's updates are sealed in order

	// The stolen signer vouched for a resident of each release before its cut-off.
	stolen, cutOff := f.Signers[4], f.status(f.Signers[0]).Height
	guests = f.invite(stolen)
	f.freeze(guests)
	removal := f.propose(f.Signers[0], "signer", "remove", stolen.Name, "--stolen", "--cut-off", fmt.Sprint(cutOff))
	f.approve(f.Signers[1], removal)
	f.expectOut(f.status(f.Signers[1]).Height, guests)
	f.everydayChanges()
	followEachOther()
	f.expectNoAlarm()
	f.disableAlone("york2")
}

// Each machine that returns has only the other release to ask, and its peers have new keys.
func TestOldAndUpgradedAgentsCatchUpFromEachOther(t *testing.T) {
	const blocks = 300
	f := mixedFleet(t)
	guests := f.invite(f.Signers[1])
	f.freeze(guests)
	old := f.named("leeds2")[0]
	genesis := new(trust.State)
	genesis.Network = f.status(old.Node).Network
	stored := func() uint64 { // the height of the whole roster in its file
		copied := disktest.NewMemory()
		f.must(copied.Write(store.HeadsFile, harness.Must(os.ReadFile(filepath.Join(old.Dir.Data(), store.HeadsFile)))(t)))
		heads, _, err := store.OpenHeads(copied, new(trust.Verifier), genesis, nil, rand.New(rand.NewPCG(1, 1)))
		f.must(err)
		return heads.State().Height()
	}
	f.stop(f.named("leeds2", "leeds3", "york2", "york3")...)
	for _, m := range f.running() {
		f.run(m.Node, "rotate")
	}
	f.run(f.Signers[0], "revoke", "--yes", guests[0].Name, guests[1].Name)
	var top uint64
	for range blocks {
		top = f.admit(f.Signers[0], largeRoster/blocks)
	}
	f.expectHead(top)
	for _, node := range slices.Concat(f.Replicas, f.Signers, nodesOf(guests)) {
		node.Kill()
	}
	returns := func(name string) {
		t.Helper()
		f.start(f.named(name)...)
		f.expectTalk()
		f.expectHead(top)
		f.expectRefused(guests[:2]...)
	}

	f.stop(f.named("york0", "york1")...)
	if before := stored(); before+blocks > top {
		t.Fatalf("%s is at height %d of %d already", old.Name, before, top)
	}
	returns("leeds2")
	// 0.6.0 reports a head before it has the roster.
	for giveUp := time.Now().Add(check.Reach); stored() < top; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("%s has not stored its new roster: it is at height %d of %d", old.Name, stored(), top)
		}
	}
	f.stop(f.named("leeds0", "leeds1")...)
	returns("leeds3")

	f.stop(f.named("leeds3")...)
	f.start(f.named("york0", "york1")...)
	returns("york2")

	// An old one with no source but an upgraded one that has itself only just caught up, from old ones.
	f.stop(f.named("leeds2", "york0", "york1")...)
	returns("york3")
}
