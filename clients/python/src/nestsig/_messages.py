"""The protobuf messages of the streaming call."""

from importlib.resources import files
from typing import Any, TypeAlias

from google.protobuf import descriptor_pb2, message_factory

# The classes are created at run time, so their fields have no static types.
Message: TypeAlias = Any

_encoded_descriptors = (files("nestsig") / "descriptors.bin").read_bytes()
_descriptors = descriptor_pb2.FileDescriptorSet.FromString(_encoded_descriptors)
_classes: dict[str, Any] = message_factory.GetMessages(_descriptors.file)

CallBatch = _classes["nestsig.v1.CallBatch"]
ReplyBatch = _classes["nestsig.v1.ReplyBatch"]


def get_enum_name(message: Message, field: str, prefix: str) -> str:
    """Return an enum field's name in the API. An unknown number counts as the default value."""
    values = message.DESCRIPTOR.fields_by_name[field].enum_type.values_by_number
    name: str = values.get(getattr(message, field), values[0]).name
    return name.removeprefix(prefix).lower()
