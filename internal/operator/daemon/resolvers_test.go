package daemon

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
)

func TestOnlyAResolverThatTheMeshWouldCutOffIsAClash(t *testing.T) {
	path := filepath.Join(t.TempDir(), "resolv.conf")
	trusttest.Must(0, os.WriteFile(path, []byte("# nameserver 100.99.0.1\nnameserver 10.0.0.1\nnameserver 100.64.0.5\n nameserver\t100.100.2.136 \nnameserver 100.101.0.53\nnameserver\n"), 0o600))
	resolvers := resolversOf(path)
	plan := meshPlan{tun: "mesh0", exclude: []netip.Prefix{netip.MustParsePrefix("100.101.0.0/16")}}
	if found := plan.resolverClashes(resolvers, 10); len(found) != 1 || !strings.Contains(found[0].Next, "--exclude 100.100.2.136/32") {
		t.Errorf("the clashes are %v", found)
	}
	if found := new(meshPlan).resolverClashes(resolvers, 10); len(found) > 0 {
		t.Errorf("userspace networking has the clashes %v", found)
	}
}
