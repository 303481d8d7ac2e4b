"""Usage: owners_worker.py pipeline|single ADDRESS... It is node/owners_worker.js for redis-py, with or without pipelines."""
import json
import sys
from typing import Any

from redis.cluster import ClusterNode, RedisCluster


def run_pipelines(client: RedisCluster, pipelines: list[list[dict[str, list[str]]]], is_pipelined: bool) -> None:
    if not pipelines and is_pipelined:
        client.nodes_manager.initialize()
    sender: Any = client.pipeline() if is_pipelined else client
    for calls in pipelines:
        for call in calls:
            sender.execute_command("FCALL", "onetrip_exec", len(call["keys"]), *call["keys"], *call["args"])
    if is_pipelined:
        sender.execute()


def main() -> None:
    mode, *addresses = sys.argv[1:]
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in addresses)]
    client = RedisCluster(startup_nodes=nodes, socket_timeout=10, reinitialize_steps=1)
    for line in sys.stdin:
        try:
            run_pipelines(client, json.loads(line), mode == "pipeline")
            print(flush=True)
        except Exception as error:
            print(json.dumps(repr(error)), flush=True)


main()
