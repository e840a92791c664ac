#!/usr/bin/env python3
"""Generates expressions over all types and functions, and prints Flink's answers to them. It needs Java 17 and Maven.

The first line has the table's columns and rows. Each further line has an expression, its type, and its value for each row.
`crates/sql/tests/sql/flink.rs` compares Tagline with such a file.
"""

import argparse
import json
import pathlib
import random
import re
import subprocess
import tempfile

HERE = pathlib.Path(__file__).parent
DECIMALS = [(5, 2), (12, 2), (20, 0), (20, 10), (38, 0), (38, 2), (38, 18), (38, 36)]
WORDS = ["", " ", "a", "abc", "abc\n", "a\r\nb\r\n", "Straße", "ÄÖ äö", " a b ", "a.b?u=1+2", "aXbXXc", "x😀y", "50%_\\", "İı٣\u00a0", "a,b,,c"]
NUMBERS = ["0", "1", "-7", "+12", " 12 ", "1.5", "-.9", "5.", "1e3", "1.25E-1", "007", "300", "1,5", "1d", "NaN", "true", "No", "t", "0x10", "1\n"]
TIMES = ["2027-01-03", "2027-1-3", "2027-01-03 09:05:07", "2027-1-3 9:05:07", "2027-01-03 09:05:07.5", "2027-01-03 09:05:07.123456", "2027-01-03 09:05",
         "2027-01-03T09:05:07", "2027-01-03T09:05:07Z", "2027-01-03 09:05:07+02:00", "2027-02-30", "2027-02-30 00:00:00", "2027-13-01", "20270103",
         " 2027-01-03 ", "2027-01", "2027", "2027-01-03 24:00:00", "2027-01-03 23:59:60", "soon"]
DOCUMENTS = ['{"a":1}', '{"a":"x\\ny","b":null}', '{"a":[1.50,{"b":true}]}', '{"a":{"b":1e3}}', '{"a":-0.0,"b":12345678901234567890}', "[1,2]", '"s"',
             '{"a":1,"a":2}', "{", "", '{"a":1.0E-7,"b":0.10}', '{"a":1} x']
DAYS = ["0001-01-01", "1582-10-10", "1969-12-31", "1970-01-01", "2021-01-03", "2024-02-29", "2024-12-30", "2027-01-03", "9999-12-31"]
DOUBLES = ["0.0", "0.5", "-2.5", "0.285", "3.0", "-1.0", "1e7", "123456.789", "1e-4", "1.5e300", "4e18", "1798761600.1239"]
COLUMNS = {
    "int": {"i8": "TINYINT", "i16": "SMALLINT", "i32": "INT", "i64": "BIGINT"},
    "small": {"n": "INT", "m": "INT"},
    "decimal": {f"d{precision}_{scale}": f"DECIMAL({precision}, {scale})" for precision, scale in DECIMALS},
    "double": {"f": "DOUBLE", "g": "DOUBLE"},
    "bool": {"p": "BOOLEAN", "q": "BOOLEAN"},
    "text": {"s": "STRING", "u": "STRING"},
    "numeral": {"numeral": "STRING"},
    "when": {"written": "STRING"},
    "json": {"doc": "STRING"},
    "date": {"dt": "DATE", "du": "DATE"},
    "timestamp": {"ts": "TIMESTAMP(3)", "tu": "TIMESTAMP(3)"},
}
CONSTANTS = {
    "int": ["0", "3", "100", "3000000000"],
    "small": ["0", "1", "2", "-1"],
    "decimal": ["0.30", "1.5", "100.0", "0.001"],
    "double": ["2e0", "1e-1"],
    "bool": ["TRUE", "FALSE"],
    "text": ["''", "'a'", "'X'", "' '", "'ab'", "','"],
    "date": ["DATE '2024-02-29'"],
    "timestamp": ["TIMESTAMP '2024-02-29 12:00:00.001'"],
}
UNIONS = {"exact": ["int", "decimal", "decimal"], "number": ["int", "small", "decimal", "decimal", "double"], "time": ["date", "timestamp"]}
CHOICES = {
    "places": ["-2", "-1", "0", "1", "2", "7", "20"],
    "unit": ["DAY", "HOUR", "MINUTE", "SECOND"],
    "field": ["YEAR", "QUARTER", "MONTH", "WEEK", "DAY", "DOW", "DOY", "HOUR", "MINUTE", "SECOND"],
    "part": ["YEAR", "QUARTER", "MONTH", "WEEK", "DAYOFMONTH", "DAYOFWEEK", "DAYOFYEAR", "HOUR", "MINUTE", "SECOND"],
    "interval": [f"INTERVAL {it}" for it in ("'1' DAY", "'36' HOUR", "'-90' MINUTE", "'24' HOUR", "'1.5' SECOND")],
    "cast": ["CAST", "TRY_CAST"],
    "integer": ["TINYINT", "SMALLINT", "INT", "BIGINT"],
    "numeric": [f"DECIMAL({precision}, {scale})" for precision, scale in DECIMALS],
    "op": ["+", "-", "*", "/", "%"],
    "is": ["=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"],
    "like": ["'a%'", "'%c'", "'_'", "'a_c'", "'%b%'", "'x_y'", "'abc'", "'a.%'", "'%\\'", "'%!%%' ESCAPE '!'", "'%\\_%'", "'a%c_'", "'%'", "''"],
    "layout": ["'yyyy-MM-dd'", "'yy/MM/dd HH:mm:ss.SSS'", "'HH''h''mm[:ss]'", "'dd.MM.yyyy %'", "'yyyyMMddHH'"],
    "path": ["'$'", "'$.a'", "'$.b'", "'$.a.b'", "'$.a[0]'", "'$.a[1].b'", "'$[1]'"],
    "new": ["''", "'-'", "'$1'", "'\\'"],
}
ATOMS = [*"abcXäß .,😀", *(f"\\{it}" for it in "dDwWsShHvVRn.?<"), "[a-c]", "[^a]", "[\\w&&[^b]]", "[^\\s,]", "[ä-ü]", "[]a]", "[+--]", "[[:alpha:]]", "[a~~b]",
         *(f"\\p{{{it}}}" for it in ("Alpha", "Punct", "Upper", "Lower", "Alnum", "Space", "Digit", "L", "Lu", "IsLatin", "IsAlphabetic")),
         "\\P{Alpha}", "\\pL", "\\x61", "\\u00e4", "\\Q.b?\\E", "\\0141"]
ANCHORS = ["^", "$", "$", "\\b", "\\B", "\\A", "\\z", "\\Z", "(?=b)", "(?<!a)"]
REPEATS = ["", "", "", "*", "+", "?", "*?", "+?", "*+", "{2}", "{1,2}"]
FLAGS = ["", "", "", "", "(?i)", "(?s)", "(?m)", "(?iu)"]
# These take and give any type, which `<T>` stands for.
CHOOSERS = ["COALESCE(<T>, <T>)", "IFNULL(<T>, <T>)", "NULLIF(<T>, <T>)", "IF(<bool>, <T>, <T>)", "GREATEST(<T>, <T>)", "LEAST(<T>, <T>, <T>)",
            "CASE WHEN <bool> THEN <T> ELSE <T> END", "CASE <small> WHEN <small> THEN <T> END"]
TESTS = ["<T> <is> <T>", "<T> <is> <T>", "<T> IS NULL", "<T> IN (<T>, <T>)", "<T> NOT IN (<T>, <T>)", "<T> BETWEEN <T> AND <T>"]
FORMS = {
    "int": ["<int> <op> <int>", "<small> <op> <int>", "MOD(<int>, <int>)", "ABS(<int>)", "- <int>", "ROUND(<int>, <places>)", "FLOOR(<int>)",
            "<cast>(<number> AS <integer>)", "<cast>(<numeral> AS <integer>)", "CAST(<bool> AS INT)", "CHAR_LENGTH(<text>)", "POSITION(<text> IN <text>)",
            "EXTRACT(<field> FROM <time>)", "<part>(<time>)", "TIMESTAMPDIFF(<unit>, <time>, <time>)"],
    "decimal": [*["<decimal> <op> <exact>", "<exact> <op> <decimal>"] * 5, "MOD(<decimal>, <exact>)", "ABS(<decimal>)", "- <decimal>", "ROUND(<decimal>)",
                "ROUND(<decimal>, <places>)", "FLOOR(<decimal>)", "CEIL(<decimal>)", "<cast>(<number> AS <numeric>)", "<cast>(<numeral> AS <numeric>)",
                *(it.replace("<T>", "<exact>").replace("<exact>", "<decimal>", 1) for it in CHOOSERS)],
    "double": ["<double> <op> <number>", "<number> <op> <double>", "ABS(<double>)", "- <double>", "ROUND(<double>, <places>)", "FLOOR(<double>)", "CEIL(<double>)",
               "POWER(<number>, <number>)", "SQRT(<number>)", "EXP(<number>)", "LN(<number>)", "LOG10(<number>)", "CAST(<number> AS DOUBLE)",
               "<cast>(<numeral> AS DOUBLE)", "COALESCE(<double>, <number>)"],
    "bool": ["<bool> AND <bool>", "<bool> OR <bool>", "NOT <bool>", "<bool> IS NOT TRUE", "<bool> IS FALSE", "<cast>(<numeral> AS BOOLEAN)", "CAST(<int> AS BOOLEAN)",
             *["<text> LIKE <like>", "REGEXP(<text>, <regex>)"] * 4,
             *(it.replace("<T>", f"<{kind}>") for it in TESTS for kind in ("number", "exact", "text", "time", "bool"))],
    "text": ["<text> || <text>", "CONCAT(<text>, <text>, <text>)", "UPPER(<text>)", "LOWER(<text>)", "TRIM(<text>)", "LTRIM(<text>)", "RTRIM(<text>)",
             "TRIM(LEADING <text> FROM <text>)", "TRIM(BOTH <text> FROM <text>)", "RTRIM(<text>, <text>)", "SUBSTRING(<text> FROM <small>)",
             "SUBSTRING(<text>, <small>, <small>)", "REPLACE(<text>, <text>, <text>)", "SPLIT_INDEX(<text>, <text>, <small>)",
             *["REGEXP_EXTRACT(<text>, <regex>, 1)", "REGEXP_EXTRACT(<text>, <regex>)", "REGEXP_REPLACE(<text>, <regex>, <new>)"] * 4,
             "JSON_VALUE(<json>, <path>)", "DATE_FORMAT(<timestamp>, <layout>)", "CAST(<number> AS STRING)", "CAST(<time> AS STRING)"],
    "date": ["<date> + <interval>", "<date> - <interval>", "CAST(<time> AS DATE)", "<cast>(<when> AS DATE)", "FLOOR(<date> TO <unit>)", "CEIL(<date> TO DAY)",
             "TIMESTAMPADD(DAY, <small>, <date>)"],
    "timestamp": ["<timestamp> + <interval>", "<timestamp> - <interval>", "<timestamp> + <small> * <interval>", "CAST(<time> AS TIMESTAMP(3))",
                  "<cast>(<when> AS TIMESTAMP(3))", "TO_TIMESTAMP(<when>)", "FLOOR(<timestamp> TO <unit>)", "CEIL(<timestamp> TO <unit>)",
                  "TIMESTAMPADD(<unit>, <small>, <time>)", "TO_TIMESTAMP_LTZ(<number>, 0)", "TO_TIMESTAMP_LTZ(<number>, 3)", "COALESCE(<timestamp>, <time>)"],
}


def value(rng: random.Random, kind: str, type_name: str, row: int) -> str | None:
    """A column's value as text. Texts take turns, so that enough rows have them all."""
    if texts := {"numeral": NUMBERS, "when": TIMES, "json": DOCUMENTS}.get(kind):
        return texts[row % len(texts)]
    if rng.random() < 0.08:
        return None
    if kind == "int":
        bits = {"TINYINT": 7, "SMALLINT": 15, "INT": 31, "BIGINT": 63}[type_name]
        return str(rng.choice([-(2**bits), 2**bits - 1, rng.randint(-9, 9), rng.randint(-99, 99), rng.randint(-(2**bits), 2**bits) >> rng.randint(1, bits)]))
    if kind == "decimal":
        precision, scale = map(int, re.findall(r"\d+", type_name))
        whole = rng.randrange(10 ** min(precision - scale, rng.choice([0, 1, 3, 9, 38])))
        fraction = rng.choice(["", "5", "25", str(rng.randrange(10**38))])[:scale].ljust(scale, "0")
        return f"{rng.choice(['', '', '-'])}{whole}.{fraction}".rstrip(".")
    if kind == "timestamp":
        return f"{rng.choice(DAYS)} {rng.choice(['00:00:00.000', '23:59:59.999', '09:05:07.120', '12:30:00.000'])}"
    return rng.choice({"small": list("0123") + ["-1", "-2", "-9", "30"], "double": DOUBLES, "bool": ["true", "false"], "text": WORDS, "date": DAYS}[kind])


def constant(text: str | None, type_name: str) -> str:
    return f"CAST(NULL AS {type_name})" if text is None else f"CAST('{text}' AS {type_name})"


def regex(rng: random.Random) -> str:
    def pieces(most: int) -> str:
        return "".join(rng.choice(ANCHORS) if rng.random() < 0.2 else rng.choice(ATOMS + ["."] * 5) + rng.choice(REPEATS) for _ in range(rng.randint(1, most)))

    return f"'{rng.choice(FLAGS)}({pieces(2)}){rng.choice(['', '', '$', pieces(1), '|' + pieces(1)])}'"


def expression(rng: random.Random, kind: str, depth: int, found: dict[str, None]) -> str:
    """Adds an expression to `found`, after those that are its operands."""

    def operand(match: re.Match[str]) -> str:
        name = match[1]
        if name in CHOICES or name == "regex":
            return regex(rng) if name == "regex" else rng.choice(CHOICES[name])
        name = rng.choice(UNIONS.get(name, [name]))
        if name in FORMS and depth > 0 and rng.random() < 0.2:
            return f"({expression(rng, name, depth - 1, found)})"
        return rng.choice(CONSTANTS[name] if name in CONSTANTS and rng.random() < 0.2 else list(COLUMNS[name]))

    form = rng.choice(CHOOSERS).replace("<T>", f"<{kind}>") if rng.random() < 0.08 else rng.choice(FORMS[kind])
    text = re.sub(r"<(\w+)>", operand, form)
    found[text] = None
    return text


def ask_flink(program: str, lines: list[str]) -> list[str]:
    with tempfile.NamedTemporaryFile("r") as classpath:
        subprocess.run(["mvn", "-q", "-B", "-f", HERE / "pom.xml", "dependency:build-classpath", f"-Dmdep.outputFile={classpath.name}"], check=True,
                       stdout=subprocess.DEVNULL)
        java = ["java", "-Xmx2g", "-XX:+UseSerialGC", "-Duser.timezone=UTC", "-Dfile.encoding=UTF-8", "-cp", classpath.read(), str(HERE / program)]
    return subprocess.run(java, input="\n".join(lines), stdout=subprocess.PIPE, encoding="utf-8", check=True).stdout.split("\n")[:-1]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--count", type=int, default=1000, help="how many expressions")
    args = parser.parse_args()
    rng = random.Random(args.seed)
    columns = [(name, kind, type_name) for kind, named in COLUMNS.items() for name, type_name in named.items()]
    rows = [{name: value(rng, kind, type_name, row) for name, kind, type_name in columns} for row in range(len(TIMES))]
    found: dict[str, None] = {}
    while len(found) < args.count:
        expression(rng, rng.choices(list(FORMS), [len(it) for it in FORMS.values()])[0], 2, found)

    table = ", ".join(f"{name} {type_name}" for name, _, type_name in columns)
    constants = [", ".join(constant(row[name], type_name) for name, _, type_name in columns) for row in rows]
    answers = ask_flink("Answers.java", [table, json.dumps(constants), *map(json.dumps, found)])
    lines = [[table, *rows], *([text, *json.loads(answer)] for text, answer in zip(found, answers, strict=True) if answer != "[]")]
    print(*(json.dumps(it, ensure_ascii=False, separators=(",", ":")) for it in lines), sep="\n")


if __name__ == "__main__":
    main()
