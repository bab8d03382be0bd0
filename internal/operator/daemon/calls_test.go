package daemon

import (
	"fmt"
	"testing"

	"meshlock/internal/operator/control"
	"meshlock/internal/role/agent"
)

func TestAPeersRefusalHasAnExitCode(t *testing.T) {
	for reason, want := range map[string]control.Code{
		agent.ErrNotReady.Error() + ": it is catching up": control.Unavailable,
		agent.ErrDeparted.Error():                         control.Refused,
	} {
		if err := classify(fmt.Errorf("web1: %w", &agent.TurnedAwayError{Reason: reason})); !control.Is(err, want) {
			t.Errorf("%v: the code is not %v", err, want)
		}
	}
}

func TestAPeerThatIsNotReadyMaySaySoInAnyWords(t *testing.T) {
	if err := classify(&agent.TurnedAwayError{NotReady: true, Reason: "later"}); !control.Is(err, control.Unavailable) {
		t.Errorf("%v: the code is not %v", err, control.Unavailable)
	}
}
