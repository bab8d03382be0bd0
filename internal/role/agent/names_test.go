package agent_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
)

func (f *fleet) find(m *machine, name string) (found *trust.Credential, err error) {
	f.Helper()
	m.Find(name, func(k *trust.Credential, cause error) { found, err = k, cause })
	f.await(10*time.Second, "an answer about "+name, func() bool { return found != nil || err != nil })
	return found, err
}

func TestANameThatHasWorkedNeedsNoReplica(t *testing.T) {
	f := newFleet(t, 1, 2)
	m, server := f.machines[0], f.machines[1]
	name := server.keys.Application.Name
	if _, err := f.find(m, name); err != nil {
		t.Fatal(err)
	}
	f.rotate(server)
	f.world.Run(5 * time.Second)
	f.tamper = func(*trust.Credential) *trust.Credential { return nil }
	m.powerCycle()
	server.powerCycle()
	if found, err := f.find(m, name); err != nil || *found != *server.Status().Credential {
		t.Fatalf("with replicas that know no name: %v, %v", found, err)
	}
	f.commit(f.net.Revoke(0, server.keys))
	f.awaitHead(m)
	if found, err := f.find(m, name); err == nil {
		t.Fatalf("the name of a revoked machine led to %v", found)
	}
}

func TestOneFalseAnswerDoesNotHideAName(t *testing.T) {
	f := newFleet(t, 1, 2)
	f.falseRefusals = 1
	for _, name := range []string{f.machines[1].Status().Credential.Name, "nobody"} {
		var answers []error
		f.machines[0].Find(name, func(_ *trust.Credential, err error) { answers = append(answers, err) })
		if f.world.Run(time.Second); len(answers) != 1 || (answers[0] != nil) != (name == "nobody") {
			t.Fatalf("%s: %v", name, answers)
		}
	}
}
