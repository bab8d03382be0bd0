"""What the scripts here share: the network of real processes in world.py, with clients. Needs root."""
import fcntl, json, os, queue, socket, struct, subprocess, sys, tempfile, time, traceback

HERE = os.path.dirname(os.path.abspath(__file__))
sys.dont_write_bytecode = True
import world
from clients import Clients
from world import GUESTS, MACHINES, NODES, REPLICAS, SERVERS, SIGNERS, address


def sh(command):
    return subprocess.run(command, shell=True, check=True, capture_output=True, text=True).stdout


def build_thief(checkout):
    subprocess.run(["go", "build", "-buildvcs=false", "-o", os.path.abspath("thief"), "./e2e/outside/trust/thief"], cwd=checkout, check=True)


class Network(world.World):
    budget = 16

    def text(self, *args):
        return super().text(*(str(self.budget) if args[0] == "init" and a == "256" else a for a in args))

    def populate(self, depots):
        """Joins machines, given as {host: depot}."""
        self.clients = Clients(self)
        for n, depot in depots.items():
            self.spawn(self.clients.serve, n, socket.create_server((address(n, 1), 9000)))
            self.new_agent(n)
            assert self.clients.join(n, n, self.op("s0", "token", "create", "--depot", depot)["result"]), n

    def talks(self, src, dst, patience=8):
        return self.clients.talk(src, dst, lambda: False, patience=patience)

    def flood(self, signer, into, rate, victims=()):
        who = [self.clients.who[n] for n in victims]
        argv = ["./thief", signer, into, str(rate), *(f"{m['identity']}/{m['slot']}/{m['admitted']}" for m in who)]
        return subprocess.Popen(argv, stdout=open("thief.log", "a"))

    def delay(self, nodes, seconds):
        """Holds each packet that those nodes send to another node, which adds that much to a round trip."""
        tun, line = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue()
        fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
        for name in ("all", "far"):
            sh(f"echo 0 > /proc/sys/net/ipv4/conf/{name}/rp_filter")
        world.ip(["link set far up txqueuelen 10000", "route add default dev far table 9", *(f"rule add pref 30000 iif v{n} table 9" for n in nodes)])
        def hold():
            while True:
                packet = os.read(tun, 65536)
                line.put((time.monotonic() + seconds, packet))
        def release():
            while True:
                due, packet = line.get()
                time.sleep(max(0, due - time.monotonic()))
                os.write(tun, packet)
        self.spawn(hold), self.spawn(release)

    def received(self, since=0):
        """When each payload arrived, and between which two machines."""
        events = [json.loads(line) for line in open("record.jsonl") if line.endswith("\n")]
        sent = {e["id"]: set(e["names"]) for e in events if e["ev"] == "send"}
        return [(e["t1"], sent.get(e["id"], {e["node"]})) for e in events if e["ev"] == "recv" and e["t1"] >= since]

    def megabytes(self, node):
        return int(open(f"/proc/{self.process[node].pid}/statm").read().split()[1]) * 4096 >> 20


def main(test):
    """Exits 0 if test(network, other arguments) returns no complaint, 1 if it does, and 2 if it breaks."""
    if len(sys.argv) < 2:
        sys.exit(sys.modules["__main__"].__doc__)
    if os.getpid() != 1:  # private network, mount and PID namespaces
        os.execvp("unshare", ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    binary, *rest = (os.path.abspath(a) if os.path.exists(a) else a for a in sys.argv[1:])
    os.chdir(out := tempfile.mkdtemp(prefix="repro-"))
    w, code = Network(binary), 2
    try:
        complaints = [c for c in test(w, *rest) if c]
        print(*(f"WRONG: {c}" for c in complaints), sep="\n")
        code = int(bool(complaints))
    except Exception:
        traceback.print_exc()
    w.close()
    print(f"exit {code}; logs in {out}", flush=True)
    os._exit(code)
