package hosts

import (
	"strings"
	"testing"
)

// Two depots often have the same private addresses, so a peer's address can be the caller's own.
func TestAMachineThatDialsItselfIsNotSaidToBeRefused(t *testing.T) {
	p := newPair(t)
	twin := p.add("twin", 4)
	p.prepare(twin)
	twin.run("meshlock join --advertise %s:7411 <token", p.a.address)
	said := p.a.await("said=$(meshlock ping --count 1 twin 2>&1) || test $? = 5; grep itself <<<$said && echo $said")
	contains(t, said, "cannot reach "+p.a.address+":7411", "--advertise")
	if status := p.a.run("meshlock status"); strings.Contains(said+status, "refuse") {
		t.Errorf("a refusal is reported:\n%s\n%s", said, status)
	}
}
