package upgrade

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// The first two of a depot are its roots. In a mixed fleet those of leeds are upgraded and those of york are not, and
// below each pair is an agent of either release.
var (
	upgradedFirst = []string{"leeds0", "leeds1", "leeds3", "york2"}
	upgradedLast  = []string{"leeds2", "york0", "york1", "york3"}
)

func (f *fleet) upgradeMachine(m *machine) {
	f.t.Helper()
	key := f.status(m.Node).Agent.Machine.NodeKey
	f.stop(m)
	f.markUpgraded(m.Node)
	f.start(m)
	f.expectTalk()
	if s := f.status(m.Node); s.Agent.Machine.NodeKey != key || len(s.Alarms) > 0 {
		f.t.Fatalf("%s came back with key %v for %v, and the alarms %q", m.Name, s.Agent.Machine.NodeKey, key, s.Alarms)
	}
}

// mix upgrades half of the machines and then every server, so the switch comes with machines of both releases in each tree.
func (f *fleet) mix() *fleet {
	for _, m := range f.named(upgradedFirst...) {
		f.upgradeMachine(m)
	}
	f.expectToFollow("leeds2", "leeds0", "leeds1")
	f.expectToFollow("york2", "york0", "york1")
	f.upgradeServers(f.servers()...)
	f.switchRules(f.servers()...)
	return f
}

// revokeAGuest lets one machine in and revokes it. Its depot, its release and its signers change from call to call.
func (f *fleet) revokeAGuest() {
	f.t.Helper()
	guests := []*machine{f.guest(f.Signers[f.guests%3], depots[f.guests/2%2], f.guests%2 == 0 || f.oldAgentsEnded())}
	f.freeze(guests)
	revoked := harness.Must(localnet.Ask[struct{ Receipt control.Receipt }](f.ctx, f.Signers[f.guests%5], "revoke", guests[0].Name, "--yes"))(f.t)
	f.expectOut(revoked.Receipt.Height, guests)
}

func (f *fleet) oldAgentsEnded() bool {
	authority := f.status(f.Signers[0]).Authority
	return authority.Rules == trust.Rules && authority.OldAgentsEnded
}

// revokeWithoutReplicas expects every resident to act on a denial alone. It calls meanwhile before the replicas return.
func (f *fleet) revokeWithoutReplicas(by *localnet.Node, meanwhile func()) {
	f.t.Helper()
	guests := f.invite(f.Signers[1])
	f.expectHead(f.status(guests[3].Node).Height, by)
	f.freeze(guests)
	for _, replica := range f.Replicas {
		replica.Kill()
	}
	for _, guest := range guests {
		f.exits(5, by, "revoke", guest.Name, "--yes", "--timeout", "1s")
	}
	f.expectEnforced(len(guests), guests)
	meanwhile()
	f.must(localnet.Each(f.Replicas, func(replica *localnet.Node) error { return replica.Start() }))
	f.must(by.Await(f.ctx, "done sealing", func(s control.Status) bool { return s.Ready && s.Denials == 0 }))
	f.expectOut(f.status(by).Height, guests)
}

// expectEnforced requires every resident to hold at least some number of denials, and to have shut out some frozen guests.
func (f *fleet) expectEnforced(denials int, guests []*machine) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.ctx, check.Spread)
	defer cancel()
	f.must(localnet.Each(nodesOf(f.running()), func(node *localnet.Node) error {
		var last control.Status
		if err := node.Await(ctx, "rid of the guests", func(s control.Status) bool {
			last = s
			return s.Denials >= denials && s.Agent.Peers < len(f.running())
		}); err != nil {
			return fmt.Errorf("%w; it has %d denials of %d", err, last.Denials, denials)
		}
		return nil
	}))
	f.thaw(guests)
	f.expectRefused(guests...)
}

// everydayChanges joins, rotates and revokes.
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

func (f *fleet) thaw(guests []*machine) { f.thawNodes(nodesOf(guests)) }

func (f *fleet) thawNodes(nodes []*localnet.Node) {
	f.must(localnet.Each(nodes, func(node *localnet.Node) error { return node.Signal(syscall.SIGCONT) }))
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
	f.thaw(guests)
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
