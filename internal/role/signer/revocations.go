package signer

import (
	"crypto/sha256"
	"math"
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/denial"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/protocol/stampbook"
)

// revocationPrefix starts the rows of revocations, by the hash of their targets.
const revocationPrefix = "SR"

// A revocation is a command that waits for its machines to go, or that has lapsed and is only reported.
type revocation struct {
	storedRevocation
	waiters []func(ledger.Receipt, error)
	// mayBeReleased says that the signer has restarted, or learnt of a release of its denials, since the last repeat.
	mayBeReleased bool
	// release is the last such release that it has seen in a block, and releasedAt that block's height.
	release    trust.Release
	releasedAt uint64
	// sealed is a height that the log had reached when the command was given. It is sought only after a release.
	sealed *uint64
	dating bool
	// undatable says that only the host's clock has dated the command, and may have been set back over a restart.
	undatable bool
}

// A storedRevocation is the part of a revocation that outlasts a restart.
type storedRevocation struct {
	targets []trust.Target
	// asked is when the command was first given, and known the signer's height then.
	asked    stampbook.Moment
	known    uint64
	knewTime bool
	// lapsed is the log's date when the signer gave the command up, or 0.
	lapsed uint64
}

// Code implements codec.Value.
func (r *storedRevocation) Code(c *codec.Coder) {
	codec.List(c, &r.targets, math.MaxInt32)
	r.asked.Code(c)
	codec.Uint(c, &r.known)
	c.Bool(&r.knewTime)
	codec.Uint(c, &r.lapsed)
}

func (r *storedRevocation) key() []byte {
	return rowKey(revocationPrefix, sha256.Sum256(codec.Encode(&storedRevocation{targets: r.targets})))
}

// revocationOf returns the waiting command for some machines, which it begins if there is none.
func (s *Signer) revocationOf(targets []trust.Target) (*revocation, error) {
	if r := s.findRevocation(targets); r != nil && r.lapsed == 0 {
		return r, nil
	} else if r != nil {
		s.forgetRevocation(r)
	}
	if len(s.revocations) >= maxJobs {
		return nil, ErrBusy
	}
	r := &revocation{storedRevocation: storedRevocation{
		targets: slices.Clone(targets), asked: s.momentAt(s.env.Now()).Bounded(s.sleptSinceCall()), known: s.state().Height(),
	}}
	_, r.knewTime = s.base.networkTime()
	s.revocations = append(s.revocations, r)
	s.saveRevocation(r)
	return r, nil
}

func (s *Signer) findRevocation(targets []trust.Target) *revocation {
	if at := slices.IndexFunc(s.revocations, func(r *revocation) bool { return slices.Equal(r.targets, targets) }); at >= 0 {
		return s.revocations[at]
	}
	return nil
}

func (s *Signer) saveRevocation(r *revocation) {
	var batch kv.Batch
	batch.Set(r.key(), codec.Encode(&r.storedRevocation))
	s.disk.Put(&batch)
}

func (s *Signer) forgetRevocation(r *revocation) {
	s.revocations = slices.DeleteFunc(s.revocations, func(other *revocation) bool { return other == r })
	var batch kv.Batch
	batch.Delete(r.key())
	s.disk.Put(&batch)
}

func (s *Signer) loadRevocations() error {
	rows, err := loadRows[storedRevocation](s.disk, revocationPrefix)
	for _, row := range rows {
		s.resumeRevocation(*row)
	}
	return err
}

// resumeRevocation takes up a command of an earlier run.
func (s *Signer) resumeRevocation(row storedRevocation) *revocation {
	row.asked = row.asked.Resumed(s.env)
	r := &revocation{storedRevocation: row, mayBeReleased: true, undatable: !row.knewTime}
	s.revocations = append(s.revocations, r)
	return r
}

func (s *Signer) expireLapsed(r *revocation) {
	if s.state().Header.Time >= r.lapsed+uint64(denial.ReportFor.Milliseconds()) {
		s.forgetRevocation(r)
	}
}

// lapsedAlarms name the machines that are in although a command on this signer revoked them.
func (s *Signer) lapsedAlarms() []string {
	var in []*trust.Credential
	for _, r := range s.revocations {
		if r.lapsed == 0 {
			continue
		}
		for _, target := range r.targets {
			if k := s.ledger.Directory().Holder(s.asLogged(target)); k != nil && !s.Denials().Blocks(target) && !slices.Contains(in, k) {
				in = append(in, k)
			}
		}
	}
	if names, _ := spell(in); names != "" {
		return []string{"lapsed: these machines are in, because this signer's revocations were ended while it was away: " + names + ". Revoke those that must stay out"}
	}
	return nil
}
