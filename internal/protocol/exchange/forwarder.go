package exchange

import (
	"meshlock/internal/protocol/circuit"
	"meshlock/internal/protocol/circuit/lane"
	"meshlock/internal/protocol/meet/greeting"
)

// events brings the loop what the forwarder has no route for.
func (x *Exchange) events() lane.Events {
	calls, answers := new(circuit.Queue), new(circuit.Queue) // of their own, so that a rush of calls crowds out neither answers nor traffic
	return lane.Events{
		Requested: func(origin lane.Origin, datagram []byte) {
			requests := calls
			if greeting.ShowsTicket(lane.TagOf(datagram)) {
				requests = answers
			}
			requests.Post(x.env, [][]byte{datagram}, func(copies [][]byte) { x.requested(way{origin: origin}, copies[0], x.strays) })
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
