package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meshlock/internal/protocol/bulletin"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/sim"
)

// playWithSites is play for machines that know their sites.
func playWithSites(seed uint64, script func(*fleet)) Result {
	return stage(seed, nil, func(f *fleet) {
		f.locates = true
		f.build(seed)
	}, script)
}

func (s *server) bulletins() *bulletin.Exchange {
	if s.replica != nil {
		return s.replica.Bulletins()
	}
	return s.signer.Bulletins()
}

// serversKnow checks every server's word on every machine against the machine's own.
func (f *fleet) serversKnow() error {
	for _, s := range slices.Concat(f.replicas, f.signers) {
		if !running(s.Node) || s.removed {
			continue
		}
		for _, m := range f.machines {
			if !f.belongs(m, f.newest()) {
				continue
			}
			if site, has := s.bulletins().Sites()[m.Key]; !has || site != m.site {
				return fmt.Errorf("%s has %s at %v (%v), and not at %v", s.Name, m.Name, site, has, m.site)
			}
			if alarm := len(m.agent.Status().Alarms) > 0; alarm && !s.bulletins().CloneAlarm(m.Key) {
				return fmt.Errorf("%s lacks the clone alarm of %s", s.Name, m.Name)
			}
		}
	}
	return nil
}

func TestServersLearnSitesAndCloneAlarmsThroughFaults(t *testing.T) {
	t.Parallel()
	for seed := range 8 * *cases {
		result := playWithSites(seed, func(f *fleet) {
			f.repeat(20*time.Second, 400*time.Millisecond, []action{
				{4, func(f *fleet) { pick(f, f.machines).site.LAN[0]++ }}, {1, (*fleet).join}, {2, (*fleet).rotate},
				{2, (*fleet).crash}, {1, (*fleet).partition}, {1, (*fleet).resetLinks}, {1, (*fleet).restoreSigner},
			})
			f.run(20 * time.Second)
			f.repairAll()
			f.await("progress", f.recovered)
			f.within(3*time.Minute, "bulletins", f.serversKnow)

			m := f.machines[0]
			m.backups.held = nil
			m.backups.take(m.disk)
			m.site.LAN[1]++
			f.mustRotate(m)
			f.await("a site that the backup lacks", f.serversKnow)
			m.site.LAN[1]++
			f.rollBack(m)
			f.run(longestFault)
			f.await("progress", f.recovered)
			f.await("a restored disk's bulletins", f.serversKnow)

			f.restoreReplicas()
			f.repairAll()
			f.await("progress", f.recovered)
			f.await("empty replicas", f.serversKnow)
			f.expectCloneAlarm(m, true)
			f.mustRotate(m)
			f.expectCloneAlarm(m, false)
		})
		if result.Err != nil {
			t.Errorf("seed %d: %v", seed, result.Err)
		}
	}
}

func (f *fleet) expectCloneAlarm(m *machine, want bool) {
	f.await("the clone alarm", func() error {
		for _, s := range slices.Concat(f.replicas, f.signers) {
			if s.bulletins().CloneAlarm(m.Key) != want {
				return fmt.Errorf("on %s it is not %v", s.Name, want)
			}
		}
		return nil
	})
}

func TestIdleAndRestartedMachinesSendNoBulletins(t *testing.T) {
	t.Parallel()
	result := playWithSites(1, func(f *fleet) {
		f.await("progress", f.recovered)
		f.await("bulletins", f.serversKnow)
		f.run(10 * time.Second)
		overhear := f.Intercept
		f.Intercept = func(from, to *sim.Node, message wire.Message) bool {
			switch message.(type) {
			case *wire.PostBulletin, *wire.BulletinSums, *wire.Bulletins:
				f.fail("%s sent %s a %T", from, to, message)
			}
			return overhear(from, to, message)
		}
		for range 2 {
			f.run(2 * time.Minute)
			for _, m := range f.machines {
				m.Restart()
			}
		}
		f.Intercept = overhear
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}
