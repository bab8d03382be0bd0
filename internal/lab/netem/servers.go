package netem

import (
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
