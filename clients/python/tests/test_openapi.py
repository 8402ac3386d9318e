"""Checks the served OpenAPI document against the running server, in both directions."""

import json
import re
import ssl
import urllib.error
import urllib.parse
import urllib.request
from typing import Any

import jsonschema

from conftest import GENERATOR, TIMEOUT_MS, DevCluster

EXAMPLES = {
    "Name": "main",
    "Id": "example",
    "Channel": 7,
    "Data": "00ff",
    "Taproot": "bip86",
    "Bytes33": GENERATOR.hex(),
    "Bytes66": GENERATOR.hex() * 2,
}
# The session that an earlier path has signed and erased.
ID_OVERRIDES = {"/v1/session-details/{id}": "sessions"}
STATIC_PATHS = {"/v1/ping", "/v1/openapi.json"}

JsonObject = dict[str, Any]


class Checker:
    def __init__(self, cluster: DevCluster) -> None:
        self.url = cluster.http_url
        context = ssl.create_default_context(cafile=cluster.config.ca)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        context.load_cert_chain(cluster.config.certificate, cluster.config.key)
        handler = urllib.request.HTTPSHandler(context=context)
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), handler)
        _, self.document = self.send_request("get", "/v1/openapi.json", {})

    def send_request(self, method: str, path: str, fields: object) -> tuple[int, JsonObject]:
        url = self.url + path.format(tree="main", id=ID_OVERRIDES.get(path, path.split("/")[2]))
        request = urllib.request.Request(url, method=method.upper())
        if method in ("put", "post"):
            request.data = json.dumps(fields).encode()
        elif isinstance(fields, dict):
            request.full_url += "?" + urllib.parse.urlencode(fields)
        try:
            with self.opener.open(request) as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            body = json.load(error)
            self.validate_body(body, self.document["components"]["responses"]["Error"])
            return error.code, body

    def validate_body(self, body: JsonObject, response: JsonObject) -> None:
        schema = response["content"]["application/json"]["schema"]
        jsonschema.validate(body, {**schema, "components": self.document["components"]})

    def get_input_schema(self, operation: JsonObject) -> JsonObject:
        if body := operation.get("requestBody"):
            name = body["content"]["application/json"]["schema"]["$ref"].rpartition("/")[2]
            return dict(self.document["components"]["schemas"][name])
        query = [item for item in operation.get("parameters", []) if item["in"] == "query"]
        return {
            "properties": {item["name"]: item["schema"] for item in query},
            "required": [item["name"] for item in query if item["required"]],
        }

    def check_operation(self, method: str, path: str, operation: JsonObject) -> None:
        schema = self.get_input_schema(operation)
        fields = build_required_fields(schema)
        if "timeout_ms" in schema["properties"]:
            fields["timeout_ms"] = TIMEOUT_MS
        status, body = self.send_request(method, path, fields)
        assert status == 200, (method, path, body)
        self.validate_body(body, operation["responses"]["200"])

        for name in schema["required"]:
            remaining = {key: value for key, value in fields.items() if key != name}
            _, body = self.send_request(method, path, remaining)
            assert f"missing field `{name}`" in body["error"]["message"]
        if path not in STATIC_PATHS:
            # The error for an unknown field lists every field that the server accepts.
            _, body = self.send_request(method, path, {"extra": 1})
            names = set(re.findall(r"`(\w+)`", body["error"]["message"]))
            assert names == {"extra", *schema["properties"]}, (method, path)


def build_required_fields(schema: JsonObject) -> JsonObject:
    return {name: build_example(schema["properties"][name]) for name in schema["required"]}


def build_example(schema: JsonObject) -> object:
    if "items" in schema:
        return [build_required_fields(schema["items"])]
    return EXAMPLES[schema["$ref"].rpartition("/")[2]]


def test_server_matches_its_openapi_document(cluster: DevCluster) -> None:
    checker = Checker(cluster)
    assert "/v1/sessions/{id}" in checker.document["paths"]
    for path, operations in checker.document["paths"].items():
        for method, operation in operations.items():
            checker.check_operation(method, path, operation)
        for method in {"get", "put", "post", "delete"} - operations.keys():
            assert checker.send_request(method, path, {})[0] == 405, (method, path)
