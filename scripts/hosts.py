#!/usr/bin/env python3
"""Runs a test cluster with many nodes on each of several Linux hosts. Run each command on every host.

    scripts/hosts.py configure DIRECTORY HOSTS_FILE    # writes DIRECTORY/onetrip.toml and cluster.json
    scripts/hosts.py start DIRECTORY HOST              # starts the nodes of HOST in the background
    onetrip init --config DIRECTORY/onetrip.toml       # on one host only
    scripts/hosts.py wait DIRECTORY HOST               # prints the seconds from start until all serve
    scripts/hosts.py report DIRECTORY HOST             # prints CPU, memory and connections of a node, as JSON
    scripts/hosts.py stop DIRECTORY HOST [--kill]

Each line of HOSTS_FILE is 'HOST SITE NODES'; a host may have several. The cluster has neither TLS nor
users, so the hosts must be on a private network. The binary is bin/onetrip, or the one that ONETRIP names.
"""

import argparse
import collections
import contextlib
import http.client
import json
import os
import pathlib
import shutil
import signal
import statistics
import subprocess
import sys
import time
from typing import Any, Callable, NamedTuple

ROOT = pathlib.Path(__file__).resolve().parent.parent
ONETRIP = os.environ.get("ONETRIP", str(ROOT / "bin" / "onetrip"))
ADDRESS_KEYS = ["client_address", "peer_address", "admin_address", "shard_address"]
TCP_ESTABLISHED = "01"
POLL_INTERVAL_S = 0.1

Document = dict[str, Any]


class HostLine(NamedTuple):
    host: str
    site: str
    node_count: int


def read_host_lines(hosts_path: pathlib.Path) -> list[HostLine]:
    host_lines = []
    for line_number, line in enumerate(hosts_path.read_text(encoding="utf-8-sig").splitlines(), 1):
        fields = line.partition("#")[0].split()
        if not fields:
            continue
        if len(fields) != 3 or not fields[2].isdecimal():
            sys.exit(f"{hosts_path}:{line_number}: the line is {line!r}; expected 'HOST SITE NODES'")
        host_lines.append(HostLine(fields[0], fields[1], int(fields[2])))
    return host_lines


def read_nodes(hosts_path: pathlib.Path, directory: pathlib.Path, base_port: int) -> list[Document]:
    nodes: list[Document] = []
    site_sizes: collections.Counter[str] = collections.Counter()
    host_sizes: collections.Counter[str] = collections.Counter()
    for host, site, node_count in read_host_lines(hosts_path):
        for _ in range(node_count):
            first_port = base_port + len(ADDRESS_KEYS) * host_sizes[host]
            addresses = {key: f"{host}:{first_port + offset}" for offset, key in enumerate(ADDRESS_KEYS)}
            data_directory = directory / "nodes" / f"{site}-{site_sizes[site]}"
            nodes.append({"name": f"{site}/{site_sizes[site]}", "site": site, **addresses, "data_directory": str(data_directory)})
            site_sizes[site] += 1
            host_sizes[host] += 1
    return nodes


def configure_cluster(arguments: argparse.Namespace) -> None:
    directory: pathlib.Path = arguments.directory
    nodes = read_nodes(arguments.hosts_file, directory, arguments.base_port)
    sites = list(dict.fromkeys(node["site"] for node in nodes))
    lines = ['name = "hosts"', "insecure = true", f"cache_bytes = {arguments.cache_mib << 20}", *arguments.setting]
    for table, rows in ("site", [{"name": site} for site in sites]), ("node", nodes):
        for row in rows:
            lines += ["", f"[[{table}]]", *(f"{key} = {json.dumps(value)}" for key, value in row.items())]
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "onetrip.toml").write_text("\n".join(lines) + "\n")
    for node in nodes:
        node["data_dir"] = node.pop("data_directory")
    (directory / "cluster.json").write_text(json.dumps({"sites": sites, "nodes": nodes}, indent=2) + "\n")
    print(f"{len(nodes)} nodes at {len(sites)} sites")


def load_host_nodes(arguments: argparse.Namespace) -> list[Document]:
    path = arguments.directory / "cluster.json"
    nodes = [node for node in json.loads(path.read_text())["nodes"]
             if node["peer_address"].rpartition(":")[0] == arguments.host and arguments.site in (None, node["site"])]
    if not nodes:
        sys.exit(f"{path} has no node with host {arguments.host!r}" + (f" and site {arguments.site!r}" if arguments.site else ""))
    return nodes


def get_pid_path(node: Document) -> pathlib.Path:
    return pathlib.Path(node["data_dir"] + ".pid")


def find_process(node: Document) -> int | None:
    """Returns the ID of the node's process, if it runs."""
    try:
        pid = int(get_pid_path(node).read_text())
        command = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")
    except (FileNotFoundError, ProcessLookupError, ValueError):  # A power loss can leave the file empty.
        return None
    return pid if command[-3:] == ["--node", node["name"], ""] else None


def require_process(node: Document) -> int:
    return find_process(node) or sys.exit(f"node {node['name']} is not running; see {node['data_dir']}.log")


def start_nodes(arguments: argparse.Namespace) -> None:
    if shutil.which(ONETRIP) is None:
        sys.exit(f"{ONETRIP} is not an executable; run 'make build', or set ONETRIP")
    environment = {**os.environ, "GOMAXPROCS": str(arguments.threads)}
    (arguments.directory / "nodes").mkdir(exist_ok=True)
    for node in load_host_nodes(arguments):
        if find_process(node) is None:
            command = [ONETRIP, "serve", "--config", str(arguments.directory / "onetrip.toml"), "--node", node["name"]]
            with open(node["data_dir"] + ".log", "ab") as log:
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment)
            get_pid_path(node).write_text(str(process.pid))


def wait_until(condition: Callable[[Document], bool], description: str, nodes: list[Document], timeout_s: float) -> None:
    deadline = time.monotonic() + timeout_s
    while nodes := [node for node in nodes if not condition(node)]:
        if time.monotonic() > deadline:
            sys.exit(f"after {timeout_s} s, {len(nodes)} nodes are not {description}, such as {nodes[0]['name']}")
        time.sleep(POLL_INTERVAL_S)


def is_ready(node: Document) -> bool:
    require_process(node)
    connection = http.client.HTTPConnection(node["admin_address"], timeout=1)
    try:
        connection.request("GET", "/readyz")
        return connection.getresponse().status == http.client.OK
    except OSError:
        return False
    finally:
        connection.close()


def wait_for_nodes(arguments: argparse.Namespace) -> None:
    nodes = load_host_nodes(arguments)
    wait_until(is_ready, "ready", nodes, arguments.timeout_s)
    start_time = min(get_pid_path(node).stat().st_mtime for node in nodes)
    print(f"{len(nodes)} nodes are ready {time.time() - start_time:.1f} s after their start")


def stop_nodes(arguments: argparse.Namespace) -> None:
    nodes = load_host_nodes(arguments)
    for pid in filter(None, map(find_process, nodes)):
        os.kill(pid, signal.SIGKILL if arguments.kill else signal.SIGTERM)
    wait_until(lambda node: find_process(node) is None, "stopped", nodes, arguments.timeout_s)


def read_cpu_seconds(pid: int) -> float:
    # The ID of a process's CPU-time clock, as clock_getcpuclockid(3) computes it on Linux.
    return time.clock_gettime(~pid << 3 | 2)


def read_resident_mib(pid: int) -> float:
    page_count = int(pathlib.Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") / (1 << 20)


def read_established_sockets() -> set[str]:
    """Returns the established TCP sockets of this host, in the form of the links in /proc/PID/fd."""
    rows = [line.split() for path in pathlib.Path("/proc/net").glob("tcp*") for line in path.read_text().splitlines()[1:]]
    return {f"socket:[{row[9]}]" for row in rows if row[3] == TCP_ESTABLISHED}


def count_connections(pid: int, established_sockets: set[str]) -> int:
    connection_count = 0
    for path in pathlib.Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # The descriptor was closed meanwhile.
            connection_count += os.readlink(path) in established_sockets
    return connection_count


def report_nodes(arguments: argparse.Namespace) -> None:
    pids = [require_process(node) for node in load_host_nodes(arguments)]
    initial_seconds = [read_cpu_seconds(pid) for pid in pids]
    time.sleep(arguments.seconds)
    cpu_percents = [100 * (read_cpu_seconds(pid) - initial) / arguments.seconds for pid, initial in zip(pids, initial_seconds)]
    established_sockets = read_established_sockets()
    measures: dict[str, list[float]] = {
        "cpu_percent": cpu_percents,
        "resident_mib": [read_resident_mib(pid) for pid in pids],
        "connections": [count_connections(pid, established_sockets) for pid in pids],
    }
    summaries = {name: {"mean": round(statistics.mean(values), 2), "max": round(max(values), 2)} for name, values in measures.items()}
    print(json.dumps({"host": arguments.host, "node_count": len(pids), **summaries}))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, run: Callable[[argparse.Namespace], None]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(run=run)
        command.add_argument("directory", type=lambda text: pathlib.Path(text).resolve())
        if run is not configure_cluster:
            command.add_argument("host")
            command.add_argument("--site", help="only the host's nodes of this site")
        if run in (wait_for_nodes, stop_nodes):
            command.add_argument("--timeout-s", type=float, default=120, help="time after which the command fails")
        return command

    configure = add_command("configure", configure_cluster)
    configure.add_argument("hosts_file", type=pathlib.Path)
    configure.add_argument("--base-port", type=int, default=7000, help="first port of a host; each node uses four")
    configure.add_argument("--cache-mib", type=int, default=256, help="cache of each node")
    configure.add_argument("--setting", action="append", default=[], help="a further line of TOML, such as 'status_interval = \"5ms\"'")
    add_command("start", start_nodes).add_argument("--threads", type=int, default=2, help="GOMAXPROCS of each node")
    add_command("wait", wait_for_nodes)
    add_command("report", report_nodes).add_argument("--seconds", type=float, default=10, help="length of the CPU measurement")
    add_command("stop", stop_nodes).add_argument("--kill", action="store_true", help="send SIGKILL instead of SIGTERM")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)
