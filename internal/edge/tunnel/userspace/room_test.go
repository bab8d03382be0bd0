package userspace

import (
	"net/netip"
	"testing"
)

func TestAllPortsShareOneLimitAndTheGreediestCallerGivesWay(t *testing.T) {
	first, second := new(service), new(service)
	s := &Stack{maxConnections: 8, maxSessions: 4, services: []*service{first, second}}
	cuts := 0
	admit := func(v *service, caller string) bool {
		return s.admit(v, &session{caller: netip.MustParseAddr(caller), cut: func() { cuts++ }})
	}
	for i := range 6 {
		if admitted := admit(first, "100.64.0.1"); admitted != (i < 4) {
			t.Errorf("connection %d was admitted: %t", i, admitted)
		}
	}
	if !admit(second, "100.64.0.2") || cuts != 1 || s.Sessions() != 4 {
		t.Errorf("after another caller came to another port, %d were cut and %d are open", cuts, s.Sessions())
	}
}
