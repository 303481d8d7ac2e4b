#!/usr/bin/env python3
"""Runs the latency experiments of docs/performance.md, each on a fresh local cluster.

    scripts/experiments.py list [PATTERN]
    scripts/experiments.py run [PATTERN] [--shard I/N] [--repeats N] [--nodes-per-site N] > results.jsonl
    scripts/experiments.py table [PATTERN] < results.jsonl
    scripts/experiments.py chart < results.jsonl > docs/conflict.svg

PATTERN is a regular expression that is searched for in the experiment names. The binary is bin/onetrip,
or the one that ONETRIP names.
"""

import argparse
import contextlib
import dataclasses
import json
import math
import os
import pathlib
import random
import re
import subprocess
import sys
import tempfile
import time
from typing import Any, Iterator

from conflict_chart import draw_conflict_chart

ROOT = pathlib.Path(__file__).resolve().parent.parent
ONETRIP = os.environ.get("ONETRIP", str(ROOT / "bin" / "onetrip"))
SCHEMES = ["auto", "leader", "fast-quorum", "fixed-quorum", "leaderless", "witness", "advance-close"]
CONFLICT_PERCENTS = [0, 2, 10, 25, 50, 75, 100]
GENERATED_TOPOLOGY_COUNT = 20
EVENT_TIME_S = 8

Document = dict[str, Any]


@dataclasses.dataclass
class Experiment:
    name: str
    workload: Document
    scheme: str = "auto"
    duration_s: int = 25
    warmup_s: int = 6
    # Arguments of 'onetrip fault', applied before the load.
    setup: list[str] = dataclasses.field(default_factory=list)
    # The scheme that is set at EVENT_TIME_S.
    next_scheme: str = ""
    # Whether the workload's rates are multiplied by the number of nodes a site.
    is_per_node: bool = True

    def get_group(self) -> str:
        """Returns the name without its scheme. Experiments that are compared share a group, and so a shard."""
        return "/".join(part for part in self.name.split("/") if part not in [*SCHEMES, "changed", "fresh"])


def load_document(relative_path: str) -> Document:
    document: Document = json.loads((ROOT / relative_path).read_text())
    return document


def build_onsale(topology: Document, **overrides: Any) -> Document:
    """Returns the on-sale at scale 0.01, so that five nodes a site run it at scale 0.05."""
    workload = load_document("workloads/onsale.json")
    weights = topology.get("site_weights", workload["site_weights"])
    workload.update(sites=topology["sites"], rtt_ms=topology["rtt_ms"], site_weights=weights)
    workload["hot"]["site_weights"] = weights
    for owner, field in [(workload, "writes_per_second"), (workload, "reads_per_second"), (workload, "key_count"), (workload["hot"], "key_count")]:
        owner[field] //= 100
    workload.update(overrides)
    return workload


def build_one_key(topology: Document, write_rate: int, read_rate: int, share: float) -> Document:
    """Returns a workload in which the given share of all operations is on one key."""
    workload = build_onsale(topology, writes_per_second=write_rate, reads_per_second=read_rate, zipf_theta=0, key_count=10_000_000)
    workload["hot"].update(key_count=1, write_share=share, read_share=share, initial_stock=100_000_000, start_s=0, ramp_s=0)
    return workload


def generate_topology(seed: int) -> Document:
    """Returns seven points on a plane, in three clusters for an odd seed, with round trips of 30 to 240 ms."""
    generator = random.Random(seed)
    centers = [(generator.random(), generator.random()) for _ in range(3 if seed % 2 else 7)]
    points = [tuple(c + generator.gauss(0, 0.05) for c in centers[index % len(centers)]) for index in range(7)]
    diameter = max(math.dist(a, b) for a in points for b in points)
    return {
        "sites": [f"site{index}" for index in range(7)],
        "rtt_ms": [[0 if a is b else round(30 + 210 * math.dist(a, b) / diameter) for b in points] for a in points],
        "site_weights": [generator.choice([1, 1, 2, 5]) for _ in points],
    }


def find_best_presets(topology: Document) -> list[str]:
    """Returns the two presets with the lowest predicted mean."""
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(topology, file)
        file.flush()
        rows = json.loads(subprocess.check_output([ONETRIP, "plan", "--json", "--topology", file.name]))["schemes"]
    return sorted(SCHEMES[1:], key=lambda scheme: rows[scheme]["mean_ms"])[:2]


def list_topology_experiments(name: str) -> Iterator[Experiment]:
    topology = load_document(f"topologies/{name}.json")
    sites, onsale = topology["sites"], build_onsale(topology)
    for scheme in SCHEMES:
        yield Experiment(f"onsale/{name}/{scheme}", onsale, scheme)
        for percent in CONFLICT_PERCENTS if name == "ring7" or scheme == "auto" else []:
            workload = build_one_key(topology, 2000, 0, percent / 100)
            yield Experiment(f"conflict/{name}/{scheme}/{percent}", workload, scheme, duration_s=16, is_per_node=False)
    yield Experiment(f"one-key/{name}", build_one_key(topology, 15_000, 3000, 1), is_per_node=False)
    for scheme in ["auto", "witness", "advance-close"]:
        yield Experiment(f"jitter/{name}/{scheme}", onsale, scheme, setup=["jitter", "10", *sites])
        yield Experiment(f"loss/{name}/{scheme}", onsale, scheme, duration_s=66, setup=["loss", "0.01", *sites])
        yield Experiment(f"noisy-site/{name}/{scheme}", onsale, scheme, duration_s=30, warmup_s=10, setup=["jitter", "300", sites[1]])
    for index, site in enumerate(sites):
        for targets in [[site], [site, sites[(index + 1) % len(sites)]]]:
            fault = {"at_s": EVENT_TIME_S, "kind": "kill_site", "targets": targets}
            yield Experiment(f"crash-{len(targets)}/{name}/{'+'.join(targets)}", build_onsale(topology, faults=[fault]), duration_s=12)
    for scheme in SCHEMES[1:]:
        yield Experiment(f"switch/{name}/{scheme}", build_one_key(topology, 1500, 4000, 0), scheme, duration_s=14, warmup_s=2, next_scheme="auto")
    yield Experiment(f"switch/{name}/hot-key", build_one_key(topology, 1500, 4000, 1), "advance-close", duration_s=14, warmup_s=2, next_scheme="auto")
    # The first measures from 10 s after the change. The second has those delays from the start.
    fault = {"at_s": EVENT_TIME_S, "kind": "change_rtt", "targets": [sites[0]], "factor": 2}
    doubled = [[rtt * (2 if 0 in (a, b) else 1) for b, rtt in enumerate(row)] for a, row in enumerate(topology["rtt_ms"])]
    yield Experiment(f"slow-site/{name}/changed", build_onsale(topology, faults=[fault]), duration_s=30, warmup_s=EVENT_TIME_S + 10)
    yield Experiment(f"slow-site/{name}/fresh", build_onsale(topology, rtt_ms=doubled), duration_s=30, warmup_s=EVENT_TIME_S + 10)


def list_experiments() -> Iterator[Experiment]:
    for name in ["ring7", "atlantic7"]:
        yield from list_topology_experiments(name)
    for seed in range(GENERATED_TOPOLOGY_COUNT):
        topology = generate_topology(seed)
        for scheme in ["auto", *find_best_presets(topology)]:
            yield Experiment(f"generated/{seed}/{scheme}", build_onsale(topology), scheme, duration_s=16)


def read_sent_bytes(admin_addresses: list[str]) -> int:
    """Returns the bytes that the replicas of the running nodes have sent to other sites."""
    total = 0
    for address in admin_addresses:
        metrics = subprocess.run(["curl", "--silent", f"http://{address}/metrics"], capture_output=True, text=True).stdout
        total += sum(int(float(value)) for value in re.findall(r"^onetrip_replication_sent_bytes_total (\S+)$", metrics, re.MULTILINE))
    return total


def run_load(experiment: Experiment, directory: pathlib.Path, scale: int) -> Document:
    cluster_path = directory / "cluster" / "cluster.json"
    admin_addresses = [node["admin_address"] for node in json.loads(cluster_path.read_text())["nodes"]]
    if experiment.setup:
        subprocess.run([ONETRIP, "fault", "--data-dir", cluster_path.parent, *experiment.setup], check=True, stdout=subprocess.DEVNULL)
    bench = subprocess.Popen(
        [ONETRIP, "bench", "--json", "--cluster", cluster_path, "--workload", directory / "workload.json", "--scale", str(scale),
         "--duration", f"{experiment.duration_s}s", "--warmup", f"{experiment.warmup_s}s"],
        stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(EVENT_TIME_S)
    if experiment.next_scheme:
        subprocess.run([ONETRIP, "scheme", "set", experiment.next_scheme, "--address", admin_addresses[0]], check=True, stdout=subprocess.DEVNULL)
    start_bytes, start_time = read_sent_bytes(admin_addresses), time.monotonic()
    time.sleep(experiment.duration_s - EVENT_TIME_S - 3)
    bytes_per_second = (read_sent_bytes(admin_addresses) - start_bytes) / (time.monotonic() - start_time)
    report = json.loads(bench.communicate()[0])
    status = subprocess.run([ONETRIP, "status", "--json", "--address", admin_addresses[0]], capture_output=True).stdout
    partitions = json.loads(status)["partitions"] if status else []
    return {"name": experiment.name, "wide_area_bytes_per_second": bytes_per_second, "partitions": partitions, **report}


@contextlib.contextmanager
def start_cluster(flags: list[str | pathlib.Path]) -> Iterator[int]:
    """Runs 'onetrip local' with flags, and yields its process ID once it is ready."""
    with subprocess.Popen([ONETRIP, "local", *flags], stdout=subprocess.PIPE, text=True) as supervisor:
        try:
            assert supervisor.stdout is not None
            if not any(line.startswith("ready") for line in supervisor.stdout):
                raise RuntimeError(f"the cluster with the flags {flags} did not start")
            yield supervisor.pid
        finally:
            supervisor.terminate()


def run_experiment(experiment: Experiment, nodes_per_site: int, local_flags: list[str]) -> Document:
    with tempfile.TemporaryDirectory() as name:
        directory = pathlib.Path(name)
        (directory / "workload.json").write_text(json.dumps(experiment.workload))
        with start_cluster(["--topology", directory / "workload.json", "--data-dir", directory / "cluster", "--scheme", experiment.scheme,
                            "--nodes-per-site", str(nodes_per_site), "--shard-topology", "owners", *local_flags]):
            return run_load(experiment, directory, nodes_per_site if experiment.is_per_node else 1)


def compute_switch_penalty(result: Document) -> float:
    """Returns the most by which a site's slowest write around the switch exceeds its slowest write before it."""
    def get_slowest(seconds: range) -> list[float]:
        return [max(site) for site in zip(*(result["timeline"][second]["slowest_write_ms"] for second in seconds))]

    before, during = get_slowest(range(3, EVENT_TIME_S - 1)), get_slowest(range(EVENT_TIME_S - 1, EVENT_TIME_S + 3))
    return max(0, *(late - early for early, late in zip(before, during)))


def format_result(result: Document) -> str:
    overall = result["overall"]
    cells = [f"{result['name']:<36}", f"{overall['latency']['cold_writes']['ms']['mean']:6.1f}"]
    for operation_class in ["cold_writes", "hot_writes", "cold_reads", "hottest_key_reads"]:
        latency = overall["latency"][operation_class]
        cells.append(f"{latency['floors']['mean']:.3f}/{latency['floors']['p99']:.2f}" if latency["count"] else f"{'-':^10}")
    failure_count = sum(overall["errors"][kind] for kind in ["noquorum", "overloaded", "unknown"])
    partition = result["partitions"][0] if result["partitions"] else {"scheme": "-", "epoch": "-"}
    cells += [
        f"{100 * result['one_round_trip']['share']:6.2f}", f"{result['slowest_surviving_write_ms']:7.0f}", f"{failure_count:6}",
        f"{result['cluster']['cpu_s_per_1000_writes']:5.2f}", f"{math.nan if result['name'].startswith('crash') else result['wide_area_bytes_per_second'] / 1e6:5.1f}",
        result["checks"]["verdict"], f"{partition['scheme']}@{partition['epoch']}",
    ]
    if result["name"].startswith("switch/"):
        cells.append(f"switch added {compute_switch_penalty(result):.0f} ms")
    return " ".join(cells)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("action", choices=["list", "run", "table", "chart"])
    parser.add_argument("pattern", nargs="?", default="")
    parser.add_argument("--shard", default="0/1", help="run every Nth group of experiments, starting with the Ith")
    parser.add_argument("--repeats", type=int, default=1, help="run the selected experiments this many times, in turn")
    parser.add_argument("--nodes-per-site", type=int, default=1)
    parser.add_argument("--local-flags", default="--base-port 7500", help="further flags of 'onetrip local'")
    arguments = parser.parse_args()
    if arguments.action == "chart":
        print(draw_conflict_chart([json.loads(line) for line in sys.stdin], SCHEMES, CONFLICT_PERCENTS))
        return
    if arguments.action == "table":
        print(f"{'experiment':<36} cold ms cold write  hot write  cold read  hot read  1 trip slowest failed   cpu  MB/s")
        results = [json.loads(line) for line in sys.stdin]
        print("\n".join(sorted(format_result(result) for result in results if re.search(arguments.pattern, result["name"]))))
        return
    shard_index, shard_count = map(int, arguments.shard.split("/"))
    selected = [experiment for experiment in list_experiments() if re.search(arguments.pattern, experiment.name)]
    groups = list(dict.fromkeys(experiment.get_group() for experiment in selected))[shard_index::shard_count]
    for experiment in [experiment for experiment in selected if experiment.get_group() in groups] * arguments.repeats:
        if arguments.action == "list":
            print(experiment.name)
        else:
            print(json.dumps(run_experiment(experiment, arguments.nodes_per_site, arguments.local_flags.split())), flush=True)


if __name__ == "__main__":
    main()
