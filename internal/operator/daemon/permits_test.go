package daemon

import (
	"net"
	"testing"

	"meshlock/internal/operator/control"
)

func TestAPermitWithNoLifetimeIsRefused(t *testing.T) {
	if _, err := new(permitDesk).create(t.Context(), control.NewPermit{}); !control.Is(err, control.Invalid) {
		t.Errorf("it gives %v", err)
	}
}

func TestThePermitPortIsNotOnLoopbackUnlessThatWasAskedFor(t *testing.T) {
	hosts := map[string]string{"bob": "127.0.1.1", "localhost": "127.0.0.1", "carol": "192.0.2.7"}
	lookUp := func(name string) ([]net.IP, error) { return []net.IP{net.ParseIP(hosts[name])}, nil }
	for address, want := range map[string]string{"bob:7413": ":7413", "localhost:7413": "localhost:7413", "127.0.0.1:7413": "127.0.0.1:7413", "carol:7413": "carol:7413"} {
		if got := permitListener(address, lookUp); got != want {
			t.Errorf("for %s it listens on %s", address, got)
		}
	}
}
