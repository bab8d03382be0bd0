package api

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"meshlock/e2e/harness"
	"meshlock/internal/operator/localnet"
)

// The limit is well below the 4 s of a leaf's turn, and has room for a busy host. The target is 2 s, and -v shows the times.
func TestAWaitEndsSoonAfterTheLastEnforcement(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", strings.Fields("a b c d e f g h i j k l m n o p q r")...) // enough for the leaves to take turns
	asleep := harness.Must(harness.Join(f.ctx, f.Network, f.Signers[1], "asleep", "leeds"))(t)
	c := f.permit("mdm", "--may", "revoke")
	time.Sleep(5 * time.Second) // a newcomer takes no turns at first
	f.run(f.signer, "token", "create")
	f.must(harness.Settle(f.ctx, f.Network))
	timed := func(what string, wait func()) {
		began := time.Now()
		wait()
		t.Logf("%s: %v", what, time.Since(began))
		if time.Since(began) > 3*time.Second {
			t.Errorf("the wait with %s was slow", what)
		}
	}
	timed("all running", func() { f.run(f.signer, "revoke", "--yes", "--wait", "r") })
	asleep.Kill()
	timed("one off", func() {
		c.says(200, `(?s)"complete": ?true.*"asleep"`, "/v1/revocations?wait=true", `{"machines": ["q"]}`)
	})
	f.Signers[2].Kill()
	f.Signers[3].Kill()
	timed("one off and no quorum", func() {
		c.says(503, `(?s)"spreading".*"complete": ?true.*"asleep"`, "/v1/revocations?wait=true", `{"machines": ["p"]}`)
	})
	f.Replicas[0].Kill()
	timed("one off and no replica", func() {
		if out, err := f.signer.Run(f.ctx, "", "revoke", "--yes", "--wait", "o"); err == nil || !strings.Contains(string(out), "14 of 15 machines confirmed") {
			t.Errorf("the command gave %s, %v", out, err)
		}
	})
}

// The paused machine stands for one behind NAT that has yet to find a replica again: it neither reports nor refuses a call.
func TestAWaitJustAfterAReplicaRestartsCallsNoSlowMachineOff(t *testing.T) {
	f := newFirm(t)
	f.join("leeds", "a", "b", "stolen")
	slow := harness.Must(harness.Join(f.ctx, f.Network, f.Signers[1], "slow", "leeds"))(t)
	c := f.permit("mdm", "--may", "revoke")
	c.want(200, "/v1/revocations?wait=true", `{"machines": ["stolen"]}`)
	f.Replicas[0].Kill()
	f.must(f.Replicas[0].Start())
	f.must(f.Replicas[0].AwaitReady(f.ctx))
	f.must(slow.Signal(syscall.SIGSTOP))
	defer time.AfterFunc(3*time.Second, func() { _ = slow.Signal(syscall.SIGCONT) }).Stop()
	c.says(200, `"confirmed": ?3`, "/v1/revocations/stolen", "")
}

// Both roots are dead. The machines below them refuse calls, as they would behind a router that rejects those, and are back a few seconds later.
func TestAWaitGivesTheChildrenOfSilentRootsTimeThoughTheyRefuseCalls(t *testing.T) {
	f := newFirm(t)
	f.join("york", "stolen")
	var leeds []*localnet.Node
	for _, name := range []string{"root", "twin", "a", "b"} {
		leeds = append(leeds, harness.Must(harness.Join(f.ctx, f.Network, f.signer, name, "leeds"))(t))
	}
	for _, m := range leeds {
		m.Kill()
	}
	back := make(chan error, 1)
	time.AfterFunc(6*time.Second, func() { back <- errors.Join(leeds[2].Start(), leeds[3].Start()) })
	f.permit("mdm", "--may", "revoke").says(200, `"confirmed": ?2`, "/v1/revocations?wait=true&timeout=30", `{"machines": ["stolen"]}`)
	f.must(<-back)
}
