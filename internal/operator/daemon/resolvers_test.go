package daemon

import (
	"net/netip"
	"strings"
	"testing"
)

func TestOnlyAResolverThatTheMeshWouldCutOffIsAClash(t *testing.T) {
	resolvers := resolversIn("# nameserver 100.99.0.1\nnameserver 10.0.0.1\nnameserver 100.64.0.5\n nameserver\t100.100.2.136 \nnameserver 100.101.0.53\nnameserver\n")
	plan := meshPlan{tun: "mesh0", exclude: []netip.Prefix{netip.MustParsePrefix("100.101.0.0/16")}}
	if found := plan.resolverClashes(resolvers, 10); len(found) != 1 || !strings.Contains(found[0].Next, "--exclude 100.100.2.136/32") {
		t.Errorf("the clashes are %v", found)
	}
	if found := new(meshPlan).resolverClashes(resolvers, 10); len(found) > 0 {
		t.Errorf("userspace networking has the clashes %v", found)
	}
}
