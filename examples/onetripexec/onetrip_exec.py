"""Encodes a transaction as one FCALL onetrip_exec. Copy this file into your program, and send the result with

client.fcall("onetrip_exec", *encode_commands(["CHECK", Key("seat"), "ABSENT"], ["SET", Key("seat"), "held"]))
"""

from collections.abc import Sequence

Argument = str | bytes | int


class Key(str):
    """Marks an argument of a command as a key."""

    def __new__(cls, name: str | bytes) -> "Key":
        """Decodes a name that is bytes, as redis-py returns it, since str() would give its repr."""
        return super().__new__(cls, name.decode() if isinstance(name, bytes) else name)


def encode_commands(*commands: Sequence[Argument]) -> tuple[int, *tuple[Argument, ...]]:
    """Returns numkeys, the keys, and the commands with key indexes."""
    key_indexes: dict[Key, int] = {}
    arguments = [
        key_indexes.setdefault(argument, len(key_indexes) + 1) if isinstance(argument, Key) else argument
        for command in commands
        for argument in (len(command), *command)
    ]
    keys_and_commands: tuple[Argument, ...] = (*key_indexes, *arguments)
    return len(key_indexes), *keys_and_commands
