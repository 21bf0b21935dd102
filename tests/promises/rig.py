"""A pool of real processes whose disks, links and clocks can be hurt."""
import contextlib, json, os, re, shutil, signal, struct, subprocess, sys, tempfile, time, traceback
from pathlib import Path

import requests

PROGRAMS = Path(os.environ.get("HEARTHMESH_PROGRAMS", Path(__file__).parents[2] / "target/release")).resolve()
# In a test of upgrades pools begin on these programs. Unset by default, since it needs a second build;
# scripts/roll-upgrade sets it. No measured gain. See journal/versions.md.
OLDER = Path(os.environ.get("HEARTHMESH_OLDER", PROGRAMS))
STAGES, FIRST_GROUP = 4, 20000
GATEWAYS, AUDITORS = ["gateway:0", "gateway:1"], ["auditor:0", "auditor:1"]
VERIFIERS = [f"verifier:{i}" for i in range(5)]
PINS, SWAPS = (".pin", ".revoked"), ("old", "empty", "past", "bare", "power")


def use_cells(count):
    """Each cell has two gateways and two auditors. The lists change in place, since every module has imported them."""
    GATEWAYS[:], AUDITORS[:] = ([f"{role}:{i}" for i in range(2 * count)] for role in ("gateway", "auditor"))


def cell_count(): return len(GATEWAYS) // 2


def cell_of(name):
    """A scenario deals its gateways, its auditors and each stage's volunteers over the cells in turn."""
    return int(re.split("[:-]", name)[1]) % cell_count()


def in_cell(names, cell): return [name for name in names if cell_of(name) == cell]


def end(code, words):
    print(words)
    sys.exit(code)


def held(words): end(0, f"held: {words}")
def broken(words): end(1, f"BROKEN: {words}")
def unproved(words): end(2, f"proved nothing: {words}")


def crashed(*error):
    traceback.print_exception(*error)
    print(f"proved nothing: the recorder itself failed with {error[1]!r}", flush=True)
    os._exit(2)


sys.excepthook = crashed


def command(*args):
    return [str((OLDER if args[0] == "up" else PROGRAMS) / ("hearthmesh-lab" if args[0] in ("up", "hostile-volunteer") else "hearthmesh")), *map(str, args)]


def run(*args, **how):
    return subprocess.run(command(*args), capture_output=True, text=True, **how)


def eventually(probe, seconds=60):
    """The first true result of `probe`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ValueError):
            if found := probe():
                return found
        time.sleep(.1)


def isolate():
    """Starts this script again in network and process namespaces of its own, so that nothing leaves or outlives it."""
    if not os.environ.get("RECORD_ISOLATED"):
        words = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        if os.geteuid() or subprocess.run([*words, "true"]).returncode:
            unproved("cutting links takes root, nft and network namespaces")
        os.execvpe(words[0], [*words, sys.executable, *sys.argv], os.environ | {"RECORD_ISOLATED": "1", "OPENBLAS_NUM_THREADS": "1"})
    subprocess.run("ip link set lo up".split(), check=True)
    # Volunteers keep hops in shared memory, which a killed one would leave behind.
    subprocess.run("mount -t tmpfs none /dev/shm".split(), check=True)


class Pool:
    """`with Pool('[pool]\\nmodel = "tiny"') as pool:` starts a scenario's processes, and ends them afterwards."""

    def __init__(self, scenario):
        self.folder = Path(tempfile.mkdtemp(prefix="record-"))
        (self.folder / "scenario.toml").write_text(scenario)
        self.children, self.nodes = [], {}

    def __enter__(self):
        up, written = self.spawn(command("up", self.folder / "scenario.toml", "--dir", self.folder / "pool"), "up"), self.folder / "pool/cluster.json"
        self.cluster = eventually(lambda: up.poll() is not None or json.loads(written.read_text()), 600)
        if not isinstance(self.cluster, dict):
            log = (self.folder / "up.log").read_text()[-300:]
            self.__exit__()
            unproved(f"the pool did not start: {log}")
        self.nodes = {node["name"]: node for node in self.cluster["processes"]}
        by_process = ([name for name, other in self.nodes.items() if other["pid"] == node["pid"]] for node in self.nodes.values())
        self.machines = sorted({tuple(names) for names in by_process if len(names) > 1})
        self.url, self.token = self.nodes["gateway:0"]["url"], self.cluster["token"]
        return self

    def __exit__(self, *_):
        for name in self.nodes:
            with contextlib.suppress(ProcessLookupError):
                if self.alive(name):
                    self.resume(name)
        for child in reversed(self.children):
            child.terminate()
        for child in self.children:
            try:
                child.wait(30)
            except subprocess.TimeoutExpired:
                child.kill()
        # KEEP saves a pool's disks and logs. Off, since they fill the disk. Set it to look into a break. No measured
        # gain. No journal entry.
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.folder, ignore_errors=True)

    def spawn(self, words, log):
        """Starts a process that ends with the pool."""
        self.children.append(subprocess.Popen(words, stdout=open(self.folder / f"{log}.log", "a"), stderr=subprocess.STDOUT))
        return self.children[-1]

    def call(self, method, path, node="gateway:0", token=None, timeout=60, **how):
        headers = {"Authorization": f"Bearer {token or self.token}", **how.pop("headers", {})}
        return requests.request(method, self.nodes[node]["url"] + path, headers=headers, timeout=timeout, **how)

    def role(self, role):
        return [name for name, node in self.nodes.items() if node["role"] == role]

    def machine_of(self, name):
        """The names that share its process, by stage."""
        return next((names for names in self.machines if name in names), (name,))

    def hosts(self, names):
        """One name for each of their processes."""
        return list(dict.fromkeys(self.machine_of(name)[0] for name in names))

    def alive(self, name):
        """A process holds its ports until its last thread is gone."""
        process = Path(f"/proc/{self.nodes[name]['pid']}")
        with contextlib.suppress(OSError):
            return (process / "stat").read_text().rpartition(") ")[2][0] != "Z" or len(list((process / "task").iterdir())) > 1
        return False

    def kill(self, *names):
        for name in filter(self.alive, names):
            os.kill(self.nodes[name]["pid"], signal.SIGKILL)
        eventually(lambda: not any(map(self.alive, names)), 10)

    def pause(self, name): os.kill(self.nodes[name]["pid"], signal.SIGSTOP)
    def resume(self, name): os.kill(self.nodes[name]["pid"], signal.SIGCONT)


class Rig(Pool):
    """A pool whose disks can be swapped and, after `wire`, whose links can be cut.

    Each node then runs under a group id of its own. That marks the connections which it dials, and nftables drops the
    packets of a marked connection to a cut-off node's address. Clients have no mark, and reach every node.
    Each also runs with machine.c, through which its disk can hang or fill, and its date can step.
    """
    groups = {}
    # For each node that is started, over the usual one.
    environment: dict[str, str] = {}

    def start(self, *names):
        for name in self.hosts(names):
            log = open(self.folder / f"{name.replace(':', '-')}.log", "a")
            machine = {"LD_PRELOAD": str(self.folder / "machine.so"), "MACHINE_SWITCHES": str(self.folder / f"{name}.switches")}
            self.children.append(subprocess.Popen(self.nodes[name]["command"], stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=self.groups.get(name), env=os.environ | machine | self.environment))
            for stage in self.machine_of(name):
                self.nodes[stage]["pid"] = self.children[-1].pid

    def kill(self, *names):
        """Waits for every thread: one that is stuck on the disk keeps the node's ports taken."""
        super().kill(*names)
        eventually(lambda: all(len(list(Path(f"/proc/{self.nodes[name]['pid']}").glob("task/*"))) <= 1 for name in names), 60)

    def drain(self, *names):
        """Whether they ended within a minute of SIGTERM."""
        for name in filter(self.alive, names):
            os.kill(self.nodes[name]["pid"], signal.SIGTERM)
        return bool(eventually(lambda: not any(map(self.alive, names)), 60))

    def wire(self):
        listening = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
        found = re.findall(r"([\d.]+):(\d+)\s.*pid=(\d+)", listening)
        self.ports = {name: [f"{host} . {port}" for host, port, pid in found if int(pid) == node["pid"]] for name, node in self.nodes.items()}
        if any(not ports or "0.0.0.0" in " ".join(ports) for ports in self.ports.values()):
            unproved(f"some node has no address of its own to cut: {self.ports}")
        self.groups = {stage: FIRST_GROUP + i for i, name in enumerate(self.hosts(self.nodes)) for stage in self.machine_of(name)}
        marks = ", ".join(f"{group} : {group}" for group in set(self.groups.values()))
        self.nft(f"""table ip cuts {{
            set pairs {{ type mark . ipv4_addr . inet_service; }}
            chain sent {{ type filter hook output priority 0; ct state new ct mark 0 ct mark set meta skgid map {{ {marks} }}; }}
            set slow {{ type mark . ipv4_addr . inet_service; }}
            chain narrow {{ limit rate over 100 kbytes/second burst 128 kbytes drop; numgen random mod 100 < 5 drop; }}
            chain late {{ type filter hook postrouting priority 0; ct mark . ip daddr . tcp dport @slow jump narrow; ct mark . ip saddr . tcp sport @slow jump narrow; }}
            chain got {{ type filter hook input priority 0; ct mark . ip daddr . tcp dport @pairs drop; ct mark . ip saddr . tcp sport @pairs drop; }}
        }}""")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", self.folder / "machine.so", Path(__file__).with_name("machine.c"), "-ldl"], check=True)
        for name in self.nodes:
            (self.folder / f"{name}.switches").write_bytes(bytes(24))
        self.kill(*self.nodes)
        self.start(*self.nodes)
        if not eventually(self.is_whole, 120):
            unproved("the pool did not come back after its first restart")
        for node in self.nodes.values():
            node["command"][0] = str(PROGRAMS / Path(node["command"][0]).name)

    def take_only_exact(self):
        """A scenario's pool is made as with `init --coarse`."""
        file = Path(self.cluster["pool"])
        file.write_text(file.read_text().replace("exact = false", "exact = true"))
        def is_back(name): return "a majority of verifiers is reachable" in (self.folder / f"{name.replace(':', '-')}.log").read_text().partition("starting afresh")[2]
        # Gateways start afresh for it, one after another.
        def is_taken(): return all(is_back(name) and "exact = true" in self.call("GET", "/v1/pool.toml", name).text for name in GATEWAYS) and self.is_whole()
        if not (self.operate("publish") and eventually(is_taken, 60)):
            unproved("the pool did not come to take only exact")

    def pin(self, names, cores):
        for thread in (it for name in names for it in Path(f"/proc/{self.nodes[name]['pid']}").glob("task/*")):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)

    def nft(self, text):
        subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)

    def cut(self, pairs, how):
        """From now on exactly these pairs of nodes cannot talk (`cut`), or share a `slow` link: 100 kB/s, which also loses 5% of its packets."""
        which = "pairs" if how == "cut" else "slow"
        both = {(a, b) for pair in pairs for a, b in (pair, pair[::-1])}
        elements = ", ".join({f"{self.groups[a]} . {port}" for a, b in both for port in self.ports[b]})
        self.nft(f"flush set ip cuts {which}" + (f"\nadd element ip cuts {which} {{ {elements} }}" if elements else ""))

    def is_whole(self):
        states = [self.call("GET", "/v1/status", name, timeout=2).json() for name in self.role("gateway")]
        return all(it["auditing"] and sum(it["reachable"]) == len(self.role("volunteer")) // cell_count() for it in states)

    def switch(self, name, what, value):
        with open(self.folder / f"{name}.switches", "r+b") as file:
            file.seek(8 * ["hang", "full", "clock"].index(what))
            file.write(struct.pack("q", value))

    def operate(self, *words):
        """Whether one of the operator's commands succeeded."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            return not run(*words, "--pool", self.cluster["pool"], timeout=30).returncode

    def class_of(self, name):
        return json.loads((self.folder / f"pool/scripts/{name}.json").read_text())["machine"]["arithmetic"]["class"]

    def new_token(self, user, *more, rate=0):
        made = run("token", user, "--rate", rate, "--tokens-per-min", 0, "--pool", self.cluster["pool"], *more, check=True)
        return made.stdout.strip()

    def copy_disk(self, name):
        """Keeps the node's disk as it is, frozen for the moment."""
        disk = self.nodes[name]["data_dir"]
        self.pause(name)
        time.sleep(.02)
        shutil.rmtree(disk + ".old", ignore_errors=True)
        # One that has just started on an empty disk may not have made its folder yet.
        Path(disk).mkdir(exist_ok=True)
        shutil.copytree(disk, disk + ".old", ignore=shutil.ignore_patterns("ram"))
        for ram in Path(disk).glob("**/hops/ram"):
            for hop in filter(Path.is_file, ram.glob("*")):
                shutil.copy(hop, Path(disk + ".old", ram.parent.relative_to(disk)))
        for file in self.beside_key(name):
            shutil.copy(file, f"{disk}.old{file.suffix}")
        self.resume(name)

    def beside_key(self, name):
        """What a trusted node keeps beside its key, to tell a disk that has gone back."""
        return [file for suffix in PINS if (file := self.folder / f"pool/keys/{name.replace(':', '-')}{suffix}").exists()]

    def damage_disk(self, name, rng):
        """Flips some bits in each of a dead node's files."""
        disk = Path(self.nodes[name]["data_dir"])
        for path in sorted({*disk.rglob("*"), *disk.glob("**/hops/ram/*")}):
            # A folder's mark of its format version is refused if it is not understood, as docs/upgrading.md has it.
            if path.is_file() and path.stat().st_size > 64:
                spoilt = bytearray(path.read_bytes())
                for _ in range(min(200, 1 + len(spoilt) // 2000)):
                    spoilt[rng.randrange(len(spoilt))] ^= 1 << rng.randrange(8)
                path.write_bytes(spoilt)

    def swap_disk(self, name, how):
        """Gives a dead node an `empty` disk, or the `old` one that was last copied. On a `bare` or a `past` machine the same goes for its pins.

        A volunteer without `power` loses its hops, in memory and unsynced on disk, and keeps the rest.
        """
        disk = self.nodes[name]["data_dir"]
        for ram in Path(disk).glob("**/hops/ram"):
            shutil.rmtree(ram.resolve(), ignore_errors=True)
        if how == "power":
            for file in Path(disk).glob("**/hops/*.hops"):
                file.unlink()
            return
        shutil.rmtree(disk, ignore_errors=True)
        if how in ("old", "past"):
            shutil.copytree(disk + ".old", disk)
        for file in self.beside_key(name) if how in ("bare", "past") else []:
            copy = Path(f"{disk}.old{file.suffix}")
            shutil.copy(copy, file) if how == "past" and copy.exists() else file.unlink()
