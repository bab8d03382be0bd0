package signer

import (
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/relay"
)

// A signer visits machines so that a coordinator gains nothing by keeping a
// block or a notice from all of them. Gossip does the rest.
const (
	visitInterval = 2 * time.Second
	// receiptGap is the least time between visits prompted by receipts.
	receiptGap = 250 * time.Millisecond
	// noticeVisits is the machines told of a notice, which may have no other way out.
	noticeVisits = 8
)

type visits struct {
	// resting is set for a receiptGap after a visit, and owed if a receipt came meanwhile.
	resting, owed bool
	announcing    bool
}

func (s *Signer) routineVisit() {
	machines := 1
	if s.Notices().Len() > 0 {
		machines = noticeVisits / 2
	}
	relay.Visit(s.env, s.feed, machines)
}

// visitAfterReceipt pushes the block of one of the signer's own updates.
func (s *Signer) visitAfterReceipt() {
	v := &s.visits
	if v.owed = v.resting; v.owed {
		return
	}
	v.resting = true
	relay.Visit(s.env, s.feed, 1)
	s.env.After(receiptGap, func() {
		if v.resting = false; v.owed {
			s.visitAfterReceipt()
		}
	})
}

// announce stores a notice and starts to spread it.
func (s *Signer) announce(notice trust.Notice) error {
	if err := s.feed.Notify(notice); err != nil {
		return err
	}
	if v := &s.visits; !v.announcing {
		v.announcing = true
		s.env.Post(func() {
			v.announcing = false
			relay.Visit(s.env, s.feed, noticeVisits)
		})
	}
	return nil
}

// Disable presents a disablement secret. It needs no other signer and no coordinator.
func (s *Signer) Disable(secret trust.Secret) error {
	return s.announce(trust.Notice{Kind: trust.NoticeDisable, Secret: secret})
}
