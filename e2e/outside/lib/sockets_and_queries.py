"""Rules, sockets inside a host, DNS queries, and a resolver on the LAN."""
import os, random, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../access"))
from firm import *
import net as _net


def run(test, limit=175):
    def judged(net, control):
        complaint = test(net, control)
        complaint and print(f"WRONG: {complaint}")
        return complaint
    _net.main(judged, limit)


def inside(host, make):
    """Calls make in a thread that has entered a host's network namespace."""
    def entered(_):
        with open(f"/run/netns/{host}") as ns:
            need(libc.setns(ns.fileno(), 0) == 0, "setns")
        return make()
    return each(entered, [0])[0]


def sock(host, kind=socket.SOCK_STREAM, port=None, family=socket.AF_INET, timeout=3, shared=False):
    s = inside(host, lambda: socket.socket(family, kind))
    s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1), s.settimeout(timeout)
    shared and s.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    port is None or s.bind(("", port))
    return s


def background(f, *args):
    threading.Thread(target=f, args=args, daemon=True).start()


def echo_stream(c):
    try:
        while data := c.recv(65536):
            c.sendall(data)
    except OSError:
        pass
    c.close()


def serve_tcp(host, port, shared=False):
    s = sock(host, port=port, timeout=None, shared=shared)
    s.listen(1024)
    def accept():
        while True:
            background(echo_stream, s.accept()[0])
    background(accept)
    return s


def dial(host, address, port, timeout=5, **options):
    """Returns a connection that has echoed a byte, or None."""
    s = sock(host, timeout=timeout, **options)
    try:
        s.connect((address, port))
    except OSError:
        return s.close()
    return s if echoes(s) is True else s.close()


def echoes(s):
    """Returns True, or what went wrong."""
    try:
        s.sendall(b"x")
        return s.recv(1) == b"x" or "closed"
    except OSError as e:
        return repr(e)


def text(net, node, *args, stdin=""):
    done = subprocess.run([net.binary, *args, "--dir", node], input=stdin, capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


def on(host, command, timeout=40):
    done = subprocess.run(["nsenter", f"--net=/run/netns/{host}", "sh", "-c", command], capture_output=True, text=True, timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


def resolv_conf(lines):
    """Gives every host here this resolv.conf. The mount is private to the script."""
    need(os.getpid() == 1, "not in the script's own namespaces")
    first = not os.path.exists("resolv.conf")
    with open("resolv.conf", "w") as f:
        f.write(lines)
    if first:
        sh("mount --bind resolv.conf /etc/resolv.conf")


def question(name, kind=1):
    return struct.pack(">6H", random.getrandbits(16), 0x100, 1, 0, 0, 0) + b"".join(bytes([len(l)]) + l.encode() for l in name.split(".")) + struct.pack(">BHH", 0, kind, 1)


def verdict(answer):
    code = answer[3] & 15
    return socket.inet_ntoa(answer[-4:]) if code == 0 and answer[7] else {0: "NODATA", 2: "SERVFAIL", 3: "NXDOMAIN"}.get(code, code)


def ask(s, name, resolver=("100.64.0.0", 53)):
    q = question(name)
    try:
        s.sendto(q, resolver)
        while (answer := s.recv(4096))[:2] != q[:2]:
            pass
    except OSError as e:
        return repr(e)
    return verdict(answer)


def resolver(host, names, address="::", delay=0):
    """Runs a resolver on UDP and TCP that knows some names, and delays its datagrams. Returns the list of names that it has been asked."""
    asked, family = [], socket.AF_INET6 if ":" in address else socket.AF_INET
    def answer(q):
        at, labels = 12, []
        while q[at]:
            labels.append(q[at + 1:at + 1 + q[at]].decode().lower())
            at += 1 + q[at]
        name, is_a = ".".join(labels), q[at + 1:at + 3] == b"\0\1"
        asked.append(name)
        record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(names[name]) if name in names and is_a else b""
        return q[:2] + struct.pack(">5H", 0x8180 if name in names else 0x8183, 1, bool(record), 0, 0) + q[12:at + 5] + record
    udp, tcp = (sock(host, kind, family=family, timeout=None) for kind in (socket.SOCK_DGRAM, socket.SOCK_STREAM))
    udp.bind((address, 53)), tcp.bind((address, 53)), tcp.listen(1024)
    def datagrams():
        while True:
            q, client = udp.recvfrom(4096)
            threading.Timer(delay, udp.sendto, (answer(q), client)).start()
    def stream(c):
        with c, c.makefile("rb") as f:
            try:
                while len(size := f.read(2)) == 2:
                    a = answer(f.read(int.from_bytes(size, "big")))
                    c.sendall(len(a).to_bytes(2, "big") + a)
            except OSError:
                pass
    def streams():
        while True:
            background(stream, tcp.accept()[0])
    background(datagrams), background(streams)
    return asked
