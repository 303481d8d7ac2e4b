#!/usr/bin/env python3
"""Runs the booking workload on several Linux hosts, checks every answer, and prints where the time goes.

    scripts/full_size.py run HOSTS_FILE DIRECTORY RESULTS    # all steps below on all hosts, through ssh, and the report

    scripts/full_size.py start HOSTS_FILE DIRECTORY RESULTS HOST    # a new cluster, and a sampler on each host
    scripts/full_size.py load HOSTS_FILE DIRECTORY RESULTS HOST     # the preload and the cases
    scripts/full_size.py stop HOSTS_FILE DIRECTORY RESULTS HOST     # also deletes the cluster's data
    scripts/full_size.py report RESULTS                             # once the hosts' results are below RESULTS

Run each step on all hosts at the same time. HOSTS_FILE is that of scripts/hosts.py, with a line 'HOST SITE 0' for each
site's load generator. The binary is bin/onetrip, or the one that ONETRIP names; ONETRIP_GENERATOR names another for the load.
"""

import argparse
import concurrent.futures
import datetime
import gzip
import json
import os
import pathlib
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from typing import Callable, NamedTuple

import full_size_report
import hosts

SCRIPTS = hosts.ROOT / "scripts"
BENCHMARK = [os.environ.get("ONETRIP_GENERATOR", hosts.ONETRIP), "bench"]
SEED = 7
BARRIER_TIMEOUT_S = 900
DEFAULT_CASES = ["light 40 10 --scale 0.05 --cart-share 0.1", "full 300 130 --cart-share 0.1", "double 60 20 --scale 2 --cart-share 0.1"]


class Case(NamedTuple):
    name: str
    duration_s: int
    warmup_s: int
    flags: list[str]


def parse_case(text: str) -> Case:
    fields = shlex.split(text)
    if len(fields) < 3 or not fields[0].replace("-", "").isalnum() or not (fields[1] + fields[2]).isdecimal() or int(fields[1]) <= int(fields[2]):
        sys.exit(f"--case is {text!r}; expected 'NAME SECONDS WARMUP_SECONDS [FLAGS]', with a warm-up that is shorter than the case")
    return Case(fields[0], int(fields[1]), int(fields[2]), fields[3:])


def read_generator_hosts(hosts_path: pathlib.Path) -> dict[str, str]:
    """Returns the generator's host of each site."""
    lines = hosts.read_host_lines(hosts_path)
    generators = [line for line in lines if line.node_count == 0]
    sites = sorted({line.site for line in lines if line.node_count > 0})
    if not sites or sorted(line.site for line in generators) != sites:
        sys.exit(f"{hosts_path} has generators at {[line.site for line in generators]}; expected one line 'HOST SITE 0' for each of {sites}")
    return {line.site: line.host for line in generators}


def list_own_sites(arguments: argparse.Namespace) -> list[str]:
    return [site for site, host in read_generator_hosts(arguments.hosts_file).items() if host == arguments.host]


def list_nodes(arguments: argparse.Namespace) -> list[hosts.Document]:
    nodes: list[hosts.Document] = json.loads((arguments.directory / "cluster.json").read_text())["nodes"]
    return nodes


def list_own_nodes(arguments: argparse.Namespace) -> list[hosts.Document]:
    return [node for node in list_nodes(arguments) if node["peer_address"].rpartition(":")[0] == arguments.host]


def run_hosts_script(action: str, arguments: argparse.Namespace, *flags: str) -> None:
    subprocess.run([SCRIPTS / "hosts.py", action, arguments.directory, *flags], check=True)


def start_sampler(arguments: argparse.Namespace, name: str, *flags: str) -> None:
    with open(arguments.directory / f"{name}.samples", "wb") as output:
        process = subprocess.Popen([SCRIPTS / "sample_host.py", *flags], stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL)
    (arguments.directory / f"{name}.sampler").write_text(str(process.pid))


def start_host(arguments: argparse.Namespace) -> None:
    own_sites = list_own_sites(arguments)
    if arguments.directory.exists():
        sys.exit(f"{arguments.directory} exists; expected a new directory, because the step stop deletes it")
    run_hosts_script("configure", arguments, str(arguments.hosts_file), f"--base-port={arguments.base_port}", f"--cache-mib={arguments.cache_mib}",
                     *(f"--setting={setting}" for setting in arguments.setting))
    for site in own_sites:
        start_sampler(arguments, f"generator-{site}")
    if own_nodes := list_own_nodes(arguments):
        run_hosts_script("start", arguments, arguments.host, f"--threads={max(2, len(os.sched_getaffinity(0)) // len(own_nodes))}")
        for node in own_nodes:
            start_sampler(arguments, pathlib.Path(node["data_dir"]).name, "--node", str(hosts.get_pid_path(node)), node["admin_address"])
        if own_nodes[0] == list_nodes(arguments)[0]:
            subprocess.run([hosts.ONETRIP, "init", "--config", arguments.directory / "onetrip.toml"], check=True)
        run_hosts_script("wait", arguments, arguments.host)


def wait_for_generators(address: str, barrier_name: str, site: str, site_count: int) -> float:
    """Returns the Unix time at which the last generator arrived. The barrier is a hash in the cluster under test."""
    host, _, port = address.rpartition(":")
    arrival_time = time.time()
    while time.time() < arrival_time + BARRIER_TIMEOUT_S:
        try:
            with socket.create_connection((host, int(port)), timeout=5) as connection, connection.makefile("rb") as replies:
                connection.sendall(f"HSET {barrier_name} {site} {arrival_time}\r\nHVALS {barrier_name}\r\n".encode())
                if replies.readline().startswith(b":") and replies.readline() == b"*%d\r\n" % site_count:
                    return max(map(float, [replies.readline() for _ in range(2 * site_count)][1::2]))
        except OSError as error:
            print(f"{site}: {address}: {error}", file=sys.stderr)
        time.sleep(0.5)
    sys.exit(f"after {BARRIER_TIMEOUT_S} s, not all {site_count} generators have reached {barrier_name}")


def generate_site_load(arguments: argparse.Namespace, site: str, cases: list[Case]) -> None:
    site_count = len(read_generator_hosts(arguments.hosts_file))
    address = next(node["client_address"] for node in list_nodes(arguments) if node["site"] == site)
    command = [*BENCHMARK, f"--cluster={arguments.directory / 'cluster.json'}", f"--workload={arguments.workload}", f"--keys={arguments.keys}", f"--site={site}"]
    prefix_path = arguments.directory / f"{site}.prefix"
    if not prefix_path.exists():
        start_time = time.time()
        prefix_path.write_bytes(subprocess.run([*command, "--preload-only", f"--seed={SEED}"], check=True, stdout=subprocess.PIPE).stdout)
        (arguments.results / f"{site}.preload").write_text(json.dumps({"start_s": start_time, "end_s": time.time()}))
    for case in cases:
        start_time = round(wait_for_generators(address, f"barrier:{case.name}", site, site_count)) + arguments.setup_s
        path = arguments.results / f"{case.name}.{site}"
        period = {"start_s": start_time + case.warmup_s, "end_s": start_time + case.duration_s, "flags": case.flags}
        pathlib.Path(f"{path}.case").write_text(json.dumps(period))
        with open(f"{path}.log", "wb") as log:
            # The report has the verdict, so a failed case does not end the run.
            status = subprocess.run([*command, f"--reuse={prefix_path.read_text().strip()}", f"--seed={start_time}", f"--record={path}.record",
                                     f"--start-at={datetime.datetime.fromtimestamp(start_time, datetime.timezone.utc).isoformat()}",
                                     f"--duration={case.duration_s}s", f"--warmup={case.warmup_s}s", *case.flags], stdout=log, stderr=log).returncode
        print(f"{site}: the case {case.name} exited with status {status}", flush=True)


def load_host(arguments: argparse.Namespace) -> None:
    cases = [parse_case(text) for text in arguments.case or DEFAULT_CASES]
    arguments.results.mkdir(parents=True, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(max_workers=9) as executor:
        list(executor.map(lambda site: generate_site_load(arguments, site, cases), list_own_sites(arguments)))


def stop_host(arguments: argparse.Namespace) -> None:
    own_nodes = list_own_nodes(arguments)
    for path in arguments.directory.glob("*.sampler"):
        pid = int(path.read_text())
        command_path = pathlib.Path(f"/proc/{pid}/cmdline")
        if command_path.exists() and b"sample_host.py" in command_path.read_bytes():
            os.kill(pid, signal.SIGTERM)
    if own_nodes:
        run_hosts_script("stop", arguments, arguments.host, "--kill")
    arguments.results.mkdir(parents=True, exist_ok=True)
    for path in [*arguments.directory.glob("*.samples"), *arguments.directory.glob("nodes/*.log")]:
        (arguments.results / f"{path.name}.gz").write_bytes(gzip.compress(path.read_bytes()))
    shutil.rmtree(arguments.directory)


def run_all_hosts(arguments: argparse.Namespace) -> None:
    read_generator_hosts(arguments.hosts_file)
    cases = [f"--case={text}" for text in arguments.case if parse_case(text)]
    host_names = list(dict.fromkeys(line.host for line in hosts.read_host_lines(arguments.hosts_file)))
    shell = shlex.split(arguments.remote_shell)
    arguments.results.mkdir(parents=True)

    def run_step(step: str, *flags: str) -> bool:
        processes = [subprocess.Popen([*shell, host, shlex.join(map(str, [
            "env", f"ONETRIP={hosts.ONETRIP}", f"ONETRIP_GENERATOR={BENCHMARK[0]}", SCRIPTS / "full_size.py",
            step, arguments.hosts_file, arguments.directory / host, arguments.results / host, host, *flags,
        ]))], stdin=subprocess.DEVNULL, stdout=sys.stderr) for host in host_names]
        return not any([process.wait() for process in processes])

    try:
        is_complete = run_step("start", f"--base-port={arguments.base_port}", f"--cache-mib={arguments.cache_mib}", *(f"--setting={line}" for line in arguments.setting)) \
            and run_step("load", f"--workload={arguments.workload}", f"--keys={arguments.keys}", f"--setup-s={arguments.setup_s}", *cases)
    finally:
        run_step("stop")
    for host in host_names:
        archive = subprocess.run([*shell, host, shlex.join(["tar", "-c", "-C", str(arguments.results), host])], check=True, stdout=subprocess.PIPE).stdout
        subprocess.run(["tar", "-x", "-C", arguments.results], input=archive, check=True)
    if not is_complete:
        sys.exit(f"a step has failed; the logs are in {arguments.results}")
    print_report(arguments)


def print_report(arguments: argparse.Namespace) -> None:
    sys.exit(full_size_report.print_report(arguments.results, BENCHMARK))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def resolve_path(text: str) -> pathlib.Path:
        return pathlib.Path(text).resolve()

    def add_command(name: str, run: Callable[[argparse.Namespace], None], *path_names: str) -> argparse.ArgumentParser:
        command = commands.add_parser(name, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        command.set_defaults(run=run)
        for path_name in path_names:
            command.add_argument(path_name, type=resolve_path)
        return command

    run, start, load, stop = (add_command(name, function, "hosts_file", "directory", "results")
                              for name, function in [("run", run_all_hosts), ("start", start_host), ("load", load_host), ("stop", stop_host)])
    add_command("report", print_report, "results")
    run.add_argument("--remote-shell", default="ssh", help="program that takes a host and a command")
    for command in start, load, stop:
        command.add_argument("host")
    for command in run, start:
        command.add_argument("--base-port", type=int, default=7000, help="first port of a host")
        command.add_argument("--cache-mib", type=int, default=3072, help="cache of each node")
        command.add_argument("--setting", action="append", default=[], help="a further line of the configuration")
    for command in run, load:
        command.add_argument("--workload", type=resolve_path, default=hosts.ROOT / "workloads" / "booking.json", help="a booking workload with the sites of HOSTS_FILE")
        command.add_argument("--keys", type=int, default=60_000_000, help="order records to preload")
        command.add_argument("--setup-s", type=int, default=30, help="time before each case in which the generators connect and open their sales")
        command.add_argument("--case", action="append", default=[],
                             help=f"'NAME SECONDS WARMUP_SECONDS [FLAGS OF onetrip bench]', with a NAME that is new to the cluster; without any, {DEFAULT_CASES}")
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)
