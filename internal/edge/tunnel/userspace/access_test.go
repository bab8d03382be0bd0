package userspace_test

import (
	"errors"
	"io"
	"net"
	"net/netip"
	"strings"
	"syscall"
	"testing"

	"meshlock/internal/core/rules"
	"meshlock/internal/edge/tunnel"
	"meshlock/internal/edge/tunnel/filter"
	"meshlock/internal/edge/tunnel/tunneltest"
)

func (m machine) allow(other machine, access rules.Access) {
	peer := other.Peer
	peer.Terms = tunneltest.Terms(access)
	m.ChangeTerms([]tunnel.Peer{peer})
}

func TestP7EitherEndAloneEnforcesTheRules(t *testing.T) {
	echo := rules.Range(rules.TCP, echoPort, echoPort)
	for way, allowed := range map[filter.Direction]rules.Access{filter.Out: {Out: echo}, filter.In: {In: echo}} {
		p := newPath(t, 100, never)
		enforcer, other := p.near, p.far
		if way == filter.In {
			enforcer, other = other, enforcer
		}
		client, service := p.connect()
		other.Rotate()
		tunneltest.Contact(other.End, enforcer.End)
		enforcer.allow(other, allowed)
		must(service.Write([]byte("x")))
		must(io.ReadFull(client, make([]byte, 1)))

		enforcer.allow(other, rules.Access{Out: allowed.In, In: allowed.Out})
		for _, idle := range []net.Conn{client, service} {
			if _, err := idle.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("an end of the forbidden connection got %v", err)
			}
		}
		if _, err := p.near.stack.Dial(t.Context(), netip.AddrPortFrom(p.far.Peer.Address, echoPort)); err == nil || !strings.Contains(err.Error(), "refused") {
			t.Errorf("a forbidden call got %v", err)
		}
		if counts := enforcer.AccessCounts(); counts.Refused[way] == 0 || counts.Ended != 1 {
			t.Errorf("the counts are %+v", counts)
		}
	}
}
