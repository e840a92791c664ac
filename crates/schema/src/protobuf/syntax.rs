//! Takes from a `.proto` file what says how its records are encoded, and passes over options, ranges and services.
//!
//! The result is a descriptor whose names are not resolved.

use prost_reflect::prost_types::field_descriptor_proto::{Label, Type};
use prost_reflect::prost_types::{
    DescriptorProto, EnumDescriptorProto, EnumValueDescriptorProto, FieldDescriptorProto,
    FileDescriptorProto, MessageOptions,
};

use super::scan::{error_at, tokens};
use crate::limits::NameBudget;
use crate::{ENTRIES_LAST, SchemaError};

type Result<T> = std::result::Result<T, SchemaError>;

pub(super) fn parse(text: &str, budget: &mut NameBudget) -> Result<FileDescriptorProto> {
    Parser { text, rest: &tokens(text, budget)? }.file()
}

struct Parser<'a> {
    text: &'a str,
    /// The scan has bounded their nesting.
    rest: &'a [&'a str],
}

/// A message or a file that is being parsed.
#[derive(Default)]
struct Scope {
    own: DescriptorProto,
    implied: Vec<DescriptorProto>,
    oneofs: i32,
}

impl Scope {
    fn finish(mut self) -> DescriptorProto {
        self.own.nested_type.extend(self.implied);
        self.own
    }
}

impl<'a> Parser<'a> {
    /// Where the messages go that maps and groups imply.
    fn implied<'s>(&self, scope: &'s mut Scope) -> &'s mut Vec<DescriptorProto> {
        if self.text.starts_with(ENTRIES_LAST) {
            &mut scope.implied
        } else {
            &mut scope.own.nested_type
        }
    }

    fn peek(&self) -> &'a str {
        self.rest.first().copied().unwrap_or_default()
    }

    fn take(&mut self) -> &'a str {
        self.rest.split_off_first().copied().unwrap_or_default()
    }

    fn eat(&mut self, token: &str) -> bool {
        self.peek() == token && !self.take().is_empty()
    }

    fn unexpected(&self, wanted: &str) -> SchemaError {
        let place = self.rest.first().copied().unwrap_or(&self.text[self.text.len()..]);
        error_at(self.text, place, &format!("expected {wanted}"))
    }

    fn expect(&mut self, token: &str) -> Result<()> {
        self.eat(token).then_some(()).ok_or_else(|| self.unexpected(&format!("'{token}'")))
    }

    fn word(&mut self) -> Result<&'a str> {
        match self.peek().starts_with(|it: char| it.is_alphabetic() || it == '_') {
            true => Ok(self.take()),
            false => Err(self.unexpected("a name")),
        }
    }

    fn dotted_name(&mut self) -> Result<String> {
        let mut name = String::from(if self.eat(".") { "." } else { "" }) + self.word()?;
        while self.eat(".") {
            name = name + "." + self.word()?;
        }
        Ok(name)
    }

    fn string(&mut self) -> String {
        let mut string = String::new();
        while self.peek().starts_with(['"', '\'']) {
            let quoted = self.take();
            string += &quoted[1..quoted.len() - 1];
        }
        string
    }

    /// An equals sign and a number, and any options after it.
    fn number(&mut self) -> Result<i32> {
        self.expect("=")?;
        let (sign, digits) = (if self.eat("-") { -1 } else { 1 }, self.peek());
        let number = match digits.as_bytes() {
            [b'0', b'x' | b'X', ..] => i64::from_str_radix(&digits[2..], 16),
            [b'0', ..] => i64::from_str_radix(digits, 8),
            _ => digits.parse(),
        };
        let number = number.ok().and_then(|it| (sign * it).try_into().ok());
        let number = number.ok_or_else(|| self.unexpected("a number of 32 bits"))?;
        self.take();
        if self.peek() == "[" {
            self.skip_through("]")?;
        }
        Ok(number)
    }

    /// Passes over all up to the first `end` that leaves no bracket open.
    fn skip_through(&mut self, end: &str) -> Result<()> {
        let mut depth = 0;
        loop {
            match self.peek() {
                "{" | "[" => depth += 1,
                "}" | "]" if depth > 0 => depth -= 1,
                "}" | "]" | "" => return Err(self.unexpected(&format!("'{end}'"))),
                _ => {}
            }
            if self.take() == end && depth == 0 {
                return Ok(());
            }
        }
    }

    /// Calls `statement` for each one between braces.
    fn block(&mut self, mut statement: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        self.expect("{")?;
        while !self.eat("}") {
            if !self.eat(";") {
                statement(self)?;
            }
        }
        Ok(())
    }

    fn file(mut self) -> Result<FileDescriptorProto> {
        let (mut file, mut scope) = (FileDescriptorProto::default(), Scope::default());
        while !self.rest.is_empty() {
            if self.eat("syntax") {
                self.expect("=")?;
                file.syntax = Some(self.string());
            } else if self.eat("edition") {
                file.syntax = Some("editions".into());
                break;
            } else if self.eat("package") {
                file.package = Some(self.dotted_name()?);
            } else if self.eat("import") {
                if self.eat("public") {
                    file.public_dependency.push(file.dependency.len() as i32);
                }
                self.eat("weak");
                file.dependency.push(self.string());
            } else if self.eat("service") {
                self.skip_through("}")?;
            } else if !self.eat(";") && !self.declaration(&mut scope)? {
                return Err(self.unexpected("a message, an enum or another statement of a file"));
            }
        }
        let DescriptorProto { nested_type, enum_type, extension, .. } = scope.finish();
        Ok(FileDescriptorProto { message_type: nested_type, enum_type, extension, ..file })
    }

    /// Takes one of the statements that both files and messages have, if that comes next.
    fn declaration(&mut self, scope: &mut Scope) -> Result<bool> {
        if self.eat("message") {
            let name = self.word()?;
            scope.own.nested_type.push(self.message(name)?);
        } else if self.eat("enum") {
            scope.own.enum_type.push(self.enumeration()?);
        } else if self.eat("extend") {
            let extendee = Some(self.dotted_name()?);
            self.block(|it| {
                let field = it.field(scope)?;
                let field = FieldDescriptorProto { extendee: extendee.clone(), ..field };
                scope.own.extension.push(field);
                Ok(())
            })?;
        } else if self.eat("option") {
            if self.rest.starts_with(&["map_entry", "=", "true"]) {
                scope.own.options = Some(map_entry());
            }
            self.skip_through(";")?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn message(&mut self, name: &str) -> Result<DescriptorProto> {
        let mut scope = Scope::default();
        scope.own.name = Some(name.into());
        self.block(|it| {
            if it.eat("reserved") || it.eat("extensions") {
                it.skip_through(";")?;
            } else if it.eat("oneof") {
                it.oneof(&mut scope)?;
            } else if !it.declaration(&mut scope)? {
                let field = it.field(&mut scope)?;
                scope.own.field.push(field);
            }
            Ok(())
        })?;
        Ok(scope.finish())
    }

    fn oneof(&mut self, scope: &mut Scope) -> Result<()> {
        let oneof_index = Some(scope.oneofs);
        scope.oneofs += 1;
        self.word()?;
        self.block(|it| {
            if it.eat("option") {
                return it.skip_through(";");
            }
            let field = it.field(scope)?;
            scope.own.field.push(FieldDescriptorProto { oneof_index, ..field });
            Ok(())
        })
    }

    fn field(&mut self, scope: &mut Scope) -> Result<FieldDescriptorProto> {
        let is_repeated = self.eat("repeated");
        let is_optional = !is_repeated && (self.eat("optional") || self.eat("required"));
        let mut field = if self.rest.starts_with(&["map", "<"]) {
            self.map(scope)?
        } else if self.eat("group") {
            let (name, number) = (self.word()?, self.number()?);
            let group = self.message(name)?;
            self.implied(scope).push(group);
            let field = typed(name.into(), &name.to_ascii_lowercase(), number);
            FieldDescriptorProto { r#type: Some(Type::Group as i32), ..field }
        } else {
            let field = typed(self.dotted_name()?, self.word()?, self.number()?);
            self.expect(";").map(|()| field)?
        };
        if is_repeated {
            field.set_label(Label::Repeated);
        }
        Ok(FieldDescriptorProto { proto3_optional: Some(is_optional), ..field })
    }

    fn map(&mut self, scope: &mut Scope) -> Result<FieldDescriptorProto> {
        self.rest = &self.rest[2..];
        let key = typed(self.dotted_name()?, "key", 1);
        self.expect(",")?;
        let value = typed(self.dotted_name()?, "value", 2);
        self.expect(">")?;
        let (name, number) = (self.word()?, self.number()?);
        let capital = |word: &str| word.split_at_checked(1).map(|it| it.0.to_uppercase() + it.1);
        let words = name.split('_').map(|it| capital(it).unwrap_or_else(|| it.into()));
        let entry = String::from_iter(words) + "Entry";
        self.implied(scope).push(DescriptorProto {
            name: Some(entry.clone()),
            field: vec![key, value],
            options: Some(map_entry()),
            ..DescriptorProto::default()
        });
        let label = Some(Label::Repeated as i32);
        self.expect(";").map(|()| FieldDescriptorProto { label, ..typed(entry, name, number) })
    }

    fn enumeration(&mut self) -> Result<EnumDescriptorProto> {
        let (name, mut value) = (Some(self.word()?.into()), Vec::new());
        self.block(|it| {
            if it.eat("option") || it.eat("reserved") {
                return it.skip_through(";");
            }
            let (name, number) = (Some(it.word()?.into()), Some(it.number()?));
            value.push(EnumValueDescriptorProto { name, number, options: None });
            it.expect(";")
        })?;
        Ok(EnumDescriptorProto { name, value, ..EnumDescriptorProto::default() })
    }
}

fn map_entry() -> MessageOptions {
    MessageOptions { map_entry: Some(true), ..MessageOptions::default() }
}

fn typed(type_name: String, name: &str, number: i32) -> FieldDescriptorProto {
    let scalar = Type::from_str_name(&format!("TYPE_{}", type_name.to_ascii_uppercase()))
        .filter(|it| !matches!(it, Type::Group | Type::Message | Type::Enum))
        .filter(|_| !type_name.contains(|it: char| it.is_ascii_uppercase()));
    FieldDescriptorProto {
        name: Some(name.into()),
        number: Some(number),
        r#type: scalar.map(|it| it as i32),
        type_name: scalar.is_none().then_some(type_name),
        ..FieldDescriptorProto::default()
    }
}
