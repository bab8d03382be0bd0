package netem

import (
	"net/netip"
	"slices"
	"time"

	"meshlock/internal/lab/scenario"
)

// ServerDelays draws what each server's own site adds each way: the replicas' first, and then the signers'.
func ServerDelays(s *scenario.Scenario) []time.Duration {
	delays := make([]time.Duration, scenario.Replicas+s.Fleet.Signers)
	if s.Network == nil || s.Network.ServersRTT == nil {
		return delays
	}
	random := scenario.Rand(s.Seed, "servers' round trips")
	for i := range delays {
		delays[i] = DrawDelay(random, s.Network.ServersRTT)
	}
	return delays
}

var signerRange = netip.MustParsePrefix("127.63.0.0/16")

// SignerAddress is the loopback address from which a signer sends, so that its traffic can be told from the others'.
func SignerAddress(signer int) netip.Addr { return nthOf(signerRange, signer) }

// signerDelay is what the site of the signer at an address adds each way, or 0 if no signer is there.
func (s *Site) signerDelay(remote netip.AddrPort) time.Duration {
	delay := s.config.SignerDelays[remote.Addr()]
	if delay == 0 || s.config.DepotOf(remote) >= 0 || slices.Contains(s.config.Servers, remote) {
		return 0
	}
	return delay
}
