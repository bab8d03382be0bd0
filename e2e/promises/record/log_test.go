package record

import (
	"testing"

	"meshlock/internal/core/trust"
)

// The rule that somebody must have asked has to see an end.
func TestAnEndIsReadAsWhatItDoes(t *testing.T) {
	for cause, want := range map[trust.Cause]string{trust.CauseTime: Revoke, trust.CauseIdle: Suspend, trust.CauseAbandoned: Revoke} {
		if got := kindOf(new(trust.NewEnd(&trust.Ending{Cause: cause}, nil))); got != want {
			t.Errorf("cause %d is read as %q", cause, got)
		}
	}
}
