//! Java's regular expressions, which are Flink's.
//!
//! A pattern is rewritten piece by piece into forms that mean the same to `fancy_regex`. What has no such form is refused.

use std::fmt::Write;

use fancy_regex::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};
use tagline_stream::ProgressCounter;

use super::text::check_size;
use crate::value::{Fault, Value};

/// A match that has to go back more often than this fails.
const MAX_BACKTRACKS: usize = 1 << 24;
const LINE_ENDS: &str = "\n\r\u{85}\u{2028}\u{2029}";
const VERTICAL_SPACE: &str = r"\n\x0B\f\r\x{85}\x{2028}\x{2029}";
const HORIZONTAL_SPACE: &str =
    r"\x20\t\x{A0}\x{1680}\x{180E}\x{2000}-\x{200A}\x{202F}\x{205F}\x{3000}";
/// Java's classes of ASCII characters. The library has the same names in lower case.
const POSIX_CLASSES: [&str; 13] = [
    "Lower", "Upper", "ASCII", "Alpha", "Digit", "Alnum", "Punct", "Graph", "Print", "Blank",
    "Cntrl", "XDigit", "Space",
];
const UNICODE_CLASSES: [&str; 8] =
    ["Alphabetic", "Latin", "Greek", "Cyrillic", "Arabic", "Hebrew", "Han", "Hangul"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum RegexpFunction {
    Matches,
    /// With the number of a group.
    Extract(usize),
    Replace,
}

/// It is stored as the text that the query has for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(crate) struct Regexp {
    text: String,
    /// For a text that does not end in a line break. There `$` needs no look-around, so matching takes linear time.
    usual: Regex,
    general: Regex,
}

impl Regexp {
    /// How many groups it has, with the whole match.
    pub fn groups(&self) -> usize {
        self.usual.captures_len()
    }

    pub(super) fn apply(&self, function: &RegexpFunction, args: &[&Value]) -> Result<Value, Fault> {
        let arg = |at: usize| match args[at] {
            Value::Text(text) => text.as_str(),
            _ => unreachable!("the planner has checked that it is text"),
        };
        let text = arg(0);
        let regex =
            if text.ends_with(|it| LINE_ENDS.contains(it)) { &self.general } else { &self.usual };
        // One match may take half a second, and a turn has hundreds of rows.
        ProgressCounter::beat();
        let fault = |_| Fault::from("the pattern needs too much backtracking for this text");
        Ok(match *function {
            RegexpFunction::Matches => Value::Boolean(regex.is_match(text).map_err(fault)?),
            RegexpFunction::Extract(group) => {
                let found = regex.captures(text).map_err(fault)?.and_then(|it| it.get(group));
                found.map_or(Value::Null, |it| Value::text(it.as_str()))
            }
            // Unlike the library, Java finds an empty match right after another match.
            RegexpFunction::Replace => {
                let (mut result, mut copied, mut start) = (String::new(), 0, 0);
                let mut inserted_bytes = 0;
                while start <= text.len()
                    && let Some(found) = regex.find_from_pos(text, start).map_err(fault)?
                {
                    ProgressCounter::beat();
                    inserted_bytes += arg(1).len();
                    check_size(inserted_bytes)?;
                    result.extend([&text[copied..found.start()], arg(1)]);
                    copied = found.end();
                    let next = text[copied..].chars().next().map_or(1, char::len_utf8);
                    start = copied + if found.range().is_empty() { next } else { 0 };
                }
                Value::text(result + &text[copied..])
            }
        })
    }
}

impl TryFrom<String> for Regexp {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let compile = |may_end_in_break| {
            let flags = vec![Flags::default()];
            let rewritten = Rewriter { rest: &text, flags, may_end_in_break }.pattern()?;
            let regex = RegexBuilder::new(&rewritten).backtrack_limit(MAX_BACKTRACKS).build();
            regex.map_err(|error| format!("the pattern is not valid: {error}"))
        };
        Ok(Self { usual: compile(false)?, general: compile(true)?, text })
    }
}

impl From<Regexp> for String {
    fn from(regexp: Regexp) -> Self {
        regexp.text
    }
}

impl PartialEq for Regexp {
    fn eq(&self, other: &Self) -> bool {
        self.text == other.text
    }
}

#[derive(Clone, Copy, Default)]
struct Flags {
    ignores_case: bool,
    /// Without it, only ASCII letters have another case.
    has_unicode_case: bool,
    is_dot_all: bool,
    is_multiline: bool,
}

/// What an escape or a plain character stands for.
enum Item {
    Char(char),
    Class(String),
}

struct Rewriter<'a> {
    rest: &'a str,
    /// Those of the whole pattern, and of each group that is open.
    flags: Vec<Flags>,
    may_end_in_break: bool,
}

impl Rewriter<'_> {
    fn pattern(mut self) -> Result<String, String> {
        let mut out = String::new();
        let not_within_break = r"(?!(?<=\r)\n)";
        let last_line_end = match self.may_end_in_break {
            true => format!(r"{not_within_break}(?=(?:\r\n|[{LINE_ENDS}])?\z)"),
            false => r"\z".into(),
        };
        while !self.rest.is_empty() {
            let Flags { is_dot_all, is_multiline, .. } = self.flags();
            if self.take(r"\Q") {
                let (quoted, rest) = self.rest.split_once(r"\E").unwrap_or((self.rest, ""));
                out.extend(quoted.chars().map(|it| self.cased(&self.range(it, it))));
                self.rest = rest;
            } else if let Some(same) =
                [r"\A", r"\z", r"\b", r"\B", "|", "*", "+", "?"].iter().find(|it| self.take(it))
            {
                out += same;
            } else if self.take("{") {
                let counts = self.until('}')?;
                if !counts.splitn(2, ',').all(|it| it.bytes().all(|it| it.is_ascii_digit()))
                    || !counts.starts_with(|it: char| it.is_ascii_digit())
                {
                    return Err(r"a repetition is written like {2,5}, and a brace as \{".into());
                }
                _ = write!(out, "{{{counts}}}");
            } else if self.take("(") {
                out += self.group()?;
            } else if self.take(")") {
                self.flags.truncate((self.flags.len() - 1).max(1));
                out.push(')');
            } else if self.take("^") {
                out += &match is_multiline {
                    true => format!(r"(?:\A|(?<=[{LINE_ENDS}])){not_within_break}(?!\z)"),
                    false => r"\A".into(),
                };
            } else if is_multiline && self.take("$") {
                _ = write!(out, r"{not_within_break}(?=[{LINE_ENDS}]|\z)");
            } else if self.take("$") || self.take(r"\Z") {
                out += &last_line_end;
            } else if self.take(".") {
                out += &if is_dot_all { "(?s:.)".into() } else { format!("[^{LINE_ENDS}]") };
            } else if self.take(r"\R") {
                _ = write!(out, r"(?>\r\n|[{VERTICAL_SPACE}])");
            } else if self.take("[") {
                let class = self.class()?;
                out += &self.cased(&class);
            } else {
                out += &match self.item()? {
                    Item::Char(it) => self.cased(&self.range(it, it)),
                    Item::Class(class) => class,
                };
            }
        }
        Ok(out)
    }

    /// Reads what follows an opening parenthesis.
    fn group(&mut self) -> Result<&'static str, String> {
        let mut flags = self.flags();
        let kinds = ["(?=", "(?!", "(?<=", "(?<!", "(?>"];
        let opening = if let Some(kind) = kinds.into_iter().find(|it| self.take(&it[1..])) {
            kind
        } else if self.take("?<") {
            self.until('>').map(|_| "(")?
        } else if self.take("?") {
            let mut is_on = true;
            loop {
                match self.next()? {
                    'i' => flags.ignores_case = is_on,
                    'u' => flags.has_unicode_case = is_on,
                    's' => flags.is_dot_all = is_on,
                    'm' => flags.is_multiline = is_on,
                    '-' => is_on = false,
                    ':' => break "(?:",
                    ')' => {
                        self.flags.pop();
                        break "";
                    }
                    other => return Err(format!("the flags are i, u, s and m, and not {other}")),
                }
            }
        } else {
            "("
        };
        self.flags.push(flags);
        Ok(opening)
    }

    /// Reads what follows an opening bracket, and gives the inside of a class that has the same characters.
    fn class(&mut self) -> Result<String, String> {
        let (mut out, mut depth, mut is_first) = (String::new(), 0, true);
        loop {
            if is_first {
                let name = self.rest.strip_prefix(':').and_then(|it| it.split_once(']'));
                if depth > 0 && name.is_some_and(|it| it.0.ends_with(':')) {
                    return Err(r"a class such as [:alpha:] is written \p{Alpha}".into());
                }
                out += if self.take("^") { "[^" } else { "[" };
                depth += 1;
            }
            let may_close = !std::mem::take(&mut is_first);
            if may_close && self.take("]") {
                out.push(']');
                depth -= 1;
                if depth == 0 {
                    return Ok(out);
                }
            } else if self.take("[") {
                is_first = true;
            } else if self.take("&&") {
                out += "&&";
            } else {
                out += &match self.item()? {
                    Item::Class(class) => class,
                    Item::Char(first)
                        if self.rest.starts_with("-]")
                            || self.rest.starts_with("-[")
                            || !self.take("-") =>
                    {
                        self.range(first, first)
                    }
                    Item::Char(first) => match self.item()? {
                        Item::Char(last) => self.range(first, last),
                        Item::Class(_) => return Err("a range must end in a character".into()),
                    },
                };
            }
        }
    }

    fn item(&mut self) -> Result<Item, String> {
        if !self.take("\\") {
            return self.next().map(Item::Char);
        }
        let letter = self.next()?;
        let class = |inside: &str| {
            let negation = if letter.is_uppercase() { "^" } else { "" };
            Ok(Item::Class(format!("[{negation}{inside}]")))
        };
        Ok(Item::Char(match letter {
            'd' | 'D' => return class("[:digit:]"),
            's' | 'S' => return class("[:space:]"),
            'w' | 'W' => return class("[:word:]"),
            'h' | 'H' => return class(HORIZONTAL_SPACE),
            'v' | 'V' => return class(VERTICAL_SPACE),
            'p' | 'P' => return class(&self.named_class()?),
            't' => '\t',
            'n' => '\n',
            'r' => '\r',
            'f' => '\x0c',
            'a' => '\x07',
            'e' => '\x1b',
            'x' if self.take("{") => code_point(&self.until('}')?)?,
            'x' | 'u' => {
                let digits = (0..if letter == 'x' { 2 } else { 4 }).map(|_| self.next());
                code_point(&digits.collect::<Result<String, _>>()?)?
            }
            _ if letter.is_ascii_alphanumeric() => {
                return Err(format!(r"\{letter} is not supported in a pattern"));
            }
            _ => letter,
        }))
    }

    /// Reads what follows `\p`, and gives the inside of a class.
    fn named_class(&mut self) -> Result<String, String> {
        let name = if self.take("{") { self.until('}')? } else { self.next()?.into() };
        let (bare, ignores_case) =
            (name.strip_prefix("Is").unwrap_or(&name), self.flags().ignores_case);
        Ok(match bare {
            "Lu" | "Ll" | "Lt" if ignores_case => r"\p{Lu}\p{Ll}\p{Lt}".into(),
            _ if ignores_case && matches!(&*name, "Lower" | "Upper") => "[:alpha:]".into(),
            _ if POSIX_CLASSES.contains(&&*name) => format!("[:{}:]", name.to_lowercase()),
            _ if bare.len() <= 2 || bare != name && UNICODE_CLASSES.contains(&bare) => {
                format!(r"\p{{{bare}}}")
            }
            _ => return Err(format!(r"\p{{{name}}} is not supported in a pattern")),
        })
    }

    /// The inside of a class with these characters, and if case is ignored with the other case of their ASCII letters.
    fn range(&self, first: char, last: char) -> String {
        let mut out = format!(r"\x{{{:x}}}-\x{{{:x}}}", u32::from(first), u32::from(last));
        if self.flags().ignores_case {
            let letters = (first..=last.min('z')).filter(char::is_ascii_alphabetic);
            out.extend(letters.flat_map(|it| [it.to_ascii_lowercase(), it.to_ascii_uppercase()]));
        }
        out
    }

    /// A class with this inside, and with all other cases if the flags ask for them.
    fn cased(&self, inside: &str) -> String {
        match self.flags() {
            Flags { ignores_case: true, has_unicode_case: true, .. } => format!("(?i:[{inside}])"),
            _ => format!("[{inside}]"),
        }
    }

    fn flags(&self) -> Flags {
        *self.flags.last().expect("the whole pattern has flags")
    }

    fn take(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn next(&mut self) -> Result<char, String> {
        let next = self.rest.chars().next().ok_or("the pattern ends too early")?;
        self.rest = &self.rest[next.len_utf8()..];
        Ok(next)
    }

    fn until(&mut self, end: char) -> Result<String, String> {
        let (before, rest) =
            self.rest.split_once(end).ok_or(format!("the pattern lacks a {end}"))?;
        self.rest = rest;
        Ok(before.into())
    }
}

fn code_point(hex: &str) -> Result<char, String> {
    let found = u32::from_str_radix(hex, 16).ok().and_then(char::from_u32);
    found.ok_or_else(|| format!("{hex} is not the code of a character"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn any_text_is_a_pattern_or_is_refused() {
        let pieces =
            Vec::from_iter(r"\ ( ) [ ] { } ^ $ - & ? * : < i m u x p Q E 1 a é".split(' '));
        let (mut rng, mut taken) = (SmallRng::seed_from_u64(1), 0);
        for _ in 0..5000 {
            let length = rng.random_range(0..7);
            let text = String::from_iter((0..length).map(|_| *pieces.choose(&mut rng).unwrap()));
            if let Ok(regexp) = Regexp::try_from(text.clone()) {
                let args = [&Value::text(text + "\n"), &Value::text("-")];
                regexp.apply(&RegexpFunction::Replace, &args).unwrap();
                taken += 1;
            }
        }
        assert!(taken > 1000, "{taken}");
    }
}
