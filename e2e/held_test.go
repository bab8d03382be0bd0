package e2e

import (
	"strings"
	"testing"
)

func TestG3FleetNamesTheRevocationsThatOnlyMachinesHold(t *testing.T) {
	s := newSiege(t, "a", "b", "laptop", "till")
	s.kill("replica1", "signer1", "signer2", "signer3", "laptop", "till")
	s.deny("a", "laptop")
	s.deny("b", "laptop")
	s.awaitDenials(1, "a", "b")
	s.kill("a", "b")
	s.start("replica1", "signer1", "signer2", "signer3", "till")
	s.approve("30s", "signer", "remove", "signer4")
	s.start("a", "b")

	for _, server := range []string{"signer1", "replica1"} {
		s.await(server+" names it", func() bool {
			fleet := s.say(server, "fleet")
			return strings.Contains(fleet, "lacks 1 revocation:\n  laptop (") && !strings.Contains(fleet, "did not name") &&
				strings.Contains(fleet, "by signer4: blocked, and the log cannot take it, so repeat the command or run `meshlock signer release`; held by a, b\n")
		})
		s.awaitDenials(0, server)
	}
	s.say("signer1", "revoke", "--yes", "laptop")
	s.awaitDenials(0, "a", "b")
	if fleet := s.say("signer1", "fleet"); strings.Contains(fleet, "revocation") {
		t.Errorf("once the machine is revoked:\n%s", fleet)
	}
}
