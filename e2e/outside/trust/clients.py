"""The clients: operators at the CLI, and programs that talk through the agents' SOCKS5 ports."""
import itertools, socket, time
from world import address

PATIENCE = 8  # seconds for a message; the manual holds a first packet for 5


class Clients:
    def __init__(self, w):
        self.w, self.serial = w, itertools.count()
        self.who = {}  # host -> what `join` printed

    # Traffic.

    def serve(self, node, listener):
        def echo(conn):
            try:
                with conn:
                    for line in conn.makefile("rb"):
                        self.w.note("recv", node=node, id=int(line))
                        conn.sendall(line)
            except OSError:
                pass
        while True:
            self.w.spawn(echo, listener.accept()[0])

    def talk(self, src, dst, more, patience=PATIENCE, gap=0.05):
        """Sends numbered lines on one connection while more() holds. Each is recorded, with whether it came back."""
        w, a, b, conn, ok = self.w, self.who[src], self.who[dst], socket.socket(), True
        conn.settimeout(patience)
        with conn, conn.makefile("rb") as answers:
            for i in itertools.count():
                t0, number, error = w.now(), next(self.serial), None
                try:
                    if i == 0:
                        conn.connect((address(src), 1080))
                        conn.sendall(b"\5\1\0")
                        answers.read(2)
                        conn.sendall(b"\5\1\0\1" + socket.inet_aton(b["mesh_ip"]) + b"\0\x50")
                        if (reply := answers.read(10))[:2] != b"\5\0":
                            raise OSError(f"SOCKS reply {reply[:2].hex()}")
                    conn.sendall(b"%d\n" % number)
                    if answers.readline() != b"%d\n" % number:
                        raise OSError("no echo")
                except OSError as e:
                    ok, error = False, str(e)
                w.note("send", t0=t0, id=number, src=src, dst=dst, names=[a["name"], b["name"]], ok=ok, error=error, patience=patience)
                if not (ok and more()):
                    return ok
                time.sleep(gap)

    def pester(self, node, peers, until):
        """Keeps connections going both ways between a machine and its peers."""
        def one(pair):
            while not until():
                self.talk(*pair, lambda: not until(), patience=0.7)
                time.sleep(0.05)
        return self.w.spawn(self.w.each, one, [p for peer in peers for p in ((node, peer), (peer, node))])

    # Commands.

    def insist(self, pick, *args, **options):
        """Repeats a command after exit code 5, as the manual says to."""
        for _ in range(12):
            if (done := self.w.op(pick(), *args, **options))["rc"] != 5:
                break
            time.sleep(0.5)
        return done

    def join(self, node, name, token, tries=6):
        for _ in range(tries):
            if (done := self.w.op(node, "join", "--name", name, stdin=token["token"], about={"name": name, "token": token["id"]}))["rc"] != 5:
                break
        if done["rc"] == 0:
            self.who[node] = done["result"]
        return done["rc"] == 0
