#!/usr/bin/env python3
"""Prints a Linux host's cumulative counters once a second, as lines of JSON, until it is terminated.

    scripts/sample_host.py [--node PID_FILE ADMIN_ADDRESS] > samples.jsonl

A line has the processors' time by state, the disks' busy time and the bytes sent. With --node, it also has that node's
metrics, and each of its threads' time on a processor and in the run queue. scripts/hosts.py writes the PID_FILE.
"""

import argparse
import contextlib
import http.client
import json
import os
import pathlib
import time
from typing import Any

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512
PHASE_BUCKET = "onetrip_write_phase_seconds_bucket"


def read_cpu_seconds() -> dict[str, float]:
    tick_counts = pathlib.Path("/proc/stat").read_text().split()[1:]
    return {state: int(tick_count) / os.sysconf("SC_CLK_TCK") for state, tick_count in zip(CPU_STATES, tick_counts)}


def read_disks() -> dict[str, dict[str, float]]:
    rows = {path.parent.name: path.read_text().split() for path in pathlib.Path("/sys/block").glob("*/stat")}
    return {name: {"busy_s": int(row[9]) / 1000, "written_bytes": int(row[6]) * SECTOR_BYTES} for name, row in rows.items() if int(row[6])}


def read_sent_bytes() -> dict[str, int]:
    return {path.parent.parent.name: int(path.read_text()) for path in pathlib.Path("/sys/class/net").glob("*/statistics/tx_bytes")}


def read_threads(pid: int) -> dict[str, list[float]]:
    """Returns each thread's seconds on a processor and in the run queue."""
    paths = pathlib.Path(f"/proc/{pid}/task").glob("*/schedstat")
    return {path.parent.name: [round(int(field) / 1e9, 3) for field in path.read_text().split()[:2]] for path in paths}


def read_metrics(admin_address: str) -> dict[str, float]:
    with contextlib.closing(http.client.HTTPConnection(admin_address, timeout=0.8)) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines()
    series = (line.rsplit(" ", 1) for line in lines if line.startswith(("onetrip_", "process_")) and ("_bucket{" not in line or line.startswith(PHASE_BUCKET)))
    return {name: float(value) for name, value in series}


def print_samples(node: list[str] | None) -> None:
    while True:
        sample: dict[str, Any] = {"time_s": time.time(), "cpu_s": read_cpu_seconds(), "disks": read_disks(), "sent_bytes": read_sent_bytes()}
        if node:
            pid_path, admin_address = node
            try:
                sample["threads"] = read_threads(int(pathlib.Path(pid_path).read_text()))
                sample["metrics"] = read_metrics(admin_address)
            except (OSError, ValueError, http.client.HTTPException) as error:  # The node is down, starting or stalled.
                sample["error"] = str(error)
        print(json.dumps(sample), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--node", nargs=2, metavar=("PID_FILE", "ADMIN_ADDRESS"), help="also sample this node")
    print_samples(parser.parse_args().node)
