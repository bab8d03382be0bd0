package cli

import (
	"testing"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
)

func TestAClosureDoesNotCoverAMachineThatWasMovedInLater(t *testing.T) {
	sent := control.Machines{{Depot: "hull", Admitted: 3, Relabelled: 4}, {Depot: "hull", Admitted: 3, Relabelled: 9}}
	for i := range sent {
		sent[i].Identity, sent[i].MeshIP = trust.PublicKey{0: 1, 31: byte(i + 1)}, trust.HostAddress(1)
	}
	var machines control.Machines
	if err := codec.Decode(codec.Encode(&sent), &machines); err != nil {
		t.Fatal(err)
	}
	if earlier, later := splitAtClosure(machines, "hull", 5); len(earlier) != 1 || later != 1 {
		t.Errorf("it covers %v, and spares %d", earlier, later)
	}
}
