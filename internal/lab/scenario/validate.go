package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/trust"
)

// Limits that keep a slip of the finger from exhausting the host.
const (
	maxMachines = 4_000_000
	maxSigners  = 64
	maxHistory  = 100_000_000
	maxSeconds  = 7 * 24 * 3600
	maxRate     = 1_000_000
	maxSkew     = 10
	maxLoss     = 0.5
	maxClockS   = 200 * 365 * 24 * 3600
)

// problems collects what is wrong, so that one attempt names all of it.
type problems struct {
	prefix string
	found  []error
}

func (p *problems) addf(format string, args ...any) {
	p.found = append(p.found, errors.New(p.prefix+fmt.Sprintf(format, args...)))
}

func within[T ~int | ~float64](p *problems, key string, value, low, high T) {
	if value < low || value > high {
		p.addf("%s is %v: want %v to %v", key, value, low, high)
	}
}

func (p *problems) oneOf(key, value string, allowed ...string) {
	if !slices.Contains(allowed, value) {
		p.addf("%s is %q: want one of %q", key, value, allowed)
	}
}

// Validate names every value that is out of range.
func (s *Scenario) Validate() error {
	var p problems
	if s.Name == "" {
		p.addf("name is missing")
	}
	if s.Disk != "" {
		p.oneOf("disk", s.Disk, RealDisk, MemoryDisk)
	}
	within(&p, "duration_s", s.Duration, 0.001, maxSeconds)
	s.Fleet.validate(&p)
	s.Load.validate(&p)
	s.validateLag(&p)
	if s.Network != nil {
		s.Network.validate(&p)
	}
	if len(p.found) > 0 {
		return errors.Join(p.found...) // the events' ranges depend on these values
	}
	removed := map[int]bool{}
	for i, event := range s.Events {
		p.prefix = fmt.Sprintf("events[%d] (%s): ", i, event.Do)
		s.validateEvent(&p, event)
		if event.Do == RemoveSigner {
			if removed[event.Signer] {
				p.addf("signer %d is removed twice", event.Signer)
			}
			if removed[event.Signer] = true; len(removed) == s.Fleet.Signers {
				p.addf("no signer would be left")
			}
		}
	}
	return errors.Join(p.found...)
}

func (f Fleet) validate(p *problems) {
	within(p, "fleet.machines", f.Machines, 2, maxMachines)
	within(p, "fleet.depots", f.Depots, 1, max(1, f.Machines-f.DataCentre))
	within(p, "fleet.depot_skew", f.DepotSkew, 0, maxSkew)
	within(p, "fleet.signers", f.Signers, 1, maxSigners)
	within(p, "fleet.signer_skew", f.SignerSkew, 0, maxSkew)
	within(p, "fleet.history", f.History, 0, maxHistory)
	within(p, "fleet.outbound_only", f.OutboundOnly, 0, 1)
	within(p, "fleet.roaming", f.Roaming, 0, 1)
	if f.Roaming > 0 || f.NAT != (NATShares{}) {
		within(p, "the number of sites and handhelds", f.Sites()+f.HandheldsAmong(cmp.Or(f.Running, f.Machines)), 1, MaxSites)
	}
	if f.Running != 0 {
		within(p, "fleet.running", f.Running, 2, f.Machines)
	}
	within(p, "fleet.data_centre", f.DataCentre, 0, max(0, cmp.Or(f.Running, f.Machines)-2))
	within(p, "fleet.traffic_relays", f.TrafficRelays, 0, trust.MaxRelays)
	within(p, "fleet.slow_relays", f.SlowRelays, 0, 1000)
	within(p, "fleet.slow_server", f.SlowServer, 0, 1000)
	within(p, "fleet.nat.easy", f.NAT.Easy, 0, 1)
	within(p, "fleet.nat.random", f.NAT.Random, 0, 1)
	within(p, "fleet.nat.no_udp", f.NAT.NoUDP, 0, 1)
	if hidden := f.NAT.Easy + f.NAT.Random + f.NAT.NoUDP; hidden > 0 && hidden+f.OutboundOnly > 1+1e-9 {
		p.addf("the shares in fleet.nat and fleet.outbound_only add up to %.4g: want at most 1", hidden+f.OutboundOnly)
	}
	if f.Tags != 0 {
		within(p, "fleet.tags", f.Tags, minTags, maxTags)
		within(p, "with tags, the number of sites", f.Sites(), 1, trust.MaxItems) // a batch has a token for each
	}
}

func (l Load) validate(p *problems) {
	within(p, "load.joins_per_s", l.Joins, 0, maxRate)
	within(p, "load.rotations_per_s", l.Rotations, 0, maxRate)
	within(p, "load.revocations_per_s", l.Revocations, 0, maxRate)
	within(p, "load.peer_exchanges_per_s", l.Exchanges, 0, maxRate)
	within(p, "load.peer_skew", l.PeerSkew, 0, maxSkew)
	within(p, "load.rotation_skew", l.RotationSkew, 0, maxSkew)
}

func (n Network) validate(p *problems) {
	p.roundTrips("network.rtt_ms", n.RTT)
	within(p, "network.depot_mbit", n.DepotMbit, 0.001, 1_000_000)
	within(p, "network.loss", n.Loss, 0, maxLoss)
	if n.ServersRTT != nil {
		p.roundTrips("network.servers_rtt_ms", n.ServersRTT)
	}
}

func (p *problems) roundTrips(key string, bounds []float64) {
	if len(bounds) != 2 {
		p.addf("%s has %d numbers: want [low, high]", key, len(bounds))
		return
	}
	within(p, key+"[0]", bounds[0], 0, 60_000)
	within(p, key+"[1]", bounds[1], bounds[0], 60_000)
}

func (s *Scenario) validateLag(p *problems) {
	total := 0.0
	for i, lag := range s.Lag {
		within(p, fmt.Sprintf("lag[%d].share", i), lag.Share, 0, 1)
		if lag.Behind != BehindAll {
			within(p, fmt.Sprintf("lag[%d].behind", i), int(lag.Behind), 0, max(s.Fleet.History, s.Fleet.Machines))
		}
		total += lag.Share
	}
	if total > 1+1e-9 {
		p.addf("the shares in lag add up to %v: want at most 1", total)
	}
}

func (s *Scenario) validateEvent(p *problems, e Event) {
	if err := e.Do.check(); err != nil {
		p.addf("%v", err)
		return
	}
	within(p, "at_s", e.At, 0, s.Duration)
	if e.Do.Takes("for_s") {
		within(p, "for_s", e.For, 0, maxSeconds)
	}
	if e.Do.Takes("to_s") {
		within(p, "to_s", e.To, 0, e.At)
	}
	if e.Who == WhoTrafficRelays && s.Fleet.TrafficRelays == 0 {
		p.addf("who is %q, but fleet.traffic_relays is 0", e.Who)
	} else if e.Do.Takes("count") {
		within(p, "count", e.Count, 1, s.mostOf(e))
	}
	switch e.Do {
	case CrashMachines:
		p.oneOf("during", e.During, DuringAny, DuringRotation)
		p.oneOf("who", cmp.Or(e.Who, WhoMachines), WhoMachines, WhoTrafficRelays)
	case FreezeMachines:
		p.oneOf("who", e.Who, WhoMachines, WhoRelays, WhoTrafficRelays)
	case FullDisks:
		p.oneOf("who", e.Who, WhoMachines, WhoRelays)
	case SlowDisks:
		p.oneOf("who", e.Who, WhoMachines, WhoRelays, WhoSigners, WhoLeader)
		within(p, "sync_ms", e.SyncMS, 0, maxSeconds*1000)
	case DisturbServers:
		p.oneOf("how", e.How, HowRotate, HowRestart)
		within(p, "callers", e.Callers, 1, s.Fleet.Drawable()-1)
	case SkewClocks:
		within(p, "by_s", e.By, -maxClockS, maxClockS)
	case ConcurrentSigners:
		within(p, "signers", e.Signers, 1, s.Fleet.Signers)
		within(p, "updates_each", e.UpdatesEach, 1, maxRate)
	case RemoveSigner:
		within(p, "signer", e.Signer, 0, s.Fleet.Signers-1)
		p.oneOf("mode", e.Mode, Retire, Compromised)
	case Lie:
		p.oneOf("mode", e.Mode, Withhold, Rollback, Forge, SplitView, FakeDisable)
		within(p, "machines", e.Machines, 1, s.Fleet.Drawable())
	case ChangeRules:
		s.validateRulesChange(p, e)
	case Disable:
		p.oneOf("secret", e.Secret, ValidSecret, WrongSecret)
	}
}

// mostOf is the largest count that an event can take.
func (s *Scenario) mostOf(e Event) int {
	switch e.Who {
	case WhoSigners:
		return s.Fleet.Signers
	case WhoLeader:
		return 1
	case WhoTrafficRelays:
		return s.Fleet.TrafficRelays
	}
	switch e.Do {
	case KillSigners, WipeSigners, RollbackSigners:
		return s.Fleet.Signers
	case Roam:
		return s.handhelds()
	case CutDepots:
		return s.Fleet.Depots
	case BurstJoins, Intruders:
		return maxMachines
	}
	return s.Fleet.Drawable()
}
