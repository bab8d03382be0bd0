// Package accesstest asks a node for all that it might give, and looks at what comes.
package accesstest

import (
	"bytes"
	"fmt"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A Snoop is the handler of links on which every question is asked.
type Snoop struct {
	Heard []wire.Message
	Ended int
}

// Questions are all the requests there are about a machine, from a node that is empty or one block behind.
func Questions(about *trust.Credential, height uint64) []wire.Message {
	return []wire.Message{
		&wire.Have{}, &wire.Have{SyncSummary: wire.SyncSummary{Height: height + 1}, Follow: 1}, &wire.Spare{},
		&wire.Pull{Mode: wire.PullBlocks}, &wire.Pull{After: height - 1}, &wire.Pull{Mode: wire.PullCheckpoints},
		&wire.PullPages{}, &wire.PullRun{}, &wire.AskOwn{},
		&wire.AskFront{Wants: []roster.Want{{Page: about.Slot / roster.PageSlots}}},
		&wire.AskSources{Slot: roster.MaxSlots, Depot: trust.DepotOf(about.Depot)},
		&wire.Lookup{Tag: 1, Slot: about.Slot}, &wire.Lookup{Tag: 2, Name: about.Name},
		&wire.Join{Tag: 3, Request: trust.JoinRequest{Grant: trust.Grant{Issuer: 999}, Application: trust.Application{Subject: about.Subject, Claim: about.Claim}}},
		&wire.AskLanding{Height: height}, &wire.AskLandingPages{Height: height}, &wire.AskCredential{},
		&wire.WhereIs{Slot: about.Slot}, &wire.WhoIs{Name: about.Name}, &wire.Poll{Nonce: [16]byte{1}},
	}
}

// Ask sends messages on one link, and each on a link of its own too, in case one ends the link. Every link begins with first, if that is set.
func (s *Snoop) Ask(env node.Env, address string, first wire.Message, questions []wire.Message) {
	ask := func(questions ...wire.Message) {
		link := env.Dial(address, trust.PublicKey{}, s)
		if first != nil {
			node.Send(link, first)
		}
		for _, m := range questions {
			node.Send(link, m)
		}
	}
	ask(questions...)
	for _, m := range questions {
		ask(m)
	}
}

// Opened implements node.Handler.
func (*Snoop) Opened(node.Link) {}

// Received implements node.Handler.
func (s *Snoop) Received(_ node.Link, m wire.Message) { s.Heard = append(s.Heard, m) }

// Closed implements node.Handler.
func (s *Snoop) Closed(node.Link, error) { s.Ended++ }

// Names returns the kinds of the messages heard that hold a machine's name, identity or node key.
func (s *Snoop) Names(machines ...*trust.Credential) []string {
	return s.holding(machines, func(k *trust.Credential) [][]byte { return [][]byte{[]byte(k.Name), k.Identity[:], k.NodeKey[:]} })
}

// Places returns the kinds of those that hold its entry of the roster, or its address.
func (s *Snoop) Places(machines ...*trust.Credential) []string {
	return s.holding(machines, func(k *trust.Credential) [][]byte {
		fingerprint := k.Fingerprint()
		return [][]byte{fingerprint[:], k.Address.Addr().AsSlice()}
	})
}

func (s *Snoop) holding(machines []*trust.Credential, secrets func(*trust.Credential) [][]byte) (kinds []string) {
	for _, m := range s.Heard {
		frame, found := wire.Encode(m), false
		for _, k := range machines {
			for _, secret := range secrets(k) {
				found = found || bytes.Contains(frame, secret)
			}
		}
		if found {
			kinds = append(kinds, fmt.Sprintf("%T", m))
		}
	}
	return kinds
}

// Heard returns the messages of one type.
func Heard[M wire.Message](s *Snoop) (all []M) {
	for _, message := range s.Heard {
		if m, ok := message.(M); ok {
			all = append(all, m)
		}
	}
	return all
}
