package signer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

const (
	// depotPatience is how long applicants wait for a confirmed head, before they are told to ask again.
	depotPatience = 10 * time.Second
	// closingPatience lets a closure outlast an outage, as the revocation beside it does.
	closingPatience = 7 * 24 * time.Hour
)

// WithdrawDepots ends every token that any signer has issued for some depots. Tokens that are
// issued afterwards work. If going is not empty, it passes over depots that have other machines.
//
// The log counts how often each depot was closed, as numbered marks among the withdrawn
// keys. An issuer notes that count with each token, and refuses the token once it has grown.
func (book *tokenBook) WithdrawDepots(depots []string, going []trust.Target, done func(closed []string, _ ledger.Receipt, _ error)) {
	if len(depots) == 0 || slices.ContainsFunc(depots, func(depot string) bool { return trust.CheckName(depot) != nil }) {
		done(nil, ledger.Receipt{}, fmt.Errorf("the depots: %w", trust.ErrBadName))
		return
	}
	// An old head would give a number that is taken, or miss a depot's newer machines.
	book.ConfirmHead(closingPatience, func(err error) {
		if err == nil && len(going) > 0 {
			emptied := book.DepotsEmptiedBy(going)
			depots = slices.DeleteFunc(depots, func(depot string) bool { return !slices.Contains(emptied, depot) })
		}
		if err != nil || len(depots) == 0 {
			done(nil, ledger.Receipt{}, err)
			return
		}
		var batch kv.Batch
		marks := make([]trust.PublicKey, len(depots))
		for i, depot := range depots {
			marks[i] = depotMark(depot, book.closures(depot))
			book.putToken(&batch, book.addMark(marks[i]))
		}
		book.logWithdrawal(&batch, marks, func(receipt ledger.Receipt, err error) { done(depots, receipt, err) })
	})
}

func depotMark(depot string, number uint64) trust.PublicKey {
	depot = trust.FoldName(depot)
	return trust.PublicKey(trust.HashOf("withdrawn depot", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &number)
		c.String(&depot, trust.MaxName)
	})))
}

// closures counts a depot's marks in the log.
func (book *tokenBook) closures(depot string) (count uint64) {
	for depot != "" && book.ledger.Directory().Token(depotMark(depot, count)).Withdrawn {
		count++
	}
	return count
}

// DepotsEmptiedBy returns the depots that have no machine but some of the targets.
func (book *tokenBook) DepotsEmptiedBy(targets []trust.Target) []string {
	depots, going := map[string]string{}, map[uint32]bool{}
	for _, target := range targets {
		if m, err := book.ledger.Machine(target.Identity); book.fatal(err) == nil && m.Credential != nil && !m.DepotUnknown() {
			depots[trust.FoldName(m.Depot)] = m.Depot
			going[m.Slot] = going[m.Slot] || m.End == nil
		}
	}
	for k := range book.ledger.Credentials() {
		if !going[k.Slot] {
			delete(depots, trust.FoldName(k.Depot))
		}
		if len(depots) == 0 {
			break
		}
	}
	return slices.Sorted(maps.Values(depots))
}

// confirmDepots lets applicants with a depot's token go on, once the head holds all that was
// sealed before they came. The log cannot judge such a token, so an issuer that is behind must not.
func (s *Signer) confirmDepots() {
	j := &s.joins
	if j.confirming || len(j.unconfirmed) == 0 {
		return
	}
	asked := j.unconfirmed
	j.confirming, j.unconfirmed = true, nil
	s.ConfirmHead(depotPatience, func(err error) {
		j.confirming = false
		for _, a := range asked {
			if err != nil {
				s.answer(a, Admitted{}, err)
			} else {
				j.waiting = append(j.waiting, a)
			}
		}
		s.flushSoon()
		s.confirmDepots()
	})
}
