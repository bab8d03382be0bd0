package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
	"meshlock/internal/role/agent/store"
)

// The functions here prepare a disk on which no agent is running.

var (
	// ErrNotEnrolled reports a disk without keys.
	ErrNotEnrolled = errors.New("this machine has no keys and no pinned network, so it passes no traffic")
	// ErrJoined reports an Enrol on a machine that is already in that network.
	ErrJoined = errors.New("this machine has already joined")
	// ErrLocalName reports a name by which every host means itself.
	ErrLocalName = errors.New("every host calls itself that, so it cannot be a machine's name")
)

// uniqueSuffix is the length of what Enrolment.UniqueName adds.
const uniqueSuffix = 1 + 10

// MaxUniqueName is the longest name to which that can be added.
const MaxUniqueName = trust.MaxName - uniqueSuffix

// An Enrolment is what a machine needs in order to join by itself.
type Enrolment struct {
	Token *trust.Token
	Name  string
	// Depot defaults to the token's.
	Depot string
	// UniqueName adds a dash and ten digits of the identity to the name, for a
	// disk image that many machines will boot.
	UniqueName bool
	// FromHost has each copy of an image take its host's name instead. Name is then the one that the image's hosts have until they get their own.
	FromHost bool
}

// The ways of naming an Enrolment's machine.
const (
	namedAsGiven uint8 = iota
	namedUniquely
	namedFromHost
)

// Code implements codec.Value. The encoding is secret.
func (e *Enrolment) Code(c *codec.Coder) {
	codec.Optional(c, &e.Token)
	c.String(&e.Name, trust.MaxName)
	c.String(&e.Depot, trust.MaxName)
	naming := namedAsGiven
	if e.FromHost {
		naming = namedFromHost
	} else if e.UniqueName {
		naming = namedUniquely
	}
	if codec.Uint(c, &naming); naming > namedFromHost {
		c.Reject("unknown naming %d", naming)
	} else if c.Decoding() {
		e.UniqueName, e.FromHost = naming == namedUniquely, naming == namedFromHost
	}
}

func (e *Enrolment) nameFor(identity trust.PublicKey) string {
	if !e.UniqueName {
		return e.Name
	}
	return e.Name + ("-" + identity.String())[:uniqueSuffix]
}

// check finds what is wrong with an enrolment whatever the network says.
func (e *Enrolment) check() error {
	name := e.nameFor(trust.PublicKey{})
	if err := trust.CheckName(name); err != nil {
		return fmt.Errorf("machine name %q: %w", e.Name, err)
	}
	if isLocalName(name) && !e.FromHost {
		return fmt.Errorf("machine name %q: %w", e.Name, ErrLocalName)
	}
	if err := trust.CheckName(e.Depot); err != nil {
		return fmt.Errorf("depot %q: %w", e.Depot, err)
	}
	if e.Token != nil && e.Token.Grant.Depot != "" && trust.FoldName(e.Token.Grant.Depot) != trust.FoldName(e.Depot) {
		return fmt.Errorf("%w: %q, not %q", trust.ErrTokenDepot, e.Token.Grant.Depot, e.Depot)
	}
	return nil
}

// isLocalName knows the names of a host that was never given one, and those that resolvers keep for the host itself.
func isLocalName(name string) bool {
	name = strings.TrimSuffix(strings.ToLower(name), ".")
	first, _, _ := strings.Cut(name, ".")
	local := []string{"localhost", "localhost4", "localhost6", "ip6-localhost", "ip6-loopback", "(none)"}
	return slices.Contains(local, first) || strings.HasSuffix(name, ".localhost")
}

// Enrol records a token, with which the next Start joins. It makes no key, so
// each copy of the disk becomes a machine of its own. Enrolling again, even
// with another token, keeps the identity that an interrupted join has made; a
// machine that left or was revoked gets a new one, as does one that has only tried another network.
func Enrol(d disk.Disk, e Enrolment) error {
	if e.Token == nil {
		return errors.New("joining needs a token")
	}
	e.Depot = cmp.Or(e.Depot, e.Token.Grant.Depot)
	keys, err := enrolling(d, e.Token.Network, e)
	if err != nil {
		return err
	}
	if e.Token.Pin.Height >= keys.pin.Height {
		keys.pin, keys.pinned = e.Token.Pin, e.Token.Coordinators
	}
	return keys.save(d)
}

// IsMember reports whether a disk has a machine that has joined, and does not know that it has gone.
func IsMember(d disk.Disk) bool {
	keys, err := loadKeyring(d)
	return err == nil && !keys.departed && keys.credential != nil
}

// Apply enrols a machine without a token. It returns the application for a
// signer to admit by hand, which is the same each time for the same arguments.
// The next Start waits for that admission.
func Apply(d disk.Disk, genesis trust.Checkpoint, name, depot string, address netip.AddrPort, entropy io.Reader) (trust.Application, error) {
	if err := trust.CheckAddress(address); err != nil {
		return trust.Application{}, fmt.Errorf("%s: %w", address, err)
	}
	first, err := trust.Begin(genesis.Header.Hash(), genesis, nil)
	if err != nil {
		return trust.Application{}, fmt.Errorf("the genesis: %w", err)
	}
	keys, err := enrolling(d, first.Network, Enrolment{Name: name, Depot: depot})
	if err != nil {
		return trust.Application{}, err
	}
	keys.makeIdentity(entropy)
	keys.genesis = &genesis
	keys.prepareApplication(address, entropy)
	return keys.application(), keys.save(d)
}

// enrolling returns the disk's keyring with a new enrolment, yet to be saved. It erases nothing before it has checked the enrolment.
func enrolling(d disk.Disk, network trust.Hash, e Enrolment) (*keyring, error) {
	keys, err := loadKeyring(d)
	afresh := errors.Is(err, ErrNotEnrolled) || err == nil && (keys.departed || keys.identity == nil || keys.credential == nil && keys.network != network)
	switch {
	case afresh:
		keys = &keyring{network: network}
	case err != nil:
		return nil, err
	case keys.network != network:
		return nil, fmt.Errorf("this machine belongs to network %.16s, not to %.16s", keys.network, network)
	case keys.credential != nil:
		return nil, fmt.Errorf("%w as %q", ErrJoined, keys.credential.Name)
	}
	if err := e.check(); err != nil {
		return nil, err
	}
	if afresh {
		if err := forgetNetwork(d); err != nil {
			return nil, err
		}
	}
	keys.enrolment = &e
	return keys, nil
}

// networkFiles lists all but the keys, with those that only older versions wrote.
func networkFiles() []string {
	return append(store.Files(), forkFile, addressesFile, neighboursFile, relayPortsFile, bulletinsFile, sightingsFile, revouchesFile, vouchesFile, earlierFile, "removals", namesFile, nameIndexFile, "displacements")
}

func forgetNetwork(d disk.Disk) error { return store.Remove(d, networkFiles()...) }

// KeysFile is the name of the file that holds a machine's keys.
const KeysFile = keysFile

// OwnsFile reports whether an agent of any version may have made a file in its folder of data.
func OwnsFile(name string) bool {
	name = strings.TrimSuffix(name, ".new")
	return name == keysFile || slices.Contains(networkFiles(), name)
}

// Image returns a function that replaces the keys on a disk by an enrolment, in one step.
// It fails at once if the enrolment is one that no network could admit.
func Image(e Enrolment) (replaceKeys func(disk.Disk) error, err error) {
	e.Depot = cmp.Or(e.Depot, e.Token.Grant.Depot)
	keys := keyring{network: e.Token.Network, pin: e.Token.Pin, pinned: e.Token.Coordinators, enrolment: &e}
	return keys.save, e.check()
}

// NameAfterHost comes before Identity, and names a copy of an image that is to take its host's name.
// It fails until the host has one of its own, or the first copy would keep the image's name from all the others.
func NameAfterHost(d disk.Disk, hostname string) error {
	keys, err := loadKeyring(d)
	if err != nil || keys.enrolment == nil || !keys.enrolment.FromHost {
		return nil //nolint:nilerr // Identity reports it
	}
	e := keys.enrolment
	if trust.FoldName(hostname) == trust.FoldName(e.Name) {
		return fmt.Errorf("this machine joins under its host's name, which is still the image's, %q: give the host its own", hostname)
	}
	if e.Name, e.FromHost = hostname, false; e.check() != nil {
		return fmt.Errorf("this machine joins under its host's name: %w", e.check())
	}
	return keys.save(d)
}

// Abandon erases a join that has not finished, with its keys and its token. It fails with ErrJoined if that has.
func Abandon(d disk.Disk) error {
	keys, err := loadKeyring(d)
	if err != nil {
		return err
	} else if keys.credential != nil {
		return ErrJoined
	}
	if err := store.Remove(d, keysFile); err != nil {
		return err
	}
	return forgetNetwork(d)
}

// Identity returns the key that the agent's Env must prove on its links. The
// first call on an enrolled disk makes it.
func Identity(d disk.Disk, entropy io.Reader) (trust.PrivateKey, error) {
	keys, err := loadKeyring(d)
	if err != nil {
		return trust.PrivateKey{}, err
	}
	if keys.makeIdentity(entropy) {
		if err := keys.save(d); err != nil {
			return trust.PrivateKey{}, err
		}
	}
	return trust.NewKey(*keys.identity), nil
}

// A Machine is all that an admitted machine needs, but for a head.
type Machine struct {
	Identity   trust.PrivateKey
	NodeSecret [32]byte
	Credential *trust.Credential
	Genesis    trust.Checkpoint
}

// Provision writes the keys of a machine that was admitted elsewhere. It starts
// from the genesis, unless ProvisionHead gives it a head.
func Provision(d disk.Disk, m Machine) error {
	if m.Credential == nil || m.Credential.Identity != m.Identity.Public() {
		return errors.New("the credential is not for this identity")
	}
	keys := keyring{
		network:    m.Genesis.Header.Hash(),
		genesis:    &m.Genesis,
		identity:   new(seed(m.Identity.Seed())),
		credential: m.Credential,
		nodeKeys:   []nodeKey{{m.NodeSecret, m.Credential.Claim}},
	}
	if store.HasJournal(d) {
		keys.mark = store.Journalled
	}
	return keys.save(d)
}

// ProvisionHead writes a head, which may be older than the machine's
// credential. It holds nothing of any one machine, so the disk can be copied
// for many before Provision.
func ProvisionHead(d disk.Disk, state *trust.State) error {
	if err := store.WriteHead(d, state); err != nil {
		return err
	}
	return store.WriteJournal(d, state.Network)
}
