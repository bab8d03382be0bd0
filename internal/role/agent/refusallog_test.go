package agent_test

import (
	"strings"
	"testing"
	"time"
)

func TestTheLogNamesEachRefusedPeerOnce(t *testing.T) {
	f := apartFleet(t, 4)
	var log strings.Builder
	f.world.LogTo = &log
	server, callers := f.machines[0], f.machines[1:]
	server.powerCycle()
	f.world.Run(5 * time.Second)
	for _, caller := range callers {
		must(server.Deny(f.denialOf(2, caller)))
	}
	for range 2 {
		for _, caller := range callers {
			if f.reach(caller, server.Status().Address) == nil {
				t.Fatal("a revoked machine got through")
			}
		}
	}
	f.world.Run(2 * time.Second)
	for _, caller := range callers {
		if lines := strings.Count(log.String(), "claims="+caller.Status().Credential.Name+" "); lines != 1 {
			t.Errorf("%d lines name %s in:\n%s", lines, caller.node.Name, &log)
		}
	}
}
