package agent

import (
	"math"
	"net/netip"
	"time"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/protocol/wire"
)

// Rules returns the access rules by which the machine goes, with its own tags, or else why it cannot tell.
// They are the zero value in an open network.
func (a *Agent) Rules() (tunnel.Terms, error) {
	if a.self.credential == nil {
		return tunnel.Terms{}, ErrNotReady
	}
	return a.peers.Terms(a.gateView(), a.self.credential)
}

// AccessTo returns what the rules allow between the machine and a live peer. It is nil in an open network, and for any other address.
func (a *Agent) AccessTo(address netip.Addr) *rules.Access {
	if host, ok := trust.HostOf(address); ok && a.peers.AtHost(host) != nil {
		return a.peers.AtHost(host).Terms().Access()
	}
	return nil
}

// A trier is a Tunnel that counts what rules in trial would refuse.
type trier interface {
	Trial(set *rules.Set, own rules.Machine, most int) (flows []tunnel.TrialFlow, otherCalls uint64)
}

// trialFlows is the machine's answer to a poll for those. It has none unless its rules only report.
func (a *Agent) trialFlows() (answer []wire.Flow) {
	counter, counts := a.cfg.Tunnel.(trier)
	terms, err := a.Rules()
	if !counts || err != nil || terms.Rules == nil || terms.Rules.Mode != rules.Report {
		return nil
	}
	flows, otherCalls := counter.Trial(terms.Rules, terms.Own, wire.MaxFlows-1)
	version := wire.ShortHash(terms.Rules.Version())
	saturate := func(n uint64) uint32 { return uint32(min(n, math.MaxUint32)) }
	for _, f := range flows {
		answer = append(answer, wire.Flow{Rules: version, Tags: wire.ShortHash(string(f.Tags)), Caller: f.Slot, Protocol: uint8(f.Protocol), Port: f.Port,
			Calls: saturate(f.Calls), Quiet: saturate(uint64(f.Quiet / time.Second))})
	}
	return append(answer, wire.Flow{Rules: version, Rest: true, Calls: saturate(otherCalls)})
}
