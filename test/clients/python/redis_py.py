"""Checks redis-py with its default settings.

Usage: python3 redis_py.py plain|cluster HOST PORT (commands | exec | failover ONCE|FCALL|TOKEN [REINITIALIZE_STEPS]
    | ONCE KEY | TOKEN KEY | keyspace KEY_COUNT TAGGED_COUNT | order | scripts | diagnosis | pubsub REMOTE_PORT)
PYTHONPATH must have examples/onetripexec.
"""

import asyncio
import os
import re
import signal
import sys
import time

import redis
import redis.asyncio
from onetrip_exec import Argument, Key, encode_commands
from redis.lock import Lock

Client = redis.Redis | redis.RedisCluster


def hold_seat(client: Client, seat: str, is_transaction: bool | None) -> list[object]:
    """Returns the replies, errors included. is_transaction=None is the default of the cluster client."""
    pipeline = client.pipeline(transaction=is_transaction)
    pipeline.execute_command("CHECK", seat, "ABSENT")
    pipeline.set(seat, "held")
    return pipeline.execute(raise_on_error=False)


def check_commands(client: Client, tag: str) -> None:
    sold_seat, free_seat, counter = (f"{{{tag}}}{name}" for name in ("sold", "free", "counter"))
    assert client.set(sold_seat, "sold")
    assert [client.execute_command("ONCE", "token", "INCR", counter) for _ in range(2)] == [1, 1]

    replies = hold_seat(client, sold_seat, None)
    assert all("CHECK without MULTI" in str(reply) for reply in replies), replies
    try:
        raise AssertionError(f"expected CHECKFAILED, got {hold_seat(client, sold_seat, True)}")
    except redis.ResponseError as error:
        assert "CHECKFAILED" in str(error), error
    assert client.get(sold_seat) == b"sold"
    hold_seat(client, free_seat, True)
    assert client.get(free_seat) == b"held"


def run_commands(client: Client, *commands: list[Argument]) -> object:
    return client.fcall("onetrip_exec", *encode_commands(*commands))


def check_exec(client: Client, tag: str) -> None:
    seat, stock = Key(f"{{{tag}}}seat"), Key(f"{{{tag}}}stock")

    def place_hold(token: str) -> object:
        return run_commands(client, ["TOKEN", stock, token], ["CHECK", seat, "ABSENT"], ["DECRBY", stock, 1], ["SET", seat, str(seat)])

    replies = [b"OK", b"OK", -1, b"OK"]
    assert [place_hold("first"), place_hold("first")] == [replies, replies]
    try:
        raise AssertionError(f"expected CHECKFAILED, got {place_hold('second')}")
    except redis.ResponseError as error:
        assert str(error) == f"CHECKFAILED 1 {seat}", error
    assert run_commands(client, ["RESOLVE", stock, "first", 5]) == [[b"committed", replies]]
    assert run_commands(client, ["MGET", stock, seat]) == [[b"-1", seat.encode()]]
    assert run_commands(client, ["GET", Key(stock.encode())]) == [b"-1"]
    check_cart(client, tag)


def check_cart(client: Client, tag: str) -> None:
    """Pays for a seat from a wallet in another partition, and then runs a watched MULTI on both."""
    seat, wallet = Key(f"{{a}}{tag}"), Key(f"{{b}}{tag}")
    assert run_commands(client, ["MSET", seat, "held", wallet, 100]) == [b"OK"]
    for _ in range(2):
        replies = run_commands(client, ["TOKEN", wallet, tag], ["CHECK", seat, "EQ", "held"], ["DECRBY", wallet, 90], ["SET", seat, "sold"])
        assert replies == [b"OK", b"OK", 10, b"OK"], replies
    if isinstance(client, redis.RedisCluster):
        try:
            raise AssertionError(f"expected a refusal by the library, got {client.mset({seat: 1, wallet: 1})}")
        except redis.exceptions.RedisClusterException:
            return
    with client.pipeline() as pipeline:
        pipeline.execute_command("WATCH", seat, wallet)
        pipeline.multi()
        pipeline.xadd(f"{tag}:sales", {"seat": seat}, id="1-1")
        pipeline.delete(seat, wallet)
        assert pipeline.execute() == [b"1-1", 2]


def check_keyspace(client: Client, key_count: int, tagged_count: int) -> None:
    sizes = [client.dbsize()]
    if isinstance(client, redis.RedisCluster):
        sizes.append(client.dbsize(target_nodes=client.PRIMARIES))
    assert set(sizes) == {key_count}, sizes
    for pattern, expected_count in (("*", key_count), ("{tag}*", tagged_count)):
        keys = list(client.scan_iter(match=pattern))
        assert len(keys) == len(set(keys)) == expected_count, (pattern, keys)


def check_resend(client: Client, method: str, key: str) -> None:
    """Takes 2 from the stock of 1000 in key, through a proxy that drops the first reply. The library resends."""
    if method == "ONCE":
        assert client.execute_command("ONCE", f"{key}-token", "DECRBY", key, 2) == 998
    else:
        assert client.pipeline().execute_command("TOKEN", key, f"{key}-token").decrby(key, 2).execute()[1] == 998


def check_order(client: Client) -> None:
    """Pipelines ONCE MSETEX and a later write of its key, for 40 keys. A key whose attempt fails is not counted."""
    attempt_count = checked_count = 0
    while checked_count < 40:
        attempt_count += 1
        key, pipeline = f"seat{attempt_count}", client.pipeline(transaction=False)
        pipeline.execute_command("ONCE", f"{key}-held", "MSETEX", 1, key, "held", "EX", 600)
        pipeline.execute_command("ONCE", f"{key}-sold", "SET", key, "sold")
        try:
            pipeline.execute()
            assert (value := client.get(key)) == b"sold", (key, value)
            checked_count += 1
        except redis.ResponseError as error:
            assert re.search("NOQUORUM|OVERLOADED|UNKNOWN", str(error)), error


def kill_master(client: redis.RedisCluster) -> None:
    """Kills the client's master, and waits until the site's other node shows itself as the master."""
    assert client.set("stock", 100)
    while not client.get_replicas():
        client.nodes_manager.initialize()
    (survivor,) = client.get_replicas()
    master_info = client.info(target_nodes=client.get_node_from_key("stock"))
    assert isinstance(master_info, dict)
    os.kill(master_info["process_id"], signal.SIGKILL)
    observer = redis.Redis(survivor.host, survivor.port)
    while observer.execute_command("CLUSTER", "SLOTS")[0][2][1] != survivor.port:
        time.sleep(0.1)


async def check_asyncio_failover(client: redis.RedisCluster) -> None:
    """Resends an asyncio pipeline after the master's death, and prints whether it has committed."""
    node = client.get_default_node()
    asyncio_client = await redis.asyncio.RedisCluster(node.host, node.port)
    kill_master(client)
    for _ in range(10):
        try:
            pipeline = asyncio_client.pipeline()
            pipeline.set("stock", 98)
            await pipeline.execute()
            outcome = "committed"
            break
        except (IndexError, redis.RedisError, redis.exceptions.RedisClusterException) as error:
            outcome = repr(error)
        await asyncio.sleep(0.2)
    await asyncio_client.aclose()
    print(outcome)


def check_failover(client: redis.RedisCluster, method: str, reinitialize_steps: str = "") -> None:
    """Resends one write after the master's death, and prints whether it has committed."""
    if method == "ASYNCIO":
        asyncio.run(check_asyncio_failover(client))
        return
    # Two transactions make eight attempts, which is more than the default of reinitialize_steps.
    max_error_count = 2 if method == "TOKEN" and not reinitialize_steps else 6
    if reinitialize_steps:
        node = client.get_default_node()
        client = redis.RedisCluster(node.host, node.port, reinitialize_steps=int(reinitialize_steps))
    kill_master(client)
    connection_error_count = 0
    while connection_error_count < max_error_count:
        try:
            if method == "ONCE":
                assert client.execute_command("ONCE", "token", "DECRBY", "stock", 2) == 98
            elif method == "FCALL":
                assert run_commands(client, ["TOKEN", Key("stock"), "token"], ["DECRBY", Key("stock"), 2]) == [b"OK", 98]
            elif method == "MSETEX":
                assert client.execute_command("MSETEX", 1, "stock", 98, "EX", 60)
            else:
                pipeline = client.pipeline(transaction=True)
                pipeline.execute_command("TOKEN", "stock", "token")
                assert pipeline.decrby("stock", 2).execute()[1] == 98
            print("committed")
            return
        except redis.ConnectionError as error:
            connection_error_count += 1
            print(error)
        except redis.ResponseError as error:
            assert str(error).startswith(("NOQUORUM", "OVERLOADED", "UNKNOWN")), error


def check_scripts(client: Client, name: str) -> None:
    first, second = (Lock(client, name, timeout=60) for _ in range(2))
    assert first.acquire(blocking=False)
    assert not second.acquire(blocking=False)
    assert first.extend(60) and first.reacquire()
    first.release()
    assert second.acquire(blocking=False)
    if isinstance(client, redis.Redis):
        pipeline = client.pipeline()
        client.register_script("return redis.call('DEL', KEYS[1])")(keys=[name], client=pipeline)
        assert pipeline.execute() == [1]


def check_pubsub(client: Client, publisher: redis.Redis, channel: str) -> None:
    subscription = client.pubsub()
    subscription.subscribe(channel)
    subscription.psubscribe(f"__keyspace@0__:{channel}")
    messages = subscription.listen()
    assert [next(messages)["type"] for _ in range(2)] == ["subscribe", "psubscribe"]
    assert client.publish(channel, "local") == 1
    pipeline = publisher.pipeline()
    pipeline.publish(channel, "remote")
    pipeline.set(channel, "held", px=1)
    assert pipeline.execute() == [0, True]
    assert [next(messages)["data"] for _ in range(5)] == [b"local", b"remote", b"set", b"expire", b"expired"]


def check_diagnosis(client: redis.Redis, target: redis.Redis) -> None:
    assert target.client_setname("redis-py-target")
    assert client.config_set("slowlog-log-slower-than", 0)
    assert target.echo("slow") == b"slow"
    assert client.config_set("slowlog-log-slower-than", -1)
    entries, info = client.slowlog_get(1), client.info("all")
    assert isinstance(entries, list) and isinstance(info, dict)
    (entry,) = entries
    assert (entry["command"], entry["client_name"]) == (b"ECHO slow", b"redis-py-target"), entry
    assert client.slowlog_reset() and client.slowlog_len() == 0
    assert info["cmdstat_echo"]["calls"] >= 1
    assert info["latency_percentiles_usec_echo"]["p99.9"] > 0
    target_info = target.client_info()
    assert isinstance(target_info, dict)
    target_id = target_info["id"]
    connections = client.client_list(client_id=[str(target_id)])
    assert isinstance(connections, list)
    assert [connection["name"] for connection in connections] == ["redis-py-target"]
    assert client.client_kill_filter(_id=str(target_id), skipme=True) == 1


def main() -> None:
    mode, host, port, check_name, *arguments = sys.argv[1:]
    client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host=host, port=int(port))
    if check_name == "keyspace":
        check_keyspace(client, *map(int, arguments))
    elif check_name == "failover":
        assert isinstance(client, redis.RedisCluster)
        check_failover(client, *arguments)
    elif check_name == "exec":
        check_exec(client, f"redis-py-{mode}")
    elif check_name == "scripts":
        check_scripts(client, f"redis-py-{mode}")
    elif check_name == "pubsub":
        check_pubsub(client, redis.Redis(host=host, port=int(arguments[0])), f"redis-py-{mode}")
    elif check_name == "diagnosis":
        assert isinstance(client, redis.Redis)
        check_diagnosis(client, redis.Redis(host=host, port=int(port)))
    elif check_name == "order":
        check_order(client)
    elif check_name in ("ONCE", "TOKEN"):
        check_resend(client, check_name, *arguments)
    else:
        check_commands(client, f"redis-py-{mode}")


if __name__ == "__main__":
    main()
