package upgrade

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/outside/trust/stolen"
	"meshlock/e2e/promises/check"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/sim/simtest"
)

// A depot has two roots of 0.8.0 and an upgraded machine below them, under upgraded servers. Its laptop is off.
type depot struct {
	*site
	roots    []*localnet.Node
	upgraded *localnet.Node
	// denial is of the laptop, by the last signer, which is off too. No node holds it yet.
	denial *trust.Denial
}

func newDepot(t *testing.T) *depot {
	d := &depot{site: foundPrevious(t)}
	d.upgradeServers(d.servers()...)
	d.awaitSwitch(d.servers()...)
	var last control.Machine
	for _, name := range []string{"root1", "root2", "upgraded", "laptop"} {
		node := d.NewNode(home.Agent, name)
		if name == "upgraded" {
			d.markUpgraded(node)
		}
		token := harness.Must(localnet.Ask[control.Token](d.ctx, d.Signers[0], "token", "create", "--depot", "leeds"))(t)
		last = harness.Must(node.Join(d.ctx, token.Secret))(t)
	}
	d.roots, d.upgraded = []*localnet.Node{d.Find("root1"), d.Find("root2")}, d.Find("upgraded")
	d.must(localnet.Each(append(d.servers(), d.roots[0], d.roots[1], d.upgraded), func(node *localnet.Node) error { return node.AwaitHeight(d.ctx, last.Admitted) }))
	d.denial = stolen.KeyIn(string(d.Signers[4].Dir)).Deny(d.status(d.Signers[0]).Authority.Epoch, last.Target(), 1)
	d.Find("laptop").Kill()
	d.Signers[4].Kill()
	return d
}

func (d *depot) holds(node *localnet.Node, denials int, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	return node.Await(ctx, "holding the right denials", func(s control.Status) bool { return s.Denials == denials })
}

func TestG3FleetNamesALeftoverThroughRelaysOfTheOldRelease(t *testing.T) {
	d := newDepot(t)
	others := slices.Concat(d.Replicas, d.Signers[:4], d.roots)
	for _, node := range others {
		node.Kill()
	}
	stolen.Offer(d.upgraded.Listen(), d.denial)
	d.must(d.holds(d.upgraded, 1, check.Reach))
	d.upgraded.Kill()
	d.must(localnet.Each(others, func(node *localnet.Node) error { return node.Start() }))
	d.must(localnet.Each(others, func(node *localnet.Node) error { return node.AwaitReady(d.ctx) }))
	d.approve(d.Signers[1], d.propose(d.Signers[0], "signer", "remove", d.Signers[4].Name))
	removed := d.status(d.Signers[1]).Height
	d.must(localnet.Each(others, func(node *localnet.Node) error { return node.AwaitHeight(d.ctx, removed) }))
	d.must(d.upgraded.Start())

	var fleet control.Fleet
	for giveUp := time.Now().Add(check.Reach); (len(fleet.Unsealed) == 0 || fleet.Confirmed < 3) && time.Now().Before(giveUp); {
		fleet = harness.Must(localnet.Ask[control.Fleet](d.ctx, d.Signers[0], "fleet"))(t)
	}
	if len(fleet.Unsealed) != 1 || fleet.Confirmed != 3 || fleet.Troubled != 1 || fleet.Releases[control.OldRelease] != 2 || fleet.UnnamedHolders != 0 {
		t.Fatalf("the fleet is %+v", fleet)
	}
	if r := fleet.Unsealed[0]; r.Name != "laptop" || r.HeldHere || !slices.Equal(r.By, []string{"signer5"}) || !slices.Equal(r.HeldBy, []string{"upgraded"}) {
		t.Errorf("the revocation is %+v", r)
	}
	for _, root := range d.roots {
		if status := d.status(root); !status.Ready || len(status.Alarms) > 0 {
			t.Errorf("%s is disturbed: %+v", root.Name, status)
		}
	}
}

// This is an expected failure. The rule is in the old program.
func TestAnAgentOfTheOldReleaseTakesARelease(t *testing.T) {
	d := newDepot(t)
	for _, replica := range d.Replicas { // so that the denial is not sealed
		replica.Kill()
	}
	for _, node := range []*localnet.Node{d.roots[0], d.upgraded} {
		stolen.Offer(node.Listen(), d.denial)
		d.must(d.holds(node, 1, check.Reach))
	}
	d.must(d.holds(d.Signers[0], 1, check.Reach))
	id := d.propose(d.Signers[0], "signer", "release", d.Signers[4].Name)
	_, _ = d.Signers[1].Run(d.ctx, d.run(d.Signers[0], "proposal", "export", id), "approve", "--yes", "--timeout", "2s", "-") // it cannot be sealed yet
	d.must(d.holds(d.Signers[1], 0, check.Reach))
	d.must(localnet.Each(d.Replicas, func(replica *localnet.Node) error { return replica.Start() }))
	d.must(d.holds(d.upgraded, 0, check.Reach))
	d.must(d.Signers[0].AwaitReady(d.ctx))
	d.must(d.roots[0].AwaitHeight(d.ctx, d.admit(d.Signers[0], 1)))
	if shown := d.run(d.Signers[0], "show", "laptop"); !strings.Contains(shown, "trusted") {
		t.Fatalf("the release has not let the machine back in:\n%s", shown)
	}
	err := d.holds(d.roots[0], 0, 2*time.Second)
	simtest.ExpectFault(t, err != nil, "the old agent still blocks the released machine")
}
