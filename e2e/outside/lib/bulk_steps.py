"""Admissions in bulk, slow disks and permits, on the network of ../restores/net.py."""
from old_releases import *
import base64, itertools, threading, zlib

serial = itertools.count()


def admit(net, depot, *names, signer="s1"):
    """Admits machines that are switched off, from applications as internal/core/trust defines them. Returns name: identity."""
    from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
    raw, text = lambda key: key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), lambda s: bytes([len(s.encode())]) + s.encode()
    files, identities = [], {}
    for name in names:
        i, key = next(serial), ed25519.Ed25519PrivateKey.generate()
        subject, identities[name] = raw(key) + text(name) + text(depot), raw(key).hex()
        claim = b"\0" + raw(x25519.X25519PrivateKey.generate()) + bytes([4, 10, 9, 100 + i // 250 % 150, i % 250 + 1, 0xf3, 0x39])
        data = subject + claim + key.sign(b"meshlock/1 claim\0" + bytes.fromhex(net.network) + claim + subject)
        files.append(f"application{i}")
        with open(files[-1], "w") as f:
            f.write(f"-----BEGIN MESHLOCK APPLICATION-----\nChecksum: {zlib.crc32(data):08x}\n\n{base64.encodebytes(data).decode()}-----END MESHLOCK APPLICATION-----\n")
    for at in range(0, len(files), 500):
        net.must(signer, "sign", "-y", *files[at:at + 500])
    return identities


def states(net, node="s1", *flags):
    return {m["name"]: m["state"] for m in net.must(node, "list", "--state", "any", "--json", *flags).result}


def slow_disk(net, node, seconds):
    """Delays each sync of a running node, until the result is terminated."""
    return subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                             "-e", f"inject=fsync,fdatasync:delay_enter={int(seconds * 1e6)}", "-p", str(net.process[node].pid)])


def found_with_permit(net, *terms):
    """s2 serves the API. Returns a function that posts to it, and gives the status and the answer."""
    net.flags["s2"] = ["--api", "127.0.0.1:7414"]
    net.found()
    with open("permit", "w") as f:
        f.write(net.must("s2", "permit", "create", "pipeline", *terms).out)
    sh("grep ^Authorization permit > header")

    def post(path, body, key="", timeout=30):
        out = subprocess.run(["curl", "-s", "--noproxy", "*", "-m", str(timeout + 5), "--cacert", "permit", "-H", "@header", "-H", f"Idempotency-Key: {key}",
                              "-d", json.dumps(body), "-w", "%{http_code}", f"https://127.0.0.1:7414/v1/{path}?timeout={timeout}"], capture_output=True, text=True).stdout
        return int(out[-3:]), json.loads(out[:-3] or "{}")
    return post
