package signer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// A signer's clock may be slow, and a hijacked coordinator can be as slow. So once a vouch has
// come, the signer asks the others the time, with a fresh nonce. The vouch came before their
// answers, and a coordinator that holds those up can only make it seem later.
const (
	// askEvery is the pause before a question is repeated, and between new ones after askBurst.
	askEvery = time.Second
	askBurst = 8
	// agreeWithin is how close two clocks must be for a question to end before its first repeat.
	agreeWithin = time.Second
)

// ErrUntimed means that a cut-off cannot be found from a time, for want of the other signers' clocks.
var ErrUntimed = errors.New("too few other signers have told this one the time since vouches reached it")

type timing struct {
	// asked are the vouches that the open question is for, and next those that came since.
	asked, next *untimed
	nonce       trust.Hash
	answers     map[trust.SignerID]uint64
	repeated    bool
	timer       node.Timer
	allowance   *rate.Limiter
}

// untimed is a run of blocks that holds vouches.
type untimed struct {
	first, last uint64
	// overdue is the uptime after which a cut-off is refused, rather than moved back before them.
	overdue time.Duration
}

// startTiming takes a store without the row for timed up to its head.
func (tk *timekeeper) startTiming() error {
	tk.timing.allowance = rate.NewLimiter(rate.Every(askEvery), askBurst)
	row, err := tk.disk.Get([]byte(timedKey))
	if errors.Is(err, kv.ErrNotFound) {
		var batch kv.Batch
		batch.Set([]byte(timedKey), binary.BigEndian.AppendUint64(nil, tk.state().Height()))
		tk.disk.Put(&batch)
		return nil
	}
	var timed uint64
	if len(row) == 8 {
		timed = binary.BigEndian.Uint64(row)
	}
	if err == nil && tk.vouchedSince(timed+1) {
		tk.timing.next = &untimed{first: timed + 1, last: tk.state().Height()}
		tk.askTime()
	}
	return err
}

// timeVouches follows new blocks, from a height up to the head, that hold a vouch.
func (tk *timekeeper) timeVouches(first uint64) {
	t := &tk.timing
	t.next = cmp.Or(t.next, &untimed{first: first, overdue: tk.env.Uptime() + lateAfter})
	if t.next.last = tk.state().Height(); t.asked == nil {
		tk.askTime()
	}
}

// askTime repeats the open question, or opens the next if one is due.
func (tk *timekeeper) askTime() {
	t := &tk.timing
	if t.timer != nil {
		t.timer.Stop()
	}
	if t.asked == nil && t.next == nil {
		return
	}
	t.timer = tk.env.After(askEvery, func() {
		if t.repeated = true; t.asked == nil || !tk.concludeTiming() {
			tk.askTime()
		}
	})
	id, err := tk.id()
	if err != nil {
		return // nobody would answer
	}
	if t.asked == nil {
		if !t.allowance.AllowN(time.Unix(0, 0).Add(tk.env.Uptime()), 1) {
			return
		}
		t.asked, t.next, t.repeated = t.next, nil, false
		t.nonce, t.answers = trust.GenerateKey(tk.env.Entropy()).Seed(), map[trust.SignerID]uint64{}
	}
	// Each copy costs every signer a signature, so only a repeat goes through all the replicas.
	if links, ask := tk.client.Links(), (&wire.AskTime{Nonce: t.nonce}); t.repeated || len(links) == 0 {
		tk.broadcast(ask)
	} else {
		tk.mail(links[int(t.nonce[0])%len(links)], trust.PublicKey{}, ask)
	}
	tk.receiveTime(id, tk.tellTime(t.nonce))
}

func (tk *timekeeper) tellTime(nonce trust.Hash) *wire.ToldTime {
	m := &wire.ToldTime{Nonce: nonce, Time: uint64(max(tk.env.Now().UnixMilli(), 0))}
	m.Signature = tk.cfg.Sealing.Sign(m.Statement(tk.state().Network))
	return m
}

// receiveTime keeps each signer's earliest answer.
func (tk *timekeeper) receiveTime(sender trust.SignerID, m *wire.ToldTime) {
	t, state := &tk.timing, tk.state()
	if known, ok := t.answers[sender]; t.asked == nil || m.Nonce != t.nonce || ok && known <= m.Time {
		return
	}
	if state.Authority().CheckVote(tk.verifier, m.Statement(state.Network), trust.Vote{Signer: sender, Signature: m.Signature}) == nil {
		t.answers[sender] = m.Time
		tk.concludeTiming()
	}
}

// concludeTiming records the open question's result, if it has one.
func (tk *timekeeper) concludeTiming() bool {
	t := &tk.timing
	id, err := tk.id()
	if err != nil {
		return false
	}
	margin := agreeWithin
	if t.repeated {
		margin = mostLead
	}
	at, ok := agreedTime(tk.state().Authority(), id, t.answers, margin)
	if !ok {
		return false
	}
	var batch kv.Batch
	batch.Set(binary.BigEndian.AppendUint64(timedFrom(at), t.asked.first), []byte{1})
	batch.Set([]byte(timedKey), binary.BigEndian.AppendUint64(nil, t.asked.last))
	tk.disk.Put(&batch) // if it is lost, the next start asks again
	t.asked = nil
	tk.askTime()
	return true
}

// agreedTime needs a quorum's answers. It returns the earliest time that is no earlier than
// those of more other signers than may lie, and of two at least. So that one fast clock cannot give it, a second
// must be within the margin.
func agreedTime(authority *trust.Authority, own trust.SignerID, answers map[trust.SignerID]uint64, margin time.Duration) (uint64, bool) {
	ids, votes := slices.Collect(maps.Keys(answers)), 0
	for _, id := range ids {
		votes += authority.Weight(id)
	}
	wanted := min(2, len(authority.ActiveIDs())-1) // any one of the others may be the key that is to be removed
	if votes < authority.Quorum() || len(ids) <= wanted {
		return 0, false
	}
	slices.SortFunc(ids, func(a, b trust.SignerID) int { return cmp.Or(cmp.Compare(answers[a], answers[b]), cmp.Compare(a, b)) })
	last, others, witnesses := len(ids)-1, 0, 0
	for i, id := range ids[:last] {
		if id != own {
			others, witnesses = others+authority.Weight(id), witnesses+1
		}
		if others > authority.Tolerance() && witnesses >= wanted {
			return answers[ids[i]], true
		}
	}
	at := answers[ids[last]]
	return at, last == 0 || at-answers[ids[last-1]] <= uint64(margin.Milliseconds())
}

func timedFrom(unixMilli uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(timedPrefix), unixMilli)
}

// timedBefore lowers a height until the other signers' clocks show that each
// vouch up to it came before a time. It refuses if that may be far too low.
func (tk *timekeeper) timedBefore(height uint64, t time.Time) (uint64, error) {
	first, at, from := height+1, uint64(0), timedFrom(uint64(max(t.UnixMilli(), 0)))
	err := tk.disk.Scan(from, kv.PrefixEnd([]byte(timedPrefix)), func(key, _ []byte) bool {
		if len(key) == len(from)+8 && binary.BigEndian.Uint64(key[len(from):]) < first {
			first, at = binary.BigEndian.Uint64(key[len(from):]), binary.BigEndian.Uint64(key[len(timedPrefix):])
		}
		return true
	})
	if err := tk.fatal(err); err != nil {
		return 0, err
	}
	if first <= height {
		if tk.ledger.GapAt(first) != nil {
			return 0, lateFrom(first)
		}
		block, err := tk.ledger.Block(first)
		if err := tk.fatal(err); err != nil {
			return 0, err
		}
		if at > block.Header.Time+uint64(lateAfter.Milliseconds()) {
			return 0, lateFrom(first)
		}
		return first - 1, nil
	}
	switch open := cmp.Or(tk.timing.asked, tk.timing.next); {
	case open == nil || open.first > height:
		return height, nil
	case tk.env.Uptime() < open.overdue:
		return open.first - 1, nil
	default:
		return 0, fmt.Errorf("%w: they begin at height %d; use another signer, or give a height below that", ErrUntimed, open.first)
	}
}
