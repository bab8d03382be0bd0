package trust

import (
	"slices"
	"sort"

	"meshlock/internal/core/roster"
)

// Once a network has no old agents, any signer may admit on any token. It cannot know whether a thief issued that token, or
// the permit that fetched it. So the machine's credential names those issuers too, and each one's theft cuts the machine off as
// the voucher's would. The machine gets only tags that they all may grant. A later vouch is an operator's choice, and has no backers.

// Backers names a token's issuer, unless that is the voucher, and the issuer of its permit, unless that is the token's. Zero names neither.
//
// The low 11 bits are the number plus one of the token's issuer, and the next 11 that of the permit's.
type Backers uint32

// backerBits holds a signer's number plus one.
const backerBits = 11

func newBackers(voucher, ofToken, ofPermit SignerID) (b Backers) {
	if ofToken != voucher {
		b = Backers(ofToken) + 1
	}
	if ofPermit != ofToken {
		b |= (Backers(ofPermit) + 1) << backerBits
	}
	return b
}

// IDs lists the backers.
func (b Backers) IDs() (ids []SignerID) {
	for ; b != 0; b >>= backerBits {
		if number := b % (1 << backerBits); number != 0 {
			ids = append(ids, SignerID(number-1))
		}
	}
	return ids
}

// payers lists the signers whose hoards count an admission. A thief's tokens then use up the thief's.
func (b Backers) payers(voucher SignerID) []SignerID {
	if b%(1<<backerBits) == 0 {
		return append(b.IDs(), voucher)
	}
	return b.IDs()
}

// RestsOnAny reports whether a function is true of the voucher or of a backer.
func (k *Credential) RestsOnAny(is func(SignerID) bool) bool {
	return is(k.Voucher) || k.Backers != 0 && slices.ContainsFunc(k.Backers.IDs(), is)
}

// RestsOn reports whether a signer is the voucher or a backer.
func (k *Credential) RestsOn(id SignerID) bool {
	return k.RestsOnAny(func(other SignerID) bool { return other == id })
}

// Revouched returns the credential with a new vouch, which is logged at a height.
func (k Credential) Revouched(r *Revouch, height uint64) Credential {
	k.Vouched, k.Voucher, k.Vouch, k.Backers = height, r.Voucher, r.Vouch, 0
	return k
}

// CutsOffFor reports whether the removal of one signer leaves a credential out. A backer's does only if that was stolen.
func (a *Authority) CutsOffFor(id SignerID, k *Credential) bool {
	h := a.HandOver(id)
	return h != nil && k.Vouched > h.CutOff.Height && (id == k.Voucher || h.Stolen && k.RestsOn(id))
}

// CutOffBy returns a signer whose removal leaves a credential out, if there is one.
func (a *Authority) CutOffBy(k *Credential) (by SignerID, cutOff bool) {
	cutOff = k.RestsOnAny(func(id SignerID) bool {
		by = id
		return a.CutsOffFor(id, k)
	})
	return by, cutOff
}

// CutsOff reports whether any removal leaves a credential out.
func (a *Authority) CutsOff(k *Credential) bool {
	_, cutOff := a.CutOffBy(k)
	return cutOff
}

// SharesTokens reports whether signers serve each other's tokens and permits. An agent of 0.9.1 could not read a credential with backers.
func (t *Trail) SharesTokens() bool { return t.Summary.Extension.Settings.OldAgentsEnded }

// Backs reports whether an issuer's tokens and permits still count.
func (t *Trail) Backs(issuer SignerID) bool { return t.settingsFor(issuer) != nil }

// settingsFor returns the settings that say which tags an issuer's tokens may give, or nil if those have ended. No later rules name
// a retired signer, so it keeps the grants that it had. One that retired before tokens were shared took them along, for good.
func (t *Trail) settingsFor(issuer SignerID) *Settings {
	switch authority := t.Authority(); {
	case authority.Active(issuer) != nil:
		return &t.Summary.Extension.Settings
	case authority.HandOver(issuer) == nil || authority.HandOver(issuer).Stolen:
		return nil
	}
	retired := sort.Search(len(t.Epochs), func(i int) bool { return t.Epochs[i].Summary.Authority.HandOver(issuer) != nil })
	if last := &t.Epochs[max(0, retired-1)].Summary.Extension.Settings; last.OldAgentsEnded {
		return last
	}
	return nil
}

// refusesIssuer says why an issuer's record cannot give a machine some tags, if so.
func (t *Trail) refusesIssuer(issuer SignerID, tags roster.Tags) Refusal {
	switch settings := t.settingsFor(issuer); {
	case settings == nil:
		return ErrNotSigner
	case tags != "" && settings.Ungranted(issuer, tags) != "":
		return ErrTagNotGranted
	}
	return 0
}

// permitIssuer returns the signer of the permit that fetched a token, or else the token's own.
func (g *Registry) permitIssuer(t RecordedToken) SignerID {
	if key := t.Batch().Permit; key != (PublicKey{}) && g.Find(key) != nil {
		return g.Find(key).Signer
	}
	return t.Signer
}

// Backers returns those of a machine that a signer admits on a token, which may be the zero one.
func (g *Registry) Backers(at *Trail, signer SignerID, t RecordedToken) Backers {
	if t.Logged == nil || !at.SharesTokens() {
		return 0
	}
	return newBackers(signer, t.Signer, g.permitIssuer(t))
}

// CheckAdmitter says why a signer may admit nobody on a token, whatever has become of the token itself.
func (g *Registry) CheckAdmitter(at *Trail, signer SignerID, t RecordedToken) error {
	return g.refusesAdmitter(at, signer, t).Err()
}

func (g *Registry) refusesAdmitter(at *Trail, signer SignerID, t RecordedToken) Refusal {
	tags := TagSet(t.Batch().Tags...)
	switch replaces := t.Batch().Life.Name != ""; { // that takes a ticket, which must be the issuer's
	case !at.Authority().HasTickets():
		if !g.servedInVersion3(at.Authority(), signer, t.Logged) {
			return ErrNotSigner
		}
		return 0
	case at.Authority().Active(signer) == nil, signer != t.Signer && (replaces || !at.SharesTokens()):
		return ErrNotSigner
	}
	var refusal Refusal
	for _, id := range []SignerID{signer, t.Signer, g.permitIssuer(t)} {
		if each := at.refusesIssuer(id, tags); each == ErrNotSigner || refusal == 0 {
			refusal = each
		}
	}
	return refusal
}

// CheckJoin is Trail.CheckJoin for a token that the log has. The record stands in for the grant's signature, whose signer may have retired.
func (t RecordedToken) CheckJoin(v *Verifier, network Hash, j *JoinRequest) error {
	if g := &j.Grant; g.Key != t.Key || g.Uses != t.Uses || g.Depot != t.Depot || g.Expires != t.Expires {
		return ErrTokenForged
	}
	return j.check(v, network)
}
