//! Whether one JSON Schema accepts every value that another does.
//!
//! That is undecidable in practice, so each of the reader's keywords must plainly follow from the writer's. A keyword
//! that is too hard to reason about follows only from the same keyword with the same value.

use std::collections::BTreeSet;
use std::ptr;

use serde_json::Value;

use super::Findings;

/// Keywords that must be the same on both sides.
const OPAQUE: &[&str] = &[
    "pattern",
    "uniqueItems",
    "not",
    "contains",
    "minContains",
    "maxContains",
    "propertyNames",
    "dependencies",
    "dependentRequired",
    "dependentSchemas",
    "unevaluatedItems",
    "unevaluatedProperties",
    "$dynamicRef",
    "$recursiveRef",
];
static ANYTHING: &Value = &Value::Bool(true);

type Documents<'a> = (&'a Value, &'a [(String, Value)]);

/// A schema, and the document in which its references start.
#[derive(Clone, Copy)]
struct Node<'a> {
    schema: &'a Value,
    document: &'a Value,
    others: &'a [(String, Value)],
    /// If set, it stands only for its values of this type.
    only: Option<&'a str>,
}

impl<'a> Node<'a> {
    fn at(self, schema: &'a Value) -> Self {
        Self { schema, only: None, ..self }
    }

    fn get(self, keyword: &str) -> Option<&'a Value> {
        self.schema.get(keyword)
    }

    fn list(self, keyword: &str) -> &'a [Value] {
        self.get(keyword).and_then(Value::as_array).map_or(&[], |it| it)
    }

    /// What its `$ref` leads to.
    fn target(self) -> Option<Self> {
        let reference = self.get("$ref")?.as_str()?;
        let (name, pointer) = reference.split_once('#').unwrap_or((reference, ""));
        let is_named = |it: &&(String, Value)| it.0 == name || it.1["$id"] == name;
        let document = match name {
            "" => self.document,
            _ => &self.others.iter().find(is_named)?.1,
        };
        Some(Self { schema: document.pointer(pointer)?, document, ..self })
    }

    /// The only values that it allows, if it lists them.
    fn values(self) -> Option<&'a [Value]> {
        self.get("const").map(std::slice::from_ref).or(self.get("enum").map(|_| self.list("enum")))
    }

    /// The types that it may allow. `number` stands for those that are not whole.
    fn types(self) -> BTreeSet<&'a str> {
        if let Some(only) = self.only {
            return [only].into();
        } else if let Some(values) = self.values() {
            return values.iter().map(type_of).collect();
        }
        let mut types: BTreeSet<_> = match self.get("type") {
            Some(Value::String(name)) => [name.as_str()].into(),
            Some(_) => self.list("type").iter().filter_map(Value::as_str).collect(),
            None => ["null", "boolean", "number", "string", "array", "object"].into(),
        };
        types.extend(types.contains("number").then_some("integer"));
        types
    }

    /// The schema of a property, unless a pattern may apply to it.
    fn property(self, name: &str) -> Self {
        let rest =
            self.get("additionalProperties").filter(|_| self.get("patternProperties").is_none());
        self.at(self.schema["properties"].get(name).or(rest).unwrap_or(ANYTHING))
    }

    /// The schemas of an array's first elements, and that of the rest.
    fn elements(self) -> (&'a [Value], &'a Value) {
        match self.get("items") {
            Some(Value::Array(first)) => (first, self.get("additionalItems").unwrap_or(ANYTHING)),
            rest => (self.list("prefixItems"), rest.unwrap_or(ANYTHING)),
        }
    }

    /// Its tightest bound, with whether that is exclusive. An upper bound is negated.
    fn bound(self, [inclusive, exclusive]: [&str; 2], sign: f64) -> Option<(f64, bool)> {
        let number = |keyword| Some(sign * self.get(keyword)?.as_f64()?);
        let bounds = [
            number(inclusive).map(|it| (it, self.schema[exclusive] == true)),
            number(exclusive).map(|it| (it, true)),
        ];
        bounds.into_iter().flatten().reduce(|a, b| if a < b { b } else { a })
    }
}

fn type_of(value: &Value) -> &'static str {
    match value {
        Value::Null => "null",
        Value::Bool(_) => "boolean",
        Value::Number(it) if it.as_f64().is_some_and(|it| it.fract() == 0.0) => "integer",
        Value::Number(_) => "number",
        Value::String(_) => "string",
        Value::Array(_) => "array",
        Value::Object(_) => "object",
    }
}

/// The pair is the reader's and the writer's.
pub fn compare(sides: [Documents<'_>; 2], findings: &mut Findings) {
    let [reader, writer] =
        sides.map(|(schema, others)| Node { schema, document: schema, others, only: None });
    Inclusion::default().compare(reader, writer, findings);
}

#[derive(Default)]
struct Inclusion {
    /// The pairs that are being compared. One that comes up again in a recursive schema is taken to hold.
    open: BTreeSet<[*const Value; 2]>,
}

impl Inclusion {
    fn inner(
        &mut self,
        name: Option<&str>,
        reader: Node<'_>,
        writer: Node<'_>,
        findings: &mut Findings,
    ) {
        findings.within(name, |it| self.compare(reader, writer, it));
    }

    fn holds(&mut self, reader: Node<'_>, writer: Node<'_>, findings: &mut Findings) -> bool {
        findings.passes(|it| self.compare(reader, writer, it))
    }

    fn compare(&mut self, reader: Node<'_>, writer: Node<'_>, findings: &mut Findings) {
        let pair = [reader.schema, writer.schema].map(ptr::from_ref);
        if *reader.schema == true || *writer.schema == false || !self.open.insert(pair) {
            return;
        }
        let branches =
            ["oneOf", "anyOf"].map(|it| writer.list(it)).into_iter().find(|it| !it.is_empty());
        let mut parts = Vec::from_iter(writer.list("allOf").iter().map(|it| writer.at(it)));
        parts.extend(writer.target());
        // Whatever the writer allows fits its own keywords, each of its parts, and one of its branches.
        match (branches, &parts[..]) {
            (None, []) => self.keywords(reader, writer, findings),
            (None, [only]) if writer.get("properties").is_none() => {
                self.inner(None, reader, *only, findings)
            }
            _ if findings.passes(|it| self.keywords(reader, writer, it))
                || parts.iter().any(|&part| self.holds(reader, part, findings)) => {}
            (Some(all), _) => {
                all.iter().for_each(|it| self.inner(None, reader, writer.at(it), findings))
            }
            (None, _) => self.keywords(reader, writer, findings),
        }
        self.open.remove(&pair);
    }

    fn keywords(&mut self, reader: Node<'_>, writer: Node<'_>, findings: &mut Findings) {
        let Some(keywords) = reader.schema.as_object() else {
            return findings.add("the reader allows no value");
        };
        let types = writer.types();
        for (keyword, value) in keywords {
            let is_same = |keyword| reader.get(keyword) == writer.get(keyword);
            let follows = match keyword.as_str() {
                _ if !applies(keyword, &types) => true,
                "type" => types.is_subset(&reader.types()),
                "enum" | "const" => {
                    let allowed = reader.values().unwrap_or_default();
                    let is_allowed = |it| allowed.iter().any(|own| findings.step() && own == it);
                    is_same(keyword) || writer.values().is_some_and(|it| it.iter().all(is_allowed))
                }
                "minimum" | "exclusiveMinimum" => {
                    is_tighter(reader, writer, ["minimum", "exclusiveMinimum"], 1.0)
                }
                "maximum" | "exclusiveMaximum" => {
                    is_tighter(reader, writer, ["maximum", "exclusiveMaximum"], -1.0)
                }
                "minLength" | "minItems" | "minProperties" => {
                    *value == 0 || is_tighter(reader, writer, [keyword, ""], 1.0)
                }
                "maxLength" | "maxItems" | "maxProperties" => {
                    is_tighter(reader, writer, [keyword, ""], -1.0)
                }
                "multipleOf" => {
                    let steps = writer.schema[keyword].as_f64().zip(value.as_f64());
                    steps.is_some_and(|(written, read)| (written / read).fract() == 0.0)
                }
                "required" => {
                    let written =
                        BTreeSet::from_iter(writer.list(keyword).iter().filter_map(Value::as_str));
                    let names = reader.list(keyword).iter().filter_map(Value::as_str);
                    // As in Confluent's registry, a default makes up for a missing property.
                    for name in names.filter(|it| {
                        !written.contains(it) && reader.property(it).get("default").is_none()
                    }) {
                        findings.add(format_args!("only the reader requires '{name}'"));
                    }
                    true
                }
                "$ref" => match reader.target() {
                    Some(target) => (self.inner(None, target, writer, findings), true).1,
                    None => is_same(keyword),
                },
                "allOf" => {
                    let parts = reader.list(keyword).iter();
                    parts.for_each(|it| self.inner(None, reader.at(it), writer, findings));
                    true
                }
                "anyOf" | "oneOf" => {
                    let mut fits = |writer| {
                        let mut branches = reader.list(keyword).iter();
                        branches.any(|it| self.holds(reader.at(it), writer, findings))
                    };
                    fits(writer) || types.iter().all(|&it| fits(Node { only: Some(it), ..writer }))
                }
                "if" => ["if", "then", "else"].into_iter().all(is_same),
                "patternProperties" => is_same(keyword),
                other => {
                    !OPAQUE.contains(&other)
                        || is_same(other)
                        || (other == "uniqueItems" && *value == false)
                }
            };
            if !follows {
                findings.add(format_args!(
                    "the reader's '{keyword}' excludes values that the writer allows"
                ));
            }
        }
        if types.contains("object") {
            self.properties(reader, writer, findings);
        }
        if types.contains("array") {
            let ((read, read_rest), (written, written_rest)) =
                (reader.elements(), writer.elements());
            for at in 0..=read.len().max(written.len()) {
                let (read, written) =
                    (read.get(at).unwrap_or(read_rest), written.get(at).unwrap_or(written_rest));
                self.inner(Some("items"), reader.at(read), writer.at(written), findings);
            }
        }
    }

    fn properties(&mut self, reader: Node<'_>, writer: Node<'_>, findings: &mut Findings) {
        let listed = [reader, writer].map(|it| it.schema["properties"].as_object());
        for name in BTreeSet::from_iter(listed.into_iter().flatten().flat_map(|it| it.keys())) {
            let (read, written) = (reader.property(name), writer.property(name));
            if ptr::eq(written.schema, ANYTHING) && !self.holds(read, written, findings) {
                let conflict =
                    "the writer allows any value, since it has no 'additionalProperties': false";
                findings.within(Some(name), |it| it.add(conflict));
            } else {
                self.inner(Some(name), read, written, findings);
            }
        }
        let [read, written] =
            [reader, writer].map(|it| it.at(it.get("additionalProperties").unwrap_or(ANYTHING)));
        self.inner(Some("additionalProperties"), read, written, findings);
        let patterns = writer.schema["patternProperties"].as_object();
        for (pattern, written) in
            patterns.filter(|_| reader.get("patternProperties").is_none()).into_iter().flatten()
        {
            self.inner(Some(pattern), read, writer.at(written), findings);
        }
    }
}

/// Whether the keyword says anything about values of these types.
fn applies(keyword: &str, types: &BTreeSet<&str>) -> bool {
    match keyword {
        "minimum" | "maximum" | "exclusiveMinimum" | "exclusiveMaximum" | "multipleOf" => {
            types.contains("integer") || types.contains("number")
        }
        "minLength" | "maxLength" | "pattern" => types.contains("string"),
        "minItems" | "maxItems" | "uniqueItems" | "contains" => types.contains("array"),
        "minProperties" | "maxProperties" | "required" | "patternProperties" => {
            types.contains("object")
        }
        _ => true,
    }
}

fn is_tighter(reader: Node<'_>, writer: Node<'_>, keywords: [&str; 2], sign: f64) -> bool {
    writer.bound(keywords, sign) >= reader.bound(keywords, sign)
}
