"""More checks for ./judge, which runs this file in its own scope: power cuts, wrong clocks, and a fork."""


def after_fork(r):
    return [e for e in r.forked if e["ev"] == "fork ends"]


@check(lambda r: [s.update(stored=0, height=0) for s in r.of["status"] if s["t0"] > r.of["power"][0]["t1"]] and None, needs="power")
def MA2_CO1_a_power_cut_loses_no_head_that_was_reported_as_stored(r):
    for cut in r.of["power"]:
        for n in cut["nodes"]:
            before = [s for s in r.of["status", n] if s["t1"] < cut["t1"] and s["head"]][-1:]
            after = next((s for s in r.of["status", n] if s["t0"] > cut["t1"] and s["head"]), None)
            if not before or not after or r.disks(n, before[0]["t0"], after["t1"]) - {"same"}:
                yield "skipped: its disk was replaced", n
            else:
                yield after["height"] >= (before[0]["stored"] or 0 if n in r.servers else before[0]["height"]), (brief(before[0]), brief(after))


@check(lambda r: [t.update(state="expired") for op in r.ok("token list") for t in op["result"]] and None)
def C6_SI3_no_signer_calls_a_live_token_expired(r):
    for op in r.ok("token list"):
        wrong = [t["id"] for t in op["result"] if t["state"] == "expired" and "1d" in r.tokens.get(t["id"], {}).get("args", [])]
        yield not wrong, (brief(op), len(wrong), [k["step"] for k in r.of["clock", op["node"]] if k["t0"] < op["t1"] and k["t1"] > op["t0"]])


@check(lambda r: [m.update(state="trusted") for m in after_fork(r)[0]["listed"]] and None, needs="fork")
def R11_BR8_a_fork_loses_no_revocation_and_no_withdrawal(r):
    for end in after_fork(r):
        states = {m["identity"]: m["state"] for m in end["listed"] or []}
        for op in r.forked:
            if op.get("target") and op.get("rc") == 0 and (op["op"] == "revoke" or op["result"][0]["done"]):
                yield states.get(op["target"]) == "revoked", (brief(op), op["phase"])
        for pair, took in end["talked"].items():
            if pair.split()[0] in end["victims"]:
                yield took is None, (pair, "talked")
        yield end["old_token"] == 3, ("the withdrawn token", end["old_token"])


@check(lambda r: after_fork(r)[0]["last"]["r0"].update(head="rival"), needs="fork")
def B6_BR7_BR9_after_a_fork_all_reach_one_head_and_talk(r):
    for end in after_fork(r):
        yield any(op.get("phase") == "lost" and op["rc"] == 0 for op in r.forked), "nothing was lost"
        for s in end["last"].values():
            yield s["head"] == end["last"]["s0"]["head"] and s["ready"] and not any(a.startswith(("fork", "branch")) for a in s["alarms"]), brief(s)
        for pair, took in end["talked"].items():
            if pair.split()[0] not in end["victims"]:
                yield took is not None and took <= 5.3, (pair, took)
