//! Builds the table of an Avro schema from its JSON, one text after another.
//!
//! It fails only if the schema does not say what a record's bytes are. Any other breach of Avro's rules is noted as an
//! objection, which refuses a new registration and no record.

use std::collections::{HashMap, HashSet};

use serde_json::Value;
use serde_json::value::to_raw_value;
use tagline_batch::time::{self, TimeKind, Unit};
use tagline_batch::{CONNECTS_DECIMAL, SCALED_DECIMAL};

use super::{Avro, Content, Count, FieldNotes, Named, TimeType, Type, TypeId};
use crate::limits::{NameBudget, quoted};
use crate::{SchemaError, Source};

type Result<T> = std::result::Result<T, SchemaError>;

#[derive(Default)]
struct Parser {
    avro: Avro,
    /// A later definition hides an earlier one.
    defined: HashMap<String, TypeId>,
    /// The first type of the text that is being parsed.
    first_own: TypeId,
    /// Each mention that came before its definition, with the place that stands in for it.
    early_mentions: Vec<(TypeId, String)>,
    budget: NameBudget,
}

impl Avro {
    pub(crate) fn parse(source: &Source<'_>) -> Result<Self> {
        let mut parser = Parser::default();
        for (name, text) in source.references {
            let within = |it| SchemaError(format!("in the reference {}: {it}", quoted(name)));
            parser.text(text).map_err(within)?;
        }
        parser.avro.objection = None;
        parser.avro.root = parser.text(source.text)?;
        parser.finish()
    }
}

impl Parser {
    fn text(&mut self, text: &str) -> Result<TypeId> {
        self.first_own = self.avro.types.len() as TypeId;
        // The parser of JSON bounds the depth, and no mention is followed into its definition.
        self.schema(&serde_json::from_str(text).map_err(SchemaError::new)?, "")
    }

    fn add(&mut self, ty: Type) -> TypeId {
        self.avro.types.push(ty);
        self.avro.types.len() as TypeId - 1
    }

    fn object_if(&mut self, is_wrong: bool, objection: impl FnOnce() -> String) {
        if is_wrong {
            self.avro.objection.get_or_insert_with(|| SchemaError(objection()));
        }
    }

    fn check_name(&mut self, name: &str) {
        let mut letters = name.chars();
        let is_valid = letters.next().is_some_and(|it| it.is_alphabetic() || it == '_')
            && letters.all(|it| it.is_alphanumeric() || it == '_');
        self.object_if(!is_valid, || format!("{} is not a valid name in Avro", quoted(name)));
    }

    fn check_names<'a>(&mut self, names: impl Iterator<Item = &'a str>) {
        let mut seen = HashSet::new();
        for name in names {
            self.check_name(name);
            self.object_if(!seen.insert(name), || format!("{} is there twice", quoted(name)));
        }
    }

    fn full_name(&mut self, name: &str, namespace: &str) -> Result<String> {
        self.budget.charge(name.len() + namespace.len())?;
        Ok(match name.contains('.') || namespace.is_empty() {
            true => name.strip_prefix('.').unwrap_or(name).into(),
            false => format!("{namespace}.{name}"),
        })
    }

    fn schema(&mut self, schema: &Value, namespace: &str) -> Result<TypeId> {
        let kind = match schema {
            Value::String(name) => name,
            Value::Array(branches) => return self.union(branches, namespace),
            Value::Object(object) => match object.get("type") {
                Some(Value::String(kind)) => kind,
                Some(inner) => {
                    let first_new = self.avro.types.len() as TypeId;
                    let ty = self.schema(inner, namespace)?;
                    if ty >= first_new {
                        give_meaning(&mut self.avro.types[ty as usize], schema);
                    }
                    return Ok(ty);
                }
                None => return Err(SchemaError::new("a schema lacks its \"type\"")),
            },
            _ => return Err(SchemaError::new("a type is a name, an object or an array")),
        };
        let mut ty = match (kind.as_str(), schema.is_object()) {
            ("null", _) => Type::Null,
            ("boolean", _) => Type::Bool,
            ("int", _) => Type::Int,
            ("long", _) => Type::Long,
            ("float", _) => Type::Float,
            ("double", _) => Type::Double,
            ("string", _) => Type::Bytes(None, Content::Text),
            ("bytes", _) => Type::Bytes(None, Content::Opaque),
            ("array", true) => Type::Array(self.schema(part(schema, "items")?, namespace)?),
            ("map", true) => Type::Map(self.schema(part(schema, "values")?, namespace)?),
            ("error", _) if schema.get("fields").is_none() => return self.mention(kind, namespace),
            ("record" | "error" | "enum" | "fixed", true) => {
                return self.definition(kind, schema, namespace);
            }
            (name, _) => return self.mention(name, namespace),
        };
        give_meaning(&mut ty, schema);
        Ok(self.add(ty))
    }

    /// As in Java, a short name that its namespace lacks so far means the type that has no namespace.
    fn mention(&mut self, written: &str, namespace: &str) -> Result<TypeId> {
        let name = self.full_name(written, namespace)?;
        if let Some(&ty) = self.defined.get(&name).or_else(|| self.defined.get(written)) {
            return Ok(ty);
        }
        // To all checks that come before its definition, it looks like some record.
        let stand_in = self.add(Type::Record([].into()));
        self.early_mentions.push((stand_in, name));
        Ok(stand_in)
    }

    fn union(&mut self, branches: &[Value], namespace: &str) -> Result<TypeId> {
        let branches = branches.iter().map(|it| self.schema(it, namespace));
        let (branches, mut seen) = (branches.collect::<Result<Box<[_]>>>()?, HashSet::new());
        for &branch in &branches {
            let ty = self.avro.ty(branch);
            if let Type::Union(_) = ty {
                return Err(SchemaError::new("a union is directly within another"));
            }
            let is_named = matches!(ty, Type::Record(_) | Type::Enum(_) | Type::Bytes(Some(_), _));
            let is_repeated = !seen.insert((ty.encoding(), is_named.then_some(branch)));
            self.object_if(is_repeated, || "a union has one type twice".into());
        }
        Ok(self.add(Type::Union(branches)))
    }

    fn definition(&mut self, kind: &str, schema: &Value, outer: &str) -> Result<TypeId> {
        let full_name =
            self.full_name(name_of(schema)?, schema["namespace"].as_str().unwrap_or(outer))?;
        full_name.split('.').for_each(|it| self.check_name(it));
        let namespace = full_name.rsplit_once('.').map_or("", |it| it.0);
        let place = self.add(Type::Record([].into()));
        let earlier = self.defined.insert(full_name.clone(), place);
        let is_repeated = earlier.is_some_and(|it| it >= self.first_own);
        self.object_if(is_repeated, || format!("{} is defined twice", quoted(&full_name)));
        let mut ty = match kind {
            "fixed" => {
                let size = part(schema, "size")?.as_u64().and_then(|it| it.try_into().ok());
                let size = size.ok_or_else(|| SchemaError::new("a \"size\" is a whole number"))?;
                Type::Bytes(Some(size), Content::Opaque)
            }
            "enum" => self.symbols(schema)?,
            _ => self.fields(place, schema, namespace)?,
        };
        give_meaning(&mut ty, schema);
        if full_name == SCALED_DECIMAL {
            self.avro.scaled_decimal = Some(place);
        }
        self.avro.types[place as usize] = ty;
        let aliases = strings(&schema["aliases"]).map(|it| self.full_name(it, namespace));
        let (aliases, has_default) =
            (aliases.collect::<Result<_>>()?, schema["default"].is_string());
        self.avro.names.insert(place, Named { full_name, aliases, has_default });
        Ok(place)
    }

    fn symbols(&mut self, schema: &Value) -> Result<Type> {
        let symbols = list(schema, "symbols")?.iter().map(|it| it.as_str().map(Box::from));
        let symbols: Box<[Box<str>]> = (symbols.collect::<Option<_>>())
            .ok_or_else(|| SchemaError::new("an enum's symbols are strings"))?;
        self.check_names(symbols.iter().map(|it| &**it));
        let is_foreign = |default: &str| symbols.iter().all(|it| **it != *default);
        self.object_if(schema["default"].as_str().is_some_and(is_foreign), || {
            "an enum's default is none of its symbols".into()
        });
        Ok(Type::Enum(symbols))
    }

    fn fields(&mut self, record: TypeId, schema: &Value, namespace: &str) -> Result<Type> {
        let mut fields = Vec::<(Box<str>, _)>::new();
        for field in list(schema, "fields")? {
            let (name, ty) = (name_of(field)?, self.schema(part(field, "type")?, namespace)?);
            let default = field.get("default");
            self.object_if(default.is_some_and(|it| !self.may_be(ty, it)), || {
                format!("the default of {} is not of its type", quoted(name))
            });
            let default = default.and_then(|it| to_raw_value(it).ok());
            let aliases = Vec::from_iter(strings(&field["aliases"]).map(String::from));
            if default.is_some() || !aliases.is_empty() {
                let notes = FieldNotes { default, aliases };
                self.avro.field_notes.insert((record, fields.len()), notes);
            }
            fields.push((name.into(), ty));
        }
        self.check_names(fields.iter().map(|it| &*it.0));
        Ok(Type::Record(fields.into()))
    }

    /// Whether a default is the kind of JSON that the type takes. What is within it is not looked at.
    fn may_be(&self, ty: TypeId, default: &Value) -> bool {
        match (self.avro.ty(ty), default) {
            (Type::Union(branches), _) => branches.iter().any(|&it| self.may_be(it, default)),
            (Type::Int | Type::Long, Value::Number(number)) => number.is_i64(),
            (Type::Float | Type::Double, Value::String(text)) => text.parse::<f64>().is_ok(),
            (Type::Null, Value::Null)
            | (Type::Bool, Value::Bool(_))
            | (Type::Float | Type::Double | Type::Time(_), Value::Number(_))
            | (Type::Bytes(..) | Type::Enum(_), Value::String(_))
            | (Type::Array(_), Value::Array(_))
            | (Type::Map(_) | Type::Record(_), Value::Object(_)) => true,
            _ => false,
        }
    }

    /// Puts each definition in the place of its early mentions. Failing that, a name means a type that has no
    /// namespace, or else an alias.
    fn finish(self) -> Result<Avro> {
        let Self { mut avro, defined, early_mentions, .. } = self;
        let (mut places, mut aliased) =
            (Vec::from_iter(0..avro.types.len() as TypeId), HashMap::new());
        for ty in places.iter().copied() {
            let aliases = avro.name(ty).into_iter().flat_map(|it| &it.aliases);
            aliased.extend(aliases.map(|alias| (alias.clone(), ty)));
        }
        for (stand_in, name) in early_mentions {
            let plain = || defined.get(name.rsplit_once('.')?.1);
            let found = defined.get(&name).or_else(plain).or(aliased.get(&name));
            let undefined = || SchemaError(format!("the type {} is not defined", quoted(&name)));
            places[stand_in as usize] = *found.ok_or_else(undefined)?;
        }
        let mend = |ty: &mut TypeId| *ty = places[*ty as usize];
        for ty in &mut avro.types {
            match ty {
                Type::Array(inner) | Type::Map(inner) => mend(inner),
                Type::Union(branches) => branches.iter_mut().for_each(mend),
                Type::Record(fields) => fields.iter_mut().for_each(|it| mend(&mut it.1)),
                _ => {}
            }
        }
        mend(&mut avro.root);
        Ok(avro)
    }
}

impl Type {
    /// Its name in Avro, without any logical type.
    pub fn encoding(&self) -> &'static str {
        match self {
            Self::Null => "null",
            Self::Bool => "boolean",
            Self::Int | Self::Time(TimeType { count: Count::Int, .. }) => "int",
            Self::Long | Self::Time(TimeType { count: Count::Long, .. }) => "long",
            Self::Float => "float",
            Self::Double | Self::Time(TimeType { count: Count::Double, .. }) => "double",
            Self::Bytes(Some(_), _) => "fixed",
            Self::Bytes(None, Content::Text) => "string",
            Self::Bytes(None, _) => "bytes",
            Self::Enum(_) => "enum",
            Self::Union(_) => "union",
            Self::Array(_) => "array",
            Self::Map(_) => "map",
            Self::Record(_) => "record",
        }
    }
}

/// Applies the schema's logical type, or else its name in Kafka Connect. One that does not suit the type is ignored.
fn give_meaning(ty: &mut Type, schema: &Value) {
    use {TimeKind::*, Unit::*};
    let [logical, connects] =
        ["logicalType", "connect.name"].map(|it| schema[it].as_str().unwrap_or_default());
    let count = match ty {
        Type::Int => Count::Int,
        Type::Long => Count::Long,
        Type::Double => Count::Double,
        Type::Bytes(size, content @ Content::Opaque) => {
            let meant = match (logical, *size) {
                ("decimal", _) => decimal(schema),
                ("big-decimal", None) => Some(Content::BigDecimal),
                ("uuid", None | Some(16)) => Some(Content::Uuid),
                _ => None,
            };
            let scale = schema["connect.parameters"]["scale"].as_str();
            let scale =
                scale.filter(|_| connects == CONNECTS_DECIMAL).and_then(|it| it.parse().ok());
            *content = meant.or(scale.map(|it| Content::Decimal(0, it))).unwrap_or(*content);
            return;
        }
        _ => return,
    };
    let meant = match (count, logical) {
        (Count::Int, "date") => Some((Date, Days)),
        (Count::Int, "time-millis") => Some((Length, Millis)),
        (Count::Long, "time-micros") => Some((Length, Micros)),
        (Count::Long, "timestamp-millis") => Some((Instant, Millis)),
        (Count::Long, "timestamp-micros") => Some((Instant, Micros)),
        (Count::Long, "timestamp-nanos") => Some((Instant, Nanos)),
        (Count::Long, "local-timestamp-millis") => Some((Local, Millis)),
        (Count::Long, "local-timestamp-micros") => Some((Local, Micros)),
        (Count::Long, "local-timestamp-nanos") => Some((Local, Nanos)),
        _ => None,
    };
    if let Some((kind, unit)) = meant.or_else(|| time::named_by_connect(connects)) {
        *ty = Type::Time(TimeType { count, kind, unit, is_connects: meant.is_none() });
    }
}

fn decimal(schema: &Value) -> Option<Content> {
    let precision = schema["precision"].as_u64()? as usize;
    let scale = schema.get("scale").map_or(Some(0), Value::as_u64)? as usize;
    (precision >= scale.max(1)).then_some(Content::Decimal(precision, scale))
}

fn part<'a>(schema: &'a Value, name: &str) -> Result<&'a Value> {
    schema.get(name).ok_or_else(|| SchemaError(format!("a schema or a field lacks its {name:?}")))
}

fn name_of(schema: &Value) -> Result<&str> {
    part(schema, "name")?.as_str().ok_or_else(|| SchemaError::new("a \"name\" is a string"))
}

fn list<'a>(schema: &'a Value, name: &str) -> Result<&'a Vec<Value>> {
    part(schema, name)?.as_array().ok_or_else(|| SchemaError(format!("{name:?} is an array")))
}

fn strings(list: &Value) -> impl Iterator<Item = &str> {
    list.as_array().into_iter().flatten().filter_map(Value::as_str)
}
