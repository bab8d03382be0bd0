package host

import (
	"net/netip"
	"sync"

	"meshlock/internal/protocol/node"
)

// A datagram has been read, and waits for the node.
type datagram struct {
	next *datagram
	from netip.AddrPort
	size int
	data [node.MaxProbe]byte
}

var spareDatagrams = sync.Pool{New: func() any { return new(datagram) }}

// datagrams is a queue that makes no garbage, so a flood does not keep the collector busy.
type datagrams struct {
	first, last *datagram
	count       int32
}

func (q *datagrams) add(from netip.AddrPort, data []byte) {
	d := spareDatagrams.Get().(*datagram)
	d.from, d.size = from, copy(d.data[:], data)
	q.join(datagrams{d, d, 1})
}

// join moves another queue to the end of this one.
func (q *datagrams) join(more datagrams) {
	if q.count == 0 {
		*q = more
	} else if more.count > 0 {
		q.last.next = more.first
		q.last, q.count = more.last, q.count+more.count
	}
}

// take removes the oldest datagram. The caller puts it in spareDatagrams afterwards.
func (q *datagrams) take() *datagram {
	d := q.first
	q.first, q.count, d.next = d.next, q.count-1, nil
	if q.count == 0 {
		q.last = nil
	}
	return d
}
