package trust

import "meshlock/internal/core/codec"

// A Secret switches the lock off. It is 256 random bits.
type Secret [32]byte

// Code implements codec.Value.
func (s *Secret) Code(c *codec.Coder) { c.Fixed(s[:]) }

// Hash returns what the authority lists for the secret.
func (s Secret) Hash() Hash { return HashOf("disablement", &s) }

func (Secret) String() string { return "(secret)" }

// NoticeKind is a kind of notice.
type NoticeKind uint8

// The kinds of notice.
const (
	// NoticeRevoke is one signer's revocation of one machine, on its budget.
	NoticeRevoke NoticeKind = iota + 1
	// NoticeApproved is a revocation of any number of machines, with approvals.
	NoticeApproved
	// NoticeRemoval is an approved change that removes a signer.
	NoticeRemoval
	// NoticePardon is the approved withdrawal of one NoticeRevoke.
	NoticePardon
	// NoticeDisable presents a disablement secret.
	NoticeDisable

	// These two only tag the encodings that older programs cannot read.
	tagDatedRevoke
	tagLaterPardon
)

// A Notice takes effect without being sealed. Its Kind says which fields it has.
type Notice struct {
	Kind      NoticeKind
	Signer    SignerID  // revoke, pardon
	Targets   []Target  // revoke and pardon have exactly one
	Signature Signature // revoke
	Change    *Change   // removal
	Approvals []Vote    // approved, removal, pardon
	Secret    Secret    // disable

	// Round counts the earlier pardons of this signer's notices against this
	// machine. A pardon lifts the revocations of its round and of those before, but see LastRound.
	Round uint32
	// Issued dates a revocation by its signer's clock, in Unix milliseconds. It
	// is only compared with that signer's other dates. Older signers give none.
	Issued uint64
	// Dating signs a dated revocation, whose Signature is that of its Plain form.
	Dating Signature
}

func (n *Notice) tag() NoticeKind {
	switch {
	case n.Kind == NoticeRevoke && n.Issued != 0:
		return tagDatedRevoke
	case n.Kind == NoticePardon && n.Round != 0:
		return tagLaterPardon
	}
	return n.Kind
}

// Extended reports whether older programs cannot read the notice.
func (n *Notice) Extended() bool { return n.tag() != n.Kind }

// Plain returns a lone revocation without its round and date, for older programs.
func (n *Notice) Plain() Notice {
	return Notice{Kind: NoticeRevoke, Signer: n.Signer, Targets: n.Targets, Signature: n.Signature}
}

// codeMeaning codes what the notice says, without its proof.
func (n *Notice) codeMeaning(c *codec.Coder) {
	tag := n.tag()
	if codec.Uint(c, &tag); tag != n.tag() {
		n.Kind = tag.kind()
	}
	switch n.Kind {
	case NoticeRevoke, NoticePardon:
		codec.Uint(c, &n.Signer)
		codec.List(c, &n.Targets, 1)
	case NoticeApproved:
		codec.List(c, &n.Targets, MaxItems)
	case NoticeRemoval:
		codec.Optional(c, &n.Change)
	case NoticeDisable:
		n.Secret.Code(c)
	default:
		c.Reject("unknown kind of notice %d", n.Kind)
	}
	if tag != n.Kind {
		codec.Uint(c, &n.Round)
	}
	if tag == tagDatedRevoke {
		codec.Uint(c, &n.Issued)
	}
	if tag != n.tag() {
		c.Reject("a notice of kind %d has a shorter encoding", tag)
	}
}

// kind returns the kind that a tag stands for.
func (k NoticeKind) kind() NoticeKind {
	switch k {
	case tagDatedRevoke:
		return NoticeRevoke
	case tagLaterPardon:
		return NoticePardon
	default:
		return k
	}
}

// Code implements codec.Value.
func (n *Notice) Code(c *codec.Coder) {
	n.codeMeaning(c)
	switch n.Kind {
	case NoticeRevoke:
		if n.Signature.Code(c); n.Extended() {
			n.Dating.Code(c)
		}
	case NoticeDisable:
	default:
		CodeVotes(c, &n.Approvals)
	}
}

// ID is the same for notices that say the same, whoever approved them.
func (n *Notice) ID() Hash { return HashOf("notice", codec.Func(n.codeMeaning)) }

// Statement is what the signer or the approvers sign. An approved revocation
// and a removal reuse the approvals of their updates.
func (n *Notice) Statement(network Hash) Statement {
	switch n.Kind {
	case NoticeApproved:
		return RevokeStatement(network, n.Targets)
	case NoticeRemoval:
		return n.Change.Statement(network)
	default:
		return NewStatement("notice", network, codec.Func(n.codeMeaning))
	}
}

// NewRevokeNotice signs a lone revocation as a notice.
func NewRevokeNotice(network Hash, signer SignerID, signingKey PrivateKey, target Target) Notice {
	n := Notice{Kind: NoticeRevoke, Signer: signer, Targets: []Target{target}}
	n.Signature = signingKey.Sign(n.Statement(network))
	return n
}

// Date gives a lone revocation a round and a date, which must not be 0.
func (n Notice) Date(network Hash, signingKey PrivateKey, round uint32, issued uint64) Notice {
	n.Round, n.Issued = round, issued
	n.Dating = signingKey.Sign(n.Statement(network))
	return n
}

// check verifies the notice's proof against the signers of a head.
func (n *Notice) check(v *Verifier, s *State) error {
	authority := s.Authority()
	switch {
	case n.Kind == NoticeDisable:
		if !n.open(s) {
			return ErrWrongSecret
		}
		return nil
	case n.Kind == NoticeRemoval && n.Change == nil, n.Kind != NoticeRemoval && len(n.Targets) == 0:
		return ErrMalformed
	case n.Kind != NoticeRevoke:
		return authority.CheckApprovals(v, n.Statement(s.Network), n.Approvals)
	case authority.Active(n.Signer) == nil:
		return ErrNotSigner
	}
	return n.checkSignatures(v, s)
}

// checkSignatures verifies a lone revocation by a current or a removed signer.
func (n *Notice) checkSignatures(v *Verifier, s *State) error {
	key, plain := s.Authority().Signers[n.Signer].SigningKey, n.Plain()
	if !v.Verify(key, plain.Statement(s.Network), n.Signature) || n.Extended() && !v.Verify(key, n.Statement(s.Network), n.Dating) {
		return ErrBadSignature
	}
	return nil
}
