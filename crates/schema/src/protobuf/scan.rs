//! One pass over a `.proto` file or a descriptor, which refuses whatever would make a parser overflow its stack or
//! fill the memory. Nothing else sees a file before it has passed.

use super::wire::{WireType, take_field};
use crate::SchemaError;
use crate::limits::NameBudget;

/// How deep brackets may nest, and how many parts a name may have.
const MAX_NESTING: usize = 64;

type Result<T> = std::result::Result<T, SchemaError>;

/// The text's words, quoted strings and signs. Its brackets are balanced.
pub(super) fn tokens<'a>(text: &'a str, budget: &mut NameBudget) -> Result<Vec<&'a str>> {
    let tokens = split(text)?;
    // For each open bracket, the one that closes it and the length of the names around it.
    let mut open = Vec::<(&str, usize)>::new();
    let (mut statement_bytes, mut dots, mut statements, mut package_bytes) = (0, 0, 0, 0);
    let mut first_word = None;
    for &token in &tokens {
        let scope_bytes = open.last().map_or(0, |it| it.1);
        match token {
            "{" => open.push(("}", scope_bytes + statement_bytes)),
            "<" => open.push((">", scope_bytes)),
            "[" => open.push(("]", scope_bytes)),
            "(" => open.push((")", scope_bytes)),
            "}" | ">" | "]" | ")" if open.pop().is_none_or(|it| it.0 != token) => {
                return Err(error_at(text, token, &format!("this '{token}' closes nothing")));
            }
            "=" | ":" | "," | ";" => dots = 0,
            _ if token.starts_with(['"', '\'']) => {}
            _ => {
                (dots, statement_bytes) =
                    (dots + usize::from(token == "."), statement_bytes + token.len());
                first_word.get_or_insert(token);
            }
        }
        if open.len().max(dots) > MAX_NESTING {
            return Err(error_at(text, token, &too_deep().0));
        } else if matches!(token, ";" | "{" | "}") {
            budget.charge(scope_bytes)?;
            package_bytes += if first_word == Some("package") { statement_bytes } else { 0 };
            (statement_bytes, dots, first_word, statements) = (0, 0, None, statements + 1);
        }
    }
    if let Some((closer, _)) = open.last() {
        return Err(SchemaError(format!("the file ends where a '{closer}' is expected")));
    }
    budget.charge(package_bytes.saturating_mul(statements)).map(|()| tokens)
}

fn split(text: &str) -> Result<Vec<&str>> {
    let is_word = |it: char| it.is_ascii_alphanumeric() || it == '_' || !it.is_ascii();
    let (mut tokens, mut rest) = (Vec::new(), text.trim_start_matches('\u{feff}'));
    loop {
        rest = rest.trim_start_matches([' ', '\t', '\n', '\r', '\x0b', '\x0c']);
        let (length, is_comment) = match rest.as_bytes() {
            [] => return Ok(tokens),
            [b'#', ..] | [b'/', b'/', ..] => (Some(rest.find('\n').unwrap_or(rest.len())), true),
            [b'/', b'*', ..] => (rest[2..].find("*/").map(|it| it + 4), true),
            [quote @ (b'"' | b'\''), inner @ ..] => (string_length(*quote, inner), false),
            _ => (Some(rest.find(|it| !is_word(it)).unwrap_or(rest.len()).max(1)), false),
        };
        let length = length.ok_or_else(|| error_at(text, rest, "this is never closed"))?;
        tokens.extend((!is_comment).then_some(&rest[..length]));
        rest = &rest[length..];
    }
}

/// With both of its quotes.
fn string_length(quote: u8, inner: &[u8]) -> Option<usize> {
    let mut is_escaped = false;
    let is_end = |&byte: &u8| {
        let is_end = byte == quote && !is_escaped;
        is_escaped = byte == b'\\' && !is_escaped;
        is_end
    };
    inner.iter().position(is_end).map(|it| it + 2)
}

/// `token` is a part of `text`.
pub(super) fn error_at(text: &str, token: &str, fault: &str) -> SchemaError {
    let before = &text[..token.as_ptr() as usize - text.as_ptr() as usize];
    let (line, column) =
        (before.split('\n').count(), before.rsplit('\n').next().map_or(0, str::len));
    SchemaError(format!("line {line}, column {}: {fault}", column + 1))
}

fn too_deep() -> SchemaError {
    SchemaError(format!("brackets or the parts of a name nest over {MAX_NESTING} deep"))
}

/// The messages of `descriptor.proto` that have names or options within them.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    File,
    Message,
    Enum,
    Service,
    /// Any other, with the number of the field that has its options.
    Leaf(u32),
    Options,
}

/// The same for an encoded `FileDescriptorProto`.
pub(super) fn descriptor(bytes: &[u8], budget: &mut NameBudget) -> Result<()> {
    walk(Part::File, bytes, (0, 0), budget)
}

fn walk(
    part: Part,
    bytes: &[u8],
    (mut scope_bytes, depth): (usize, usize),
    budget: &mut NameBudget,
) -> Result<()> {
    use Part::*;
    let mut inner = Vec::new();
    let (mut input, mut is_named) = (bytes, matches!(part, File | Options | Leaf(3)));
    while !input.is_empty() {
        let field = take_field(&mut input, 0);
        let (number, wire_type, raw) = field.or(Err(SchemaError::new("it is no descriptor")))?;
        let kind = match (part, number) {
            _ if wire_type != WireType::Delimited => continue,
            (Options, 999) => {
                return Err(SchemaError::new("the descriptor has an uninterpreted option"));
            }
            (File, 1) | (Options, _) => continue,
            (File, 2) | (_, 1) => {
                if raw.bytes.iter().filter(|&&it| it == b'.').count() > MAX_NESTING {
                    return Err(too_deep());
                }
                (scope_bytes, is_named) = (scope_bytes + raw.bytes.len(), true);
                continue;
            }
            (File, 4) | (Message, 3) => Message,
            (File, 5) | (Message, 4) => Enum,
            (File, 6) => Service,
            (File, 7) | (Message, 2 | 6) => Leaf(8),
            (Message, 5) | (Enum, 2) => Leaf(3),
            (Message, 8) => Leaf(2),
            (Service, 2) => Leaf(4),
            (File, 8) | (Message, 7) | (Enum | Service, 3) => Options,
            (Leaf(options), _) if number == options => Options,
            _ => continue,
        };
        inner.push((kind, raw.bytes));
    }
    if depth > MAX_NESTING {
        return Err(too_deep());
    } else if !is_named {
        return Err(SchemaError::new("a part of the descriptor has no name"));
    }
    budget.charge(scope_bytes)?;
    inner.into_iter().try_for_each(|it| walk(it.0, it.1, (scope_bytes, depth + 1), budget))
}
