#!/usr/bin/env python3
"""Measures the booking workload beside one demanding client, and under overload. Linux only.

    scripts/interference.py [PATTERN] [--local-flags FLAGS] [--scale F] [--output DIRECTORY]

PATTERN is a regular expression that is searched for in the case names. Each case has a fresh local cluster. A neighbour
case prints the writes of the other six sites, as mean / p99 in floors, without and with a client at the first site. An
overload case confines the nodes to a few processors, and prints the goodput and the errors. The binary is bin/onetrip, or the
one that ONETRIP names. ONETRIP_BENCH names another one for the generator.
"""

import argparse
import collections
import concurrent.futures
import contextlib
import dataclasses
import functools
import itertools
import json
import os
import pathlib
import re
import shutil
import signal
import socket
import statistics
import subprocess
import tempfile
import threading
import time
from typing import Any, Callable, Iterable, Iterator

from experiments import ONETRIP, ROOT, Document, start_cluster

WARMUP_S, NEIGHBOUR_DURATION_S, OVERLOAD_DURATION_S = 3, 8, 21
# A neighbour stores its keys during the warm-up, which is longer in these cases. Without other traffic, the planner would favour its site.
PREPARATION_S = {"scan-after-deletions": 40, "mass-expiry": 25}
NEIGHBOUR_SCALE = 0.02


def encode_command(*words: Any) -> bytes:
    return (f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in map(str, words))).encode()


def encode_transaction(commands: list[bytes]) -> bytes:
    return b"".join([encode_command("MULTI"), *commands, encode_command("EXEC")])


def list_keys(tag: Any, count: int) -> list[str]:
    return [f"{{n{tag}}}:{index}" for index in range(count)]


def encode_pairs(prefix: list[Any], keys: list[str], *suffix: Any) -> bytes:
    return encode_command(*prefix, *(word for key in keys for word in (key, "held")), *suffix)


class Client:
    """A connection that counts its batches and their error replies. It does not parse replies, which would be too slow."""

    MARKER, MARKER_REPLY = encode_command("ECHO", "end"), b"$3\r\nend\r\n"

    def __init__(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)))
        self.counts: collections.Counter[str] = collections.Counter()
        self.sent_count = 0
        self.has_reply = threading.Condition()
        threading.Thread(target=self.read_replies, daemon=True).start()

    def read_replies(self) -> None:
        pattern, remainder = re.compile(rb"\n(end\r|-[A-Z]+ )"), b"\n"
        with contextlib.suppress(ConnectionError):
            while chunk := self.socket.recv(1 << 20):
                text = remainder + chunk
                end = text.rindex(b"\n")
                remainder = text[end:]
                with self.has_reply:
                    self.counts.update("batches" if name == b"end\r" else name.decode().strip() for name in pattern.findall(text, 0, end))
                    self.has_reply.notify()

    def wait_for_depth(self, depth: int) -> None:
        with self.has_reply:
            if not self.has_reply.wait_for(lambda: self.sent_count - self.counts["batches"] <= depth, timeout=60):
                raise TimeoutError(f"more than {depth} batches are unanswered after 60 s")

    def send_batches(self, batches: Iterable[bytes], depth: int, interval_s: float = 0) -> None:
        start = time.monotonic()
        for index, batch in enumerate(batches):
            time.sleep(max(start + index * interval_s - time.monotonic(), 0))
            self.wait_for_depth(depth - 1)
            self.sent_count += 1
            self.socket.sendall(batch + self.MARKER)
        self.wait_for_depth(0)


@dataclasses.dataclass
class Neighbour:
    """A client that repeats one batch, with at most depth unanswered."""

    batch: bytes
    depth: int = 1
    interval_s: float = 0


def store_keys(client: Client, tag: Any, count: int, *expiry: Any) -> list[str]:
    keys = list_keys(tag, count)
    groups = (keys[start : start + 1000] for start in range(0, count, 1000))
    client.send_batches((encode_pairs(["MSETEX", len(group)], group, *expiry) for group in groups), 16)
    return keys


def prepare_seat_maps(client: Client, rate: int) -> Neighbour:
    return Neighbour(encode_command("STALEGET", *store_keys(client, "map", 5000)), rate, 1 / rate)


def store_expiring_keys(client: Client, count: int, lifetime_s: float) -> list[str]:
    return store_keys(client, "held", count, "PXAT", int((time.time() + lifetime_s) * 1000))


def prepare_expired_read(client: Client) -> Neighbour:
    keys = store_expiring_keys(client, 16384, WARMUP_S + NEIGHBOUR_DURATION_S / 2)
    refunds = [encode_command("ONEXPIRE", key, "{nheld}:stock", 1) for key in keys]
    client.send_batches((encode_transaction(refunds[start : start + 512]) for start in range(0, len(keys), 512)), 16)
    return Neighbour(encode_command("MGET", *keys))


def prepare_scan(client: Client) -> Neighbour:
    keys = store_keys(client, "deleted", 1_000_000)
    client.send_batches((encode_command("DEL", *keys[start : start + 1000]) for start in range(0, len(keys), 1000)), 16)
    return Neighbour(encode_command("SCAN", 0, "MATCH", "{ndeleted}:*"))


def prepare_mass_expiry(client: Client) -> Neighbour:
    store_expiring_keys(client, 1_000_000, PREPARATION_S["mass-expiry"] + 1)
    return Neighbour(b"", interval_s=1)


NEIGHBOURS: dict[str, Callable[[Client], Neighbour]] = {
    "seat-maps-300": lambda client: prepare_seat_maps(client, 300),
    "seat-maps-1000": lambda client: prepare_seat_maps(client, 1000),
    "expired-holds": prepare_expired_read,
    "scan-after-deletions": prepare_scan,
    "dbsize": lambda _: Neighbour(encode_command("DBSIZE") * 1000),
    "long-transaction": lambda _: Neighbour(encode_transaction([encode_command("INCR", "counter")] * 100_000)),
    "large-values": lambda _: Neighbour(encode_command("SET", "large", "v" * (1 << 20)), 8),
    "mass-expiry": prepare_mass_expiry,
    "bulk-load": lambda _: Neighbour(b"".join(encode_pairs(["MSET"], list_keys(tag, 100)) for tag in range(10_000))),
}


@dataclasses.dataclass
class Overload:
    """All nodes share processor_count processors. The first paused_count are also stopped for pause_s after each run_s."""

    processor_count: int
    paused_count: int = 0
    pause_s: float = 0
    run_s: float = 0
    scale: float = 0.2


OVERLOADS = {
    "fast": Overload(11, scale=0.6),
    "slow": Overload(4),
    "starved": Overload(1),
    "two-slower": Overload(4, 2, 0.02, 0.01),
    "three-stalling": Overload(4, 3, 0.14, 0.06),
    "one-starved": Overload(4, 1, 0.14, 0.03),
}


@dataclasses.dataclass
class Cluster:
    directory: pathlib.Path
    supervisor_id: int
    scale: float | None

    def run_bench(self, default_scale: float, warmup_s: int, duration_s: int, background_tasks: Iterable[Callable[[threading.Event], None]] = ()) -> Document:
        is_finished = threading.Event()
        with concurrent.futures.ThreadPoolExecutor() as executor:
            futures = [executor.submit(task, is_finished) for task in background_tasks]
            try:
                output = subprocess.run(
                    [os.environ.get("ONETRIP_BENCH", ONETRIP), "bench", "--json", "--cluster", self.directory / "cluster.json", "--keys", "200000",
                     "--workload", ROOT / "workloads" / "booking.json", "--scale", str(self.scale or default_scale),
                     "--duration", f"{warmup_s + duration_s}s", "--warmup", f"{warmup_s}s"],
                    capture_output=True, text=True)
            finally:
                is_finished.set()
        for future in futures:
            future.result()
        if not output.stdout:
            raise RuntimeError(f"the generator exited with status {output.returncode}: {output.stderr}")
        (self.directory / "report.json").write_text(output.stdout)
        document: Document = json.loads(output.stdout)
        return document

    def list_process_ids(self) -> list[int]:
        return sorted(map(int, subprocess.check_output(["pgrep", "-P", str(self.supervisor_id)]).split()))


def format_other_sites(report: Document) -> str:
    sites = report["sites"][1:]
    mean, p99 = (statistics.mean(site["latency"]["all_writes"]["floors"][name] for site in sites) for name in ("mean", "p99"))
    return f"{mean:.3f} / {p99:.2f}, {sum(sum(site['errors'].values()) for site in sites)} errors, {report['checks']['verdict']}"


def measure_neighbour(cluster: Cluster, prepare: Callable[[Client], Neighbour], warmup_s: int) -> str:
    without = cluster.run_bench(NEIGHBOUR_SCALE, WARMUP_S, NEIGHBOUR_DURATION_S)
    client = Client(json.loads((cluster.directory / "cluster.json").read_text())["nodes"][0]["client_address"])

    def run_neighbour(is_finished: threading.Event) -> None:
        neighbour = prepare(client)
        batches = itertools.takewhile(lambda _: not is_finished.is_set(), itertools.repeat(neighbour.batch))
        client.send_batches(batches, neighbour.depth, neighbour.interval_s)

    beside = cluster.run_bench(NEIGHBOUR_SCALE, warmup_s, NEIGHBOUR_DURATION_S, [run_neighbour])
    return f"without: {format_other_sites(without)}; with: {format_other_sites(beside)}; the client: {dict(client.counts)}"


def measure_overload(cluster: Cluster, overload: Overload) -> str:
    process_ids = cluster.list_process_ids()

    def pause_repeatedly(index: int, is_finished: threading.Event) -> None:
        time.sleep(WARMUP_S + index * (overload.pause_s + overload.run_s) / overload.paused_count)
        while not is_finished.wait(overload.run_s):
            os.kill(process_ids[index], signal.SIGSTOP)
            time.sleep(overload.pause_s)
            os.kill(process_ids[index], signal.SIGCONT)

    report = cluster.run_bench(overload.scale, WARMUP_S, OVERLOAD_DURATION_S, [functools.partial(pause_repeatedly, index) for index in range(overload.paused_count)])
    overall = report["overall"]
    floors, errors = overall["latency"]["all_writes"]["floors"], {name: count for name, count in overall["errors"].items() if count}
    return (f"{overall['writes_per_second']:.0f} writes/s and {overall['reads_per_second']:.0f} reads/s, {floors['mean']:.2f} / {floors['p99']:.2f}, "
            f"slowest {overall['slowest_write_ms']:.0f} ms, {errors}, {report['checks']['verdict']}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--local-flags", default="", help="further flags of 'onetrip local'")
    parser.add_argument("--scale", type=float, help="scale of the workload, in place of the case's own")
    parser.add_argument("--output", type=pathlib.Path, help="directory for each case's logs and last report")
    arguments = parser.parse_args()
    cases = {f"neighbour/{name}": functools.partial(measure_neighbour, prepare=prepare, warmup_s=PREPARATION_S.get(name, WARMUP_S))
             for name, prepare in NEIGHBOURS.items()}
    cases |= {f"overload/{name}": functools.partial(measure_overload, overload=overload) for name, overload in OVERLOADS.items()}
    names = [name for name in cases if re.search(arguments.pattern, name)]
    if not names:
        parser.error(f"pattern {arguments.pattern!r} matches none of {', '.join(cases)}")
    processors = sorted(os.sched_getaffinity(0))
    for name in names:
        # The nodes and then the generator inherit this process's affinity.
        reserved_count = OVERLOADS.get(name.removeprefix("overload/"), Overload(0)).processor_count
        if len(processors) <= reserved_count:
            parser.error(f"{name} needs more than {reserved_count} processors; {len(processors)} are available")
        os.sched_setaffinity(0, processors[:reserved_count] or processors)
        with tempfile.TemporaryDirectory() as directory, start_cluster(["--data-dir", directory, *arguments.local_flags.split()]) as supervisor_id:
            os.sched_setaffinity(0, processors[reserved_count:])
            print(f"{name:<32}{cases[name](Cluster(pathlib.Path(directory), supervisor_id, arguments.scale))}", flush=True)
            if arguments.output:
                shutil.copytree(pathlib.Path(directory) / "logs", arguments.output / name, dirs_exist_ok=True)
                shutil.copy(pathlib.Path(directory) / "report.json", arguments.output / name)


if __name__ == "__main__":
    main()
