"""Usage: check_openapi.py OPENAPI_YAML GATEWAY_URL OPERATOR_TOKEN

Validates the description against the OpenAPI Initiative's schema, then calls each operation on a gateway that has
ServerFixture's footage and validates the response. Prints "METHOD PATH public|protected" for each operation.
"""

import http.client
import json
import sys
import urllib.parse
from datetime import datetime, timezone
from pathlib import Path

import jsonschema
import yaml

OPENAPI_SCHEMA = Path("/usr/share/openapi-specification/schemas/v3.0/schema.json")
ARGUMENTS = {
    "begin": "2026-01-01T00:00:00Z",
    "end": "2026-01-01T00:00:02Z",
    "latitude_deg": 39.51,
    "longitude_deg": -120.25,
    "bearing_deg": 0,
    "elevation_deg": -5,
}
# By the path of the collection.
RESOURCE_IDS = {"/api/v1/nodes": "relay:7"}
# They replace the fields of examples.
BODY_FIELDS = {"time": datetime.now(timezone.utc).isoformat()}
WEBSOCKET_HEADERS = {
    "Connection": "Upgrade",
    "Upgrade": "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
}


def resolve_references(node, document):
    if isinstance(node, list):
        return [resolve_references(item, document) for item in node]
    if not isinstance(node, dict):
        return node
    if "$ref" in node:
        _, _, kind, name = node["$ref"].split("/")
        return resolve_references(document["components"][kind][name], document)
    return {key: resolve_references(value, document) for key, value in node.items()}


def make_strict_schema(schema):
    """Converts to a JSON Schema that also rejects missing and undocumented properties."""
    result = dict(schema)
    if schema.get("nullable"):
        result["type"] = [schema["type"], "null"]
    if "items" in schema:
        result["items"] = make_strict_schema(schema["items"])
    if "properties" in schema:
        properties = {name: make_strict_schema(value) for name, value in schema["properties"].items()}
        result.update(properties=properties, required=list(properties), additionalProperties=False)
    return result


def check_response(method, target, headers, body, expected_status, expected_response):
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(sys.argv[2]).netloc, timeout=30)
    connection.request(method, target, body, headers)
    response = connection.getresponse()
    assert response.status == expected_status, (method, target, response.status, response.read())
    for name in expected_response.get("headers", {}):
        assert response.getheader(name), (target, name)
    for content_type, content in expected_response.get("content", {}).items():
        assert response.headers.get_content_type() == content_type, (target, response.headers)
        if content_type.endswith("json"):
            reply = json.load(response)
            jsonschema.Draft4Validator(make_strict_schema(content["schema"])).validate(reply)
            if method == "POST" and "id" in reply:
                RESOURCE_IDS[urllib.parse.urlsplit(target).path] = reply["id"]
            if "outcome" in reply:
                BODY_FIELDS["incident"] = reply["incident"]
            if "path" in reply:
                RESOURCE_IDS["/api/v1/shared"] = reply["token"]
    connection.close()


def check_operation(method, path, operation, path_parameters):
    parameters = [item for item in path_parameters + operation.get("parameters", []) if item["in"] == "query"]
    arguments = {item["name"]: ARGUMENTS[item["name"]] for item in parameters if item.get("required")}
    responses = operation["responses"]
    status = int(min(responses))
    headers = {"Authorization": f"Bearer {sys.argv[3]}", **(WEBSOCKET_HEADERS if status == 101 else {})}
    request_body = operation.get("requestBody")
    body = None
    if request_body:
        example = request_body["content"]["application/json"]["example"]
        body = json.dumps({name: BODY_FIELDS.get(name, value) for name, value in example.items()})

    def make_target(query):
        resource_id = RESOURCE_IDS.get(path.partition("/{id}")[0], 3)
        return f"{path.format(id=resource_id)}?{urllib.parse.urlencode(query)}"

    check_response(method, make_target(arguments), headers, body, status, responses[str(status)])
    for item in parameters:
        check_response(method, make_target({**arguments, item["name"]: "?"}), headers, body, 400, responses["default"])
    is_public = operation.get("security") == []
    if not is_public:
        check_response(method, make_target(arguments), {}, body, 401, responses["default"])
    print(method, path, "public" if is_public else "protected")


def main():
    document = yaml.safe_load(Path(sys.argv[1]).read_text())
    jsonschema.validate(document, json.loads(OPENAPI_SCHEMA.read_text()))
    for path, path_item in resolve_references(document["paths"], document).items():
        path_parameters = path_item.pop("parameters", [])
        for method, operation in path_item.items():
            check_operation(method.upper(), path, operation, path_parameters)


if __name__ == "__main__":
    main()
