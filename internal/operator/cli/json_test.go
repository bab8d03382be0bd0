package cli

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"meshlock/internal/operator/control"
	"meshlock/internal/operator/terminal"
)

func TestAListOfAnyLengthIsOneJSONValueWithNothingInvisible(t *testing.T) {
	const invisible = "\u200b\x7f\U000e0001"
	for _, count := range []int{0, 1, 2, 31, 64, 1000} {
		machines := make(control.Machines, count)
		for i := range machines {
			machines[i] = control.Machine{Name: fmt.Sprint("é", invisible, `"`, i), Slot: uint32(i)}
		}
		var out bytes.Buffer
		if err := (&app{out: &terminal.Sticky{W: &out}, json: true}).print(machines, nil); err != nil {
			t.Fatal(err)
		}
		var got struct {
			Version int
			Result  control.Machines
		}
		if err := json.Unmarshal(out.Bytes(), &got); err != nil || got.Version != jsonVersion || !reflect.DeepEqual(got.Result, machines) {
			t.Errorf("%d machines came back as %d, with error %v", count, len(got.Result), err)
		}
		if strings.ContainsAny(out.String(), invisible) || count > 0 && !strings.Contains(out.String(), "é") {
			t.Errorf("%d machines: wrongly escaped: %.200q", count, out.String())
		}
	}
}
