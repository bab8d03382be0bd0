package signer

import (
	"strings"
	"testing"

	"meshlock/internal/core/trust/trusttest"
)

func TestSignersWarnBeforeOneCanIssueNoMoreTokens(t *testing.T) {
	n := trusttest.New(1, 4)
	n.Commit(n.Remove(2, 0, 0, true))
	head := n.State.Summary
	head.Extension.Hoards = []uint32{hoardAlarmAt - 1, hoardAlarmAt, hoardAlarmAt}
	if alarms := hoardAlarms(&head); len(alarms) != 1 || !strings.HasPrefix(alarms[0], `refill: signer "signer-1"`) {
		t.Errorf("the alarms are %q", alarms)
	}
}
