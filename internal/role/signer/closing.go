package signer

import (
	"errors"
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

// closingIdle is how long a closing is kept once no revocation of its machines is under way.
const closingIdle = time.Minute

// A closing follows one command's revocation, and keeps the rule for a depot's tokens: they end with each command whose
// plan names the depot, and with each seal that empties it, unless that was to keep them. It is on the signer that took
// the command, and on every signer once a revocation that has a closesMark is sealed.
//
// A depot is owed a closure if the block that revoked the last of these machines left it none of those that it had, and no closure has
// been sealed since. Whoever asks, and however often, that is true once. While a revocation waits for approvals the depot is also closed
// early, or a machine could join meanwhile and stay.
type closing struct {
	// early are the depots that its plan named and that are not closed yet, and going the machines of the depots that are undecided.
	early []string
	going []trust.Target

	row          []byte
	storedInTurn bool
	// command names the machines that it began with. Repeated says that all had gone by then.
	command  trust.Hash
	repeated bool
	// adopted says that it came from the log, where it is found again after a restart.
	adopted bool
	// inTurn says that its command has taken its turns, so a mark that keeps tokens is now a later command's. Until then it heeds none.
	inTurn bool
	// left is how many of going were in at the last look, and since the uptime at which any was last under way.
	left  int
	since time.Duration
	// busy is set during a look, again asks for another, and looked says that one has succeeded.
	busy, again, looked bool
	result              Closed
	waiters             []func(Closed, error)
}

// Closed names the depots that a revocation has closed, with the receipt of the last.
type Closed struct {
	Depots  []string
	Receipt ledger.Receipt
	// Kept are those in which a later command, which keeps tokens, has taken over all of its machines.
	Kept []string
}

func (c *Closed) add(depots []string) {
	c.Depots = slices.Compact(slices.Sorted(slices.Values(slices.Concat(depots, c.Depots))))
}

// Code implements codec.Value.
func (c *closing) Code(coder *codec.Coder) {
	names := strings.Join(c.early, "\n") // no name holds a line break
	coder.String(&names, (trust.MaxName+1)*roster.MaxSlots)
	c.early = strings.FieldsFunc(names, func(r rune) bool { return r == '\n' })
	codec.List(coder, &c.going, roster.MaxSlots)
}

// leads reports whether it is for a command that has machines to revoke.
func (c *closing) leads() bool { return len(c.going) > 0 && !c.repeated && !c.adopted }

func (c *closing) rowKey() []byte { return rowKey(closingPrefix, trust.HashOf("closing", c)) }

// turnRow is set beside the row of a closing that is inTurn.
func turnRow(row []byte) []byte { return slices.Concat([]byte(closesPrefix), row) }

// names reports whether its plan named a depot.
func (c *closing) names(depot string) bool {
	return slices.ContainsFunc(c.early, func(early string) bool { return sameDepot(early, depot) })
}

func commandOf(targets []trust.Target) trust.Hash {
	return trust.HashOf("closing", &closing{going: targets})
}

func (s *Signer) resumeClosings() error {
	closings, err := loadRows[closing](s.disk, closingPrefix)
	if err != nil {
		return err
	}
	s.departures.follow(s.state(), s.env.Uptime())
	s.feed.Watch(s.followClosings)
	for _, c := range closings {
		c.row, c.command = c.rowKey(), commandOf(c.going)
		_, err := s.disk.Get(turnRow(c.row))
		if c.inTurn = err == nil; !c.inTurn && !errors.Is(err, kv.ErrNotFound) {
			return err
		}
		if c.storedInTurn = c.inTurn; len(c.going) > 0 {
			s.resumeClosing(c)
			continue
		}
		s.env.Post(func() { // how 0.7.0 stored a call of WithdrawDepots
			s.WithdrawDepots(s.NextClosures(c.early), 0, func(Withdrawn, error) {})
			s.storeClosing(c)
		})
	}
	s.env.Post(s.adoptClosings)
	return nil
}

// inheritEndings takes on the withdrawals that the process's last signer held, and its closings in place of those on the disk, which may have missed any write.
func (s *Signer) inheritEndings(last *Signer) {
	var batch kv.Batch
	for key, t := range last.tokens {
		if t.withdrawn && !s.withdrawnByKey(key) {
			s.putToken(&batch, t)
		}
	}
	s.disk.Put(&batch)
	for _, c := range s.closings {
		if c.leads() {
			c.going = nil
			s.storeClosing(c)
		}
	}
	for _, c := range last.closings {
		if c.leads() {
			c := &closing{early: c.early, going: c.going, command: c.command, inTurn: c.inTurn}
			s.storeClosing(c)
			s.resumeClosing(c)
		}
	}
	for _, h := range last.proposals {
		if now := s.findHeld(h.digest); now != nil && (now.Closes != h.Closes || now.Turns != h.Turns) {
			now.Closes, now.Turns = h.Closes, h.Turns
			s.saveProposal(now)
		}
	}
}

func (s *Signer) resumeClosing(c *closing) {
	s.beginClosing(c)
	s.env.Post(func() { s.look(c) })
}

// ExpectRevocation comes before a command revokes some machines, or finds that they have gone. Unless it
// is to keep tokens, the depots that it empties will be closed, whenever that is and though the signer restarts.
func (s *Signer) ExpectRevocation(targets []trust.Target, keepTokens bool) {
	if keepTokens {
		s.unexpect(targets)
		s.declareKept(targets)
		return
	}
	if len(targets) == 0 {
		return
	}
	// A repeat has a plan and a result of its own. It shares only the look, so that the two do not close a depot twice.
	c := s.findClosing(targets)
	if c == nil || len(c.going) == 0 {
		c = &closing{command: commandOf(targets), repeated: s.countIn(targets) == 0}
		s.beginClosing(c)
	}
	c.early, c.going, c.result, c.inTurn = s.DepotsEmptiedBy(targets), slices.Clone(targets), Closed{}, false
	c.left, c.since = s.countIn(targets), s.env.Uptime()
	s.storeClosing(c)
}

// unexpect takes some machines out of this signer's closings.
func (s *Signer) unexpect(targets []trust.Target) {
	spared := map[trust.Target]bool{}
	for _, t := range targets {
		spared[t] = true
	}
	for _, c := range s.closings {
		before := c.going
		if c.going = slices.DeleteFunc(slices.Clone(before), func(t trust.Target) bool { return spared[t] }); len(c.going) < len(before) {
			left := depotsOf(s.machinesOf(c.going))
			c.result.Kept = slices.Concat(c.result.Kept, slices.DeleteFunc(depotsOf(s.machinesOf(before)), func(depot string) bool {
				return slices.ContainsFunc(left, func(other string) bool { return sameDepot(other, depot) })
			}))
		}
		s.storeClosing(c)
	}
}

// CloseEmptied follows the revocation that ExpectRevocation announced, or its proposal. It
// calls done once the closures that are owed so far are sealed.
func (s *Signer) CloseEmptied(targets []trust.Target, done func(Closed, error)) {
	c := s.findClosing(targets)
	if c == nil {
		done(Closed{}, nil)
		return
	}
	c.waiters = addWaiter(c.waiters, done)
	s.look(c)
}

// DepotsClosedAfter names the depots that have been closed since the last of some machines in them went, by a confirmed head.
func (s *Signer) DepotsClosedAfter(targets []trust.Target, patience time.Duration, done func([]string, error)) {
	s.ConfirmHead(patience, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		machines, open, last := s.machinesOf(targets), map[string]bool{}, map[string]uint64{}
		for _, m := range machines {
			if m.Credential == nil {
				continue
			}
			if depot := trust.FoldName(m.Depot); m.End == nil || m.End.Height <= s.state().Summary.Recovered() {
				open[depot] = true
			} else {
				last[depot] = max(last[depot], m.End.Height)
			}
		}
		went := map[string]uint64{}
		for _, depot := range depotsOf(machines) {
			if folded := trust.FoldName(depot); !open[folded] {
				went[depot] = last[folded]
			}
		}
		s.findClosures(went, func(*trust.Entry, uint64) {}, func(closed []string) { done(closed, nil) })
	})
}

func (s *Signer) findClosing(targets []trust.Target) *closing {
	command := commandOf(targets)
	for _, c := range slices.Backward(s.closings) {
		if c.command == command {
			return c
		}
	}
	return nil
}

func (s *Signer) beginClosing(c *closing) {
	c.left, c.since = s.countIn(c.going), s.env.Uptime()
	s.closings = append(s.closings, c)
	var sweep func()
	sweep = func() {
		doomed := s.doomed()
		underWay := func(t trust.Target) bool {
			k := s.ledger.Directory().Holder(s.asLogged(t))
			return k != nil && doomed(k) || t.Since() > s.state().Height()
		}
		if c.busy || !s.voter.Ready() || slices.ContainsFunc(c.going, underWay) {
			c.since = s.env.Uptime()
		}
		if s.env.Uptime()-c.since < closingIdle {
			s.env.After(closingIdle/4, sweep)
			return
		}
		c.going = nil
		s.storeClosing(c)
		s.closings = slices.DeleteFunc(s.closings, func(other *closing) bool { return other == c })
	}
	s.env.After(closingIdle/4, sweep)
}

// storeClosing gives a closing a row for as long as it has machines. One that is only a repeat needs none, since it is repeated until it succeeds.
func (s *Signer) storeClosing(c *closing) {
	var row []byte
	if c.leads() {
		row = c.rowKey()
	}
	if slices.Equal(row, c.row) && c.inTurn == c.storedInTurn {
		return
	}
	var batch kv.Batch
	if c.row != nil {
		batch.Delete(c.row)
		batch.Delete(turnRow(c.row))
	}
	if c.row, c.storedInTurn = row, c.inTurn; row != nil {
		batch.Set(row, codec.Encode(c))
		if c.inTurn {
			batch.Set(turnRow(row), []byte{1})
		}
	}
	s.disk.Put(&batch)
}

func (s *Signer) countIn(targets []trust.Target) (count int) {
	for _, t := range targets {
		if s.stillIn(s.asLogged(t)) {
			count++
		}
	}
	return count
}

func (s *Signer) followClosings() {
	s.departures.follow(s.state(), s.env.Uptime())
	s.adoptClosings()
	for _, c := range s.closings {
		if left := s.countIn(c.going); left < c.left {
			c.left = left
			s.env.Post(func() { s.look(c) })
		}
	}
}

// look closes the depots that are owed it. Only a confirmed head can show that one is, or which turn is next.
func (s *Signer) look(c *closing) {
	if c.busy {
		c.again = true
		return
	}
	c.busy, c.again = true, false
	end := func(err error) {
		if c.busy = false; c.again && err == nil {
			s.look(c)
			return
		}
		waiters := c.waiters
		c.waiters, c.looked = nil, err == nil
		tell(waiters, c.result, err)
	}
	if v := s.judgeClosing(c); len(v.emptied)+len(v.early) == 0 && !s.owesTurns(c) {
		s.carryOut(c, v, end)
		return
	}
	s.ConfirmHead(closingPatience, func(err error) {
		if err != nil {
			end(err)
			return
		}
		v := s.judgeClosing(c)
		s.strikeClosed(v.emptied, func(closed []string) {
			if !c.repeated { // another signer was quicker
				c.result.add(closed)
			}
			s.carryOut(c, v, end)
		})
	})
}

// A closingVerdict is what a head makes of a closing.
type closingVerdict struct {
	// emptied gives the height at which each depot lost its last machine, as far as the current ones show.
	emptied map[string]uint64
	early   []string
	// decided are the machines of the depots that need no further look.
	decided map[trust.Target]bool
}

func (s *Signer) judgeClosing(c *closing) closingVerdict {
	v := closingVerdict{emptied: map[string]uint64{}, decided: map[trust.Target]bool{}}
	machines, doomed := s.machinesOf(c.going), s.doomed()
	id, _ := s.id()
	own, _ := s.Denials().SingleSigner(id)
	own = retargeted(own, s.asLogged)
	// A depot is open while one of these machines is in. It waits if that is not about to be sealed.
	open, waits, last := map[string]bool{}, map[string]bool{}, map[string]uint64{}
	for _, m := range machines {
		if m.Credential == nil {
			continue
		}
		switch depot := trust.FoldName(m.Depot); {
		case m.End == nil:
			open[depot] = true
			waits[depot] = waits[depot] || !slices.Contains(own, m.Target())
		case (c.repeated || c.adopted || c.inTurn) && s.kept(m.Credential):
		case m.End.Kind == trust.KindRevoke && m.End.Height > s.state().Summary.Recovered(): // a recovery ends every token
			last[depot] = max(last[depot], m.End.Height)
		}
	}
	for i, m := range machines {
		if m.Credential != nil && !open[trust.FoldName(m.Depot)] {
			v.decided[c.going[i]] = true
		}
	}
	planned := map[string]bool{}
	candidates := slices.DeleteFunc(depotsOf(machines), func(depot string) bool {
		planned[depot] = c.names(depot)
		if folded := trust.FoldName(depot); !open[folded] {
			return last[folded] == 0
		}
		return !waits[trust.FoldName(depot)] || !planned[depot]
	})
	// A machine that has joined since does not keep a depot open, unless the command came after it too.
	// One that is only about to go is left to the command that revokes it, unless this one's plan has counted it out.
	for _, depot := range s.withoutStayers(candidates, func(k *trust.Credential, depot string) bool {
		folded := trust.FoldName(depot)
		return (!doomed(k) || !planned[depot]) && (open[folded] || c.repeated || k.Admitted < last[folded])
	}) {
		if folded := trust.FoldName(depot); open[folded] {
			v.early = append(v.early, depot)
		} else {
			v.emptied[depot] = last[folded]
		}
	}
	return v
}

// strikeClosed takes out of the depots that seem to have been emptied those that had
// a machine which went later, and those that have been closed since, which it names.
func (s *Signer) strikeClosed(emptied map[string]uint64, done func(closed []string)) {
	s.findClosures(emptied, func(e *trust.Entry, height uint64) {
		for _, o := range e.Outcomes {
			if kind := e.Update.Kind; o.Refusal == 0 && (kind == trust.KindRevoke || kind == trust.KindLeave) {
				maps.DeleteFunc(emptied, func(depot string, at uint64) bool {
					return height > at && o.Old.Admitted < at && sameDepot(depot, o.Old.Depot)
				})
			}
		}
	}, done)
}

// findClosures reads the log from some depots' heights, a little at a time. It takes out and names those that have been closed since.
func (s *Signer) findClosures(emptied map[string]uint64, visit func(e *trust.Entry, height uint64), done func(closed []string)) {
	if len(emptied) == 0 {
		done(nil)
		return
	}
	var closed []string
	var read func(after uint64)
	read = func(after uint64) {
		head := s.state().Height()
		if len(emptied) == 0 {
			done(closed)
			return
		}
		marks := map[trust.PublicKey]string{}
		for depot := range emptied {
			for _, mark := range s.lastMarks(depot) {
				marks[mark] = depot
			}
		}
		reached, err := s.ledger.Walk(after, func(height uint64, e *trust.Entry) {
			for _, key := range e.Update.Tokens {
				if depot, isMark := marks[key]; isMark && emptied[depot] > 0 && height >= emptied[depot] {
					closed = append(closed, depot)
					delete(emptied, depot)
				}
			}
			visit(e, height)
		})
		if s.fatal(err) != nil {
			return
		} else if reached >= head {
			done(closed)
			return
		}
		s.env.Post(func() { read(reached) })
	}
	read(slices.Min(slices.Collect(maps.Values(emptied))) - 1)
}

// carryOut swaps what a verdict decides for marks, which outlast a crash by themselves.
func (s *Signer) carryOut(c *closing, v closingVerdict, done func(error)) {
	depots := slices.Concat(slices.Sorted(maps.Keys(v.emptied)), v.early)
	var batch kv.Batch
	marks := s.nextDepotMarks(&batch, depots)
	if len(marks) > 0 {
		s.disk.Put(&batch)
	}
	if s.owesTurns(c) {
		marks, c.inTurn = append(marks, s.takeTurns(s.inAnyDepot(c.going))...), true
	}
	if c.leads() {
		marks = append(marks, s.undeclared(c.going)...)
	}
	c.going = slices.DeleteFunc(slices.Clone(c.going), func(t trust.Target) bool { return v.decided[t] })
	c.early = slices.DeleteFunc(slices.Clone(c.early), func(depot string) bool { return slices.Contains(depots, depot) })
	c.left = s.countIn(c.going)
	if s.storeClosing(c); len(marks) == 0 {
		done(nil)
		return
	}
	enqueueAll(s.outbox, marks, withdrawal, func(receipt ledger.Receipt, err error) {
		if err == nil {
			c.result.add(depots)
			c.result.Receipt = receipt
		}
		done(err)
	})
}
