"""Large rosters and many proposals, on the network of ../lib/office.py."""
import base64, itertools, os, sys, zlib
sys.dont_write_bytecode = True
from office import *

serial = itertools.count()


def admit(office, depot, names, *flags, signer="alice"):
    """Admits machines that are switched off, by `meshlock sign`. Returns name: identity."""
    from cryptography.hazmat.primitives.asymmetric import ed25519, x25519
    from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
    raw, text = lambda key: key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw), lambda s: bytes([len(s.encode())]) + s.encode()
    network, files, identities = bytes.fromhex(office.ok(signer, "status")["network"]), [], {}
    for name in names:
        i, key = next(serial), ed25519.Ed25519PrivateKey.generate()
        subject, identities[name] = raw(key) + text(name) + text(depot(name) if callable(depot) else depot), raw(key).hex()
        claim = b"\0" + raw(x25519.X25519PrivateKey.generate()) + bytes([4, 10, 200 + i // 62500, i // 250 % 250, i % 250 + 1, 0xf3, 0x39])
        data = subject + claim + key.sign(b"meshlock/1 claim\0" + network + claim + subject)
        files.append(f"application{i}")
        with open(files[-1], "w") as f:
            f.write(f"-----BEGIN MESHLOCK APPLICATION-----\nChecksum: {zlib.crc32(data):08x}\n\n{base64.encodebytes(data).decode()}-----END MESHLOCK APPLICATION-----\n")
    for at in range(0, len(files), 1000):
        office.ok(signer, "sign", "--timeout", "90s", *flags, *files[at:at + 1000])
    for name in files:
        os.remove(name)
    return identities


def ids_in(said):
    return list(dict.fromkeys(re.findall(r'"id": ?"([0-9a-f]{16})"', said.out)))


def propose(office, signer, *args):
    said = office.run(signer, "--json", "--yes", "--timeout", "90s", *args)
    need(said.rc == 7, f"{' '.join(args)}: {str(said)[:1000]}")
    return ids_in(said)


def approve(office, signer, ids):
    need(within(60, lambda: all(office.run(signer, "proposal", "show", i).rc == 0 for i in ids[-1:])), f"{signer} never got the proposal")
    return office.run(signer, "--yes", "--timeout", "90s", "approve", *ids)


def change(office, *args, by=("alice", "bob")):
    said = approve(office, by[1], propose(office, by[0], *args))
    need(said.rc == 0, f"{' '.join(args)}: {str(said)[:1000]}")


def sheet(name, heading, rows):
    with open(name, "w") as f:
        f.write("\n".join([heading, *rows]) + "\n")
    return name


def cpu(office, node):
    return sum(int(open(f"/proc/{office.process[node].pid}/task/{t}/schedstat").read().split()[0]) for t in os.listdir(f"/proc/{office.process[node].pid}/task")) / 1e9


def line(office, node):
    """Bytes and packets that a host has received and sent."""
    w = next(l for l in open(f"/proc/{office.process[node].pid}/net/dev") if l.strip().startswith("eth0")).split(":")[1].split()
    return [int(w[i]) for i in (0, 1, 8, 9)]


def links(office, node):
    return sum(l.split()[3] == "01" for f in ("tcp", "tcp6") for l in list(open(f"/proc/{office.process[node].pid}/net/{f}"))[1:])
