package exchange

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

const (
	// One batch of requests may take the loop about batchTime, and so hold up a denial. It has maxBatch at most.
	batchTime, maxBatch = 4 * time.Millisecond, 128
	// leastShare is the fewest that are worth a processor of their own.
	leastShare = 4
	// A caller's request is dropped unopened once it has waited for longestUnopened, or if maxUnopened newer ones wait. Its caller has turned to another relay.
	longestUnopened, maxUnopened = 500 * time.Millisecond, 4096
)

// An intake opens requests beside the loop, which also passes denials on. Opening one takes a key exchange and a signature check.
// Callees go first, since their answers end work that has been paid for. Callers that have been heard already go last, since another relay may be serving them.
// Of callers the newest go first, so that in an overload those who are served are served in time.
type intake struct {
	answers, calls, repeats []*sealedRequest
	opening                 bool
	// size is that of the next batch. It must not depend on how long a batch waits for a busy loop, or a relay would open fewer the more have come.
	size int
	pace pace
}

// resize follows a batch, and the loop's time for it.
func (in *intake) resize(batch int, took time.Duration) {
	fits := int(time.Duration(batch) * batchTime / max(took, time.Microsecond))
	in.size = max(1, min(max(in.size, 2*batch), fits, maxBatch))
}

func (in *intake) waiting() int { return len(in.answers) + len(in.calls) + len(in.repeats) }

// A sealedRequest is charged to strays unless it counts against some member's allowance.
type sealedRequest struct {
	way      way
	datagram []byte
	// It reached the host at an uptime, and waited for some time in the socket.
	at, waited time.Duration
	strays     *rate.Limiter
	// opened is set beside the loop, and stays nil for a false one.
	opened *greeting.Request
}

// withNewest adds a request to a queue, and drops the oldest of a full one.
func withNewest(queue []*sealedRequest, r *sealedRequest) []*sealedRequest {
	return append(queue[max(0, len(queue)+1-maxUnopened):], r)
}

// requested takes datagrams that may be callers' Requests or callees'.
func (x *Exchange) requested(arrived ...*sealedRequest) {
	var longest time.Duration
	for _, r := range arrived {
		x.sort(r)
		longest = max(longest, r.waited)
	}
	x.intake.pace.note(longest + x.env.Uptime() - x.env.Arrived())
	x.openSome()
}

func (x *Exchange) sort(r *sealedRequest) {
	in, by, datagram := &x.intake, r.way, r.datagram
	r.at = x.env.Uptime() - r.waited
	if b := x.bridges[x.requests.ticketOf(greeting.IDOf(datagram))]; b != nil && b.ends[0].way == by {
		b.replyAgain()
	}
	tag, queue := lane.TagOf(datagram), &in.answers
	switch tag {
	case 0:
		queue = &in.calls
	case greeting.NoReceipt:
		queue = &in.repeats
	}
	worth := x.worthOpening(r)
	if worth {
		*queue = withNewest(*queue, r)
	}
	// In a flood of junk the caller does better on a link.
	behind := worth && (in.waiting() > in.size || in.pace.backlog >= callsBacklog) || r.waited >= longestUnopened
	if tag == 0 && behind && r.strays.TokensAt(x.clock()) >= strayBurst/2 {
		x.sendBy(by, [][]byte{greeting.Receipt(datagram)})
	}
}

// worthOpening is false for a copy, and for an answer to a call that no longer rings.
func (x *Exchange) worthOpening(r *sealedRequest) bool {
	awaited := x.env.Uptime()-r.at < longestUnopened
	if tag := lane.TagOf(r.datagram); greeting.ShowsTicket(tag) {
		awaited = x.unanswered[tag] != nil
	}
	return awaited && len(x.ports) > 0 && x.cfg.Own() != nil && !x.requests.has(greeting.IDOf(r.datagram)) && r.strays.TokensAt(x.clock()) >= 1
}

func (x *Exchange) openSome() {
	in := &x.intake
	if in.opening {
		return
	}
	var batch []*sealedRequest
	for now := x.env.Uptime(); len(batch) < in.size; {
		r := in.next(now)
		if r == nil {
			break
		}
		if x.worthOpening(r) {
			if batch = append(batch, r); !greeting.ShowsTicket(lane.TagOf(r.datagram)) {
				in.pace.begunAt = now
			}
		}
	}
	if len(batch) == 0 {
		return
	}
	opener := x.opener
	in.opening = true
	x.env.Apart(func() { openAll(opener, batch) }, func() {
		began := x.env.Uptime()
		x.opened += uint64(len(batch))
		for _, r := range batch {
			if !x.take(r) {
				r.strays.ReserveN(x.clock(), 1)
			}
		}
		in.resize(len(batch), x.env.Uptime()-began)
		in.opening = false
		x.openSome()
	})
}

// openAll shares a batch among the processors.
func openAll(opener *greeting.Opener, batch []*sealedRequest) {
	var group sync.WaitGroup
	for share := range slices.Chunk(batch, max(leastShare, (len(batch)-1)/runtime.GOMAXPROCS(0)+1)) {
		open := func() {
			datagrams := make([][]byte, len(share))
			for i, r := range share {
				datagrams[i] = r.datagram
			}
			for i, opened := range opener.Open(datagrams...) {
				share[i].opened = opened
			}
		}
		if len(share) == len(batch) {
			open()
		} else {
			group.Go(open)
		}
	}
	group.Wait()
}

// next returns nil if none is left that the pace allows.
func (in *intake) next(now time.Duration) (r *sealedRequest) {
	stale := func(r *sealedRequest) bool { return now-r.at >= longestUnopened }
	for _, queue := range []*[]*sealedRequest{&in.calls, &in.repeats} {
		for len(*queue) > 0 && stale((*queue)[0]) {
			*queue = (*queue)[1:]
		}
	}
	switch {
	case len(in.answers) > 0:
		r, in.answers = in.answers[0], in.answers[1:]
	case len(in.calls) > 0 && in.pace.allowsCall(now):
		r, in.calls = in.calls[len(in.calls)-1], in.calls[:len(in.calls)-1]
	case len(in.repeats) > 0 && in.pace.allowsRepeat(now):
		r, in.repeats = in.repeats[len(in.repeats)-1], in.repeats[:len(in.repeats)-1]
	}
	return r
}
