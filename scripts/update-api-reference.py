#!/usr/bin/python3
"""Writes the reference at the end of docs/api.md from src/api/openapi.json."""

import argparse
import json
import sys
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
MARKER = "<!-- scripts/update-api-reference.py writes the rest. -->\n"

Json = dict[str, Any]


def get_reference_name(reference: Json) -> str:
    return str(reference.get("$ref", "")).rpartition("/")[2]


def get_schema_name(message: Json) -> str:
    content = message.get("content", {}).get("application/json", {})
    return get_reference_name(content.get("schema", {}))


def format_operation(path: str, method: str, operation: Json) -> str:
    names = map(get_reference_name, operation["parameters"])
    query = "&".join(name for name in names if f"{{{name}}}" not in path)
    return (f"| `{method.upper()} {path}{'?' if query else ''}{query}` "
            f"| {get_schema_name(operation.get('requestBody', {}))} "
            f"| {get_schema_name(operation['responses'].get('200', {}))} "
            f"| {operation['summary']} |\n")


def format_fields(schema: Json, marks_required: bool = False) -> str:
    fields = []
    for name, field in schema["properties"].items():
        details = ["required"] if marks_required and name in schema.get("required", []) else []
        element = field.get("items", field)
        details += [get_reference_name(element), ", ".join(element.get("enum", [])),
                    format_fields(element) if "properties" in element else ""]
        text = "; ".join(filter(None, details))
        fields.append(f"`{name}` ({text})" if text else f"`{name}`")
    return ", ".join(fields)


def format_reference(document: Json) -> str:
    text = "\n| Request | Body | Result | Effect |\n|---|---|---|---|\n"
    for path, operations in document["paths"].items():
        text += "".join(format_operation(path, *item) for item in operations.items())
    text += "\n| Object | Fields |\n|---|---|\n"
    for name, schema in document["components"]["schemas"].items():
        if name == "Error":
            continue
        is_request = schema.get("additionalProperties") is False
        fields = format_fields(schema, is_request) if "properties" in schema else "Strings, by key"
        text += f"| {name} | {fields} |\n"
    return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="fail instead if it is outdated")
    checks_only = parser.parse_args().check
    page = REPOSITORY / "docs" / "api.md"
    document = json.loads((REPOSITORY / "src" / "api" / "openapi.json").read_text())
    text = page.read_text().partition(MARKER)[0] + MARKER + format_reference(document)
    if not checks_only:
        page.write_text(text)
    elif page.read_text() != text:
        sys.exit(f"{page} is outdated; run {sys.argv[0]}")


if __name__ == "__main__":
    main()
