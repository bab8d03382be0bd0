"""More faults for ./load, which runs this file in its own scope: power cuts, wrong clocks, and a fork."""
from skew import set_clock

if "power" in FAULTS:
    c.set_racks([[c.replicas[i], *c.signers[i::3], *[h for h in RESIDENTS if c.depot[h] == d]] for i, d in enumerate("bno")])


def seize(nodes):
    """Waits until no other fault has any of the nodes. Returns those that it got, which are all unless the faults have ended."""
    mine = []
    while faulting and len(mine) < len(nodes):
        mine += take(nodes)
        time.sleep(0.1)
    return mine


def power(rng):
    racks = rng.sample(range(3), rng.choice([1, 1, 2, 3, 3]))
    nodes = seize([n for i in racks for n in c.racks[i]])
    try:
        time.sleep(rng.uniform(1, 4))  # so that blocks are under way
        if faulting:
            c.note("plan", kind="power", nodes=nodes)
            for n in rng.sample([n for n in nodes if n in RESIDENTS], 3):
                c.spawn(c.op, n, "rotate"), time.sleep(rng.uniform(0.02, 0.1))
            c.cut_power(racks), time.sleep(rng.choice([0, 0, 3])), c.each(c.start, nodes)
    finally:
        busy.difference_update(nodes)


def clocks(rng):
    """Steps some wall clocks, and later puts them right. At most three signers are wrong at once."""
    nodes = take(rng.choice([leader(), c.replicas, [signer(rng)], rng.sample(c.signers, 3), c.signers[:3] + leader(), rng.sample(RESIDENTS, 5), RESIDENTS[:2]]))
    t0, steps = c.now(), {n: rng.choice([-1, 1]) * rng.choice([20, 90, 3600, 2 * 86400, 400 * 86400]) for n in nodes}
    c.note("plan", kind="clocks", nodes=nodes)
    try:
        c.each(lambda n: set_clock(c.process[n], steps[n]), nodes), hold(rng), hold(rng), c.each(lambda n: set_clock(c.process[n], 0), nodes)
    finally:
        [c.note("clock", t0=t0, node=n, step=steps[n]) for n in nodes]
        busy.difference_update(nodes)


def fork():
    """Under load, two depots go on with the servers while the others are cut off. Then those two are cut off, and the servers go back
    to a backup and go on with the rest. At last all meet, while servers are killed and paused."""
    rng, kept = random.Random(A.seed), [h for h in RESIDENTS if c.depot[h] in "bn"]
    rest, alive = [h for h in RESIDENTS if h not in kept], [n for n in c.servers if n not in removed]
    victims = rng.sample([h for h in RESIDENTS if h not in RELAYS], 9)
    good = [h for h in RESIDENTS if h not in victims]
    def phase(name, hosts, ending, seconds, *faults):
        end, mine = c.now() + seconds, []
        def on():
            return c.now() < end
        def turn(rng):
            c.op(rng.choice([h for h in hosts if h in good]), "rotate", about={"phase": name}, timeout=4)
        def talk(rng):
            a, b = rng.sample([h for h in hosts if h in good], 2)
            dials(a, b) and c.exchange(who[a], who[b], 3)
        for f, pause in [(turn, 0.5), (talk, 0.3), (talk, 0.3)] + [(f, 2) for f in faults]:
            loop(f, pause, into=mine, on=on)
        for h in ending:
            time.sleep(seconds / 5)
            done = insist(lambda: signer(rng), "revoke", who[h]["identity"], about={"phase": name, "target": who[h]["identity"]})
            done["rc"] == 7 and approve(rng, done["result"]["proposals"][0]["id"], done["node"], {"phase": name, "target": who[h]["identity"]}, fickle=False)
        [thread.join() for thread in mine]
    def shake(rng):
        disturb(rng, [n for n in some_servers(rng) if n in alive] + rng.sample(good, 2), rng.choice(["kill", "kill", "freeze"]), ["same"])
    c.note("fork begins")
    token = c.op("s0", "token", "create", "--uses", "5")["result"]
    heal = c.cut(rest)
    c.each(lambda n: c.op(n, "backup", "--with-keys", f"{n}.fork"), alive)
    c.op("s0", "token", "withdraw", token["id"])
    phase("lost", kept, victims[:3], rng.choice([8, 20]))
    time.sleep(6), c.each(c.kill, alive)
    apart = c.cut(kept)
    heal()
    c.each(lambda n: (cluster.sh(f"find {n} -mindepth 1 -delete"), c.op(n, "restore", f"{n}.fork", timeout=30)), alive)
    c.each(c.start, alive)  # only now, since a signer may read the replicas' cards
    time.sleep(4)
    done = insist(lambda: "s0", "recover", timeout=40, tries=3)
    done["rc"] == 7 and approve(rng, done["result"]["id"], "s0", fickle=False)
    assert c.wait("s0", lambda s: s["ready"], 40), "the restored servers did not go on"
    phase("live", rest, victims[3:6], 12)
    apart()
    phase("met", RESIDENTS, victims[6:], 25, shake)
    t0, nodes = c.now(), alive + good
    while c.now() < t0 + 60:
        c.each(c.status, nodes)
        if len({(c.latest[n]["head"], c.latest[n]["ready"]) for n in nodes}) == 1 and not any(a.startswith(("fork", "branch")) for n in nodes for a in c.latest[n]["alarms"]):
            break
        time.sleep(2)
    last, talked = {n: c.latest[n] for n in nodes}, {}
    pairs = [(a, rng.choice([b for b in good if b != a and dials(a, b)])) for a in RESIDENTS * 2]
    c.each(lambda pair: talked.update({" ".join(pair): c.exchange(who[pair[0]], who[pair[1]], 8)}), pairs)
    c.new_agent("gb1")
    c.note("fork ends", t0=t0, last=last, talked=talked, victims=victims, listed=c.op("s0", "list", "--state", "any")["result"],
           old_token=c.op("gb1", "join", "--name", "late", stdin=token["token"])["rc"])


def rare_requests():
    """Makes sure of the requests that the random load seldom makes, before any fault."""
    rng, about = random.Random(A.seed), lambda name, t, **more: {"name": name, "token_id": t["id"], "life": next(c.serial), **more}
    t = api_token(rng, wide["s0"], {"uses": 3})
    first = about("twice", t)
    c.new_agent("gs6")
    m = c.op("gs6", "join", "--name", "twice", stdin=t["token"], about=first)["result"]
    c.op("gs6", "join", "--name", "twice", "--depot", "s", stdin=t["token"], about=first)
    c.kill("gs6"), c.op("s6", "revoke", "twice", about={"target": m["identity"]}), c.start("gs6"), c.wait("gs6", bool, 10)
    again = c.op("gs6", "join", "--name", "twice", stdin=t["token"], about=about("twice", t, was=m["identity"]))["result"]
    c.op("s6", "revoke", "twice", about={"target": m["identity"]})
    time.sleep(max(0, 20 - c.now())), late_retry(rng)
    again and c.op("gs6", "leave", about={"target": again["identity"]})
    c.kill("gs6")
