package upgrade

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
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

func TestUP4OldAndUpgradedAgentsEnforceChangesThroughEachOther(t *testing.T) {
	f := newFleet(t).mix()
	f.everydayChanges() // with the tokens of the old release
	f.renewTokens(f.Signers...)
	f.revokeWithoutReplicas(f.Signers[0], func() {})

	// The stolen signer vouched for a resident of each release before its cut-off.
	stolen, cutOff := f.Signers[4], f.status(f.Signers[0]).Height
	guests := f.invite(stolen)
	f.freeze(guests)
	removal := f.propose(f.Signers[0], "signer", "remove", stolen.Name, "--stolen", "--cut-off", fmt.Sprint(cutOff))
	f.approve(f.Signers[1], removal)
	f.expectOut(f.status(f.Signers[1]).Height, guests)
	f.everydayChanges()
	f.expectNoAlarm()
	f.disableAlone("york2")
}

// An upgraded machine that can ask only old ones must still follow, and reach a machine that it has never met.
func TestUP4AnUpgradedMachineDoesNotDependOnItsOldRoots(t *testing.T) {
	f := newFleet(t).mix()
	f.stop(f.named("leeds0", "leeds1", "leeds2", "leeds3")...)
	f.stop(f.named("york2")...)
	gone, newcomer := f.guest(f.Signers[0], "york", true), f.guest(f.Signers[0], "york", false)
	gone.Kill()
	f.run(f.Signers[0], "revoke", "--yes", gone.Name)
	top := f.admit(f.Signers[0], 1)
	f.expectHead(top, newcomer.Node)
	for _, server := range f.servers() {
		server.Kill()
	}
	f.start(f.named("york2")...)
	f.expectHead(top)
	f.run(f.Find("york2"), "ping", newcomer.address.String())
	f.expectRefused(gone)
	f.expectTalk()
}

// Each machine that returns has only the other release to ask, and its peers have new keys.
func TestUP4OldAndUpgradedAgentsCatchUpFromEachOther(t *testing.T) {
	const blocks = 300
	f := newFleet(t).mix()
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
	// An agent reports a head before it has the roster.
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

// The replicas are down when the last approval comes.
func TestUP4OldAgentsEnforceAnOrderAndARemovalBeforeTheirSeals(t *testing.T) {
	f := newFleet(t).mix()
	stolen, cutOff := f.Signers[4], f.status(f.Signers[0]).Height
	ordered, cut := f.invite(f.Signers[1]), f.invite(stolen)
	f.expectHead(f.status(cut[3].Node).Height, f.Signers...)
	f.freeze(slices.Concat(ordered, cut))
	names := f.absentNames(100)
	for _, m := range ordered {
		names = append(names, m.Name)
	}
	proposals := []string{
		f.proposeFor("revoke", names...),
		f.propose(f.Signers[0], "signer", "remove", stolen.Name, "--stolen", "--cut-off", fmt.Sprint(cutOff)),
	}
	f.awaitProposals(f.Signers[1], proposals...)
	for _, replica := range f.Replicas {
		replica.Kill()
	}
	for _, id := range proposals {
		f.exits(5, f.Signers[1], "approve", "--yes", id, "--timeout", "1s")
	}
	f.expectEnforced(len(proposals), slices.Concat(ordered, cut))
	f.must(localnet.Each(f.Replicas, func(replica *localnet.Node) error { return replica.Start() }))
	f.must(localnet.Each(append(nodesOf(f.running()), f.Signers[1]), func(node *localnet.Node) error {
		return node.Await(f.ctx, "past the seals", func(s control.Status) bool { return s.Denials == 0 })
	}))
	f.expectRefused(slices.Concat(ordered, cut)...)
	f.expectNoAlarm()
}

// The switch comes while machines of both releases hold a denial that no server has.
func TestUP4ADenialFromBeforeTheSwitchIsSealedAfterIt(t *testing.T) {
	f := newFleet(t)
	for _, m := range f.named(upgradedFirst...) {
		f.upgradeMachine(m)
	}
	upgraded, old := slices.Concat(f.Signers[:4], f.Replicas), f.Signers[4]
	f.upgradeServers(upgraded...)
	id := f.proposeSwitch(upgraded...)
	f.awaitProposals(f.Signers[1], id)
	f.revokeWithoutReplicas(old, func() {
		f.exits(5, f.Signers[1], "approve", "--yes", id, "--timeout", "1s")
		f.markUpgraded(old)
		old.Kill()
		f.must(old.Start())
	})
	f.awaitSwitch(f.servers()...)
	f.everydayChanges()
	f.expectNoAlarm()
}

// Approvers end support while half of the machines, and both roots of one depot, are still old.
func TestUP5AnAgentThatWasLeftBehindHoldsNobodyBackAndReturnsOnceUpgraded(t *testing.T) {
	f := newFleet(t).mix()
	if refusal := f.exits(3, f.Signers[0], "suspend", "--yes", "leeds3"); !strings.Contains(refusal, "--end-old-agents") {
		t.Errorf("the refusal of a suspension says: %s", refusal)
	}
	plan := f.exits(7, f.Signers[0], "policy", "set", "--end-old-agents", "--yes")
	if !strings.Contains(plan, "4 run 0.9.1") || !strings.Contains(plan, "END SUPPORT") {
		t.Errorf("approvers are told\n%s", plan)
	}
	left := f.named(upgradedLast...)
	f.excuse(left...)
	f.approve(f.Signers[1], f.propose(f.Signers[0], "policy", "set", "--end-old-agents"))
	f.expectHead(f.status(f.Signers[1]).Height, f.Signers[0])
	gone, suspended, newcomer := f.guest(f.Signers[0], "leeds", true), f.guest(f.Signers[0], "leeds", true), f.guest(f.Signers[0], "york", true)
	f.run(f.Signers[0], "revoke", "--yes", gone.Name)
	f.run(f.Signers[0], "suspend", "--yes", suspended.Name)
	f.expectHead(f.admit(f.Signers[0], 1))
	f.expectRefused(gone, suspended)
	f.expectTalk()
	for _, m := range left {
		f.stop(m)
		f.markUpgraded(m.Node)
		f.start(m)
	}
	f.expectHead(f.admit(f.Signers[0], 1))
	f.must(localnet.Each(nodesOf(left), func(node *localnet.Node) error {
		_, err := node.Run(f.ctx, "", "ping", newcomer.address.String())
		return err
	}))
	f.expectRefused(gone, suspended)
	f.expectTalk()
	f.expectNoAlarm()
}
