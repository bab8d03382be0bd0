"""Hosts with a LAN resolver (dnsmasq), and look-ups by dig and by glibc."""
import os, re, sys
sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../access"))
from firm import *
import net as base

PRINTER = "10.9.0.7"


def on(host, command, timeout=30):
    done = subprocess.run(["nsenter", f"--net=/run/netns/{host}", "timeout", str(timeout), "bash", "-c", command], capture_output=True, text=True)
    return done.returncode, (done.stdout + done.stderr).strip()


def do(host, command, timeout=30):
    rc, out = on(host, command, timeout)
    need(rc == 0, f"{host}: {command}: exit {rc}: {out[-600:]}")
    return out


def spawn(host, command, log):
    with open(log, "a") as out:
        return subprocess.Popen(["nsenter", f"--net=/run/netns/{host}", "bash", "-c", "exec " + command], stdout=out, stderr=out)


def private_files():
    """Gives this mount namespace its own resolv.conf, hosts and nsswitch.conf."""
    for name, text in (("resolv.conf", "nameserver 127.0.0.1\n"), ("hosts", "127.0.0.1 localhost\n"), ("nsswitch.conf", "passwd: files\ngroup: files\nhosts: files dns\n")):
        with open(name, "w") as f:
            f.write(text)
        sh(f"mount --bind {name} /etc/{name}")


def use_resolvers(*addresses, more=""):
    with open("resolv.conf", "w") as f:
        f.write("".join(f"nameserver {a}\n" for a in addresses) + more)


def resolver(host, address, *flags, log="resolver", port=53, known=True):
    """It knows www.example, printer, and big.example, whose 100 addresses fit in no datagram. It denies other names."""
    with open(f"{log}.hosts", "w") as f:
        f.write(f"10.9.0.8 www.example\n{PRINTER} printer\n" + "".join(f"10.9.1.{i} big.example\n" for i in range(1, 101)))
    names = f"--addn-hosts={os.getcwd()}/{log}.hosts --local=/#/" if known else ""
    process = spawn(host, f"dnsmasq -k -C /dev/null -u root --pid-file= --no-resolv --no-hosts --bind-interfaces --listen-address={address} --port={port} "
                          f"--log-queries --log-facility={os.getcwd()}/{log}.log {names} {' '.join(flags)}", f"{log}.err")
    need(within(5, lambda: f"{address}:{port}" in on(host, "ss -lnu")[1]), "dnsmasq does not start: " + open(f"{log}.err").read())
    return process


def asked(log="resolver"):
    return re.findall(r"query\[\w+\] (\S+) from (\S+)", open(f"{log}.log").read())


def dig(host, arguments):
    """Returns the status, or "timeout", and the answers."""
    out = on(host, f"dig +tries=1 +time=3 +noall +comments +answer {arguments}")[1]
    status = re.findall(r"status: (\w+)", out)
    return (status[-1] if status else "timeout" if "timed out" in out else out), [l.split()[-1] for l in out.splitlines() if l and l[0] != ";"]


def glibc(host, name, timeout=12, prefix=""):
    """Returns the addresses that getaddrinfo gives, or "hangs"."""
    rc, out = on(host, f"{prefix} getent ahostsv4 {name}", timeout)
    return "hangs" if rc == 124 else sorted({l.split()[0] for l in out.splitlines()})


def pair(net, *flags, resolver_flags=()):
    """Founds a network with the members laptop and wms. Their resolver is on the host lan."""
    private_files()
    net.found()
    net.host("lan", "laptop", "wms")
    resolver("lan", net.ip["lan"], *resolver_flags)
    use_resolvers(net.ip["lan"])
    token = net.token()
    net.member(token, "wms")
    net.start("laptop", *flags)
    need(within(10, lambda: net.status("laptop")), "laptop did not start")
    need(net.join("laptop", token)[0] == 0, "laptop did not join")
    need(net.talks("laptop", "wms"), "the machines do not talk")
    need("off" in flags or within(10, lambda: glibc("laptop", "wms.mesh.internal") == [net.mesh["wms"]]), "no name resolves")
    return token


def container(host, name="box", net="172.17.0"):
    """A container on a bridge, masqueraded as Docker does it."""
    sh(f"ip netns add {name}")
    sh(f"ip -n {host} -batch -", f"link add docker0 type bridge\naddr add {net}.1/16 dev docker0\nlink set docker0 up\n"
       f"link add v{name} type veth peer name eth0 netns {name}\nlink set v{name} master docker0 up")
    sh(f"ip -n {name} -batch -", f"link set lo up\naddr add {net}.2/16 dev eth0\nlink set eth0 up\nroute add default via {net}.1")
    do(host, "sysctl -qw net.ipv4.ip_forward=1; nft 'table ip nat { chain POSTROUTING { type nat hook postrouting priority 100; "
             f"ip saddr {net}.0/16 oifname != docker0 masquerade; }}; }}'")


def run(test, limit=175):
    def judged(net, control):
        complaint = test(net, control)
        complaint and print(f"WRONG: {complaint}")
        return complaint
    base.main(judged, limit)


def machines(net):
    found = net.must("s1", "list")
    return found["machines"] if isinstance(found, dict) else found
