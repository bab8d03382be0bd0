"""Networks that begin on an older release and are upgraded, on the network of ../restores/net.py."""
import glob, os, sys
sys.dont_write_bytecode = True
from fork_steps import *


def found(net, *flags, old=None):
    """Founds a network, with `old` on the release that this variable names. Agents keep files in /run, which is private here."""
    need(os.getpid() == 1, "no namespace was made")
    sh("mount -t tmpfs none /run; mount -t tmpfs none /dev/shm")
    net.new = net.binary
    if old:
        net.binary = need(os.environ.get(old), f"{old} must name a binary of that release")
        net.program.update(dict.fromkeys(SERVERS, net.binary))
    net.found(*flags)


def enrol(net, node, *flags, signer="s1", depot="york", name=None):
    token = net.token(signer, *(["--depot", depot] if depot else []), *flags)
    net.program.setdefault(node, net.binary)
    if node not in net.process or not net.alive(node):
        net.start(node)
    need(within(10, lambda: net.status(node)), f"{node} did not start")
    said = net.run(node, "join", "--name", name or node, stdin=token)
    need(said.code == 0, f"{node} did not join: {said}")
    return me(net, node)


def me(net, node):
    return (net.status(node).get("agent") or {}).get("machine") or {}


def approved(net, *args, on="s1", by="s2"):
    """Runs a command, and has any proposals that it makes approved."""
    said = net.must(on, *args, "-y", "--json", codes=(0, 7))
    if said.code == 7:
        for p in said.result.get("proposals") or [said.result]:
            need(within(15, lambda: net.run(by, "proposal", "show", p["id"]).code == 0), "the proposal did not travel")
            said = net.must(by, "approve", "-y", p["id"])
    return said


def approved_unsealed(net, *args, on="s1", by="s2"):
    """The same while nothing can be sealed."""
    said = net.must(on, *args, "-y", "--json", "--timeout", "6s", codes=(7,))
    for p in said.result.get("proposals") or [said.result]:
        need(within(15, lambda: net.run(by, "proposal", "show", p["id"]).code == 0), "the proposal did not travel")
        said = net.run(by, "approve", "-y", p["id"], "--timeout", "3s")
    return said


def set_rules(net, rules, mode="enforce"):
    json.dump(rules, open("rules.json", "w"))
    approved(net, "rules", "set", "--mode", mode, "rules.json")


def reboot_all():
    """Empties /run, as a reboot of every host does."""
    sh("rm -rf /run/* /dev/shm/*")


def passes(net, a, b):
    return net.run(a, "ping", b, "--timeout", "3s").code == 0


def absent(net, count, depot="york", signer="s1", prefix="off", flags=()):
    """Admits machines that are switched off, from applications as internal/core/trust defines them. Returns name: identity."""
    import base64, zlib
    from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
    raw, text = lambda key: key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), lambda s: bytes([len(s)]) + s.encode()
    os.makedirs("applications", exist_ok=True)
    identities = {}
    for i in range(count):
        key, name = ed25519.Ed25519PrivateKey.generate(), f"{prefix}{i}"
        subject, identities[name] = raw(key) + text(name) + text(depot), raw(key).hex()
        claim = b"\0" + raw(x25519.X25519PrivateKey.generate()) + bytes([4, 10, 200, i // 250 % 250, i % 250 + 1, 0xf3, 0x39])
        data = subject + claim + key.sign(b"meshlock/1 claim\0" + bytes.fromhex(net.network) + claim + subject)
        with open(f"applications/{name}", "w") as f:
            f.write(f"-----BEGIN MESHLOCK APPLICATION-----\nChecksum: {zlib.crc32(data):08x}\n\n{base64.encodebytes(data).decode()}-----END MESHLOCK APPLICATION-----\n")
    files = [f"applications/{name}" for name in identities]
    for at in range(0, count, 500):
        net.must(signer, "sign", "-y", *flags, *files[at:at + 500])
    return identities
