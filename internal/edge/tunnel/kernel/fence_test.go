package kernel

import (
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"github.com/google/nftables"
)

func TestEveryRuleForWhatArrivesActsBeforeFragmentsAreJoined(t *testing.T) {
	arriving := slices.DeleteFunc(config{name: "mesh0"}.chains(netip.MustParseAddr("100.64.0.1")), func(c chain) bool {
		return *c.Hooknum != *nftables.ChainHookPrerouting || len(c.rules) == 0
	})
	for _, c := range arriving {
		if !slices.ContainsFunc(arriving, func(early chain) bool {
			return *early.Priority < *nftables.ChainPriorityConntrackDefrag && reflect.DeepEqual(early.rules, c.rules)
		}) {
			t.Errorf("the rules of %q act only after connection tracking has joined fragments", c.Name)
		}
	}
}
