"""Prints the results of scripts/full_size.py as Markdown tables, with a column for each case."""

import gzip
import json
import math
import pathlib
import re
import statistics
import subprocess
import sys
from typing import Any, Callable, Iterable

Document = dict[str, Any]

# See journal/design/booking-roofline.md for both limits.
LATENCY_LIMIT_FLOORS = 1.03
ROOFLINE_MICROSECONDS = 11.3
REPLICA_PHASES = {"admission": "Admission", "proposal": "Wait for a flush, and earlier attempts", "commit": "Commit", "order": "Wait for order", "execution": "Execution"}
PHASE_METRIC = "onetrip_write_phase_seconds"
WRITE_CLASSES = 'class="(contended_)?write"'
MISSING = "not measured"


class Period:
    """The increase of a host's counters, and of one node's, between two of its samples."""

    def __init__(self, name: str, samples: list[Document]) -> None:
        self.name, self.samples, self.first, self.last = name, samples, samples[0], samples[-1]
        self.duration_s: float = self.last["time_s"] - self.first["time_s"]
        self.cpu_s: dict[str, float] = {state: seconds - self.first["cpu_s"][state] for state, seconds in self.last["cpu_s"].items()}

    def get_increase(self, metric: str, label_pattern: str = "") -> float:
        return float(sum(value - self.first["metrics"].get(series, 0) for series, value in self.last["metrics"].items()
                         if series.partition("{")[0] == metric and re.search(label_pattern, series)))

    def get_cpu_percent(self, *states: str) -> float:
        return 100 * sum(self.cpu_s[state] for state in states) / sum(self.cpu_s.values())

    def get_node_percent(self) -> float:
        return 100 * self.get_increase("process_cpu_seconds_total") / sum(self.cpu_s.values())

    def get_busy_percent(self) -> float:
        return self.get_cpu_percent("user", "nice", "system", "irq", "softirq")

    def get_disk_percent(self) -> float:
        return float(100 * max((disk["busy_s"] - self.first["disks"].get(name, disk)["busy_s"] for name, disk in self.last["disks"].items()), default=0) / self.duration_s)

    def get_sent_megabytes_per_second(self) -> float:
        return float(max(count - self.first["sent_bytes"].get(name, count) for name, count in self.last["sent_bytes"].items()) / self.duration_s / 1e6)

    def get_mean_gauge(self, metric: str) -> float:
        return statistics.fmean(sum(value for series, value in sample["metrics"].items() if series.partition("{")[0] == metric) for sample in self.samples)


def load_samples(results: pathlib.Path) -> dict[str, list[Document]]:
    # The sampler can be terminated within its last line.
    return {path.name.removesuffix(".samples.gz"): [json.loads(line) for line in gzip.decompress(path.read_bytes()).split(b"\n")[:-1]]
            for path in results.rglob("*.samples.gz")}


def select_periods(samples: dict[str, list[Document]], start_s: float, end_s: float, is_generator: bool) -> list[Period]:
    selected = {name: [sample for sample in series if start_s <= sample["time_s"] <= end_s + 0.5 and "error" not in sample]
                for name, series in samples.items() if name.startswith("generator-") == is_generator}
    return [Period(name, series) for name, series in selected.items() if len(series) > 1]


def compute_mean_ms(nodes: list[Period], metric: str, label_pattern: str) -> float:
    count = sum(node.get_increase(f"{metric}_count", label_pattern) for node in nodes)
    return 1000 * sum(node.get_increase(f"{metric}_sum", label_pattern) for node in nodes) / count if count else math.nan


def compute_replica_ms(nodes: list[Period]) -> float:
    return compute_mean_ms(nodes, "onetrip_latency_seconds", WRITE_CLASSES)


def format_number(value: float, digit_count: int = 0) -> str:
    return MISSING if math.isnan(value) else f"{value:,.{digit_count}f}"


def format_phase(nodes: list[Period], phase: str) -> str:
    """Returns the mean of a phase, and the bound of the bucket that has its 99th percentile."""
    label = f'phase="{phase}"'
    count = sum(node.get_increase(f"{PHASE_METRIC}_count", label) for node in nodes)
    if not count:
        return MISSING
    bounds = sorted({match[1] for series in nodes[0].last["metrics"] if (match := re.match(PHASE_METRIC + r'_bucket.*le="([\d.]+)"', series))}, key=float)
    tails = (f"under {1000 * float(bound):,.0f}" for bound in bounds
             if sum(node.get_increase(f"{PHASE_METRIC}_bucket", f'(?=.*{label}).*le="{re.escape(bound)}"') for node in nodes) >= 0.99 * count)
    return f"{compute_mean_ms(nodes, PHASE_METRIC, label):,.1f}; {next(tails, f'over {1000 * float(bounds[-1]):,.0f}')}"


def format_quantiles(values: Iterable[float]) -> str:
    ordered = sorted(value for value in values if not math.isnan(value))
    return "; ".join(f"{ordered[math.ceil(share * len(ordered)) - 1]:,.0f}" for share in (0.5, 0.9, 1)) if ordered else MISSING


def format_mean_and_maximum(periods: list[Period], measure: Callable[[Period], float]) -> str:
    values = [measure(period) for period in periods]
    return f"{statistics.fmean(values):.0f}; {max(values):.0f}" if values else MISSING


def describe_slow_node(node: Period) -> str:
    return (f"{node.name}: {format_number(compute_replica_ms([node]))} ms, {node.get_cpu_percent('steal'):.0f}% stolen, {node.get_busy_percent():.0f}% busy, "
            f"lag {1000 * node.get_mean_gauge('onetrip_lag_seconds'):,.0f} ms, {node.get_increase('onetrip_epochs_total'):.0f} epochs")


def build_client_rows(report: Document) -> dict[str, str]:
    overall = report["overall"]
    writes, errors = overall["latency"]["all_writes"], overall["errors"]
    seconds = report["timeline"][int(report["warmup_s"]):]
    failed_count, answered_count = sum(second["failed"] for second in seconds), sum(second["writes"] + second["reads"] for second in seconds)
    return {
        "Checks": report["checks"]["verdict"],
        "Writes; reads answered a second": f"{overall['writes_per_second']:,.0f}; {overall['reads_per_second']:,.0f}",
        "Commands without an answer, %": f"{100 * failed_count / (failed_count + answered_count):.3f}",
        "Errors, with the warm-up": ", ".join(f"{count:,} {name}" for name, count in errors.items() if count) or "none",
        "A write in floors: mean; typical; slowest 1%": "; ".join(f"{writes['floors'][name]:.2f}" for name in ("mean", "p50", "p99")),
        "A write in ms: mean; typical; slowest 1%": "; ".join(f"{writes['ms'][name]:,.0f}" for name in ("mean", "p50", "p99")),
        f"Its limit in ms, at {LATENCY_LIMIT_FLOORS} floors": f"{LATENCY_LIMIT_FLOORS * overall['floor_ms']:.0f}",
    }


def build_phase_rows(report: Document, nodes: list[Period]) -> dict[str, str]:
    client_ms, lateness_ms = report["overall"]["latency"]["all_writes"]["ms"]["mean"], report["overall"]["lateness_ms"]["mean"]
    node_ms, reply_order_ms = (compute_mean_ms(nodes, PHASE_METRIC, f'phase="{phase}"') for phase in ("node", "reply_order"))
    return {
        "**Its phases in ms: mean; slowest 1%**": "",
        "The generator's lateness": f"{lateness_ms:,.1f}; {report['overall']['lateness_ms']['p99']:,.0f}",
        "To its node and back": format_number(client_ms - lateness_ms - node_ms - reply_order_ms, 1),
        "Routing and forwarding": format_number(node_ms - compute_replica_ms(nodes), 1),
        **{title: format_phase(nodes, phase) for phase, title in REPLICA_PHASES.items()},
        "Wait behind earlier replies": format_phase(nodes, "reply_order"),
        "All phases at the replica": format_number(compute_replica_ms(nodes), 1),
        "That mean by node: half; 90%; the last": format_quantiles(compute_replica_ms([node]) for node in nodes),
    }


def build_machine_rows(nodes: list[Period], generators: list[Period]) -> dict[str, str]:
    measures: dict[str, Callable[[Period], float]] = {
        "The node computes": Period.get_node_percent,
        "The kernel's network and other processes": lambda node: node.get_busy_percent() - node.get_node_percent(),
        "Waits for the disk": lambda node: node.get_cpu_percent("iowait"),
        "Waits for its host (stolen)": lambda node: node.get_cpu_percent("steal"),
        "Idle": lambda node: node.get_cpu_percent("idle"),
        "The disk is busy": Period.get_disk_percent,
        "Sends, MB/s": Period.get_sent_megabytes_per_second,
    }
    execution_count = sum(node.get_increase("onetrip_executions_total") for node in nodes)
    cpu_seconds = sum(node.get_increase("process_cpu_seconds_total") for node in nodes)
    slowest = sorted((node for node in nodes if not math.isnan(compute_replica_ms([node]))), key=lambda node: -compute_replica_ms([node]))[:2]
    return {
        "**The nodes' machines in %: mean; highest**": "",
        **{title: format_mean_and_maximum(nodes, measure) for title, measure in measures.items()},
        "The generators' machines are busy": format_mean_and_maximum(generators, Period.get_busy_percent),
        "The generators' stolen time": format_mean_and_maximum(generators, lambda generator: generator.get_cpu_percent("steal")),
        f"CPU for a write at a replica in µs; the roofline is {ROOFLINE_MICROSECONDS}": format_number(1e6 * cpu_seconds / (execution_count or math.nan)),
        "Largest node, MiB": format_number(max((node.last["metrics"]["process_resident_memory_bytes"] / 2**20 for node in nodes), default=math.nan)),
        "The last nodes": ". ".join(map(describe_slow_node, slowest)) or MISSING,
    }


def print_table(columns: dict[str, dict[str, str]]) -> None:
    print("| | " + " | ".join(columns) + " |\n" + "| --- " * (len(columns) + 1) + "|")
    for title in dict.fromkeys(title for rows in columns.values() for title in rows):
        print(f"| {title} | " + " | ".join(rows.get(title, MISSING) for rows in columns.values()) + " |")


def print_report(results: pathlib.Path, benchmark: list[str]) -> int:
    """Returns 0 if the checks of all cases have passed, and otherwise 1."""
    cases = {path.name.partition(".")[0]: json.loads(path.read_text()) for path in results.rglob("*.case")}
    if not cases:
        sys.exit(f"{results} has no file *.case; expected the results of the step load")
    samples, columns = load_samples(results), {}
    for name, case in sorted(cases.items(), key=lambda item: item[1]["start_s"]):
        merge = subprocess.run([*benchmark, "merge", "--json", *results.rglob(f"{name}.*.record")], stdout=subprocess.PIPE)
        columns[name] = {"Flags": f"`{' '.join(case['flags'])}`" if case["flags"] else "none", "Checks": "no valid records"}
        if merge.stdout:
            (results / f"{name}.json").write_bytes(merge.stdout)
            report = json.loads(merge.stdout)
            nodes, generators = (select_periods(samples, case["start_s"], case["end_s"], is_generator) for is_generator in (False, True))
            columns[name] |= build_client_rows(report) | build_phase_rows(report, nodes) | build_machine_rows(nodes, generators)
    print_table(columns)
    preloads = [json.loads(path.read_text()) for path in results.rglob("*.preload")]
    print(f"\nThe preload in seconds, for half of the generators, 90% and the last: {format_quantiles(preload['end_s'] - preload['start_s'] for preload in preloads)}.")
    return int(any(rows["Checks"] != "passed" for rows in columns.values()))
