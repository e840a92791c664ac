//! An Avro schema with full names. Avro's own canonical form would drop defaults and logical types.

use serde_json::Value;
use tagline_schema::{NameBudget, SchemaError};

const PRIMITIVES: [&str; 8] =
    ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];

type Result<T> = std::result::Result<T, SchemaError>;

pub fn canonical(schema: Value, outer: &str, budget: &mut NameBudget) -> Result<Value> {
    let mut object = match schema {
        Value::String(name) if PRIMITIVES.contains(&name.as_str()) => return Ok(name.into()),
        Value::String(name) => return Ok(full_name(&name, outer, budget)?.into()),
        Value::Array(branches) => {
            return branches.into_iter().map(|it| canonical(it, outer, budget)).collect();
        }
        Value::Object(mut object) if object.len() == 1 => {
            return canonical(object.remove("type").unwrap_or_default(), outer, budget);
        }
        Value::Object(object) => object,
        other => return Ok(other),
    };
    let mut own_name = None;
    if let Some(Value::String(name)) = object.remove("name") {
        let own = object.remove("namespace");
        let name = full_name(&name, own.as_ref().and_then(Value::as_str).unwrap_or(outer), budget)?;
        object.insert("name".into(), own_name.insert(name).clone().into());
    }
    let namespace = own_name.as_ref().map_or(outer, |it| it.rsplit_once('.').map_or("", |it| it.0));
    for (key, value) in &mut object {
        match (key.as_str(), value) {
            ("items" | "values" | "aliases", inner) => {
                *inner = canonical(inner.take(), namespace, budget)?;
            }
            ("fields", Value::Array(fields)) => {
                for inner in fields.iter_mut().filter_map(|it| it.get_mut("type")) {
                    *inner = canonical(inner.take(), namespace, budget)?;
                }
            }
            _ => {}
        }
    }
    Ok(object.into())
}

fn full_name(name: &str, namespace: &str, budget: &mut NameBudget) -> Result<String> {
    budget.charge(name.len() + namespace.len())?;
    Ok(if name.contains('.') || namespace.is_empty() {
        name.into()
    } else {
        format!("{namespace}.{name}")
    })
}
