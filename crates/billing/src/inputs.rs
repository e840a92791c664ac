//! Reading topics that exist already: Avro and Protobuf, and fields under other names or inside others.

use smallvec::{SmallVec, smallvec};
use tagline_stream::schema::{Column, Decoder, MessagePath, Reading, Scratch};
use tagline_stream::{FlatObject, Job, JsonField, LogClocks, Message, Source};

use crate::events::Decoding;
use crate::json::{Field, fields, read_fields};

/// What a record has at each of some paths.
type Values<'a> = SmallVec<[Option<JsonField<'a>>; 8]>;

/// Where the fields of one input are.
pub struct Mapping<const N: usize> {
    /// Their usual names. The last two are `ts` and `heartbeat`.
    names: [&'static str; N],
    /// The path of each, and then those of any carried fields.
    paths: Vec<String>,
    /// Whether a parameter names the field of `ts`. In JSON that may then be a time as `stream read` prints it.
    is_time_named: bool,
}

impl<const N: usize> Mapping<N> {
    /// Follows the parameters `field.INPUT.NAME`.
    pub fn new(job: &mut Job, input: &str, names: [&'static str; N]) -> Self {
        let mut is_time_named = false;
        let paths = names.map(|name| {
            let parameter = format!("field.{input}.{name}");
            let path = job.param_if_given(&parameter, Path(name.into()));
            is_time_named |= name == "ts" && path.is_some();
            path.inspect(|_| job.adjustable(&parameter)).map_or(name.into(), |it| it.0)
        });
        Self { names, paths: paths.into(), is_time_named }
    }

    /// Reads a stream in any format. `usual` gives a quicker source for JSON that has the usual names.
    pub fn source<T: 'static>(
        self,
        (stream, usual): (&str, fn(&str) -> Source<T>),
        decode: impl Fn([Field<'_>; N], &Message<'_>, LogClocks) -> Decoding<T> + Copy + 'static,
    ) -> Source<T> {
        let is_usual = self.paths == self.names && !self.is_time_named;
        let (names, usual) = (self.names, is_usual.then(|| usual(stream)));
        self.read(stream, usual, move |values, message, clocks| {
            decode(read_fields(names, values), message, clocks)
        })
    }

    /// The same for a decoder that also gets what a record has at some `more` paths.
    pub fn source_with_more<T: 'static>(
        mut self,
        stream: &str,
        more: Vec<String>,
        decode: impl Fn(
            ([Field<'_>; N], &[Option<JsonField<'_>>]),
            &Message<'_>,
            LogClocks,
        ) -> Decoding<T>
        + Clone
        + 'static,
    ) -> Source<T> {
        let names = self.names;
        self.paths.extend(more);
        self.read(stream, None, move |values, message, clocks| {
            decode((read_fields(names, values), &values[N..]), message, clocks)
        })
    }

    fn read<T: 'static>(
        self,
        stream: &str,
        json: Option<Source<T>>,
        decode: impl Fn(&[Option<JsonField<'_>>], &Message<'_>, LogClocks) -> Decoding<T>
        + Clone
        + 'static,
    ) -> Source<T> {
        let columns = Vec::from_iter(self.paths.iter().enumerate().map(|(at, path)| {
            Column::at(path).read_as(if at == N - 2 {
                Reading::Milliseconds
            } else {
                Reading::Plain
            })
        }));
        let (is_time_named, decode_json) = (self.is_time_named, decode.clone());
        let json = json.unwrap_or_else(|| {
            json_source(stream, self.paths, &columns, move |values, message, clocks| {
                let Some(ts) = values[N - 2].filter(|_| is_time_named).and_then(printed_time)
                else {
                    return decode_json(values, message, clocks);
                };
                let mut values = Values::from_slice(values);
                values[N - 2] = Some(JsonField::Whole(ts));
                decode_json(&values, message, clocks)
            })
        });
        json.with_schema_field_list(columns, move |values, message, clocks| {
            if values[N - 2] == Some(JsonField::Whole(0)) {
                return Err("ts is missing, or 0".into());
            }
            decode(values, message, clocks)
        })
        .without_key_schemas()
    }
}

/// The milliseconds of a time such as `2027-01-10T18:39:07.250Z`. One without `Z` or an offset could be in any zone, and has none.
#[inline]
fn printed_time(field: JsonField<'_>) -> Option<u64> {
    let text = match field {
        JsonField::Text(text) => text,
        JsonField::Json(text) => text.strip_prefix('"')?.strip_suffix('"')?,
        JsonField::Whole(_) | JsonField::Object => return None,
    };
    text.parse::<jiff::Timestamp>().ok()?.as_millisecond().try_into().ok()
}

/// Reads JSON by the paths of its fields.
fn json_source<T: 'static>(
    stream: &str,
    paths: Vec<String>,
    columns: &[Column],
    decode: impl Fn(&[Option<JsonField<'_>>], &Message<'_>, LogClocks) -> Decoding<T> + Clone + 'static,
) -> Source<T> {
    let is_plain = |path: &String| path.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'_');
    let count = paths.len();
    let is_flat = (0..count).all(|at| is_plain(&paths[at]) && !paths[..at].contains(&paths[at]));
    let projection =
        Decoder::json().project(&MessagePath::default(), columns).expect("JSON has one type");
    let (names, decode_row, mut scratch) = (paths.clone(), decode.clone(), Scratch::default());
    let source = Source::with_clocks(stream, move |message, clocks| {
        scratch.reset();
        let mut values: Values<'_> = smallvec![None; count];
        let is_read = message.json_text().filter(|_| is_flat).and_then(|text| {
            let number_of = |name: &str| names.iter().position(|it| it == name);
            FlatObject::for_each(text, &names, number_of, |at, value| {
                values[at] = Some(value);
                Some(())
            })
        });
        if is_read.is_none()
            && let Err(error) =
                projection.read(message.json().unwrap_or_default(), &scratch, &mut values)
        {
            // The usual parser says better what is wrong with bad JSON.
            return Err(fields(message, []).err().unwrap_or(error.to_string()));
        }
        decode(&values, message, clocks)
    });
    if !is_flat {
        return source;
    }
    source.with_numbered_columns(
        move |name| paths.iter().position(|it| it == name),
        move |found, message| {
            let mut values: Values<'_> = smallvec![None; count];
            found.for_each(|(at, value)| values[at] = Some(value));
            decode_row(&values, message, LogClocks::without_jump(message.logged)).ok()
        },
    )
}

/// A field's name at each level, with dots between.
pub struct Path(String);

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
