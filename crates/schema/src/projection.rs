//! Reading only some of a record's fields.
//!
//! The record's framing is checked throughout, but a value is judged only if it is read.

use smallvec::SmallVec;
use tagline_batch::{Field, is_same_in_any_case};

use crate::decoder::with_layout;
use crate::layout::{Key, Layout, Nested, Pass, Picks, Result, Scratch, TypeId, UNWANTED, Value};
use crate::{DecodeError, Decoder, Reading, render};

/// A field to be read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Column {
    /// What [`Projection::to_json`] calls it.
    pub name: String,
    /// At each level, the name of a field, the key of a map, or an array's index from 0.
    pub path: Vec<String>,
    /// What it is read into.
    pub reading: Reading,
    /// See [`Column::in_any_case`].
    pub ignores_case: bool,
    /// See [`Column::cut_to`].
    pub max_name_bytes: usize,
}

impl Column {
    /// The outermost field with this name, which may contain dots.
    pub fn named(name: &str) -> Self {
        Self {
            name: name.into(),
            path: vec![name.into()],
            reading: Reading::Plain,
            ignores_case: false,
            max_name_bytes: usize::MAX,
        }
    }

    /// The field at a path with dots between its levels, such as `imp.0.price`.
    pub fn at(path: &str) -> Self {
        Self { path: path.split('.').map(Into::into).collect(), ..Self::named(path) }
    }

    /// The same, unless the schema has its outermost field only in another case.
    #[must_use]
    pub fn in_any_case(self) -> Self {
        Self { ignores_case: true, ..self }
    }

    /// When case is ignored, a longer name in the schema is cut to this many bytes first.
    #[must_use]
    pub fn cut_to(self, max_name_bytes: usize) -> Self {
        Self { max_name_bytes, ..self }
    }

    /// How well an outermost field's name suits it, if it does: 0 for its own name, and 1 for that in another case.
    fn distance(&self, name: &str) -> Option<u8> {
        let own = self.path.first()?;
        let [name_cut, own_cut] =
            [name, own].map(|it| &it[..it.floor_char_boundary(self.max_name_bytes)]);
        (name == own || self.ignores_case && is_same_in_any_case(name_cut, own_cut))
            .then_some((name != own).into())
    }

    /// The same field, read this way.
    #[must_use]
    pub fn read_as(self, reading: Reading) -> Self {
        Self { reading, ..self }
    }
}

/// Reads fixed columns of the records of one type.
#[derive(Debug)]
pub struct Projection {
    decoder: Decoder,
    ty: TypeId,
    root: Wanted,
    /// Each column, with what it wants of its outermost field. Those of a map, or of a union's further records, are found
    /// by these.
    columns: Vec<(Column, Wanted)>,
}

/// What is wanted of one value, and of those within it.
#[derive(Debug, Default)]
struct Wanted {
    /// The columns that are this value itself.
    columns: SmallVec<[(usize, Reading); 1]>,
    members: Vec<(String, Wanted)>,
    /// The members by their fields' numbers, where the schema has fixed those.
    picks: Option<Picks>,
}

impl Projection {
    pub(crate) fn new(decoder: Decoder, ty: TypeId, columns: &[Column]) -> Self {
        let mut root = Wanted::default();
        let fields = with_layout!(decoder, |layout| layout.fields(ty)).unwrap_or_default().1;
        for (index, column) in columns.iter().enumerate() {
            let mut path = Vec::from_iter(column.path.iter().map(String::as_str));
            if let Some(first) = path.first_mut() {
                let alike = fields.iter().filter_map(|it| Some((column.distance(it.0)?, it.0)));
                *first = alike.min_by_key(|it| it.0).map_or(*first, |it| it.1);
            }
            root.add(&path, index, column);
        }
        with_layout!(decoder, |layout| root.bind(layout, ty));
        let columns = columns.iter().enumerate().map(|(index, column)| {
            let mut within = Wanted::default();
            within.add(
                &Vec::from_iter(column.path.iter().skip(1).map(String::as_str)),
                index,
                column,
            );
            (column.clone(), within)
        });
        Self { decoder, ty, root, columns: columns.collect() }
    }

    /// Sets one of `fields` for each column: to none if the record lacks it, or if a value on its path is null.
    /// Text without escapes and whole numbers take no allocation.
    ///
    /// # Panics
    /// If there are fewer fields than columns.
    pub fn read<'a>(
        &'a self,
        payload: &'a [u8],
        scratch: &'a Scratch,
        fields: &mut [Option<Field<'a>>],
    ) -> Result<()> {
        fields[..self.columns.len()].fill(None);
        let pass = Pass::new(payload, scratch);
        with_layout!(self.decoder, |layout| match layout.root(self.ty, payload, &pass)? {
            Value::Nested(root) if self.root.picks.as_ref().is_some_and(|it| it.ty == root.ty) => {
                self.root.enter(layout, root, &pass, fields)
            }
            Value::Nested(root) if !root.is_array => self.read_by_name(layout, root, &pass, fields),
            _ => Err(DecodeError::NoFields),
        })
    }

    /// The last field of a column's own name counts, or else the first in another case.
    #[inline(never)]
    fn read_by_name<'a>(
        &self,
        layout: &'a impl Layout,
        root: Nested<'a>,
        pass: &Pass<'a>,
        fields: &mut [Option<Field<'a>>],
    ) -> Result<()> {
        let mut is_met = SmallVec::<[_; 32]>::from_elem(false, self.columns.len());
        layout.members(root, None, pass, |key, value| {
            let Key::Name(name) = key else { return Ok(()) };
            for (index, (column, wanted)) in self.columns.iter().enumerate() {
                if column.distance(name).is_some_and(|it| it == 0 || !is_met[index]) {
                    (is_met[index], fields[index]) = (true, None);
                    wanted.take(layout, value, pass, fields)?;
                }
            }
            Ok(())
        })
    }

    /// Appends an object with the columns that the record has, each under its name. If it fails, `out` is as it was.
    pub fn to_json(&self, payload: &[u8], out: &mut Vec<u8>) -> Result<()> {
        let scratch = Scratch::default();
        let mut fields = SmallVec::<[_; 16]>::from_elem(None, self.columns.len());
        self.read(payload, &scratch, &mut fields)?;
        out.push(b'{');
        let start = out.len();
        for (name, field) in
            self.columns.iter().zip(fields).filter_map(|it| Some((&it.0.0.name, it.1?)))
        {
            out.extend((out.len() > start).then_some(b','));
            render::put(name, out);
            out.push(b':');
            match field {
                Field::Text(text) => render::put(text, out),
                Field::Whole(number) => render::put(number, out),
                Field::Json(json) => out.extend_from_slice(json.as_bytes()),
                Field::Object => unreachable!("an object is read as its JSON"),
            }
        }
        out.push(b'}');
        Ok(())
    }
}

impl Wanted {
    fn add(&mut self, path: &[&str], index: usize, column: &Column) {
        let wanted = path.iter().fold(self, |wanted, name| wanted.member(name));
        wanted.columns.push((index, column.reading.clone()));
    }

    fn member(&mut self, name: &str) -> &mut Self {
        let index = self.position(name).unwrap_or_else(|| {
            self.members.push((name.into(), Self::default()));
            self.members.len() - 1
        });
        &mut self.members[index].1
    }

    fn position(&self, name: &str) -> Option<usize> {
        self.members.iter().position(|it| it.0 == name)
    }

    fn bind(&mut self, layout: &impl Layout, ty: TypeId) {
        let Some((ty, fields)) = layout.fields(ty).filter(|_| !self.members.is_empty()) else {
            return;
        };
        let mut by_field = vec![UNWANTED; fields.len()];
        let bind = |(pick, (name, member)): (u32, &mut (String, Self))| {
            let Some(index) = fields.iter().position(|it| it.0 == name) else { return UNWANTED };
            member.bind(layout, fields[index].1);
            by_field[index] = pick;
            index as u32
        };
        let by_pick = (0..).zip(&mut self.members).map(bind).collect();
        self.picks = Some(Picks { ty, by_field: by_field.into(), by_pick });
    }

    fn enter<'a>(
        &self,
        layout: &'a impl Layout,
        nested: Nested<'a>,
        pass: &Pass<'a>,
        fields: &mut [Option<Field<'a>>],
    ) -> Result<()> {
        let picks = self.picks.as_ref().filter(|it| it.ty == nested.ty);
        layout.members(
            nested,
            picks,
            pass,
            #[inline(always)]
            |key, value| {
                let member = match key {
                    Key::Picked(index) => Some(&self.members[index as usize].1),
                    Key::Name(name) => self.find_afresh(name, fields),
                    Key::Index(index) => {
                        self.find_afresh(itoa::Buffer::new().format(index), fields)
                    }
                };
                member.map_or(Ok(()), |it| it.take(layout, value, pass, fields))
            },
        )
    }

    #[inline(always)]
    fn take<'a>(
        &self,
        layout: &'a impl Layout,
        value: Value<'a>,
        pass: &Pass<'a>,
        fields: &mut [Option<Field<'a>>],
    ) -> Result<()> {
        for (column, reading) in &self.columns {
            fields[*column] = Some(render::field(layout, value, reading, pass)?);
        }
        match value {
            Value::Nested(nested) if !self.members.is_empty() => {
                self.enter(layout, nested, pass, fields)
            }
            _ => Ok(()),
        }
    }

    /// Finds a member, and forgets any earlier value of it, since the last of a map's equal keys counts.
    fn find_afresh(&self, name: &str, fields: &mut [Option<Field<'_>>]) -> Option<&Self> {
        let member = &self.members[self.position(name)?].1;
        member.forget(fields);
        Some(member)
    }

    fn forget(&self, fields: &mut [Option<Field<'_>>]) {
        self.columns.iter().for_each(|&(column, _)| fields[column] = None);
        self.members.iter().for_each(|(_, member)| member.forget(fields));
    }
}
