package check

import (
	"fmt"
	"math"
	"slices"
	"sort"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/lab/record"
)

// A model is what the log says, kept in the plainest way: every machine's keys
// by height, and every authority. It has no roster or state hash, and
// calls none of the product's rules.
type model struct {
	network trust.Hash
	// hashes and totals are indexed by height. A total counts the updates up to there.
	hashes      []trust.Hash
	totals      []uint64
	authorities []authority
	lives       map[trust.PublicKey]*life
	// occupants holds the machine in each slot that has one.
	occupants map[uint32]*life
	sequences map[sequence]trust.Position
	purses    map[trust.SignerID]*purse
	cancels   map[cancel]bool
	// run and heals are what the votes for a heal sign of the log.
	run   [16]byte
	heals uint64
	// relays are those that the latest settings name.
	relays []trust.Relay
	// ruleSets begins with the open network of the genesis.
	ruleSets []ruleSet

	// The blocks above startHeight were sealed in the run. Only their updates
	// and effects are listed.
	startHeight uint64
	updates     map[trust.Hash]uint64
	effects     map[effect]bool

	// unsigned is what the log holds without the right to, and disordered what
	// it holds out of order or twice.
	unsigned, disordered []string
	pending              []signature
	signaturesChecked    int
}

type sequence struct {
	signer  trust.SignerID
	vouches bool
}

type effect struct {
	height   uint64
	kind     record.UpdateKind
	identity trust.PublicKey
}

// A life is one identity's time in the log.
type life struct {
	current  trust.Credential
	versions []version
	tags     []uint16
	// removed is when its latest admission ended, or 0.
	removed uint64
	// barred lists the heights at which it was suspended, gone, or reinstated with no key yet.
	barred []heights
	suspension
}

// bar shuts the machine out from a height on, until admit.
func (l *life) bar(height uint64) {
	if !l.isBarredAt(math.MaxUint64) {
		l.barred = append(l.barred, heights{height, math.MaxUint64})
	}
}

func (l *life) admit(height uint64) {
	if l.isBarredAt(math.MaxUint64) {
		l.barred[len(l.barred)-1].high = height - 1
	}
}

func (l *life) isBarredAt(height uint64) bool {
	return slices.ContainsFunc(l.barred, func(h heights) bool { return h.low <= height && height <= h.high })
}

// A version is a machine's key and vouch from one height on.
type version struct {
	from, vouched uint64
	key           trust.NodeKey
	voucher       trust.SignerID
	backers       trust.Backers
}

func (l *life) note(height uint64) {
	l.versions = append(l.versions, version{height, l.current.Vouched, l.current.NodeKey, l.current.Voucher, l.current.Backers})
}

// versionAt returns the index of the version at a height, or -1 before admission.
func (l *life) versionAt(height uint64) int {
	return sort.Search(len(l.versions), func(i int) bool { return l.versions[i].from > height }) - 1
}

// An authority is the signers from one height on.
type authority struct {
	from    uint64
	signers []trust.Signer
	policy  trust.Policy
}

func (a *authority) isActive(id trust.SignerID) bool {
	return int(id) < len(a.signers) && a.signers[id].HandOver == nil
}

func (a *authority) isRemoved(id int) bool {
	return id < len(a.signers) && a.signers[id].HandOver != nil
}

func (a *authority) keysDigest() trust.Hash {
	var keys []trust.PublicKey
	for _, signer := range a.signers {
		if signer.HandOver == nil {
			keys = append(keys, signer.SigningKey)
		}
	}
	return record.KeysDigest(keys)
}

// votes adds up the current signers that count.
func (a *authority) votes(counts func(id int) bool) (votes int) {
	for id, signer := range a.signers {
		if signer.HandOver == nil && counts(id) {
			votes += int(signer.Votes)
		}
	}
	return votes
}

func (a *authority) tolerance() (tolerance, total int) {
	if total = a.votes(func(int) bool { return true }); a.policy.FixedTolerance {
		return int(a.policy.Tolerance), total
	}
	return (total - 1) / 3, total
}

func (a *authority) isQuorum(counts func(id int) bool) bool {
	tolerance, total := a.tolerance()
	return 2*a.votes(counts) > total+tolerance
}

// approvals is how many signers an approved action takes. Each has one vote, as in every lab fleet.
func (a *authority) approvals() int {
	if a.policy.Approvals > 0 {
		return int(a.policy.Approvals)
	}
	tolerance, total := a.tolerance()
	return max(tolerance+1, min(2, total))
}

func (a *authority) canSealWithout(down map[int]bool) bool {
	return a.isQuorum(func(id int) bool { return !down[id] })
}

// honours follows a vouch through hand-overs to a signer that is trusted.
func (a *authority) honours(v version) bool {
	for _, backer := range v.backers.IDs() {
		if a.isRemoved(int(backer)) && a.signers[backer].HandOver.Stolen && v.vouched > a.signers[backer].HandOver.CutOff.Height {
			return false
		}
	}
	id := v.voucher
	if int(id) >= len(a.signers) || a.isRemoved(int(id)) && v.vouched > a.signers[id].HandOver.CutOff.Height {
		return false
	}
	for range a.signers {
		if a.isRemoved(int(id)) {
			id = a.signers[id].HandOver.Successor
		}
	}
	return a.isActive(id)
}

func (m *model) height() uint64 { return uint64(len(m.hashes) - 1) }

func (m *model) updatesUpTo(height uint64) uint64 { return m.totals[min(height, m.height())] }

func (m *model) authorityAt(height uint64) *authority {
	return &m.authorities[sort.Search(len(m.authorities), func(i int) bool { return m.authorities[i].from > height })-1]
}

// membership returns the heights at which an identity came and went, or 0.
func (m *model) membership(identity trust.PublicKey) (admitted, removed uint64) {
	if l := m.lives[identity]; l != nil {
		return l.current.Admitted, l.removed
	}
	return 0, 0
}

// suspendedAt returns the heights that first suspended an identity and then resumed it. Either may be 0.
func (m *model) suspendedAt(identity trust.PublicKey) (from, until uint64) {
	l := m.lives[identity]
	if l == nil || len(l.barred) == 0 || !m.effects[effect{l.barred[0].low, record.Suspend, identity}] {
		return 0, 0
	}
	return l.barred[0].low, l.barred[0].high + 1 // which wraps around if it never ended
}

// blockedAt returns the height that first revoked or suspended an identity, whichever the kind is, or 0.
func (m *model) blockedAt(kind record.UpdateKind, identity trust.PublicKey) (height uint64) {
	switch kind {
	case record.Suspend:
		height, _ = m.suspendedAt(identity)
	case record.Revoke:
		_, height = m.membership(identity)
	}
	return height
}

// keyAt returns an identity's node key at a height, and whether it was trusted there.
func (m *model) keyAt(identity trust.PublicKey, height uint64) (key trust.NodeKey, trusted bool) {
	l := m.lives[identity]
	if l == nil || l.versionAt(height) < 0 {
		return key, false
	}
	v := l.versions[l.versionAt(height)]
	return v.key, !l.isBarredAt(height) && m.authorityAt(height).honours(v)
}

// handedOverSince reports whether a machine's voucher was removed after a height.
func (m *model) handedOverSince(identity trust.PublicKey, height uint64) bool {
	voucher := int(m.lives[identity].current.Voucher)
	return m.authorityAt(m.height()).isRemoved(voucher) && !m.authorityAt(height).isRemoved(voucher)
}

// contradicts says how the log differs from a receipt, if it does.
func (m *model) contradicts(s record.Submission, r record.Receipt) string {
	named := r.Update != trust.Hash{}
	switch {
	case r.Height > m.height():
		return fmt.Sprintf("the log ends at %d", m.height())
	case r.Block != trust.Hash{} && r.Block != m.hashes[r.Height]:
		return "the log has another block there"
	case named && m.updates[r.Update] != r.Height:
		return "that block does not hold the update"
	case s.Kind == record.Authority:
		s.Identity = trust.PublicKey{}
	}
	// The loser of a conflict is sealed too, as a refusal.
	if !m.effects[effect{r.Height, s.Kind, s.Identity}] && (!s.MayFail || !named) {
		return "that block has no such change"
	}
	return ""
}

// faultInCredential says what is wrong with the key and credential that a
// machine restarted with. The key must be the one at its head, the one before
// that, or a later one that the log came to hold.
func (m *model) faultInCredential(identity trust.PublicKey, start record.Start) string {
	var k trust.Credential
	if err := codec.Decode(start.Credential, &k); err != nil {
		return "no credential"
	}
	l := m.lives[identity]
	versions := l.versions[max(l.versionAt(start.Height)-1, 0):]
	switch {
	case k.Identity != identity || k.NodeKey != start.Key:
		return "a credential for another key than it holds"
	case !slices.ContainsFunc(versions, func(v version) bool { return v.key == k.NodeKey && v.voucher == k.Voucher }):
		return "a key that is neither its old nor its new one"
	case !m.claimOf(&k).verifies() || !m.vouchOf(&k).verifies():
		return "a signature that does not verify"
	}
	return ""
}
