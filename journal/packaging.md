# Packaging, and testing it without a spare machine

## Building

The package is a binary, four units and generated manuals. nfpm or GoReleaser would add a large tool
for that, and debhelper ties the build to a Debian toolchain with Go modules packaged its way. We tried
neither. `packaging/build` is a short script around `go build` and `dpkg-deb`.

Each role runs as its own user. The alternative for the agent was root with a single capability, which
makes `/run/wireguard` easy, but root still owns the system's files. Set-up commands run as root and
leave files of root's, so each unit changes the owner of its directory before it starts.

`meshlock join` starts an agent of its own if none answers. Straight after `systemctl start` it could
therefore win the directory's lock from the service. So each daemon tells systemd when its control
socket is open, and only then counts as started. We found that race by reading, and never saw it happen.

## The route at boot

The agent's unreachable route does not survive a reboot, so a unit of its own sets it before the network starts.

| Alternative | Why not |
|---|---|
| Start the agent before the network | A disabled or failing agent would still leak, and the boot would wait for it. |
| Pull the unit in from the agent's | A machine whose agent is disabled, or was started by `meshlock join`, would not get it. |
| Enable it in `postinst` | That leaves state in `/etc` to keep in step. A link in the package needs none. |
| Set the route on every host | A signer or a userspace agent may be on a network that uses `100.64.0.0/10`. |
| Go only by a file that the agent leaves | An agent that is stopped during the upgrade has left none. |

So the unit goes by the saved settings. A flag in the agent's unit can contradict them, and only then does the agent leave a file.

The agent's own nftables table goes with its process, and a neighbour could then send datagrams from a mesh address. A second, ordinary
table drops those whose source has no route. It cannot have an owner, since it must outlast every process.

The source of systemd-networkd deletes routes that it did not make, unreachable ones too, unless they are marked as the kernel's.
So ours is. Debian's 252, started in a namespace, kept both kinds, so no test shows the deletion. NetworkManager was not tried.

## Testing

Unpacking the package into a folder would skip its scripts, and installing it for real would change the
developer's machine. So a test host is a set of namespaces with overlays on `/etc`, `/usr` and `/var`,
in which `dpkg -i` really runs. Nine of them follow `docs/deployment.md`, whose code blocks are the
test's script, so the guide cannot drift.

Those hosts run no systemd, because a nested one would rearrange the control groups of the machine that
runs the tests. A stand-in for `systemctl` starts each unit with that unit's own commands, user,
capabilities and credential. **The sandbox in `hardening.conf` has therefore never been applied to a
running process.** The tests check it with `systemd-analyze verify` and `security`. Once we also traced
all three daemons through the whole guide: their 62 system calls and four address families are all
allowed, and outside `/var/lib/meshlock` they opened only `/dev/net/tun` for writing.

Nor has a test booted a host. `systemd-analyze` shows that the boot includes the fence, ahead of the network and with no cycle. The
stand-in then runs the unit's command on a host whose route was deleted.

A test that an outsider gets nothing passes just as well if the outsider is misconfigured. So the same
wireguard-go, with the laptop's real key, must first fetch a page, and is refused only after the
revocation. With the rule against spoofed sources taken out of the agent, the test failed as it should.
