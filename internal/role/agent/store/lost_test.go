package store

import (
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/core/trust/trusttest"
)

func TestLostHeadsShutOutNobodyOnceTheLogHasGoneOnWithoutThem(t *testing.T) {
	net := trusttest.New(1, 4, func(*trust.Authority) {})
	m := net.Enrol(0, "north", 1)[0]
	stored, old := net.State, net.Credential(m)
	net.Commit(net.Rotate(m))
	between := net.State.Sight
	net.Commit(net.Change(func(c *trust.Change) { c.Authority.Disablements = []trust.Hash{{1}} }))
	excluded := Excluded{excludedByLost(stored, net.State, nil, net.State.Header.Time)}
	rival := between
	rival.Header.Time = net.State.Header.Time + 1
	for head, holds := range map[*trust.Sight]bool{&stored.Sight: true, &between: true, &rival: false, &net.State.Sight: false} {
		if err := excluded.Denies(head, old); (err != nil) != holds || excluded.Locks(head) != holds {
			t.Errorf("at height %d, dated %d: %v, and it locks: %t", head.Height(), head.Header.Time, err, excluded.Locks(head))
		}
	}
}
