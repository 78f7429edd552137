"""Two types with one qualified name link without an error, and then share inline functions and template instances."""

import re
import unittest
from collections import defaultdict
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
# clang-format indents neither namespaces nor the types that are directly within them.
DECLARATION = re.compile(r"^namespace (?P<opened>[\w:]*) ?\{|^(?P<closed>\}  // namespace)|"
                         r"^(?:struct|class|enum class) (?P<type>\w+)(?: final)?(?: :[^;{]*)? \{", re.MULTILINE)


def list_external_types(path):
    namespaces = []
    for match in DECLARATION.finditer(path.read_text()):
        if match["closed"]:
            namespaces.pop()
        elif not match["type"]:
            namespaces.append(match["opened"])
        elif "" not in namespaces:
            yield "::".join([*namespaces, match["type"]])


class TypeNameTest(unittest.TestCase):
    def test_no_type_is_defined_in_two_files(self):
        paths = defaultdict(set)
        for path in [*SOURCE_DIRECTORY.rglob("*.h"), *SOURCE_DIRECTORY.rglob("*.cpp")]:
            for name in list_external_types(path):
                paths[name].add(str(path.relative_to(SOURCE_DIRECTORY)))
        self.assertIn("ridgeline::Route", paths)
        self.assertEqual({name: files for name, files in paths.items() if len(files) > 1}, {})
