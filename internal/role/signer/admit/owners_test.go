package admit

import "testing"

func TestAnOwnerIsNeverLoggedInAFormThatNobodyCanType(t *testing.T) {
	for _, garbled := range []string{"Jos\xe9", "Jos\ufffd"} {
		if CheckOwner(garbled) == nil {
			t.Errorf("%q passes as an owner", garbled)
		}
	}
	if !SameOwner("ann@example.com\u200e", "Ann@example.com") || SameOwner("ann", "anne") {
		t.Error("invisible marks tell owners apart, or letters do not")
	}
}
