# Packaging, and testing it without a spare machine

## Building

The package is a binary, three units and generated manuals. nfpm or GoReleaser would add a large tool
for that, and debhelper ties the build to a Debian toolchain with Go modules packaged its way. We tried
neither. `packaging/build` is a short script around `go build` and `dpkg-deb`.

Each role runs as its own user. The alternative for the agent was root with a single capability, which
makes `/run/wireguard` easy, but root still owns the system's files. Set-up commands run as root and
leave files of root's, so each unit changes the owner of its directory before it starts.

`meshlock join` starts an agent of its own if none answers. Straight after `systemctl start` it could
therefore win the directory's lock from the service. So each daemon tells systemd when its control
socket is open, and only then counts as started. We found that race by reading, and never saw it happen.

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

A test that an outsider gets nothing passes just as well if the outsider is misconfigured. So the same
wireguard-go, with the laptop's real key, must first fetch a page, and is refused only after the
revocation. With the rule against spoofed sources taken out of the agent, the test failed as it should.
