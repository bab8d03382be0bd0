package upgrade

import (
	"maps"
	"testing"

	"meshlock"
	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func TestU2ANetworkUpgradesNodeByNodeUnderTraffic(t *testing.T) {
	f := newFleet(t)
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
