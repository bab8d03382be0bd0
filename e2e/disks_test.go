package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"meshlock/e2e/harness"
	"meshlock/internal/lab/brake"
	"meshlock/internal/operator/control"
	"meshlock/internal/operator/localnet"
)

func hasDiskAlarm(status control.Status) bool {
	return slices.ContainsFunc(status.Alarms, func(alarm string) bool { return strings.HasPrefix(alarm, "disk: ") })
}

// The disks are mended only after the tunnel has closed, so it cannot have waited for one.
func TestBadDisksRaiseTheAlarmAndKeepNoRevokedMachineIn(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*brake.Brake) func(){
		"hung": (*brake.Brake).Hang,
		"full": func(b *brake.Brake) func() { return b.Fail(syscall.ENOSPC) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTheft(t, harness.Binary)
			struck := append([]*localnet.Node{s.till, s.Signers[3], s.leader()}, s.roots...)
			awaitAll := func(what string, met func(control.Status) bool) {
				harness.Must(0, localnet.Each(struck, func(node *localnet.Node) error { return node.Await(s.ctx, what, met) }))(t)
			}
			var mends []func()
			for _, node := range struck {
				mends = append(mends, fault(s.disk(node)))
			}
			s.admit(1) // its receipt needs another leader
			awaitAll("alarmed", hasDiskAlarm)

			select {
			case <-s.ended:
				t.Fatal("the transfer ended before the revocation")
			default:
			}
			harness.Must(s.Signers[0].Run(s.ctx, "", "revoke", "--yes", "laptop"))(t)
			select {
			case <-s.ended:
			case <-s.ctx.Done():
				t.Fatal("the transfer outlasted the revocation")
			}

			for _, mend := range mends {
				mend()
			}
			height := s.status(s.Signers[0]).Height
			awaitAll("well again", func(status control.Status) bool {
				return status.Ready && status.Height >= height && !hasDiskAlarm(status)
			})
		})
	}
}
