package signer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/proviso"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
)

// The log counts how often each depot was closed, as numbered marks among the withdrawn
// keys. An issuer notes that count with each token, and refuses the token once it has grown.
// What it has signed by then lapses, by a proviso.

const (
	// depotPatience is how long applicants wait for a confirmed head, before they are told to ask again.
	depotPatience = 10 * time.Second
	// closingPatience lets a closure outlast an outage, as the revocation beside it does.
	closingPatience = 7 * 24 * time.Hour
)

// Closures gives, for each of some depots, the number of a closure.
type Closures map[string]uint64

// NextClosures returns those that are next by the present head.
func (book *tokenBook) NextClosures(depots []string) Closures {
	next := Closures{}
	for _, depot := range depots {
		next[depot] = book.marksOf(depot)
	}
	return next
}

// Withdrawn is the receipt of the closures that were next on a confirmed head. Again has the next ones of the other depots, which are still open.
type Withdrawn struct {
	ledger.Receipt
	Again Closures
}

// WithdrawDepots ends every token that any signer has issued for some depots. Tokens that are issued afterwards work.
//
// It logs only the closures that its caller has numbered, so however late it comes or ends, it has no effect on a depot that has
// been closed meanwhile, as by a repeat on another signer. If no head is confirmed within patience it fails, and those closures go on.
func (book *tokenBook) WithdrawDepots(asked Closures, patience time.Duration, done func(Withdrawn, error)) {
	depots := slices.Sorted(maps.Keys(asked))
	if len(depots) == 0 || slices.ContainsFunc(depots, func(depot string) bool { return trust.CheckName(depot) != nil }) {
		done(Withdrawn{}, fmt.Errorf("the depots: %w", trust.ErrBadName))
		return
	}
	split := func() (next, taken []string) {
		for _, depot := range depots {
			if asked[depot] == book.marksOf(depot) {
				next = append(next, depot)
			} else {
				taken = append(taken, depot)
			}
		}
		return next, taken
	}
	var batch kv.Batch
	next, _ := split()
	book.nextDepotMarks(&batch, next)
	book.disk.Put(&batch)
	book.ConfirmHead(patience, func(err error) {
		if err != nil {
			book.resumeOnceConfirmed()
			done(Withdrawn{}, err)
			return
		}
		next, taken := split()
		again := book.NextClosures(taken)
		if len(next) == 0 {
			done(Withdrawn{Again: again}, nil)
			return
		}
		var batch kv.Batch
		book.logWithdrawal(&batch, book.nextDepotMarks(&batch, next), func(receipt ledger.Receipt, err error) { done(Withdrawn{receipt, again}, err) })
	})
}

func (book *tokenBook) resumeOnceConfirmed() {
	book.ConfirmHead(closingPatience, func(err error) {
		if err == nil {
			book.resumeWithdrawals()
		}
	})
}

// nextDepotMarks records the marks that close some depots at this head, so that they outlast a crash.
func (book *tokenBook) nextDepotMarks(batch *kv.Batch, depots []string) []trust.PublicKey {
	marks := make([]trust.PublicKey, len(depots))
	for i, depot := range depots {
		marks[i] = depotMark(depot, book.marksOf(depot))
		book.putToken(batch, book.addMark(marks[i]))
	}
	return marks
}

func depotMark(depot string, number uint64) trust.PublicKey {
	depot = trust.FoldName(depot)
	return trust.PublicKey(trust.HashOf("withdrawn depot", codec.Func(func(c *codec.Coder) {
		codec.Uint(c, &number)
		c.String(&depot, trust.MaxName)
	})))
}

// namesOf returns those under which a depot may have been closed.
func (book *tokenBook) namesOf(depot string) []string {
	switch {
	case depot == "":
		return nil
	case book.state().Summary.Recovered() == 0:
		return []string{depot}
	}
	return []string{depot, shortName(depot)}
}

// markCounts has how far each series of marks has been counted, since any signer can log any number of them.
type markCounts struct {
	// recovered is the height of the recovery that the counts follow.
	recovered uint64
	of        map[string]uint64
}

func (book *tokenBook) marksOf(name string) uint64 {
	return book.countMarks(trust.FoldName(name), func(number uint64) trust.PublicKey { return depotMark(name, number) })
}

func (book *tokenBook) countMarks(series string, mark func(number uint64) trust.PublicKey) uint64 {
	if recovered := book.state().Summary.Recovered(); book.counted.of == nil || book.counted.recovered != recovered {
		book.counted = markCounts{recovered, map[string]uint64{}}
	}
	count := book.counted.of[series]
	if count > 0 && !book.marked(mark(count-1)) { // the ledger has crossed a gap
		count = 0
	}
	for book.marked(mark(count)) {
		count++
		book.counted.of[series] = count
	}
	return count
}

// closures counts a depot's marks in the log.
func (book *tokenBook) closures(depot string) (count uint64) {
	for _, name := range book.namesOf(depot) {
		count += book.marksOf(name)
	}
	return count
}

// nextMarks returns the mark that would next close a depot, under each of its names.
func (book *tokenBook) nextMarks(depot string) (marks []trust.PublicKey) {
	for _, name := range book.namesOf(depot) {
		marks = append(marks, depotMark(name, book.marksOf(name)))
	}
	return marks
}

// closingNow reports whether this signer has a closure of a depot on its way to the log.
func (book *tokenBook) closingNow(depot string) bool {
	return slices.ContainsFunc(book.nextMarks(depot), book.pending)
}

func (a *applicant) hasDepotToken() bool { return a.grant != nil && a.grant.Depot != "" }

// depotTokensLast orders a batch so that its provisos cover no machine that a closure leaves alone.
func depotTokensLast(batch []*applicant) []*applicant {
	var first, last []*applicant
	for _, a := range batch {
		if a.hasDepotToken() {
			last = append(last, a)
		} else {
			first = append(first, a)
		}
	}
	return append(first, last...)
}

// provisos keep the vouched applicants that have a depot's token out of the log, if that depot is closed first.
func (book *tokenBook) provisos(batch []*applicant) (provisos []trust.Admission) {
	covered := map[string]bool{}
	for _, a := range batch {
		if depot := trust.FoldName(a.Depot); a.hasDepotToken() && !covered[depot] {
			covered[depot] = true
			for _, mark := range book.nextMarks(a.grant.Depot) {
				provisos = append(provisos, proviso.Unless(mark, a.Admission))
			}
		}
	}
	return provisos
}

// withdrawLapsed logs the tokens of an update's lapsed admissions. A leader of 0.7.0 puts that update in
// every block, and signers can vote for one once the log itself refuses those machines.
func (book *tokenBook) withdrawLapsed(u *trust.Update) {
	var keys []trust.PublicKey
	for _, item := range proviso.Lapsed(u, book.marked) {
		if key := u.Admissions[item].Token; !book.withdrawnByKey(key) && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	if len(keys) > 0 {
		book.WithdrawTokens(keys, func(ledger.Receipt, error) {})
	}
}

// lastMarks returns a depot's latest mark under each name that has one.
func (book *tokenBook) lastMarks(depot string) (marks []trust.PublicKey) {
	for _, name := range book.namesOf(depot) {
		if count := book.marksOf(name); count > 0 {
			marks = append(marks, depotMark(name, count-1))
		}
	}
	return marks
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
