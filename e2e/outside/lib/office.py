"""3 replicas, 4 signers and any machines, as real processes on a private LAN. Needs root."""
import json, os, re, shutil, signal, struct, subprocess, sys, tempfile, time, traceback, urllib.error, urllib.request
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
REPLICAS, SIGNERS = ["r1", "r2", "r3"], ["alice", "bob", "carol", "dave"]


class Broken(Exception):
    """The set-up failed."""


def need(ok, what):
    if not ok:
        raise Broken(what)
    return ok


def ip(lines, inside=()):
    subprocess.run([*inside, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


def together(*calls):
    with ThreadPoolExecutor(len(calls)) as pool:
        return [f.result() for f in [pool.submit(c) for c in calls]]


def within(seconds, good):
    deadline = time.monotonic() + seconds
    while not (value := good()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


class Said:
    def __init__(self, done, seconds):
        self.rc, self.out, self.err, self.seconds = done.returncode, done.stdout, done.stderr, seconds
        try:
            self.json = json.loads(self.out)
            self.result = self.json.get("result")
        except (ValueError, AttributeError):
            self.json = self.result = None

    def __str__(self):
        return f"exit {self.rc}: " + "\n    ".join((self.out + self.err).strip().splitlines())


class Office:
    def __init__(self, binary):
        self.binary, self.address, self.enter, self.process, self.flags = binary, {}, {}, {}, {}
        ip(["link set lo up", "link add lan type bridge", "addr add 10.9.0.1/16 dev lan", "link set lan up"])

    def host(self, node):
        if node not in self.address:
            n = len(self.address)
            self.address[node] = f"10.9.{1 + n // 200}.{1 + n % 200}"
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE)
            holder.stdout.readline()
            self.enter[node] = ["nsenter", "-t", str(holder.pid), "-n"]
            ip([f"link add v{n} type veth peer name eth0 netns {holder.pid}", f"link set v{n} master lan up"])
            ip(["link set lo up", f"addr add {self.address[node]}/16 dev eth0", "link set eth0 up"], self.enter[node])
        return self.address[node]

    def run(self, node, *args, stdin="", show=False):
        """Runs a command on a node's host and directory, or with node None on no node."""
        argv = [*self.enter.get(node, []), self.binary, *(["--dir", node] if node else []), *args]
        start = time.monotonic()
        said = Said(subprocess.run(argv, input=stdin, capture_output=True, text=True, errors="replace"), time.monotonic() - start)
        if show:
            print(f"{node}$ meshlock {' '.join(args)}\n  {said}", flush=True)
        return said

    def ok(self, node, *args, **options):
        said = self.run(node, "--json", "--yes", *args, **options)
        need(said.rc == 0, f"{node}: {' '.join(args)}: {said}")
        return said.result

    def found(self, *init, signers=SIGNERS):
        self.servers = REPLICAS + signers
        for n in REPLICAS:
            self.ok(n, "replica", "keygen", "--address", f"{self.host(n)}:7410")
        for n in signers:
            self.host(n)
            self.ok(n, "signer", "keygen", "--name", n, "--unencrypted")
        self.ok(None, "init", "--secrets-dir", "secrets", *init, *(f"{n}/card.json" for n in self.servers))
        self.start(*self.servers)
        self.ready(*self.servers)

    def ready(self, *nodes):
        for n in nodes:
            self.ok(n, "status", "--wait", "--timeout", "45s")

    def start(self, *nodes):
        for n in nodes:
            role = "replica" if n in REPLICAS else "signer" if n in self.servers else "agent"
            extra = ["--userspace"] if role == "agent" else ["--genesis", "genesis"]
            argv = [*self.enter[n], self.binary, role, "run", "--dir", n, "--metrics", f"{self.address[n]}:9100", *extra, *self.flags.get(n, [])]
            with open(f"{n}.log", "a") as log:
                self.process[n] = subprocess.Popen(argv, stdout=log, stderr=log, env={**os.environ, "GOMAXPROCS": "2"})

    def kill(self, *nodes):
        for n in nodes:
            self.process[n].kill()
            self.process.pop(n).wait()

    def freeze(self, *nodes):
        for n in nodes:
            self.process[n].send_signal(signal.SIGSTOP)
            os.waitid(os.P_PID, self.process[n].pid, os.WSTOPPED | os.WNOWAIT)

    def thaw(self, *nodes):
        for n in nodes:
            self.process[n].send_signal(signal.SIGCONT)

    def cut(self, node, *others):
        """Silently drops what comes to a node from others, and what it sends them."""
        peers = ", ".join(self.address[o] for o in others)
        rules = f"table ip cut {{ chain i {{ type filter hook input priority 0; ip saddr {{ {peers} }} drop; }}; }}"
        rules += f"\ntable ip cut {{ chain o {{ type filter hook postrouting priority 0; ip daddr {{ {peers} }} drop; }}; }}"
        subprocess.run([*self.enter[node], "nft", "-f", "-"], input=rules, text=True, check=True)

    def heal(self, node):
        subprocess.run([*self.enter[node], "nft", "delete", "table", "ip", "cut"], check=True)

    def hang_disk(self, node):
        """Every sync of the node's process waits for ten minutes. Ending the returned process ends that."""
        tracer = subprocess.Popen(["strace", "-f", "-p", str(self.process[node].pid), "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
                                   "-e", "inject=fsync,fdatasync:delay_enter=600s"], stderr=subprocess.PIPE, text=True)
        need("attached" in tracer.stderr.readline(), f"cannot trace {node}")
        return tracer

    def step_clock(self, node, seconds):
        """Steps the wall clock of one running process, as libfaketime would for a C program: its own copy of the
        kernel's clock_gettime adds the offset. The program and the host's clock are untouched. x86-64 only."""
        need(os.uname().machine == "x86_64", "this needs x86-64")
        pid = self.process[node].pid
        low, high = (int(x, 16) for x in next(l for l in open(f"/proc/{pid}/maps") if "[vdso]" in l).split()[0].split("-"))
        self.freeze(node)
        with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
            memory.seek(low)
            image = memory.read(high - low)
            (table,), (size, count) = struct.unpack_from("<Q", image, 0x28), struct.unpack_from("<HH", image, 0x3A)
            sections = [struct.unpack_from("<IIQQQQII", image, table + i * size) for i in range(count)]
            symbols = next(s for s in sections if s[1] == 11)
            names = sections[symbols[6]][4]
            entry = next(value for name, _, _, _, value, _ in struct.iter_unpack("<IBBHQQ", image[symbols[4]:symbols[4] + symbols[5]])
                         if image[names + name:].startswith(b"__vdso_clock_gettime\0"))
            # the real call; then, for the wall clock only, add to the seconds
            code = bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", seconds) + b"\xc3"
            spare = len(image) - 64
            memory.seek(low + spare), memory.write(code)
            memory.seek(low + entry), memory.write(b"\xe9" + struct.pack("<i", spare - entry - 5))
        self.thaw(node)

    def fetch(self, node, page):
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{self.address[node]}:9100/{page}", timeout=10)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        return answer.status, answer.read().decode()

    def metrics(self, node):
        return {name: float(value) for name, value in re.findall(r"^meshlock_(\w+)(?:\{.*\})? (\S+)$", self.fetch(node, "metrics")[1], re.M)}

    def token(self, signer, *flags):
        return self.ok(signer, "token", "create", *flags)["token"]

    def agent(self, node):
        self.host(node)
        self.start(node)
        need(within(20, lambda: self.run(node, "status").rc == 0), f"{node} did not start")

    def join(self, node, token, *flags, name=None, show=False):
        if node not in self.process:
            self.agent(node)
        return self.run(node, "join", "--name", name or node, *flags, stdin=token, show=show)

    def members(self, depot, *nodes, signer="alice"):
        token = self.token(signer, "--depot", depot, "--uses", str(len(nodes)))
        for n in nodes:
            said = self.join(n, token)
            need(said.rc == 0, f"{n} did not join: {said}")


def main(test):
    """Exits 0 if test(office, control) yields no complaint, 1 if it does, and 2 if the set-up fails."""
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["control"]):
        print(sys.modules["__main__"].__doc__, f"usage: {sys.argv[0]} MESHLOCK [control]", sep="\n")
        sys.exit(2)
    if os.getpid() != 1:  # private network, mount and PID namespaces
        os.execvp("unshare", ["unshare", "-npf", "--kill-child", "--mount-proc", sys.executable, *sys.argv])
    binary, code = os.path.abspath(sys.argv[1]), 2
    os.chdir(out := tempfile.mkdtemp(prefix="office-"))
    def late(*_):
        raise Broken("out of time")
    signal.signal(signal.SIGALRM, late)
    signal.alarm(int(os.environ.get("OFFICE_LIMIT", 170)))
    try:
        office = Office(binary)
        complaints = [c for c in test(office, len(sys.argv) > 2) or [] if c]
        print(*(f"WRONG: {c}" for c in complaints), sep="\n") if complaints else print("RIGHT")
        code = int(bool(complaints))
    except Exception:
        traceback.print_exc()
    if code == 2:
        print(f"logs in {out}")
    else:
        for process in office.process.values():
            process.kill()
        shutil.rmtree(out, ignore_errors=True)
    sys.stdout.flush()
    os._exit(code)
