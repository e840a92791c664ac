//! An Avro schema with full names. Avro's own canonical form would drop defaults and logical types.

use serde_json::Value;

const PRIMITIVES: [&str; 8] =
    ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];

pub fn canonical(schema: Value, namespace: &str) -> Value {
    let mut object = match schema {
        Value::String(name) if PRIMITIVES.contains(&name.as_str()) => return name.into(),
        Value::String(name) => return full_name(&name, namespace).into(),
        Value::Array(branches) => {
            return branches.into_iter().map(|it| canonical(it, namespace)).collect();
        }
        Value::Object(mut object) if object.len() == 1 => {
            return canonical(object.remove("type").unwrap_or_default(), namespace);
        }
        Value::Object(object) => object,
        other => return other,
    };
    let mut namespace = namespace.to_owned();
    if let Some(Value::String(name)) = object.remove("name") {
        let own = object.remove("namespace");
        let name = full_name(&name, own.as_ref().and_then(Value::as_str).unwrap_or(&namespace));
        namespace = name.rsplit_once('.').map_or("", |it| it.0).into();
        object.insert("name".into(), name.into());
    }
    for (key, value) in &mut object {
        match (key.as_str(), value) {
            ("items" | "values" | "aliases", inner) => *inner = canonical(inner.take(), &namespace),
            ("fields", Value::Array(fields)) => {
                for inner in fields.iter_mut().filter_map(|it| it.get_mut("type")) {
                    *inner = canonical(inner.take(), &namespace);
                }
            }
            _ => {}
        }
    }
    object.into()
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() {
        name.into()
    } else {
        format!("{namespace}.{name}")
    }
}
