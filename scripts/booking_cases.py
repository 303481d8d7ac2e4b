#!/usr/bin/env python3
"""Runs the named throughput cases of docs/performance.md, each on a fresh local cluster, and prints one line for each.

The cases of one partition's throughput measure its steady state, which takes about seven minutes and 40 GiB of memory each:
12 million keys, expiring tokens, and four minutes of warm-up. With --short they take 22 s.

ONETRIP and ONETRIP_BENCH name the binaries, as for bench-local.sh.
"""

import argparse
import dataclasses
import json
import subprocess
import sys
import tempfile

from experiments import ROOT, Document, load_document

FULL_CACHE = "--cache-bytes 3221225472"
STEADY_LOCAL_FLAGS = "--token-retention 120s"
STEADY_BENCH_FLAGS = "--keys 12000000 --preload --duration 330s --warmup 240s"


@dataclasses.dataclass
class Case:
    bench_flags: str
    local_flags: str = FULL_CACHE
    workload_path: str = "workloads/booking.json"
    # Replaces fields of the workload's object 'hot'.
    hot_overrides: Document = dataclasses.field(default_factory=dict)
    # Replaces fields of the workload.
    overrides: Document = dataclasses.field(default_factory=dict)
    # If it has 'for_s', the seconds after its end are printed too.
    fault: Document | None = None
    # Replaces local_flags in the steady state. None if the case has no steady state.
    steady_local_flags: str | None = None


CASES = {
    "one-share": Case("--scale 0.2 --keys 200000", steady_local_flags=FULL_CACHE),
    "three-shares": Case("--scale 0.6 --keys 200000", steady_local_flags=FULL_CACHE),
    "single-show": Case("--scale 0.4 --keys 200000", hot_overrides={"key_count": 1}, steady_local_flags=FULL_CACHE),
    "small-cache": Case("--scale 0.2 --keys 2000000 --preload", "--cache-bytes 134217728", steady_local_flags="--cache-bytes 805306368"),
    "site-returns": Case("--scale 0.2 --preload --duration 70s", fault={"at_s": 10, "kind": "kill_site", "targets": ["singapore"], "for_s": 15}),
    "peak-outage": Case("--scale 0.4 --keys 200000 --history-limit 100000 --duration 41s",
                        fault={"at_s": 6, "kind": "kill_site", "targets": ["singapore"], "for_s": 15}),
    "sale-opens": Case("--scale 0.2 --keys 200000 --duration 14s", fault={"at_s": 0, "kind": "change_load", "factor": 0.05, "for_s": 10}),
    "stutter": Case("--scale 0.02 --keys 50000 --duration 31s --warmup 11s",
                    fault={"at_s": 1, "kind": "stutter", "targets": ["singapore"], "pause_s": 0.2, "period_s": 1}),
    "245-nodes": Case("--scale 0.05 --keys 200000 --duration 18s", "--nodes-per-site 35 --shard-topology owners", "workloads/onsale.json"),
    "pools": Case("--unpipelined --keys 1000000 --history-limit 200000", "--nodes-per-site 5 --shard-topology owners", "workloads/onsale.json"),
    "hot-key": Case("--overload 2 --overload-at 0s --overload-for 22s --keys 1000000 --history-limit 200000", "--nodes-per-site 5 --shard-topology owners", "workloads/onsale.json",
                    hot_overrides={"key_count": 1, "read_share": 0.3, "initial_stock": 100_000_000}),
    # The part of hot-key that the key's partition gets.
    "hot-partition": Case("--keys 1000000 --history-limit 100000", "", "workloads/onsale.json",
                          hot_overrides={"key_count": 1, "write_share": 15 / 72, "read_share": 240 / 352, "initial_stock": 100_000_000},
                          overrides={"writes_per_second": 72_000, "reads_per_second": 352_000}),
}


def select_case(name: str, is_short: bool) -> Case:
    case = CASES[name]
    if is_short or case.steady_local_flags is None:
        return case
    return dataclasses.replace(case, bench_flags=f"{case.bench_flags} {STEADY_BENCH_FLAGS}", local_flags=f"{case.steady_local_flags} {STEADY_LOCAL_FLAGS}")


def run_case(case: Case) -> Document:
    workload = load_document(case.workload_path) | case.overrides
    workload["hot"].update(case.hot_overrides)
    workload["faults"] = [case.fault] if case.fault else []
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(workload, file)
        file.flush()
        command = ["sh", str(ROOT / "scripts" / "bench-local.sh"), case.local_flags, "--workload", file.name,
                   "--json", "--duration", "22s", "--warmup", "10s", *case.bench_flags.split()]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    document: Document = json.loads(result.stdout or sys.exit(result.stderr))
    return document


def format_report(report: Document) -> str:
    overall, cluster = report.get("surviving") or report["overall"], report["cluster"]
    floors = (overall["latency"].get("all_writes") or overall["latency"]["cold_writes"])["floors"]
    errors = {kind: count for kind, count in overall["errors"].items() if count}
    return (f"{overall['writes_per_second']:.0f} writes/s, {floors['mean']:.3f} / {floors['p99']:.2f} floors, "
            f"{cluster['cpu_s_per_1000_writes']:.3f} CPU s, {report['checks']['verdict']}, errors {errors}")


def format_timeline(report: Document, first_second: int) -> str:
    return "\n".join(f"  second {entry['second'] - first_second}: {entry['writes']} writes, {entry['failed']} failed, {entry['refused']} refused, "
                     f"{entry['mean_write_ms']:.0f} / {entry['p99_write_ms']:.0f} ms, slowest by site {list(map(round, entry['slowest_write_ms']))}"
                     for entry in report["timeline"][first_second:])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--short", action="store_true", help="measure before compaction, eviction and token expiry begin")
    arguments = parser.parse_args()
    verdicts = set()
    for name in arguments.cases:
        case_report = run_case(select_case(name, arguments.short))
        verdicts.add(case_report["checks"]["verdict"])
        print(f"{name}: {format_report(case_report)}", flush=True)
        if (fault := CASES[name].fault) and "for_s" in fault:
            print(format_timeline(case_report, fault["at_s"] + fault["for_s"]), flush=True)
    sys.exit(verdicts != {"passed"})
