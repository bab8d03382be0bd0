package client_test

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/client"
)

func TestAnOverrideLapsesAtTheFirstChangeAfterTheLogHasNamedIt(t *testing.T) {
	replicas := func(letters string) (list []trust.Coordinator) {
		for _, letter := range letters {
			list = append(list, trust.Coordinator{Address: string(letter)})
		}
		return list
	}
	for _, c := range []struct {
		named, log string
		holds      bool
	}{
		{"xyz", "abc abd abx", true},
		{"xyz", "abc zyx zyx", true},
		{"xyz", "abc zyx zyw", false},
		{"xyz", "xyz abc xyz", false},
		{"ab", "abc abc", true},
		{"ab", "abc abd", false},
	} {
		o := client.Override{Replicas: replicas(c.named)}
		for listed := range strings.FieldsSeq(c.log) {
			o.Follow(replicas(listed))
		}
		if len(o.Replicas) > 0 != c.holds {
			t.Errorf("%+v: it is %v", c, o.Replicas)
		}
	}
}
