package daemon

import (
	"fmt"
	"testing"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

func TestAPeersRefusalHasAnExitCode(t *testing.T) {
	for refusal, want := range map[agent.TurnedAwayError]control.Code{
		{NotReady: true, Reason: "later"}:   control.Unavailable,
		{Reason: agent.ErrDeparted.Error()}: control.Refused,
	} {
		if err := classify(fmt.Errorf("web1: %w", &refusal)); !control.Is(err, want) {
			t.Errorf("%v: the code is not %v", err, want)
		}
	}
}
