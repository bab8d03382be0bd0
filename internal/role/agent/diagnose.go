package agent

import (
	"errors"
	"net/netip"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// ErrNoAnswer is the outcome of a path on which nothing has been heard.
var ErrNoAnswer = errors.New("no answer")

// A PathTrial is one attempt to open a link to a machine, made only to tell an operator why a call fails.
// It sends no greeting, so it neither makes a peer nor disturbs one. Its fields change on the agent's loop.
type PathTrial struct {
	// Address is the machine's own, or the relay's first if Relayed is set.
	Address netip.AddrPort
	Relayed bool
	// RelayListens says that the relay has accepted a connection at one of its addresses.
	RelayListens bool
	// Err is nil once a link has opened.
	Err error
}

// TryPaths begins a trial of the direct path to a mesh address, and one of each relay that its depot prefers.
func (a *Agent) TryPaths(address netip.Addr) (trials []*PathTrial) {
	host, ok := trust.HostOf(address)
	if !ok || a.ready() != nil || !a.head.Entry(a.slotOf(host)).Occupied() {
		return nil
	}
	slot := a.slotOf(host)
	direct := &PathTrial{Address: a.addressOf(slot), Err: ErrNoAnswer}
	a.env.Dial(direct.Address.String(), trust.PublicKey{}, trialEvents{direct})
	trials = append(trials, direct)
	relays := a.circuits.Toward(slot)
	for _, relay := range relays[:min(len(relays), circuit.PerDepot)] {
		trial := &PathTrial{Address: relay.Addresses[0], Relayed: true, Err: ErrNoAnswer}
		a.env.Dial(circuit.Address(relay.Machine.Slot, slot), trust.PublicKey{}, trialEvents{trial})
		for _, at := range relay.Addresses {
			a.env.Knock(at.String(), func(listening bool) { trial.RelayListens = trial.RelayListens || listening })
		}
		trials = append(trials, trial)
	}
	return trials
}

type trialEvents struct{ trial *PathTrial }

func (e trialEvents) Opened(link node.Link) {
	e.trial.Err = nil
	link.Close()
}

func (trialEvents) Received(node.Link, wire.Message)  {}
func (e trialEvents) Closed(_ node.Link, cause error) { e.trial.Err = cause }
