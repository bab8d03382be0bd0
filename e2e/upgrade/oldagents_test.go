package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"meshlock/e2e/harness"
	"meshlock/e2e/promises/check"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
	"meshlock/internal/role/agent/store"
)

// While nothing is sealed, an old agent's update comes to share a block with a hold, which that agent cannot read.
func TestUP4AnOldAgentHearsThatItHasRotatedOrLeftInABlockThatItCannotRead(t *testing.T) {
	f := newFleet(t).mix()
	leaver, thief := f.guest(f.Signers[0], "york", false), f.guest(f.Signers[0], "york", true)
	f.must(localnet.Each(f.Signers[1:], (*localnet.Node).Freeze))
	var commands errgroup.Group
	for node, command := range map[*localnet.Node][]string{
		leaver.Node: {"leave"}, f.Find("york0"): {"rotate"}, f.Find("leeds2"): {"rotate"}, f.Signers[0]: {"revoke", thief.Name},
	} {
		commands.Go(func() error {
			_, err := node.Run(f.ctx, "", append(command, "--yes", "--timeout", check.Reach.String())...)
			return err
		})
	}
	f.must(f.Find("york1").Await(f.ctx, "told of the hold", func(s control.Status) bool { return s.Denials > 0 }))
	for _, replica := range f.Replicas { // so that the next leader builds one block of all four
		replica.Kill()
	}
	f.must(localnet.Each(f.Replicas, func(replica *localnet.Node) error { return replica.Start() }))
	gathered := func(replica *localnet.Node) bool {
		s, err := replica.Client().Status(f.ctx)
		return err == nil && s.Replica != nil && s.Replica.Leader && s.Replica.Waiting >= 3
	}
	for !slices.ContainsFunc(f.Replicas, gathered) {
		f.must(f.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	f.thawNodes(f.Signers[1:])
	f.must(commands.Wait())
	f.expectHead(f.status(f.Signers[0]).Height)
	f.expectRefused(leaver, thief)
	f.expectTalk()
}

func TestUP4OldAgentsTakeASignersHoldsAgainOnceItsSpentBudgetIsRefilled(t *testing.T) {
	f := newFleet(t).mix()
	by := f.Signers[2]
	f.run(by, append([]string{"revoke", "--yes"}, f.absentNames(budget)...)...)
	f.approve(f.Signers[1], f.propose(f.Signers[0], "signer", "refill", by.Name))
	f.revokeWithoutReplicas(by, func() {})
	f.expectNoAlarm()
}

func TestUP4AnOldAgentThatHasLostStateHearsFromTheSigners(t *testing.T) {
	f := newFleet(t).mix()
	old, thief := f.named("leeds2")[0], f.guest(f.Signers[0], "leeds", true)
	f.stop(old)
	for _, replica := range f.Replicas {
		replica.Kill()
	}
	f.exits(5, f.Signers[0], "revoke", thief.Name, "--yes", "--timeout", "1s")
	f.must(os.Remove(old.Dir.Path("data/" + store.JournalFile)))
	f.must(harness.Reboot(old.Node))
	f.must(old.Start())
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(old.Await(ctx, "done waiting", func(s control.Status) bool { return s.Ready && s.Denials == 1 }))
	f.must(f.refuses(old.Node, thief.address))
	f.run(old.Node, "ping", f.named("york2")[0].address.String())
}

// One of the two ran 0.9.1 when it was revoked, and is upgraded after its reinstatement.
func TestUP4ReinstatedMachinesTalkToOldAgents(t *testing.T) {
	f := newFleet(t).mix()
	guests := []*machine{f.guest(f.Signers[0], "york", true), f.guest(f.Signers[0], "leeds", false)}
	revoked := harness.Must(localnet.Ask[struct{ Receipt control.Receipt }](f.ctx, f.Signers[0], "revoke", guests[0].Name, guests[1].Name, "--yes"))(t)
	f.expectHead(revoked.Receipt.Height)
	f.expectRefused(guests...)
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(guests[1].Await(ctx, "told of its end", func(s control.Status) bool { return s.Agent.Standing != "member" }))
	f.approve(f.Signers[1], f.proposeFor("reinstate", guests[0].Name, guests[1].Name))
	guests[1].Kill()
	f.markUpgraded(guests[1].Node)
	f.must(guests[1].Start())
	for _, guest := range guests {
		f.must(guest.Await(ctx, "back", func(s control.Status) bool { return s.Ready && s.Agent.Machine.Admitted > revoked.Receipt.Height }))
		f.expectHead(f.status(guest.Node).Height)
		f.must(localnet.Each(nodesOf(f.running()), func(peer *localnet.Node) error {
			_, err := peer.Run(f.ctx, "", "ping", guest.address.String())
			return err
		}))
	}
	f.expectNoAlarm()
}

// absentNames returns those of some machines that are only in the log.
func (s *site) absentNames(count int) (names []string) {
	for _, m := range harness.Must(localnet.Ask[[]control.Machine](s.ctx, s.Signers[0], "list", "--depot", "absent"))(s.t)[:count] {
		names = append(names, m.Name)
	}
	return names
}

// An agent of 0.9.1 keeps an approved revocation until its machine has gone, and passes it on, so no dismissal could end that.
func TestUP5AnOrderThatAnOldAgentHoldsIsNotDismissed(t *testing.T) {
	f := newFleet(t).mix()
	holder, guest := f.named("leeds2")[0], f.guest(f.Signers[0], "leeds", true)
	admitted, names := f.status(guest.Node).Agent.Machine.Admitted, append(f.absentNames(budget), guest.Name)
	f.expectHead(admitted, f.Signers...)
	order := f.proposeFor("revoke", names...)
	file := filepath.Join(t.TempDir(), "order")
	f.must(os.WriteFile(file, []byte(f.run(f.Signers[0], "proposal", "export", order)), 0o600))

	others := slices.DeleteFunc(f.running(), func(m *machine) bool { return m == holder })
	f.stop(others...)
	absent := slices.Concat(f.Replicas, f.Signers[:4], []*localnet.Node{guest.Node})
	for _, node := range absent {
		node.Kill()
	}
	f.exits(5, f.Signers[4], "approve", file, "--yes", "--timeout", "1s")
	f.must(holder.Await(f.ctx, "told of the order", func(s control.Status) bool { return s.Denials > 0 }))
	f.stop(holder)
	f.Signers[4].Kill()

	f.must(localnet.Each(absent, func(node *localnet.Node) error { return node.Start() }))
	f.start(others...)
	f.must(localnet.Each(f.Signers[:4], func(node *localnet.Node) error {
		return node.Await(f.ctx, "ready", func(s control.Status) bool { return s.Ready })
	}))
	f.approve(f.Signers[1], f.propose(f.Signers[0], "policy", "set", "--budget", "7"))
	time.Sleep(2 * time.Second) // within a second of the change, the other signers would still take the order and carry it out
	f.must(f.Signers[4].Start())
	f.start(holder)
	f.expectHead(f.status(f.Signers[0]).Height, f.Signers[4], guest.Node)
	f.must(f.refuses(holder.Node, guest.address))

	if message := f.exits(3, f.Signers[4], "proposal", "dismiss", "--yes"); !strings.Contains(message, "--end-old-agents") {
		t.Errorf("the refusal does not name the cause: %s", message)
	}
	f.approve(f.Signers[1], f.proposeFor("revoke", names...))
	f.approve(f.Signers[1], f.proposeFor("reinstate", guest.Name))
	ctx, cancel := context.WithTimeout(f.ctx, check.Reach)
	defer cancel()
	f.must(guest.Await(ctx, "back", func(s control.Status) bool { return s.Ready && s.Agent.Machine.Admitted > admitted }))
	f.expectHead(f.status(guest.Node).Height, f.Signers...)
	f.run(holder.Node, "ping", guest.address.String())
	f.expectNoAlarm()
}
