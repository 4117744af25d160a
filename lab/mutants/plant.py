"""Plants every mutant in a copy of `federation` at once, each behind the switch of switch.rs, so that one build serves all."""

import re
import shutil
from dataclasses import dataclass
from pathlib import Path

import tree_sitter_rust
from tree_sitter import Language, Parser

COMPARISONS = {"<": "lt", "<=": "le", ">": "gt", ">=": "ge"}
FILTERS = {"filter", "take_while", "retain"}
NOT_AT_RUN_TIME = {"const_item", "array_type", "macro_invocation", "attribute_item", "use_declaration"}


@dataclass
class Mutant:
    number: int
    file: str
    function: str
    change: str
    # The numbers that are reached when a function with this mutant is entered.
    entries: list

    def __str__(self):
        return f"{self.file} {self.function}: {self.change}"


def text(node):
    return " ".join(node.text.decode().split())


def field(node, name):
    return node.child_by_field_name(name)


def operator(node):
    return text(field(node, "operator")) if node.type == "binary_expression" else None


class Planter:
    def __init__(self, source: Path):
        self.source, self.mutants, self.doubled, self.count = source, [], {}, 0
        code = "".join(path.read_text() for path in source.rglob("*.rs"))
        self.constants = set(re.findall(r"const (\w+): (?:u64|usize) =", code))

    def plant_all(self):
        parser = Parser(Language(tree_sitter_rust.language()))
        for path in sorted(self.source.rglob("*.rs")):
            self.file, self.function = str(path.relative_to(self.source)), None
            path.write_text(self.rewrite(parser.parse(path.read_bytes()).root_node) + "\nuse crate::switch::Bounded as _;\n")
        shutil.copy(Path(__file__).with_name("switch.rs"), self.source)
        with open(self.source / "lib.rs", "a") as lib:
            lib.write("mod switch;\n")
        return self.mutants

    def new(self, change):
        self.count += 1
        self.mutants.append(Mutant(self.count, self.file, self.function, change, [self.entry]))
        return self.count

    def on(self, change):
        return f"crate::switch::on({self.new(change)})"

    def rewrite(self, node):
        """The code of a node, with all the mutants in it."""
        if node.type in NOT_AT_RUN_TIME or (node.type == "function_item" and re.match(r"[^{]*const fn", text(node))):
            return node.text.decode()
        if node.type == "function_item":
            self.count += 1
            self.function, self.entry = text(field(node, "name")), self.count
        if node.type == "block" and node.parent.type == "function_item":
            is_apply = (self.file, self.function) == ("state.rs", "apply")
            start = "let _applying = crate::switch::Applying::start();" if is_apply else ""
            return f"{{ {start} crate::switch::on({self.entry});" + self.rewrite_children(node)[1:]
        return self.as_condition(node, self.as_value(node)) if self.function else self.rewrite_children(node)

    def rewrite_children(self, node):
        code, at = "", 0
        for child in node.children:
            code += node.text[at : child.start_byte - node.start_byte].decode() + self.rewrite(child)
            at = child.end_byte - node.start_byte
        return code + node.text[at:].decode()

    def as_value(self, node):
        """Moves a boundary by one, changes a number, ignores a bound, or skips a statement."""
        if operator(node) in COMPARISONS:
            left, right = (self.rewrite(field(node, side)) for side in ("left", "right"))
            number = self.new(f"move the boundary of `{text(node)}`")
            return f"crate::switch::compare({number}, PartialOrd::{COMPARISONS[operator(node)]}, &({left}), &({right}))"
        if node.type == "integer_literal" and operator(node.parent) in ("+", "-", "*", "/"):
            on = self.on(f"add 1 to the {text(node)} in `{text(node.parent)}`")
            return f"(if {on} {{ {text(node)} + 1 }} else {{ {text(node)} }})"
        if self.is_use_of_a_constant(node):
            name = text(node).split("::")[-1]
            if name not in self.doubled:
                self.new(f"double `{name}`")
                self.doubled[name] = self.mutants[-1]
            self.doubled[name].entries.append(self.entry)
            return f"(if crate::switch::on({self.doubled[name].number}) {{ {text(node)} * 2 }} else {{ {text(node)} }})"
        if (name := method(node)) in ("min", "max") and field(node, "arguments").named_child_count == 1:
            value, bound = field(field(node, "function"), "value"), field(node, "arguments").named_children[0]
            number = self.new(f"ignore `.{name}({text(bound)})`")
            return f"{self.rewrite(value)}.mutant_{name}({number}, {self.rewrite(bound)})"
        if node.type == "expression_statement" and has_an_effect(node.children[0]):
            return f"if !{self.on(f'skip `{text(node)[:90]}`')} {{ {self.rewrite_children(node)} }}"
        return self.rewrite_children(node)

    def is_use_of_a_constant(self, node):
        is_name = node.type in ("identifier", "scoped_identifier") and node.parent.type != "scoped_identifier"
        is_length = node.parent.type == "array_expression" and field(node.parent, "length") == node
        return is_name and not is_length and "pattern" not in node.parent.type and text(node).split("::")[-1] in self.constants

    def as_condition(self, node, code):
        """Leaves out one part of a condition."""
        parent = node.parent
        if not node.is_named or node.type in ("let_condition", "let_chain", "line_comment") or operator(node) in ("&&", "||"):
            return code
        is_filter = parent.type == "closure_expression" and field(parent, "body") == node and method(parent.parent.parent) in FILTERS
        if operator(parent) == "&&" or parent.type == "let_chain" or is_filter:
            return f"(({code}) || {self.on(f'take `{text(node)[:110]}` as true')})"
        if operator(parent) == "||" or (parent.type in ("if_expression", "match_pattern") and field(parent, "condition") == node):
            return f"(({code}) && !{self.on(f'take `{text(node)[:110]}` as false')})"
        return code


def method(node):
    if node.type == "call_expression" and field(node, "function").type == "field_expression":
        return text(field(field(node, "function"), "field"))


def has_an_effect(node):
    is_assignment = node.type == "assignment_expression" and field(node, "left").type != "identifier"
    return node.next_sibling and (is_assignment or node.type == "compound_assignment_expr" or method(node))
