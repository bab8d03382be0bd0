"""Runs commands on s0 while its disk now and then fails a sync, so that it opens its store again."""
from server_steps import *


def hunt(c, control, attempt, workers=12, seconds=100):
    """Repeats attempt() until one returns a complaint, and returns the first."""
    wrong, tries, deadline = [], [], c.now() + (15 if control else seconds)
    going = lambda: not wrong and c.now() < deadline

    def work():
        while going():
            tries.append(complaint := attempt())
            if complaint:
                wrong.append(complaint)

    threads = [c.spawn(work) for _ in range(workers)]
    while going() and not control:
        heal = c.slow("s0", error="EIO")
        writer = c.spawn(lambda: [c.op("s1", "token", "create", timeout=2) for _ in range(3)])
        time.sleep(0.1)
        heal(), writer.join()
        c.wait("s0", lambda s: s["ready"], 5)
        time.sleep(0.2)
    for thread in threads:
        thread.join()
    say(f"  {len(wrong)} of {len(tries)} answers were wrong; s0 opened its store again {c.status('s0').get('restarts')} times")
    assert tries and '"broken"' not in open("record.jsonl").read()
    return wrong[:1]
