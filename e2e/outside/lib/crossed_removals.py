"""All of images.py and outage.py, and two removals that cross."""
from images import *
from outage import *


def identity(net, machine):
    return net.must("s1", "show", machine, "--json").result["identity"]


def lapsed(net, node):
    return "".join(a for a in alarms(net, node) if a.startswith("lapsed"))


def cross_removals(net):
    """A removal of s4 that keeps `kept` overtakes one that cuts off `first` too, which is then approved again. Returns the stricter command."""
    net.found(), net.join("box")
    early = net.height()
    net.join("first", "s4")
    late = net.height()
    net.join("kept", "s4")
    command = "revoke-keys", "s4", "--cut-off", early
    lax = propose(net, "s1", "revoke-keys", "s4", "--cut-off", late, "--keep", identity(net, "kept"))
    strict = propose(net, "s2", *command, approver="s3")
    net.kill(*REPLICAS), net.stop("box", "first", "kept")
    net.must("s2", "approve", "-y", lax, "--timeout", "3s", codes=(5,)), holds_denial(net, "s2")
    net.must("s3", "approve", "-y", strict, "--timeout", "3s", codes=(5,)), holds_denial(net, "s3")
    net.stop("s3"), net.start(*REPLICAS)
    need(within(40, lambda: net.status("s2").get("notices") == 0), "the laxer removal was not sealed")
    net.start("s3")
    need(within(40, lambda: lapsed(net, "s2")), "no alarm names the kept machine")
    net.run("s3", "approve", "-y", propose(net, "s2", *command, approver="s3"))
    need(within(20, lambda: state(net, "first", "s2") == "cut-off"), "the stricter removal was not sealed when it was repeated")
    return command
