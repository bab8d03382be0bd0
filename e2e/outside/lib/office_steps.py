"""An operator's steps, on the network of office.py."""
import base64, csv, io, itertools, os, shlex, sys, zlib
from office_api import *

serial = itertools.count()


def say(o, node, line, **options):
    """Runs a command and prints it with its answer."""
    return o.run(node, *shlex.split(line), show=True, **options)


def approve(o, signer="bob"):
    """Approves all that waits on a signer."""
    for proposal in need(within(10, lambda: o.ok(signer, "proposal", "list")), "no proposal came"):
        o.ok(signer, "approve", proposal["id"])


def change(o, *args):
    """alice proposes, and bob approves."""
    said = o.run("alice", "--yes", *args)
    need(said.rc == 7, said)
    approve(o)


def height(o, node="alice"):
    return o.ok(node, "status")["height"]


def admit(o, depot, *names, signer="alice", node_key=None):
    """Admits machines that are switched off, from applications as internal/core/trust defines them. Returns name: identity."""
    from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
    raw, text = lambda key: key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), lambda s: bytes([len(s.encode())]) + s.encode()
    network, files, identities = bytes.fromhex(o.ok(signer, "status")["network"]), [], {}
    os.makedirs("applications", exist_ok=True)
    for name in names:
        i, key = next(serial), ed25519.Ed25519PrivateKey.generate()
        subject, identities[name] = raw(key) + text(name) + text(depot), raw(key).hex()
        claim = b"\0" + (node_key or raw(x25519.X25519PrivateKey.generate())) + bytes([4, 10, 9, 100 + i // 250 % 150, i % 250 + 1, 0xf3, 0x39])
        data = subject + claim + key.sign(b"meshlock/1 claim\0" + network + claim + subject)
        files.append(f"applications/{i}")
        with open(files[-1], "w") as f:
            f.write(f"-----BEGIN MESHLOCK APPLICATION-----\nChecksum: {zlib.crc32(data):08x}\n\n{base64.encodebytes(data).decode()}-----END MESHLOCK APPLICATION-----\n")
    for at in range(0, len(files), 500):
        o.ok(signer, "sign", *files[at:at + 500])
    return identities


def exported(o, node="alice"):
    """Exports the log, and returns the start of an `audit` command for it."""
    result = o.ok(node, "export", f"mesh{next(serial)}.log")
    return f"audit {result['file']} --network {result['network']}"


def cut_off(o, depot, *machines):
    """dave admits some machines, and is then removed as stolen with a cut-off before them."""
    before = height(o)
    o.members(depot, *machines, signer="dave")
    change(o, "revoke-keys", "dave", "--cut-off", str(before))
    o.kill("dave")


def clocks_slip_in_turn(o, *signers, seconds=3600):
    """Each signer's clock is slow for one block, as after a boot before NTP answers, and is right again before the next one slips."""
    for signer in signers:
        o.step_clock(signer, -seconds)
        o.token("alice")
        time.sleep(3)
        o.step_clock(signer, 0)
        time.sleep(12)
        o.ready(*o.servers)


def utc(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))
