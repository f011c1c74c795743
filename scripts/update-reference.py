#!/usr/bin/python3
"""Writes the generated tables of the manual from `walbd reference` and src/api/openapi.json.

A table replaces the text between `<!-- generated: KIND [ARGUMENT...] -->` and `<!-- end -->`.
"""

import argparse
import json
import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[1]
REGION_PATTERN = re.compile(r"(<!-- generated: (.*?) -->\n).*?(<!-- end -->)", re.DOTALL)
COMMON_OPTIONS = ("help", "config", "json")
SETTINGS_GROUP = "Settings"

Json = dict[str, Any]
Row = list[str]


def format_table(header: Row, rows: Iterable[Row]) -> str:
    lines = ["| " + " | ".join(cell.replace("|", "\\|") for cell in row) + " |"
             for row in (header, *rows)]
    lines.insert(1, "|---" * len(header) + "|")
    return "\n".join(lines) + "\n"


def format_option(option: Json) -> str:
    if option["is_positional"]:
        return str(option["name"].upper() + ("..." if option["is_repeatable"] else ""))
    # CLI11 appends the descriptions of validators, such as a list of choices, to the type name.
    value_name = re.sub(r":(?!PORT).*", "", option["type"])
    if choices := re.search(r"{(.*)}", option["type"]):
        value_name = choices[1].replace(",", "|")
    elif value_name.startswith(("UINT", "INT", "FLOAT")):
        value_name = "N"
    elif value_name == "TEXT":
        value_name = option["name"].rpartition("-")[2].upper()
    return f"--{option['name']} {value_name}".rstrip()


def format_synopsis(command: Json) -> str:
    words = []
    for option in sorted(command["options"],
                         key=lambda option: (not option["is_positional"],
                                             not option["is_required"])):
        if option["group"] == SETTINGS_GROUP:
            words.append("[SETTINGS]")
        elif option["name"] not in COMMON_OPTIONS:
            text = format_option(option)
            words.append(text if option["is_required"] else f"[{text}]")
    return " ".join((command["path"], *dict.fromkeys(words)))


def describe_command(command: Json) -> str:
    return " ".join((f"{command['description']}.",
                     *(f"Alias: `{alias}`." for alias in command["aliases"])))


def get_reference_name(reference: Json) -> str:
    return str(reference.get("$ref", "")).rpartition("/")[2]


def get_schema_name(message: Json) -> str:
    content = message.get("content", {}).get("application/json", {})
    return get_reference_name(content.get("schema", {}))


def build_operation_row(path: str, method: str, operation: Json) -> Row:
    names = map(get_reference_name, operation["parameters"])
    query = "&".join(name for name in names if f"{{{name}}}" not in path)
    return [f"`{method.upper()} {path}{'?' if query else ''}{query}`",
            get_schema_name(operation.get("requestBody", {})),
            get_schema_name(operation["responses"].get("200", {})), operation["summary"]]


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


def format_api_tables(document: Json) -> str:
    operations = [build_operation_row(path, *item)
                  for path, methods in document["paths"].items() for item in methods.items()]
    objects = [[name, format_fields(schema, schema.get("additionalProperties") is False)
                if "properties" in schema else "Strings, by key"]
               for name, schema in document["components"]["schemas"].items() if name != "Error"]
    return (format_table(["Request", "Body", "Result", "Effect"], operations) + "\n" +
            format_table(["Object", "Fields"], objects))


class TableWriter:
    """Formats the generated regions, and counts how often each entry has appeared in them."""

    def __init__(self, reference: Json, api_document: Json) -> None:
        self.reference = reference
        self.api_document = api_document
        self.entries: dict[str, Json] = {
            "commands": {command["path"]: command for command in reference["commands"]},
            "configuration": reference["configuration"],
            "metrics": {metric["name"]: metric for metric in reference["metrics"]}}
        self.use_counts: Counter[tuple[str, str]] = Counter()

    def select_entries(self, kind: str, patterns: list[str]) -> list[Any]:
        """Returns the entries whose name, up to its first space, matches one of `patterns`."""
        names = [name for pattern in patterns for name in self.entries[kind]
                 if re.fullmatch(pattern, name.partition(" ")[0])]
        self.use_counts.update((kind, name) for name in names)
        return [self.entries[kind][name] for name in names]

    def list_misplaced_entries(self) -> list[str]:
        return [f"'{name}' is in {self.use_counts[kind, name]} tables of {kind}, expected 1"
                for kind, entries in self.entries.items() for name in entries
                if self.use_counts[kind, name] != 1]

    def format_region(self, kind: str, *arguments: str) -> str:
        if kind == "api":
            return format_api_tables(self.api_document)
        if kind == "errors":
            return format_table(["Code", "Exit status", "HTTP status", "Meaning"], (
                [f"`{error['code']}`", str(error["exit_status"]), str(error["http_status"]),
                 f"{error['description']}."] for error in self.reference["errors"]))
        if kind == "settings":
            return format_table(["Setting", "Meaning"], (
                [f"`{format_option(option)}`", f"{option['description']}."]
                for option in self.entries["commands"]["volume set"]["options"]
                if option["group"] == SETTINGS_GROUP))
        entries = self.select_entries(kind, list(arguments))
        if kind == "commands":
            return format_table(["Command", "Effect"], (
                [f"`{format_synopsis(command)}`", describe_command(command)]
                for command in entries))
        if kind == "configuration":
            return format_table(["Key", "Default", "Meaning"], (
                [f"`{key['name']}`", key["default"], f"{key['description']}."]
                for keys in entries for key in keys))
        return format_table(["Metric", "Labels", "Meaning"], (
            [f"`{metric['name']}`", ", ".join(f"`{name}`" for name in metric["labels"].split()),
             f"{metric['description']}."] for metric in entries))

    def replace_region(self, match: re.Match[str]) -> str:
        return f"{match[1]}\n{self.format_region(*match[2].split())}\n{match[3]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--walbd", type=Path, default=REPOSITORY / "build" / "walbd",
                        help="the executable that describes itself")
    parser.add_argument("--docs-directory", type=Path, default=REPOSITORY / "docs",
                        help="the directory of the pages")
    parser.add_argument("--check", action="store_true",
                        help="change nothing, and fail if a page is outdated")
    arguments = parser.parse_args()
    writer = TableWriter(json.loads(subprocess.check_output([arguments.walbd, "reference"])),
                         json.loads((REPOSITORY / "src" / "api" / "openapi.json").read_text()))
    errors = []
    for page in sorted(arguments.docs_directory.glob("*.md")):
        old_text = page.read_text()
        new_text = REGION_PATTERN.sub(writer.replace_region, old_text)
        if new_text == old_text:
            continue
        if arguments.check:
            errors.append(f"{page} is outdated; run {sys.argv[0]}")
        else:
            page.write_text(new_text)
    errors += writer.list_misplaced_entries()
    if errors:
        sys.exit("\n".join(errors))


if __name__ == "__main__":
    main()
