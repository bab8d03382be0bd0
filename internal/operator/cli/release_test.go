package cli

import (
	"testing"

	"meshlock/internal/operator/control"
)

func TestARequestThatAnotherReleaseRefusedIsNotSaidToCount(t *testing.T) {
	refused := control.OtherRelease("s1")
	if got := mayHaveLeft(refused); got.Error() != refused.Error() {
		t.Errorf("the refusal became %q", got)
	}
	if lost := control.Errorf(control.Unavailable, "lost"); mayHaveLeft(lost).Error() == lost.Error() {
		t.Error("a call with no answer is not said to count")
	}
}
