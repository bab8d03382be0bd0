package upgrade

import (
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// The machines are admitted by 0.8.0, and one sleeps through the switch and the reuse of its peer's slot.
// Every server then goes back to a disk from before the bindings, and one machine to a disk from before its rotation.
func TestG7AddressesAndNamesLastThroughTheSwitchAndARecovery(t *testing.T) {
	s := foundUpgradable(t, "0.8.0")
	signer := s.Signers[0]
	join := func(name string) *machine {
		t.Helper()
		node := harness.Must(harness.Join(s.ctx, s.Network, signer, name, "leeds"))(t)
		return &machine{node, s.status(node).Agent.Machine.MeshIP}
	}
	show := func(text string) control.Machine {
		t.Helper()
		return harness.Must(localnet.Ask[control.Machine](s.ctx, signer, "show", text))(t)
	}
	settle := func() { s.must(harness.Settle(s.ctx, s.Network)) }
	copyDisk := func(node *localnet.Node) {
		s.must(exec.CommandContext(s.ctx, "cp", "-a", node.Dir.Data(), node.Dir.Path("old")).Run())
	}
	restoreDisk := func(node *localnet.Node) {
		s.must(os.RemoveAll(node.Dir.Data()))
		s.must(os.Rename(node.Dir.Path("old"), node.Dir.Data()))
	}

	freed, web, sleeper, restored, last := join("freed"), join("web"), join("sleeper"), join("restored"), join("last")
	s.run(sleeper.Node, "ping", "freed")
	s.run(signer, "revoke", "--yes", "last")
	settle()
	s.Stop()
	s.Binary = harness.Binary
	machines := nodesOf([]*machine{freed, web, sleeper, restored})
	s.must(localnet.Each(append(s.servers(), machines...), func(node *localnet.Node) error { return node.Start() }))
	s.must(localnet.Each(s.servers(), func(node *localnet.Node) error { return node.AwaitReady(s.ctx) }))
	for _, node := range s.servers() {
		node.Kill()
		copyDisk(node)
		s.must(node.Start())
		s.must(node.AwaitReady(s.ctx))
	}
	for _, node := range machines {
		node.Kill()
	}
	copyDisk(restored.Node)
	s.must(web.Start())
	s.must(restored.Start())
	s.must(restored.AwaitReady(s.ctx))
	s.run(restored.Node, "rotate")

	s.switchRules(s.servers()...)
	s.run(signer, "revoke", "--yes", "freed")
	first, second := join("first"), join("second")
	if first.address != last.address.Next() || second.address != first.address.Next() {
		t.Errorf("the newcomers have %v and %v, after %v", first.address, second.address, last.address)
	}
	if slots := show("first").Slot + show("second").Slot; slots != show("freed").Slot+show("last").Slot {
		t.Error("the newcomers did not take the freed slots")
	}
	s.run(web.Node, "rotate")
	settle()
	if log := s.run(signer, "log", "--limit", "100"); !strings.Contains(log, "bind") {
		t.Fatalf("no machine was bound:\n%s", log)
	}
	identity := show("first").Identity

	// Only a head survives, on one machine.
	for _, m := range []*machine{first, second, restored, web} {
		m.Kill()
	}
	s.must(harness.LoseHeads(web.Node, true))
	s.must(web.Start())
	s.must(web.AwaitReady(s.ctx))
	settle()
	for _, node := range s.servers() {
		node.Kill()
	}
	for _, node := range s.servers() {
		restoreDisk(node)
		s.must(node.Start())
	}
	for _, node := range s.Signers {
		s.must(node.Await(s.ctx, "aware of the gap", func(status control.Status) bool { return strings.Contains(strings.Join(status.Alarms, " "), "gap") }))
	}
	s.approve(s.Signers[1], s.propose(signer, "recover"))
	s.must(signer.AwaitReady(s.ctx))

	for text, want := range map[string]netip.Addr{
		"first": first.address, identity.String(): first.address, "second": second.address,
		"sleeper": sleeper.address, "freed": freed.address, freed.address.String(): freed.address,
	} {
		if got := show(text).MeshIP; got != want {
			t.Errorf("%s stands for %v, and should stand for %v", text, got, want)
		}
	}
	s.run(signer, "revoke", "--yes", "freed")
	third := join("third")
	if third.address != second.address.Next() {
		t.Errorf("after the recovery a newcomer has %v, after %v", third.address, second.address)
	}
	token := harness.Must(s.Token(s.ctx, "--depot", "leeds"))(t)
	impostor := s.NewNode("agent", "impostor")
	s.must(impostor.Start())
	s.must(impostor.AwaitUp(s.ctx))
	if _, err := impostor.Run(s.ctx, token, "join", "--name", "FIRST", "--token-file", "-"); err == nil || !strings.Contains(err.Error(), "name") {
		t.Errorf("joining under the name of a machine that only lost blocks knew: %v", err)
	}

	restoreDisk(restored.Node)
	s.must(harness.Reboot(restored.Node))
	returning := []*machine{first, second, sleeper, restored}
	for _, m := range returning {
		s.must(m.Start())
		s.must(m.AwaitReady(s.ctx))
	}
	for _, from := range returning {
		for _, to := range []*machine{first, second, sleeper, restored, third} {
			if from != to {
				s.run(from.Node, "ping", to.address.String())
			}
		}
	}
	s.must(s.refuses(sleeper.Node, freed.address))
	s.run(restored.Node, "rotate")
}
