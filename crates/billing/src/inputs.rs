//! Reading topics that exist already: Avro and Protobuf, and fields under other names or inside others.

use tagline_stream::schema::{Column, Decoder, MessagePath, Reading, Scratch};
use tagline_stream::{Decoded, FlatObject, Job, JsonField, LogClocks, Message, Source};

use crate::json::{Field, fields, flat_fields, read_fields};

/// Makes an event of its fields. The last two are `ts` and `heartbeat`.
pub type Decode<T, const N: usize> =
    fn([Field<'_>; N], &Message<'_>, LogClocks) -> Result<Decoded<T>, String>;

/// Extends `usual`, which reads JSON that has these names, with the other formats and the parameters `field.STREAM.NAME`.
pub fn in_any_form<T: 'static, const N: usize>(
    job: &mut Job,
    (stream, usual): (&str, Source<T>),
    names: [&'static str; N],
    decode: Decode<T, N>,
) -> Source<T> {
    let paths = names.map(|name| {
        let parameter = format!("field.{stream}.{name}");
        let path = job.param_if_given(&parameter, Path(name.into()));
        path.inspect(|_| job.adjustable(&parameter)).map_or(name.into(), |it| it.0)
    });
    let columns: [Column; N] = std::array::from_fn(|at| {
        let reading = if names[at] == "ts" { Reading::Milliseconds } else { Reading::Plain };
        Column::at(&paths[at]).read_as(reading)
    });
    let source =
        if paths == names { usual } else { renamed(stream, names, paths, &columns, decode) };
    source.with_schema_fields(columns, move |values, message, clocks| {
        if values[N - 2] == Some(JsonField::Whole(0)) {
            return Err("ts is missing, or 0".into());
        }
        decode(read_fields(names, values), message, clocks)
    })
}

/// Reads JSON whose fields are at other paths.
fn renamed<T: 'static, const N: usize>(
    stream: &str,
    names: [&'static str; N],
    paths: [String; N],
    columns: &[Column],
    decode: Decode<T, N>,
) -> Source<T> {
    let is_plain = |path: &String| path.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    let is_flat = (0..N).all(|at| is_plain(&paths[at]) && !paths[..at].contains(&paths[at]));
    let projection =
        Decoder::json().project(&MessagePath::default(), columns).expect("JSON has one type");
    let (flat_names, mut scratch) = (paths.clone(), Scratch::default());
    let source = Source::with_clocks(stream, move |message, clocks| {
        if let Some(text) = message.json_text().filter(|_| is_flat)
            && let Some(values) = FlatObject::pick(text, flat_names.each_ref().map(String::as_str))
        {
            return decode(flat_fields(names, values), message, clocks);
        }
        scratch.reset();
        let mut values = [None; N];
        if let Err(error) =
            projection.read(message.json().unwrap_or_default(), &scratch, &mut values)
        {
            // The usual parser says better what is wrong with bad JSON.
            return Err(fields(message, names).err().unwrap_or(error.to_string()));
        }
        decode(read_fields(names, &values), message, clocks)
    });
    if !is_flat {
        return source;
    }
    source.with_numbered_columns(
        move |name| paths.iter().position(|it| it == name),
        move |found, message| {
            let mut values = [None; N];
            for (at, value) in found {
                values[at] = Some(
                    Some(value)
                        .filter(|it| matches!(it, JsonField::Text(_) | JsonField::Whole(_)))?,
                );
            }
            decode(read_fields(names, &values), message, LogClocks::without_jump(message.logged))
                .ok()
        },
    )
}

/// A field's name at each level, with dots between.
struct Path(String);

impl std::str::FromStr for Path {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.split('.').any(|it| it.is_empty() || it != it.trim())
            || text.starts_with("$.")
            || text.contains('[')
        {
            true => Err("a path is names and indexes with dots between, such as imp.0.price"),
            false => Ok(Self(text.into())),
        }
    }
}

impl std::fmt::Display for Path {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}
