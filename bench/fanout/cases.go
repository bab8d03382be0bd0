package main

import "meshlock/internal/lab/scenario"

// The cases. A freeze is silent: the sockets stay open.
const (
	calm         = "calm"
	wan          = "wan"
	frozenLeader = "frozen-leader"
	// frozenParent freezes one node in every depot: the machine on which most others depend, or a proxy.
	frozenParent = "frozen-parent"
)

var caseNames = []string{calm, wan, frozenLeader, frozenParent}

// A depot has the mean size that it has in the lab's scenarios.
const machinesPerDepot, leastMachines = 133, 100

// newCase has the update rates of steady.json, and the WAN of firm-day.json. It has no exchanges between machines, since etcd carries none.
func newCase(name string, machines int, seed int64) *scenario.Scenario {
	s := &scenario.Scenario{
		Name: name, Seed: seed, Disk: scenario.MemoryDisk, Duration: 20,
		Fleet: scenario.Fleet{Machines: machines, Depots: max(3, machines/machinesPerDepot), DepotSkew: 0.8, Signers: 12, SignerSkew: 1.2, History: 2 * machines},
		Load:  scenario.Load{Joins: 0.5, Rotations: 1.5, Revocations: 1, RotationSkew: 0.5},
	}
	// A freeze begins just before the third revocation, which so meets the worst of it. It outlasts both systems' timeouts.
	const lead, length = 0.02, 15
	at := max(0, scenario.Seconds(revocations(s)[2].Seconds())-lead)
	switch name {
	case wan:
		s.Network = &scenario.Network{RTT: []float64{8, 80}, DepotMbit: 10, ServersRTT: []float64{2, 30}, Loss: 0.004}
	case frozenLeader:
		s.Events = []scenario.Event{{At: at, Do: scenario.PauseReplica, Replica: scenario.Leader, For: length}}
	case frozenParent:
		s.Events = []scenario.Event{{At: at, Do: scenario.FreezeMachines, Who: scenario.WhoRelays, Count: s.Fleet.Depots, For: length}}
	}
	return s
}
