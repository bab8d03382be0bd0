// Package home is the directory of one replica, signer or agent.
//
//	config.json   the role and its settings
//	keys.json     private keys; keys.age instead when they are encrypted
//	keys.sum      a checksum of keys.age, from when it was last opened
//	card.json     the public keys, to hand to whoever names this node in the log
//	genesis       the network that this node belongs to
//	data/         the store
//	data-damaged* stores that were found damaged, and set aside
//	lost-writes   says that the store was found to lack writes that it had confirmed
//	last-vote     a copy of a signer's last vote
//	held-a-log    how far a signer's store has come, and whether it was restored
//	permits.json  a signer's permits, if 0.8.0 or older made them
//	lock          held by the one process that runs here
//	control.sock  see package control
//
// A replica's or signer's data/ may be lost or restored at any time: the node
// fills it again from the others. Its keys and genesis cannot be replaced that
// way, so they lie outside it. An agent's keys change as it rotates, and are
// part of its store.
package home

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/disk"
)

const (
	configFile  = "config.json"
	cardFile    = "card.json"
	genesisFile = "genesis"
	permitsFile = "permits.json"
	dataFolder  = "data"
	lockFile    = "lock"

	// dirMode lets other users reach the control socket, which checks who they
	// are, and nothing else: every file is the owner's alone.
	dirMode = 0o711
)

// Role is what runs in a directory.
type Role string

// The three roles.
const (
	Replica Role = "replica"
	Signer  Role = "signer"
	Agent   Role = "agent"
)

var (
	// ErrNotSetUp means that a directory holds no role yet.
	ErrNotSetUp = errors.New("not a meshlock directory")
	// ErrWrongRole means that it holds another than the one wanted.
	ErrWrongRole = errors.New("wrong directory")
)

// Dir is the path of a role's directory.
type Dir string

// Config is a node's settings. None of them bears on whom it trusts.
type Config struct {
	Role Role `json:"role"`
	// Listen is the host:port that a replica or agent binds. A signer that has
	// one serves the holders of permits there.
	Listen string `json:"listen,omitempty"`
	// Source is the IP address from which a signer dials and sends, if the system is not to choose.
	Source netip.Addr `json:"source,omitzero"`
	// API is the host:port at which a signer serves the HTTP API, if any. APICertificate names a file
	// with the certificate chain and the key that it uses in place of its own.
	API            string `json:"api,omitempty"`
	APICertificate string `json:"api_certificate,omitempty"`
	// APIListen is the host:port on which it listens for that, if callers reach it through a proxy or a published port.
	APIListen string `json:"api_listen,omitempty"`
	// Metrics is the host:port that serves /metrics, /healthz and /readyz, if any.
	Metrics string `json:"metrics,omitempty"`
	// Coordinators are the replicas to use when all of those in the log are gone.
	Coordinators []Coordinator `json:"coordinators,omitempty"`
	Mesh
}

// Mesh is how an agent offers the mesh to programs on its machine.
type Mesh struct {
	// Advertise is the ip:port at which other machines reach this one, if not Listen.
	Advertise string `json:"advertise,omitempty"`
	// WireGuardPort is a UDP port. Zero means the one after Listen's.
	WireGuardPort uint16 `json:"wireguard_port,omitempty"`
	// TUN names the network device. With neither it nor a userspace setting, an
	// agent that is allowed to make a device does, and any other stays in userspace.
	TUN       string `json:"tun,omitempty"`
	Userspace bool   `json:"userspace,omitempty"`
	// Exclude holds the parts of the mesh's range that are left to the host's own network.
	Exclude []string `json:"exclude,omitempty"`
	// MustLetIn holds the mesh addresses or ranges of the peers whose calls the host's firewall must let in.
	MustLetIn []string `json:"must_let_in,omitempty"`
	// ConnectionLog is the absolute path of a file that gets a line for each connection, if any.
	ConnectionLog string `json:"connection_log,omitempty"`
	// DNS is "off", or a loopback ip:port at which the agent answers DNS too.
	DNS string `json:"dns,omitempty"`
	// RelayLimit is the Mbit/s that a relay passes on for any one machine, or zero for no limit.
	RelayLimit uint16 `json:"relay_limit,omitempty"`
	// Direct switches relaying off: the machine follows a replica itself.
	Direct bool `json:"direct,omitempty"`
	// SOCKS is the host:port of a SOCKS5 proxy into the mesh.
	SOCKS string `json:"socks,omitempty"`
	// Forward holds LOCAL_ADDRESS=MESH_ADDRESS:PORT pairs.
	Forward []string `json:"forward,omitempty"`
	// Expose holds MESH_PORT=LOCAL_ADDRESS pairs.
	Expose []string `json:"expose,omitempty"`
}

// Coordinator is where to reach one replica.
type Coordinator struct {
	Address string          `json:"address"`
	Key     trust.PublicKey `json:"key"`
}

// Path returns the path of a file in the directory.
func (d Dir) Path(name string) string { return filepath.Join(string(d), name) }

// Data returns the path of the store.
func (d Dir) Data() string { return d.Path(dataFolder) }

// ConfigPath returns the path of the settings.
func (d Dir) ConfigPath() string { return d.Path(configFile) }

// GenesisPath returns the path of the genesis.
func (d Dir) GenesisPath() string { return d.Path(genesisFile) }

// Permits returns the path of the file in which releases up to 0.8.0 kept a signer's permits.
func (d Dir) Permits() string { return d.Path(permitsFile) }

// Make creates the directory, unless it exists.
func (d Dir) Make() error {
	if info, err := os.Stat(string(d)); err == nil && info.IsDir() {
		return nil
	}
	if err := os.MkdirAll(string(d), dirMode); err != nil {
		return err
	}
	return disk.Dir(filepath.Dir(filepath.Clean(string(d)))).SyncDir()
}

// Config reads the settings.
func (d Dir) Config() (Config, error) {
	var config Config
	err := d.readJSON(configFile, &config)
	if errors.Is(err, fs.ErrNotExist) {
		return config, fmt.Errorf("%s is %w", d, ErrNotSetUp)
	} else if err == nil && !slices.Contains([]Role{Replica, Signer, Agent}, config.Role) {
		return Config{}, fmt.Errorf("%s: there is no role %q", d.Path(configFile), config.Role)
	}
	return config, err
}

// ConfigOf reads the settings, which must be those of the given role.
func (d Dir) ConfigOf(role Role) (Config, error) {
	config, err := d.Config()
	if err == nil && config.Role != role {
		err = fmt.Errorf("%w: %s belongs to the role %q, not %q", ErrWrongRole, d, config.Role, role)
	}
	return config, err
}

// SaveConfig replaces the settings.
func (d Dir) SaveConfig(config Config) error { return d.writeJSON(configFile, config) }

func (d Dir) readJSON(name string, into any) error {
	data, err := ReadFile(d.Path(name))
	if err != nil {
		return err
	}
	if err := decodeJSON(data, into); err != nil {
		return fmt.Errorf("%s: %w", d.Path(name), err)
	}
	return nil
}

func (d Dir) writeJSON(name string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return disk.Replace(disk.Dir(d), name, data, []byte("\n"))
}
