package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/lab/record"
	"meshlock/internal/lab/remote"
	"meshlock/internal/role/agent"
)

const (
	// resendAfter is TCP's shortest wait, so a lost packet costs what it would cost a program.
	resendAfter = 200 * time.Millisecond
	// patience is how long an exchange is tried: twice what counts as a lock-out.
	patience = 10 * time.Second
	// silence is how long a revoked machine streams on without an answer.
	silence = 2 * time.Second
)

// A payload is what the lab sends through a tunnel. It says how its sender
// stood, so the receiver can record both ends.
type payload struct {
	exchange uint64
	reply    bool
	from     record.End
}

func (p *payload) Code(c *codec.Coder) {
	at := uint64(p.from.At)
	codec.Uint(c, &p.exchange)
	c.Bool(&p.reply)
	codec.Uint(c, &p.from.Machine)
	codec.Uint(c, &at)
	codec.Uint(c, &p.from.Height)
	p.from.At = record.Time(at)
}

// An endpoint is a tunnel's end, a machine's or an intruder's.
type endpoint struct {
	*tappedTunnel
	worker *Worker
	// describe says how its owner stands now, but for its key.
	describe func() record.End
}

func (w *Worker) newEndpoint(config tunnel.Config, describe func() record.End) (e *endpoint, err error) {
	e = &endpoint{worker: w, describe: describe}
	e.tappedTunnel, err = newTappedTunnel(config, w.clock.Now, e.receive)
	return e, err
}

func (e *endpoint) send(to netip.Addr, exchange uint64, reply bool) {
	send := e.port.Send
	if reply {
		send = e.port.Answer
	}
	_ = send(to, codec.Encode(&payload{exchange, reply, e.describe()})) // like any loss, it is sent again
}

func (e *endpoint) receive(by session, from netip.Addr, data []byte) {
	var p payload
	if err := codec.Decode(data, &p); err != nil {
		e.worker.session.Fail(fmt.Errorf("a tunnel delivered bytes that nobody sent: %w", err))
		return
	}
	to := e.describe()
	p.from.Key, to.Key = by.peer, by.own
	e.worker.record.Add(record.Delivery{Exchange: p.exchange, From: p.from, To: to, Session: by.since, Via: by.via})
	if p.reply {
		e.worker.talks.answer(p.exchange, to.At)
	} else {
		e.send(from, p.exchange, true)
	}
}

// talks are the exchanges that wait for replies.
type talks struct {
	mu   sync.Mutex
	open map[uint64]chan record.Time
}

func (t *talks) await(exchange uint64) (replies <-chan record.Time, done func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.open == nil {
		t.open = map[uint64]chan record.Time{}
	}
	t.open[exchange] = make(chan record.Time, 1)
	return t.open[exchange], func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.open, exchange)
	}
}

func (t *talks) answer(exchange uint64, at record.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case t.open[exchange] <- at:
	default:
	}
}

// Exchange answers the order of that name.
func (w *Worker) Exchange(talk Talk, _ *remote.None) error {
	return w.recorded(func() error {
		m := w.machine(talk.From)
		outcome := talk.outcome()
		replies, done := w.talks.await(talk.ID)
		defer done()
		if talk.Purpose == record.First || talk.Purpose == record.Resumed {
			m.awaitLife(w.ctx)
		}
		limit := patience
		if talk.Purpose == record.Forbidden {
			limit = silence
		}
		ctx, cancel := context.WithTimeout(w.ctx, limit)
		defer cancel()
		var contact atomic.Pointer[contactEnd]
		outcome.Began = w.clock.Now()
		m.watchContact(talk.To, &contact)
		sent := 0
		send := func() {
			if sent++; sent > sendsBeforeHurry {
				m.hurry()
			}
			m.send(talk)
		}
		if outcome.Done = repeatUntil(ctx, replies, resendAfter, send); outcome.Done == 0 {
			outcome.Done, outcome.Error = w.clock.Now(), "no reply"
		}
		contact.Load().describe(&outcome)
		w.record.Add(outcome)
		return nil
	})
}

// A contactEnd is the agent's answer to Reach.
type contactEnd struct {
	at  record.Time
	err error
}

func (c *contactEnd) describe(outcome *record.Exchange) {
	switch {
	case c == nil:
	case c.err == nil:
		outcome.Met = c.at
	case errors.As(c.err, new(trust.Refusal)):
		outcome.RefusedAt, outcome.Problem = c.at, c.err.Error()
	default:
		outcome.Problem = c.err.Error()
	}
}

// watchContact notes how the contact ends, as when either gate turns the other machine away. It joins
// the contact that the first packet would start, and adds none of its own.
func (m *machine) watchContact(peer Peer, end *atomic.Pointer[contactEnd]) {
	l := m.life.Load()
	if l == nil {
		return
	}
	l.host.Post(func() {
		l.agent.Reach(trust.HostAddress(peer.Host), func(_ agent.Peer, err error) {
			end.Store(&contactEnd{m.worker.clock.Now(), err})
			if errors.As(err, new(trust.Refusal)) {
				l.host.Log().Warn("an exchange was refused", "peer", peer.ID, "error", err)
			}
		})
	})
}

// repeatUntil calls send until a reply comes, and returns its time, or 0 if ctx ends first.
func repeatUntil(ctx context.Context, replies <-chan record.Time, interval time.Duration, send func()) record.Time {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		send()
		select {
		case at := <-replies:
			return at
		case <-ctx.Done():
			return 0
		case <-ticker.C:
		}
	}
}

// Transfer answers the order of that name. The stream goes on until the
// machine's revocation is saved and the peer has fallen silent, or until the machine is resumed.
func (w *Worker) Transfer(stream Stream, _ *remote.None) error {
	return w.recorded(func() error {
		m := w.machine(stream.From)
		outcome := stream.outcome()
		replies, done := w.talks.await(stream.ID)
		defer done()
		for lastHope := w.clock.Now(); w.clock.Since(lastHope) < silence && !m.resumed.Load() && w.ctx.Err() == nil; {
			m.send(stream.Talk)
			remote.Sleep(w.ctx, stream.Interval)
			if stream.Until != 0 && w.clock.Since(stream.Until) > patience {
				break
			} else if !m.dismissed.Load() && (stream.Until == 0 || w.clock.Now() < stream.Until) {
				lastHope = w.clock.Now()
			}
			select {
			case lastHope = <-replies:
				outcome.Done = cmp.Or(outcome.Done, lastHope)
			default:
			}
		}
		if outcome.Done == 0 {
			outcome.Done, outcome.Error = w.clock.Now(), "no reply"
		}
		w.record.Add(outcome)
		return nil
	})
}

func (t Talk) outcome() record.Exchange {
	return record.Exchange{ID: t.ID, Purpose: t.Purpose, From: t.From, To: t.To.ID, Due: t.Due, Submission: t.Submission}
}

// sendsBeforeHurry is how many payloads go unanswered before the sender's timers are worth a turn.
const sendsBeforeHurry = 5

func (m *machine) hurry() {
	if l := m.life.Load(); l != nil {
		l.env.hurry()
	}
}

func (m *machine) send(talk Talk) {
	if l := m.life.Load(); l != nil && !m.net.Frozen() {
		l.endpoint.send(trust.HostAddress(talk.To.Host), talk.ID, false)
	}
}

// recorded does work whose outcome must be in the record before that closes.
func (w *Worker) recorded(work func() error) error {
	w.work.RLock()
	defer w.work.RUnlock()
	return work()
}
