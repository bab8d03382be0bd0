package upgrade

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk/disktest"
	"meshlock/internal/role/agent/store"
)

func TestU4OldAndUpgradedAgentsEnforceChangesThroughEachOther(t *testing.T) {
	f := newFleet(t).mix()
	f.everydayChanges() // with the tokens of the old release
	f.renewTokens(f.Signers...)
	f.revokeWithoutReplicas(f.Signers[0])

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
func TestU4AnUpgradedMachineDoesNotDependOnItsOldRoots(t *testing.T) {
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
func TestU4OldAndUpgradedAgentsCatchUpFromEachOther(t *testing.T) {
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
