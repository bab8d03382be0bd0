package kernel

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

func TestEveryMeshAddressIsEitherExcludedOrRoutedOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anyAddress := func() netip.Addr { return trust.HostAddress(roster.SlotHost(random.Uint32N(roster.MaxSlots))) }
	for range 300 {
		var excluded []netip.Prefix
		probes := []netip.Addr{anyAddress()}
		for range random.IntN(MaxExcluded + 1) {
			part := netip.PrefixFrom(anyAddress(), 11+random.IntN(22)).Masked()
			excluded, probes = append(excluded, part), append(probes, part.Addr().Prev(), part.Addr(), part.Addr().Next(), anyAddress())
		}
		parts := without(trust.MeshPrefix, excluded)
		for _, probe := range probes {
			misses := func(p netip.Prefix) bool { return !p.Contains(probe) }
			routes, exclusions := slices.DeleteFunc(slices.Clone(parts), misses), slices.DeleteFunc(slices.Clone(excluded), misses)
			if wanted := trust.MeshPrefix.Contains(probe) && len(exclusions) == 0; len(routes) > 1 || wanted != (len(routes) == 1) {
				t.Fatalf("without %v, %s is in %v", excluded, probe, routes)
			}
		}
	}
}
