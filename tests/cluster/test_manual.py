"""The manual's generated tables are current, and its links lead somewhere."""

import json
import re
import shutil
from pathlib import Path

import pytest

from harness.processes import run_command

REPOSITORY = Path(__file__).resolve().parents[2]
GENERATOR = REPOSITORY / "scripts" / "update-reference.py"
# The content of each section in a valid configuration.
REQUIRED_KEYS = {
    "cluster": 'id = "1"\netcd_endpoints = ["https://127.0.0.1:2379"]\n',
    "controller": "",
    "node": 'name = "node0"\n',
    "node.stores": 'path = "store0.img"\n',
    "gateway": 'name = "gateway0"\n',
}


def test_generated_tables_are_current(executable):
    run_command(GENERATOR, "--check", "--walbd", executable)


@pytest.mark.parametrize("old_text, new_text, expected_error", [
    ("| `volume resize ", "| `volume grow ", "cli.md is outdated"),
    ("generated: commands dev ", "generated: commands ", "'dev up' is in 0 tables"),
])
def test_check_reports_an_outdated_or_incomplete_page(executable, directory, old_text, new_text,
                                                      expected_error):
    page = shutil.copytree(REPOSITORY / "docs", directory / "docs") / "cli.md"
    changed_text = page.read_text().replace(old_text, new_text)
    page.write_text(changed_text)
    result = run_command(GENERATOR, "--check", "--walbd", executable, "--docs-directory",
                         page.parent, check=False)
    assert result.returncode == 1
    assert expected_error in result.stderr
    assert page.read_text() == changed_text


def test_described_configuration_keys_are_those_that_the_parser_accepts(executable, directory):
    sections = json.loads(run_command(executable, "reference").stdout)["configuration"]
    path = directory / "walbd.toml"

    def list_accepted_keys(section):
        """The error for an unknown key lists the accepted ones."""
        text = "unknown = 1\n" if section == "" else ""
        for name, keys in REQUIRED_KEYS.items():
            text += f"[[{name}]]\n" if "." in name else f"[{name}]\n"
            text += keys + ("unknown = 1\n" if name == section else "")
        path.write_text(text)
        error = run_command(executable, "status", "--config", path, check=False).stderr
        keys = re.search(r"known keys: (.*)\)", error)[1].split(", ")
        return {f"{section}.{key}".lstrip(".") for key in keys}

    described = {f"{section}.{key['name']}" for section, keys in sections.items() for key in keys}
    assert set().union(*map(list_accepted_keys, ("", *sections))) == described | set(sections)


def read_without_code_blocks(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(page):
    """Returns the anchors that GitHub derives from the headings."""
    headings = re.findall(r"^#+ (.*)", read_without_code_blocks(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_each_relative_link_has_a_target():
    pages = [*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md"),
             *REPOSITORY.glob("journal/**/*.md"), *REPOSITORY.glob("tests/**/*.md")]
    links = [(page, link) for page in pages
             for link in re.findall(r"\]\(([^):\s]+)\)",
                                    re.sub(r"`[^`\n]*`", "", read_without_code_blocks(page)))]
    assert len(links) > 100
    broken_links = []
    for page, link in links:
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        if not target.exists() or (anchor and anchor not in list_anchors(target)):
            broken_links.append(f"{page.relative_to(REPOSITORY)}: {link}")
    assert not broken_links, "\n".join(broken_links)
