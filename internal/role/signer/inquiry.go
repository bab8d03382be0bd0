package signer

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// inquiryTime is how long a machine has to answer.
const inquiryTime = 3 * time.Second

// A depotList has the slots of each depot of one head.
type depotList struct {
	head   *trust.State
	depots []roster.Depot
	slots  map[roster.Depot][]uint32
}

// follow lists a head, and reports whether that is another than before.
func (l *depotList) follow(head *trust.State) (changed bool) {
	if l.head == head {
		return false
	}
	l.head, l.slots = head, map[roster.Depot][]uint32{}
	for slot, depot := range head.Roster.Depots() {
		l.slots[depot] = append(l.slots[depot], slot)
	}
	l.depots = slices.Sorted(maps.Keys(l.slots))
	return true
}

func (l *depotList) without(skip func(roster.Depot) bool) []roster.Depot {
	return slices.DeleteFunc(slices.Clone(l.depots), skip)
}

// An inquiry is a visit to a machine whose credential the signer may lack. The machine shows it.
type inquiry struct {
	*Signer
	entry  roster.Entry
	link   node.Link
	timer  node.Timer
	proved bool
	height *uint64
	answer func(height uint64)
}

// inquire calls answer with the height of the machine in a slot of a head, once its link has proved its identity.
func (s *Signer) inquire(head *trust.State, slot uint32, answer func(height uint64)) {
	q := &inquiry{Signer: s, entry: head.Roster.Entry(slot), answer: answer}
	var identity trust.PublicKey
	if k := s.ledger.Known(slot); k != nil && head.Holds(k.Target()) {
		identity, q.proved = k.Identity, true
	}
	q.link = s.env.Dial(q.entry.Address.String(), identity, q)
	s.feed.Attach(q.link, feed.Visit)
	node.Send(q.link, &wire.AskCredential{})
	q.timer = s.env.After(inquiryTime, q.review)
}

// review keeps a machine that is ahead for as long as a survey might want its roster.
func (q *inquiry) review() {
	if q.height != nil && *q.height > q.recovering.bridge.Furthest().Height() {
		q.timer = q.env.After(surveyLimit, q.end)
	} else {
		q.end()
	}
}

func (q *inquiry) end() {
	q.link.Close()
	q.feed.Detach(q.link)
}

func (*inquiry) Opened(node.Link) {}

func (q *inquiry) Closed(link node.Link, _ error) {
	q.timer.Stop()
	q.feed.Detach(link)
}

func (q *inquiry) Received(link node.Link, message wire.Message) {
	switch m := message.(type) {
	case *wire.Found:
		k := m.Credential
		q.proved = q.proved || k != nil && k.Identity == link.Peer() && k.Fingerprint() == q.entry.Fingerprint
	case *wire.Have:
		q.height = &m.Height
	}
	if !q.recovering.bridge.Handle(link, message) {
		q.feed.Handle(link, message)
	}
	if answer := q.answer; answer != nil && q.proved && q.height != nil {
		q.answer = nil
		answer(*q.height)
	}
}
