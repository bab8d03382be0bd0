package signer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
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
	c := &closing{depots, going}
	var batch kv.Batch
	batch.Set(c.rowKey(), codec.Encode(c))
	book.disk.Put(&batch)
	book.close(c, done)
}

// A closing is a call of WithdrawDepots, kept until its marks are, so that it outlasts a crash.
type closing struct {
	depots []string
	going  []trust.Target
}

// Code implements codec.Value.
func (c *closing) Code(coder *codec.Coder) {
	names := strings.Join(c.depots, "\n") // no name holds a line break
	coder.String(&names, (trust.MaxName+1)*roster.MaxSlots)
	c.depots = strings.Split(names, "\n")
	codec.List(coder, &c.going, roster.MaxSlots)
}

func (c *closing) rowKey() []byte { return rowKey(closingPrefix, trust.HashOf("closing", c)) }

func (book *tokenBook) resumeClosings() error {
	closings, err := loadRows[closing](book.disk, closingPrefix)
	for _, c := range closings {
		book.env.Post(func() { book.close(c, func([]string, ledger.Receipt, error) {}) })
	}
	return err
}

// close first has the head confirmed. An old one would give a number that is taken, or miss a depot's newer machines.
func (book *tokenBook) close(c *closing, done func(closed []string, _ ledger.Receipt, _ error)) {
	book.ConfirmHead(closingPatience, func(err error) {
		if err != nil {
			done(nil, ledger.Receipt{}, err)
			return
		}
		var batch kv.Batch
		batch.Delete(c.rowKey())
		depots := c.depots
		if len(c.going) > 0 {
			emptied := book.DepotsEmptiedBy(c.going)
			depots = slices.DeleteFunc(slices.Clone(depots), func(depot string) bool { return !slices.Contains(emptied, depot) })
		}
		if len(depots) == 0 {
			book.disk.Put(&batch)
			done(nil, ledger.Receipt{}, nil)
			return
		}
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
