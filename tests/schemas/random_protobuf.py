"""Random .proto files, with records of those that protoc takes. Few names are shared by many types, so that scopes matter."""

import base64
import os
import random
import tempfile
from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.descriptor import FieldDescriptor as Field
from grpc_tools import protoc

KEYS = ["int32", "int64", "uint32", "uint64", "sint32", "sint64", "fixed32", "fixed64", "sfixed32", "sfixed64", "bool", "string"]
SCALARS = [*KEYS, "float", "double", "bytes"]
NAMES = ["A", "B", "C", "ads", "message", "stream"]
VALUES: dict[int, list[Any]] = {
    Field.CPPTYPE_INT32: [0, 1, -1, 300, -2**31, 2**31 - 1], Field.CPPTYPE_INT64: [0, -1, 2**53 + 1, -2**63, 2**63 - 1],
    Field.CPPTYPE_UINT32: [0, 1, 2**32 - 1], Field.CPPTYPE_UINT64: [0, 128, 2**64 - 1], Field.CPPTYPE_BOOL: [False, True],
    Field.CPPTYPE_FLOAT: [0.0, -1.5, 0.25], Field.CPPTYPE_DOUBLE: [0.0, 0.1, -1e300], Field.CPPTYPE_STRING: ["", "é\"\n\0", "{}"],
}


class File:
    def __init__(self, dice: random.Random) -> None:
        self.dice, self.is_proto3, self.count = dice, dice.random() < 0.5, 0
        self.package = dice.choice(["", "ads", "ads.A"])
        self.types: list[str] = []

    def text(self) -> str:
        syntax = "syntax = 'proto3';" if self.is_proto3 else self.dice.choice(["", 'syntax = "pro" "to2";'])
        package = f"package {self.package};" * bool(self.package)
        scope = f".{self.package}" * bool(self.package)
        body = "".join(self.message(scope, it, 0) for it in self.dice.sample(NAMES, self.dice.randrange(1, 4)))
        option = self.dice.choice(["", 'option java_package = "a;}";', ";", "/* message X { */", "// }\r\n"])
        return syntax + option + self.dice.choice([package + body, body + package])

    def message(self, scope: str, name: str, depth: int) -> str:
        self.types.append(f"{scope}.{name}")
        return f"message {name} {self.body(self.types[-1], depth)}\n"

    def body(self, scope: str, depth: int) -> str:
        dice = self.dice
        nested = dice.sample(NAMES, dice.randrange(3 - depth))
        parts = [self.message(scope, it, depth + 1) if dice.random() < 0.6 else self.enum(scope, it) for it in nested]
        parts += [self.member(scope, depth) for _ in range(dice.randrange(5))]
        parts.append(dice.choice(["", ";", "reserved 9000 to 9009;", 'reserved "gone";', "option deprecated = true;"]))
        dice.shuffle(parts)
        return f"{{ {' '.join(parts)} }}"

    def enum(self, scope: str, name: str) -> str:
        self.types.append(f"{scope}.{name}")
        numbers = [0 if self.is_proto3 else 5, *self.dice.choices([1, -1, 2**31 - 1], k=self.dice.randrange(3))]
        aliases = "option allow_alias = true;" * (len(set(numbers)) < len(numbers))
        return f"enum {name} {{ {aliases} {' '.join(f'{name}_v{at} = {it};' for at, it in enumerate(numbers))} }}"

    def numbered(self, name: str) -> str:
        self.count += 1
        number = self.dice.choice([self.count, 2048 - self.count, 2**29 - self.count])
        return f"{name}{self.count} = {self.dice.choice([str(number), hex(number), f'0{number:o}'])}"

    def type(self) -> str:
        if self.dice.random() < 0.6:
            return self.dice.choice(SCALARS)
        parts = self.dice.choice(self.types[-3:]).split(".")
        return ".".join(parts[self.dice.choice([0, 0, 0, 1, self.dice.randrange(len(parts))]):])

    def member(self, scope: str, depth: int) -> str:
        dice = self.dice
        label = dice.choice(["optional", "repeated", "" if self.is_proto3 else "optional"])
        field = self.numbered(dice.choice(["f", "F_", "some_Name", "_", "option"]))
        match dice.randrange(9):
            case 0:
                return f"map<{dice.choice(KEYS)}, {self.type()}> {field};"
            case 1:
                return f"oneof of{self.count} {{ {self.type()} {field}; {self.type()} {self.numbered('g')}; }}"
            case 2:
                return f"repeated {dice.choice(SCALARS[:11])} {field} [packed = {dice.choice(['true', 'false'])}];"
            case 3 if not self.is_proto3 and depth < 2:
                group = self.numbered("Part")
                return f"{label} group {group} {self.body(f'{scope}.{group.split()[0]}', depth + 1)}"
            case 4 if not self.is_proto3:
                return f"required {dice.choice(SCALARS[:10])} {field} [default = 0x7];"
        return f"{label} {self.type()} {field}{dice.choice(['', '', f' [json_name = {chr(34)}j{self.count}{chr(34)}]'])};"


def fill(message: Any, dice: random.Random, depth: int) -> None:
    def scalar(field: Any) -> Any:
        if field.enum_type:
            return dice.choice(field.enum_type.values).number
        return dice.randbytes(dice.randrange(4)) if field.type == Field.TYPE_BYTES else dice.choice(VALUES[field.cpp_type])

    for field in message.DESCRIPTOR.fields:
        member = getattr(message, field.name)
        for _ in range(field.is_required or dice.randrange(3 if depth < 3 else 1)):
            if is_map(field):
                key, value = field.message_type.fields
                fill(member[scalar(key)], dice, depth + 1) if value.message_type else member.update({scalar(key): scalar(value)})
            elif field.message_type:
                part = member.add() if field.is_repeated else getattr(message, field.name)
                part.SetInParent()
                fill(part, dice, depth + 1)
            else:
                member.append(scalar(field)) if field.is_repeated else setattr(message, field.name, scalar(field))


def is_map(field: Any) -> bool:
    return bool(field.message_type and field.message_type.GetOptions().map_entry)


def plain(message: Any) -> dict[str, Any]:
    """The message as docs/schemas.md says that it reads."""
    def one(field: Any, value: Any) -> Any:
        if field.enum_type:
            return next(it.name for it in field.enum_type.values if it.number == value)
        return plain(value) if field.message_type else base64.b64encode(value).decode() if field.type == Field.TYPE_BYTES else value

    def whole(field: Any, value: Any) -> Any:
        if is_map(field):
            return {it if isinstance(it, str) else str(it).lower(): one(field.message_type.fields[1], value[it]) for it in value}
        if field.is_repeated:
            return [one(field, it) for it in value]
        return None if field.has_presence and not message.HasField(field.name) else one(field, value)

    return {it.name: whole(it, getattr(message, it.name)) for it in message.DESCRIPTOR.fields}


def compiles(source: Path, compiled: Path) -> bool:
    """protoc runs in this process, and what it prints is dropped."""
    stderr = os.dup(2)
    with open(os.devnull, "wb") as nowhere:
        os.dup2(nowhere.fileno(), 2)
    try:
        return not protoc.main(["protoc", f"-I{source.parent}", f"-o{compiled}", source.name])
    finally:
        os.dup2(stderr, 2)
        os.close(stderr)


def samples(seeds: range) -> list[tuple[str, list[tuple[bytes, Any]]]]:
    """Each file that protoc takes, as text or as its descriptor, with the bytes and the values of some records."""
    taken = []
    with tempfile.TemporaryDirectory() as folder:
        source, compiled = Path(folder, "a.proto"), Path(folder, "a.bin")
        for dice in map(random.Random, seeds):
            source.write_bytes((text := File(dice).text()).encode())
            if not compiles(source, compiled):
                continue
            descriptor = descriptor_pb2.FileDescriptorSet.FromString(compiled.read_bytes()).file[0]
            file = descriptor_pool.DescriptorPool().AddSerializedFile(descriptor.SerializeToString())
            records = []
            for index in dice.choices(range(len(descriptor.message_type)), k=4):
                message = message_factory.GetMessageClass(file.message_types_by_name[descriptor.message_type[index].name])()
                fill(message, dice, 0)
                records.append((bytes([2, 2 * index]) + message.SerializeToString(deterministic=True), plain(message)))
            taken.append((dice.choice([text, text, base64.b64encode(descriptor.SerializeToString()).decode()]), records))
    return taken
