package exchange

import (
	"slices"
	"sync"
	"time"

	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// An inbox has the requests that the sockets have read. The loop takes them all at once, so that the newest wait behind no queue of older ones.
// Answers are kept apart, so that a rush of calls crowds none out.
type inbox struct {
	mu             sync.Mutex
	calls, answers []*sealedRequest
}

// put reports whether the inbox was empty.
func (in *inbox) put(r *sealedRequest) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	wasEmpty, queue := len(in.calls)+len(in.answers) == 0, &in.calls
	if greeting.ShowsTicket(lane.TagOf(r.datagram)) {
		queue = &in.answers
	}
	*queue = withNewest(*queue, r)
	return wasEmpty
}

func (in *inbox) takeAll() []*sealedRequest {
	in.mu.Lock()
	defer in.mu.Unlock()
	all := append(in.answers, in.calls...)
	in.calls, in.answers = nil, nil
	return all
}

// events brings the loop what the forwarder has no route for.
func (x *Exchange) events() lane.Events {
	in := new(inbox)
	return lane.Events{
		Requested: func(origin lane.Origin, datagram []byte, waited time.Duration) {
			if in.put(&sealedRequest{way: way{origin: origin}, datagram: slices.Clone(datagram), waited: waited, strays: x.strays}) {
				x.env.PostLast(func() { x.requested(in.takeAll()...) })
			}
		},
		Stranded: func(tag lane.Tag, datagrams [][]byte) {
			x.queue.Post(x.env, datagrams, func(copies [][]byte) {
				if b := x.bridgeByTag[tag]; b != nil {
					b.pass(tag, copies)
				}
			})
		},
	}
}
