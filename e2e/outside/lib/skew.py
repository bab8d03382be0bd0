"""Wrong clocks for single processes. The program and the host's clock are untouched. x86-64 only."""
import os, signal, struct


def set_clock(process, wall, uptime=0):
    """From now on the process's wall clock and its uptime are ahead by so many seconds, as libfaketime would
    arrange for a C program: its own copy of the kernel's clock_gettime adds the offsets."""
    assert os.uname().machine == "x86_64", "this needs x86-64"
    pid = process.pid
    low, high = (int(x, 16) for x in next(l for l in open(f"/proc/{pid}/maps") if "[vdso]" in l).split()[0].split("-"))
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(low)
        image = memory.read(high - low)
        (table,), (size, count) = struct.unpack_from("<Q", image, 0x28), struct.unpack_from("<HH", image, 0x3A)
        sections = [struct.unpack_from("<IIQQQQII", image, table + i * size) for i in range(count)]
        symbols = next(s for s in sections if s[1] == 11)
        names = sections[symbols[6]][4]
        entry = next(value for name, _, _, _, value, _ in struct.iter_unpack("<IBBHQQ", image[symbols[4]:symbols[4] + symbols[5]])
                     if image[names + name:].startswith(b"__vdso_clock_gettime\0"))
        add = lambda seconds: bytes.fromhex("488106") + struct.pack("<i", seconds) + b"\xc3"
        code = bytes.fromhex("b8e4000000 0f05 85ff 7508") + add(wall) + add(uptime)  # the real call, and then one sum or the other
        spare = len(image) - 64
        memory.seek(low + spare), memory.write(code)
        memory.seek(low + entry), memory.write(b"\xe9" + struct.pack("<i", spare - entry - 5))
    process.send_signal(signal.SIGCONT)
