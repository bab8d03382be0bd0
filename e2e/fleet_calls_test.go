package e2e

import (
	"slices"
	"syscall"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/edge/home"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

// The root follows one of the replicas. Each of them is asked in turn, while all the other servers hang.
func TestARunningRootIsNotCalledSilentWhileItsReplicaAndSparesHang(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 3, 1)
	harness.Must(harness.Join(ctx, n, n.Signers[0], "root", "leeds"))(t)
	for i := range n.Replicas {
		harness.Must(0, harness.Settle(ctx, n))(t)
		hung := slices.DeleteFunc(n.Nodes(), func(node *localnet.Node) bool { return node == n.Replicas[i] || node.Role == home.Agent })
		harness.Must(0, localnet.Each(hung, (*localnet.Node).Freeze))(t)
		fleet, err := localnet.Ask[control.Fleet](ctx, n.Replicas[i], "fleet", "--local", "--timeout", "1s")
		patient, patientErr := localnet.Ask[control.Fleet](ctx, n.Replicas[i], "fleet", "--local")
		harness.Must(0, localnet.Each(hung, func(node *localnet.Node) error { return node.Signal(syscall.SIGCONT) }))(t)
		if harness.Must(fleet, err)(t).Silent > 0 {
			t.Errorf("replica %d calls a root that runs silent", i)
		}
		if harness.Must(patient, patientErr)(t).Confirmed != 1 {
			t.Errorf("replica %d does not get the root's report: %+v", i, patient.Listed)
		}
	}
}

func TestFleetTellsAStoppedAgentFromOneThatItCouldNotReach(t *testing.T) {
	t.Parallel()
	ctx, n := harness.Context(t), harness.Network(t, 3, 1)
	stopped := harness.Must(harness.Join(ctx, n, n.Signers[0], "stopped", "leeds"))(t)
	hung := harness.Must(harness.Join(ctx, n, n.Signers[0], "hung", "york"))(t)
	harness.Must(0, harness.Settle(ctx, n))(t)
	stopped.Kill()
	harness.Must(0, hung.Freeze())(t)
	expect := func(when string) {
		listed := harness.Must(localnet.Ask[control.Fleet](ctx, n.Signers[0], "fleet", "--local"))(t).Listed
		if len(listed) != 2 || listed[0].Answer != control.Silent || listed[0].Call != control.CallRefused || listed[1].Answer != control.Unreached || listed[1].Reached() {
			t.Errorf("%s: %+v", when, listed)
		}
	}
	expect("with every replica")
	harness.Must(0, n.Replicas[2].Freeze())(t)
	expect("while a replica hangs")
	harness.Must(0, localnet.Each([]*localnet.Node{hung, n.Replicas[2]}, func(node *localnet.Node) error { return node.Signal(syscall.SIGCONT) }))(t)
}
