#!/usr/bin/env python3
"""Measures 'onetrip import --follow' from a Redis under a steady load into a local cluster of three sites, and compares the contents.

It needs redis-server on PATH, and redis-py. It exits 1 if the contents differ.
"""
import argparse
import itertools
import json
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import redis

TOPOLOGY = {"sites": ["tokyo", "oregon", "ireland"], "rtt_ms": [[0, 100, 200], [100, 0, 120], [200, 120, 0]]}
BATCH_SECONDS = 0.01
COMPARE_SCRIPT = """
local difference_count = 0
for _, text in ipairs(ARGV) do
  local line = cjson.decode(text)
  local is_equal = redis.call('PEXPIRETIME', line.key) == (line.expires_at_ms or -1)
  if line.type == 'list' then
    local elements = redis.call('LRANGE', line.key, 0, -1)
    is_equal = is_equal and #elements == #line.members
    for index, element in ipairs(line.members) do is_equal = is_equal and elements[index] == element.member end
  else
    is_equal = is_equal and redis.call('GET', line.key) == line.value
  end
  if not is_equal then difference_count = difference_count + 1 end
end
return difference_count
"""


@contextmanager
def run_process(*arguments: object) -> Iterator["subprocess.Popen[str]"]:
    with subprocess.Popen([str(argument) for argument in arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for_line(process: "subprocess.Popen[str]", text: str) -> None:
    if not any(text in line for line in process.stdout or []):
        sys.exit(f"{process.args!r} ended without printing {text!r}")


def build_writes(key_count: int) -> str:
    """Returns ten writes as inline commands. Two are a transaction across slots, and two are on hot keys."""
    first, second, third, fourth, fifth, sixth = (random.randrange(key_count) for _ in range(6))
    return (f"SET key:{first} held PX 3600000\nSET key:{second} sold:{first}\nAPPEND key:{third} x\nPEXPIRE key:{fourth} 3600000\nDEL key:{fifth}\n"
            f"SET key:{sixth} free\nINCR stock:{first % 100}\nLPUSH orders:{second % 10000} {first}\n"
            f"MULTI\nDECR account:{first % 500000}\nINCR account:{second % 500000}\nEXEC\n")


def send_writes(source: redis.Redis, key_count: int, write_rate: int, stop_event: threading.Event) -> None:
    connection, start_time, group_count = source.connection_pool.get_connection(), time.monotonic(), 0
    while not stop_event.wait(BATCH_SECONDS):
        due_count = int((time.monotonic() - start_time) * write_rate / 10) - group_count
        writes = "".join(build_writes(key_count) for _ in range(due_count))
        connection.send_packed_command([f"CLIENT REPLY OFF\n{writes}CLIENT REPLY ON\n".encode()])
        connection.read_response()
        group_count += due_count
    print(f"wrote {10 * group_count / (time.monotonic() - start_time):.0f} writes/s", flush=True)


def count_differences(binary: Path, admin_address: str, source: redis.Redis) -> int:
    difference_count, line_count = 0, 0
    with run_process(binary, "export", "--address", admin_address, "--speed", 10) as export:
        lines: Iterator[str] = iter(export.stdout or [])
        while batch := list(itertools.islice(lines, 2000)):
            difference_count += int(str(source.eval(COMPARE_SCRIPT, 0, *batch)))
            line_count += len(batch)
    print(f"compared {line_count} keys", flush=True)
    return difference_count + abs(int(str(source.dbsize())) - line_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--keys", type=int, default=10_000_000)
    parser.add_argument("--writes-per-second", type=int, default=30_000)
    parser.add_argument("--follow-seconds", type=float, default=30)
    parser.add_argument("--nodes-per-site", type=int, default=1)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        directory, redis_port = Path(stack.enter_context(tempfile.TemporaryDirectory())), options.base_port + 12 * options.nodes_per_site + 1
        (directory / "topology.json").write_text(json.dumps(TOPOLOGY))
        cluster = stack.enter_context(run_process(options.binary, "local", "--data-dir", directory / "data", "--topology", directory / "topology.json",
                                                  "--nodes-per-site", options.nodes_per_site, "--base-port", options.base_port))
        stack.enter_context(run_process("redis-server", "--bind", "127.0.0.1", "--port", redis_port, "--dir", directory, "--save", "", "--logfile", "redis.log",
                                        "--enable-debug-command", "local"))
        wait_for_line(cluster, "ready")
        admin_address = json.loads((directory / "data" / "cluster.json").read_text())["nodes"][0]["admin_address"]
        source, stop_event = redis.Redis(host="127.0.0.1", port=redis_port, socket_timeout=None), threading.Event()
        source.execute_command("DEBUG", "POPULATE", options.keys)
        writer = threading.Thread(target=send_writes, args=(source, options.keys, options.writes_per_second, stop_event), daemon=True)
        writer.start()

        start_time = time.monotonic()
        follower = stack.enter_context(run_process(options.binary, "import", "--address", admin_address, "--from-redis", f"127.0.0.1:{redis_port}", "--follow"))
        stack.callback(follower.kill)
        wait_for_line(follower, "following")
        print(f"following after {time.monotonic() - start_time:.0f} s", flush=True)
        time.sleep(options.follow_seconds)

        pause_time = time.monotonic()
        stop_event.set()
        writer.join()
        follower.send_signal(signal.SIGTERM)
        exit_status = follower.wait()
        print(f"the cutover took {time.monotonic() - pause_time:.2f} s, with exit status {exit_status}", flush=True)
        difference_count = count_differences(options.binary, admin_address, source)
        print(f"{difference_count} keys differ")
    sys.exit(1 if exit_status or difference_count else 0)


if __name__ == "__main__":
    main()
