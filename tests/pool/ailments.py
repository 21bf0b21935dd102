"""Slow lines, and a C library that hangs: faults that neither kill a node nor cut it off."""

import contextlib
import math
import socket
import subprocess
import threading
import time
import tomllib
from pathlib import Path

PRELUDE = """
#include <dlfcn.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void stall() { while (access(getenv("SWITCH"), F_OK) == 0) usleep(20000); }
"""
ON_WRITE_TO_OUTBOX = """
#include <errno.h>
#include <stdio.h>
#include <string.h>
extern "C" ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    char link[64], path[4096] = {};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/outbox.redb")) { FAULT }
    return syscall(SYS_pwrite64, file, bytes, count, at);
}
"""
# While the switch exists, no write to the outbox ends.
HUNG_OUTBOX = ON_WRITE_TO_OUTBOX.replace("FAULT", "stall();")
# While it exists, the outbox has no room.
FULL_OUTBOX = ON_WRITE_TO_OUTBOX.replace("FAULT", 'if (access(getenv("SWITCH"), F_OK) == 0) return errno = ENOSPC, -1;')
# While it exists, no thread gets to work that was started after the node began to serve on port PORT.
# Its main thread watches that socket once to reserve the port, and again to serve.
HUNG_THREADS = """
#include <stdio.h>
static bool is_reserved, is_serving;
extern "C" int epoll_ctl(int poll, int deed, int socket, void *event) {
    sockaddr_in address = {};
    socklen_t size = sizeof address;
    const int add = 1;
    if (deed == add && gettid() == getpid() && getsockname(socket, (sockaddr *)&address, &size) == 0 && address.sin_port == htons(PORT)) {
        is_serving = is_reserved, is_reserved = true;
        if (is_serving) dprintf(2, "New threads hang from here on.\\n");
    }
    return syscall(SYS_epoll_ctl, poll, deed, socket, event);
}
struct Start { void *(*run)(void *); void *with; };
static void *late(void *start) { stall(); return ((Start *)start)->run(((Start *)start)->with); }
extern "C" int pthread_create(pthread_t *thread, const pthread_attr_t *how, void *(*run)(void *), void *with) {
    Start *start = (Start *)malloc(sizeof(Start));
    *start = {run, with};
    return ((decltype(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, how, is_serving ? late : run, is_serving ? start : with);
}
"""
# Connections to each of the addresses in CASES go to another port.
DETOUR = """
#include <arpa/inet.h>
extern "C" int connect(int socket, const sockaddr *address, socklen_t size) {
    int to = 0;
    auto far = (sockaddr_in *)address;
    auto is = [=](const char *host, int port) { return address->sa_family == AF_INET && far->sin_addr.s_addr == inet_addr(host) && far->sin_port == htons(port); };
    CASES
    if (!to) return syscall(SYS_connect, socket, address, size);
    sockaddr_in other = {AF_INET, htons(to), {htonl(INADDR_LOOPBACK)}};
    return syscall(SYS_connect, socket, &other, sizeof other);
}
"""
# While the switch exists, no connection to port PORT is made.
NO_WAY = """
#include <errno.h>
extern "C" int connect(int socket, const sockaddr *address, socklen_t size) {
    if (address->sa_family == AF_INET && ((sockaddr_in *)address)->sin_port == htons(PORT) && access(getenv("SWITCH"), F_OK) == 0)
        return errno = ECONNREFUSED, -1;
    return syscall(SYS_connect, socket, address, size);
}
"""
# The connections that it accepts hold some 64 KiB on their way out, where the kernel would allow megabytes.
SMALL_BUFFERS = """
extern "C" int listen(int socket, int backlog) noexcept {
    int bytes = 32 << 10;
    setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
    return syscall(SYS_listen, socket, backlog);
}
"""


def preloaded(folder: Path, name: str, source: str) -> tuple[list[str], Path]:
    """What to put before a command so that it has these functions in place of the C library's, and their switch."""
    library, switch = (folder / f"{name.replace(':', '-')}.{suffix}" for suffix in ("so", "switch"))
    subprocess.run(["c++", "-shared", "-fPIC", "-x", "c++", "-o", library, "-"], input=PRELUDE + source, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}", f"SWITCH={switch}"], switch


def restart_with(pool, name, source, awaits=True, is_on=False):
    """Starts a node again with these functions in place of the C library's. Gives the switch, which exists only if it `is_on`."""
    prefix, switch = preloaded(pool.folder, name, source)
    pool.kill(name)
    if is_on:
        switch.touch()
    pool.nodes[name]["command"][:0] = prefix
    (pool.restart if awaits else pool.start)(name)
    return switch


def restart_hung(pool, name):
    """Starts an auditor again, hung from its first call on: a thread that had begun before the fault would go on taking audits."""
    switch = restart_with(pool, name, HUNG_THREADS.replace("PORT", pool.nodes[name]["url"].rsplit(":", 1)[1]), is_on=True)
    assert "New threads hang from here on." in pool.log(name).read_text(), "the fault did not take hold"
    return switch


def cut_volunteers_off_from_auditor(pool):
    """Gives a switch for each volunteer, which keeps it from dialling the pool's only auditor."""
    [auditor] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["auditors"]
    source = NO_WAY.replace("PORT", auditor["address"].rsplit(":", 1)[1])
    return [restart_with(pool, name, source, awaits=False) for name in pool.named("volunteer")]


def detours(ports):
    """Sends a node to the port that is given for an address."""
    return DETOUR.replace("CASES", "".join('if (is("{}", {})) to = {};'.format(*address.rsplit(":", 1), port) for address, port in ports.items()))


def line_to_verifier(pool, gateway):
    """Puts a `Line` between a gateway and the pool's only verifier."""
    [verifier] = tomllib.loads(Path(pool.cluster["pool"]).read_text())["verifiers"]
    host, port = verifier["address"].rsplit(":", 1)
    line = pool.enter_context(Line((host, int(port))))
    restart_with(pool, gateway, detours({verifier["address"]: line.port}))
    return line


class Line(contextlib.AbstractContextManager):
    """A proxy to `far`, which carries `rate` bytes a second each way. What comes back is `delay_s` late."""

    def __init__(self, far):
        self.listener, self.far, self.rate, self.delay_s = socket.create_server(("127.0.0.1", 0)), far, math.inf, 0
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.accept, daemon=True).start()

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while near := self.listener.accept()[0]:
                try:
                    far = socket.create_connection(self.far)
                except ConnectionError:
                    # Or its caller would wait for a handshake, long after `far` is back.
                    near.close()
                else:
                    for ends in (near, far, False), (far, near, True):
                        ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source, sink, is_reply):
        with contextlib.suppress(OSError):
            while piece := source.recv(8192):
                time.sleep(len(piece) / self.rate + is_reply * self.delay_s)
                sink.sendall(piece)
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
