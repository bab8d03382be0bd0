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
	// openedAtOnce requests are opened in one piece of work. While more than that wait, a caller is told that its request has come.
	openedAtOnce = 32
	// leastShare is the fewest that are worth a processor of their own.
	leastShare = 4
	// A request is dropped unopened once it has waited for longestUnopened, or if maxUnopened newer ones wait. Its caller has turned to another relay.
	longestUnopened, maxUnopened = 500 * time.Millisecond, 4096
)

// An intake opens requests beside the loop, which also passes denials on. Opening one takes a key exchange and a signature check.
// Callees go first, since their answers end work that has been paid for. Of callers the newest go first, so that in an overload those who are served are served in time.
type intake struct {
	answers, calls []*sealedRequest
	opening        bool
}

// A sealedRequest is charged to strays unless it counts against some member's allowance.
type sealedRequest struct {
	way      way
	datagram []byte
	at       time.Duration
	strays   *rate.Limiter
	// opened is set beside the loop, and stays nil for a false one.
	opened *greeting.Request
}

// requested takes a datagram that may be a caller's Request or a callee's.
func (x *Exchange) requested(by way, datagram []byte, strays *rate.Limiter) {
	in, r := &x.intake, &sealedRequest{way: by, datagram: datagram, at: x.env.Uptime(), strays: strays}
	if !x.worthOpening(r) {
		return
	}
	tag := lane.TagOf(datagram)
	if greeting.ShowsTicket(tag) {
		in.answers = append(in.answers[max(0, len(in.answers)+1-maxUnopened):], r)
	} else {
		in.calls = append(in.calls[max(0, len(in.calls)+1-maxUnopened):], r)
	}
	if tag == 0 && len(in.calls) > openedAtOnce && strays.TokensAt(x.clock()) >= strayBurst/2 { // in a flood of junk the caller does better on a link
		x.sendBy(by, [][]byte{greeting.Receipt(datagram)})
	}
	x.openSome()
}

// worthOpening is false for a copy, and for an answer to a call that no longer rings.
func (x *Exchange) worthOpening(r *sealedRequest) bool {
	tag := lane.TagOf(r.datagram)
	return len(x.ports) > 0 && x.cfg.Own() != nil && !x.requests.has(greeting.IDOf(r.datagram)) && (!greeting.ShowsTicket(tag) || x.unanswered[tag] != nil) &&
		x.env.Uptime()-r.at < longestUnopened && r.strays.TokensAt(x.clock()) >= 1
}

func (x *Exchange) openSome() {
	if x.intake.opening {
		return
	}
	var batch []*sealedRequest
	for len(batch) < openedAtOnce && len(x.intake.answers)+len(x.intake.calls) > 0 {
		if r := x.intake.next(); x.worthOpening(r) {
			batch = append(batch, r)
		}
	}
	if len(batch) == 0 {
		x.intake = intake{}
		return
	}
	opener := x.opener
	x.intake.opening = true
	x.env.Apart(func() { openAll(opener, batch) }, func() {
		for _, r := range batch {
			if !x.take(r) {
				r.strays.ReserveN(x.clock(), 1)
			}
		}
		x.intake.opening = false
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

func (in *intake) next() (r *sealedRequest) {
	if len(in.answers) > 0 {
		r, in.answers = in.answers[0], in.answers[1:]
	} else {
		r, in.calls = in.calls[len(in.calls)-1], in.calls[:len(in.calls)-1]
	}
	return r
}
