package kernel

import (
	"net"
	"os/exec"
	"strings"
	"testing"

	"meshlock/internal/core/trust"
)

func TestARuleThatIsNewerThanTheListIsBlamedOnlyForWhatItTakes(t *testing.T) {
	for _, taken := range []string{"100.64.0.2/32", "100.64.0.0/10"} {
		t.Run(taken, func(t *testing.T) {
			behind(t, "input priority 0; accept")
			link, err := net.InterfaceByName("mesh0")
			if err != nil {
				t.Fatal(err)
			}
			if said, err := exec.Command("sh", "-ec", "ip route delete broadcast 100.64.0.0 table local || true; ip rule add priority 5 blackhole to "+taken).CombinedOutput(); err != nil {
				t.Fatalf("%v: %s", err, said)
			}
			if err := (config{}).checkRouted(trust.MeshPrefix, nil, nil, link.Index); err == nil || !strings.Contains(err.Error(), taken) {
				t.Errorf("it says %v", err)
			}
		})
	}
}
