package agent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/client"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/gate"
)

// ErrNameUnanswered means that no replica, and no machine that was asked, has said who has a name.
var ErrNameUnanswered = errors.New("nobody who knows that name has answered")

// replicasFirst is how long the replicas have to name a machine before others are asked.
const replicasFirst = time.Second

// A nameSearch asks the replicas for a name, and machines if those fail or deny it.
type nameSearch struct {
	agent *Agent
	name  string
	done  func(*trust.Credential, error) // nil once it has been called

	call            *client.Call
	widen, deadline node.Timer
	problem         error
	denied, widened bool
	// pending counts the questions and contacts under way, and tried lists the contacts' slots.
	pending int
	tried   []uint32
}

func (a *Agent) lookUpName(name string, done func(*trust.Credential, error)) {
	s := &nameSearch{agent: a, name: name, done: done}
	s.call = a.client.Lookup(0, name, s.answered)
	s.widen = a.env.After(replicasFirst, s.askMachines)
	s.deadline = a.env.After(wantLimit, func() {
		s.end(nil, cmp.Or(a.ready(), s.problem, fmt.Errorf("%w: %w", ErrNameUnanswered, s.call.Problem())))
	})
}

func (s *nameSearch) end(found *trust.Credential, err error) {
	if done := s.done; done != nil {
		s.done = nil
		s.call.Cancel()
		s.widen.Stop()
		s.deadline.Stop()
		done(found, err)
	}
}

// answered reports whether a replica's answer is the last that is needed.
func (s *nameSearch) answered(found *trust.Credential) bool {
	if s.agent.ready() != nil {
		return false
	}
	deniedBefore := errors.Is(s.problem, ErrUnknownName)
	if s.problem = ErrUnknownName; found != nil && hasName(found, s.name) {
		s.problem = s.agent.objection(found)
	}
	switch {
	case s.problem == nil:
		s.end(found, nil)
	case errors.Is(s.problem, trust.ErrUnproved):
		s.try(found.Slot) // a contact fetches its page
		return false
	case errors.Is(s.problem, trust.ErrNotCurrent), errors.Is(s.problem, trust.ErrNoSuchMachine):
		return false // one of the two is behind
	case gate.ByDenial(s.problem):
		s.try(found.Slot) // which looks for what may void the denial
		return false
	case errors.Is(s.problem, ErrUnknownName) && !deniedBefore:
		return false // another replica may know better
	default:
		s.denied = true
		s.pending++
		s.askMachines()
		s.settled()
	}
	return true
}

func (s *nameSearch) askMachines() {
	if s.widened {
		return
	}
	s.widened = true
	a := s.agent
	if host, listed := trust.HostOf(a.ByName(trust.NameHashOf(s.name)).Address); listed {
		s.try(a.slotOf(host))
	}
	if slot, known := a.nameIndex.slotOf(a.older, a.self.credential, s.name); known {
		s.try(slot)
	}
	for i, indexer := range indexersOf(a.older, a.self.credential.Slot, s.name, a.env.Rand()) {
		s.askAt(a.addressOf(indexer).String())
		if relays := a.circuits.Toward(indexer); len(relays) > 0 && a.head.Entry(indexer).Depot != a.head.Entry(a.ownSlot()).Depot {
			s.askAt(circuit.Address(relays[i%len(relays)].Machine.Slot, indexer)) // not all by one, which may be down
		}
	}
}

func (s *nameSearch) askAt(address string) {
	s.pending++
	s.agent.runErrandAt(address, func(node.Link) wire.Message { return &wire.WhoIs{Name: s.name} }, func(m wire.Message) {
		if at, ok := m.(*wire.NameAt); ok {
			s.try(at.Slot)
		}
		s.settled()
	})
}

func (s *nameSearch) try(slot uint32) {
	if s.done == nil || slices.Contains(s.tried, slot) || s.agent.head.Known.Knows(slot) && !s.agent.head.Entry(slot).Occupied() {
		return
	}
	s.tried, s.pending = append(s.tried, slot), s.pending+1
	s.agent.reachSlot(slot, 0, func(peer Peer, err error) {
		if err == nil && hasName(peer.Credential, s.name) {
			s.end(peer.Credential, nil)
		}
		s.settled()
	})
}

// settled lets the replicas' denial stand once no machine has done better.
func (s *nameSearch) settled() {
	if s.pending--; s.pending == 0 && s.denied {
		s.end(nil, s.problem)
	}
}
