//! Parsing. `sqlparser` reads queries, expressions and types, and the statements around them are read here.

use regex::{Captures, Regex};
use sqlparser::ast::{
    self, ArrayElemTypeDef, DataType, Ident, MapBracketKind, Query, StructBracketKind, StructField,
};
use sqlparser::dialect::Dialect;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer, Whitespace};

use crate::error::{Result, SqlError, refuse};

/// A statement may have so many words, values and signs.
const MAX_TOKENS: usize = 20_000;
const MAX_NESTING: usize = 100;

type Parsed<T> = std::result::Result<T, ParserError>;

pub(crate) enum Statement {
    CreateTable { name: Ident, if_not_exists: bool, elements: Vec<Element>, options: Vec<Setting> },
    CreateView { name: Ident, if_not_exists: bool, query: Box<Query> },
    Drop { name: Ident, if_exists: bool },
    ShowTables,
    Describe(Ident),
    Set(Setting),
    Query { is_explained: bool, into: Option<(Ident, Vec<Ident>)>, query: Box<Query> },
}

/// One item between the brackets of `CREATE TABLE`.
pub(crate) enum Element {
    Field { name: Ident, ty: DataType, is_required: bool, is_key: bool },
    Computed(Ident, Box<ast::Expr>),
    Watermark(Ident, Box<ast::Expr>),
    PrimaryKey(Vec<Ident>),
}

pub(crate) struct Setting {
    pub name: String,
    pub value: String,
    pub span: Span,
}

#[derive(Debug)]
struct Flink {
    is_lenient: bool,
}

impl Dialect for Flink {
    fn is_identifier_start(&self, first: char) -> bool {
        first.is_alphabetic() || first == '_'
    }

    fn is_identifier_part(&self, next: char) -> bool {
        next.is_alphanumeric() || matches!(next, '_' | '$')
    }

    fn supports_filter_during_aggregation(&self) -> bool {
        true
    }

    /// Otherwise `k 'a'`, which lacks an operator or has an unknown prefix, would be the column `k`.
    fn supports_string_literal_column_alias(&self, follows_as: bool) -> bool {
        follows_as || self.is_lenient
    }

    /// Elsewhere `ISNULL` and `NOTNULL` are tests, so they must not pass for names.
    fn is_select_item_alias(&self, follows_as: bool, word: &Keyword, parser: &mut Parser) -> bool {
        let text = parser.get_current_token().to_string().to_ascii_uppercase();
        let is_test = !self.is_lenient && matches!(&*text, "ISNULL" | "NOTNULL");
        follows_as || !is_test && self.is_column_alias(word, parser)
    }

    fn supports_table_versioning(&self) -> bool {
        true
    }

    fn parse_data_type(&self, parser: &mut Parser) -> Option<Parsed<DataType>> {
        let kind = parser.parse_one_of_keywords(&[Keyword::ARRAY, Keyword::MAP, Keyword::ROW])?;
        Some(nested_type(parser, kind))
    }

    /// Reads a window function's `TABLE name PARTITION BY keys` as a tuple of the keys, prefixed by that name. A map is
    /// read as an array with a prefix.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Parsed<ast::Expr>> {
        if parser.peek_keyword(Keyword::MAP)
            && parser.peek_nth_token_ref(1).token == Token::LBracket
        {
            let prefix = Ident::with_span(parser.next_token().span, "MAP");
            parser.advance_token();
            let parts = parser.parse_array_expr(true);
            return Some(parts.map(|it| ast::Expr::Prefixed { prefix, value: Box::new(it) }));
        }
        parser.parse_keyword(Keyword::TABLE).then(|| {
            let prefix = parser.parse_identifier()?;
            let is_partitioned = parser.parse_keywords(&[Keyword::PARTITION, Keyword::BY]);
            let keys = match is_partitioned.then(|| parser.parse_expr()).transpose()? {
                Some(ast::Expr::Tuple(keys)) => keys,
                key => Vec::from_iter(key),
            };
            Ok(ast::Expr::Prefixed { prefix, value: Box::new(ast::Expr::Tuple(keys)) })
        })
    }
}

/// The rest of `ARRAY<item>`, `MAP<key, value>`, `ROW<name type, ...>` or `ROW(name type, ...)`.
fn nested_type(parser: &mut Parser, kind: Keyword) -> Parsed<DataType> {
    let has_parentheses = kind == Keyword::ROW && parser.consume_token(&Token::LParen);
    if !has_parentheses {
        parser.expect_token(&Token::Lt)?;
    }
    let part = |parser: &mut Parser| {
        let ty = parser.parse_data_type()?;
        // As in Flink, a part may be null all the same.
        _ = parser.parse_keywords(&[Keyword::NOT, Keyword::NULL]);
        Ok::<_, ParserError>(ty)
    };
    let ty = match kind {
        Keyword::ARRAY => DataType::Array(ArrayElemTypeDef::AngleBracket(part(parser)?.into())),
        Keyword::MAP => {
            let key = part(parser)?;
            parser.expect_token(&Token::Comma)?;
            DataType::Map(key.into(), part(parser)?.into(), MapBracketKind::AngleBrackets)
        }
        _ => {
            let fields = parser.parse_comma_separated(|parser| {
                let field_name = Some(parser.parse_identifier()?);
                Ok(StructField { field_name, field_type: part(parser)?, options: None })
            });
            DataType::Struct(fields?, StructBracketKind::AngleBrackets)
        }
    };
    parser.expect_token(&if has_parentheses { Token::RParen } else { Token::Gt }).map(|_| ty)
}

/// Ends every line with a line feed, which alone ends a comment for `sqlparser`. Quoted text stays as it is.
pub(crate) fn with_line_feeds(text: &str) -> String {
    let parts = r#"(?s)('[^']*'|`[^`]*`|"[^"]*")|--[^\r\n]*|/\*.*?\*/|\r\n?"#;
    let mended = |found: &Captures<'_>| match found.get(1) {
        Some(quoted) => quoted.as_str().into(),
        None => found[0].replace("\r\n", "\n").replace('\r', "\n"),
    };
    Regex::new(parts).expect("the pattern is sound").replace_all(text, mended).into()
}

fn tokenize(text: &str, is_lenient: bool) -> Result<Vec<TokenWithSpan>> {
    let mut tokens = (Tokenizer::new(&Flink { is_lenient }, text).tokenize_with_location())
        .or_else(|error| refuse(Span::new(error.location, error.location), error.message))?;
    for TokenWithSpan { token, span } in &tokens {
        if !is_lenient
            && matches!(token, Token::Whitespace(Whitespace::MultiLineComment(it)) if it.starts_with('+'))
        {
            return refuse(*span, "a hint is not supported; a table's options go in its WITH");
        }
    }
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    // There is no such operator, so it ends two types.
    let tokens = Vec::from_iter(tokens.into_iter().flat_map(|it| match it.token {
        Token::ShiftRight => vec![TokenWithSpan { token: Token::Gt, ..it }; 2],
        _ => vec![it],
    }));
    if !is_lenient {
        tokens.windows(2).try_for_each(|pair| check_constant(&pair[0], &pair[1]))?;
    }
    Ok(tokens)
}

/// Refuses a constant that would get another value than it seems to have. `sqlparser` ends one where it can read
/// no further, and takes the rest for the name of its column.
fn check_constant(first: &TokenWithSpan, next: &TokenWithSpan) -> Result<()> {
    let advice = match (&first.token, &next.token) {
        (Token::Number(..), Token::Word(word))
            if first.span.end == next.span.start && word.quote_style.is_none() =>
        {
            "a number is written like 1000, 1.5 or 1e3, and needs a space before a word"
        }
        (Token::SingleQuotedString(_), Token::SingleQuotedString(_)) => {
            "two texts need a comma between them, or || to join them"
        }
        (Token::Word(ty), Token::SingleQuotedString(text))
            if matches!(ty.keyword, Keyword::DECIMAL | Keyword::DEC | Keyword::NUMERIC)
                && text.parse::<i64>().is_err() =>
        {
            "this type has no digits after its point; write the number alone, as in 0.25"
        }
        _ => return Ok(()),
    };
    refuse(first.span.union(&next.span), advice)
}

/// Whether a shell has read whole statements, and need not ask for another line.
pub fn is_complete(text: &str) -> bool {
    match tokenize(&with_line_feeds(text), true) {
        Ok(tokens) => tokens.last().is_none_or(|it| it.token == Token::SemiColon),
        Err(_) => text.trim_end().ends_with(';'),
    }
}

/// Each statement, with its place.
pub(crate) fn parse(text: &str, is_lenient: bool) -> Result<Vec<(Statement, Span)>> {
    let tokens = tokenize(text, is_lenient)?;
    let statements = tokens.split(|it| it.token == Token::SemiColon).filter(|it| !it.is_empty());
    let span_of = |tokens: &[TokenWithSpan]| tokens[0].span.union(&tokens[tokens.len() - 1].span);
    statements.map(|tokens| Ok((parse_tokens(tokens, is_lenient)?, span_of(tokens)))).collect()
}

/// The part of `text` that is at this place.
pub(crate) fn excerpt(text: &str, span: Span) -> &str {
    let offset = |Location { line, column }| {
        let start: usize = text.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
        start + text[start..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
    };
    &text[offset(span.start)..offset(span.end)]
}

fn parse_tokens(tokens: &[TokenWithSpan], is_lenient: bool) -> Result<Statement> {
    let (first, last) = (tokens[0].span, tokens[tokens.len() - 1].span);
    if tokens.len() > MAX_TOKENS {
        return refuse(
            first,
            format!("a statement may have at most {MAX_TOKENS} words, values and signs"),
        );
    }
    if let Some(quote) =
        tokens.iter().find(|it| matches!(it.token, Token::Char('‘' | '’' | '“' | '”')))
    {
        return refuse(
            quote.span,
            "this is a typographic quotation mark; write ' around text, and ` around a name",
        );
    }
    let dialect = Flink { is_lenient };
    let mut parser = Parser::new(&dialect)
        .with_recursion_limit(MAX_NESTING)
        .with_tokens_with_locations(tokens.into());
    let parsed = statement(&mut parser).and_then(|statement| match parser.peek_token().token {
        Token::EOF => Ok(statement),
        _ => parser.expected("a semicolon", parser.peek_token()),
    });
    parsed.map_err(|error| match error {
        ParserError::RecursionLimitExceeded => {
            SqlError::new(first, format!("a statement may be nested at most {MAX_NESTING} deep"))
        }
        ParserError::ParserError(text) | ParserError::TokenizerError(text) => {
            located(&text).unwrap_or_else(|| SqlError::new(last, text))
        }
    })
}

/// `sqlparser` gives an error's place only at the end of its text.
fn located(text: &str) -> Option<SqlError> {
    let (message, place) = text.rsplit_once(" at Line: ")?;
    let (line, column) = place.split_once(", Column: ")?;
    let place = Location::new(line.parse().ok()?, column.parse().ok()?);
    Some(SqlError::new(Span::new(place, place), message))
}

fn statement(parser: &mut Parser) -> Parsed<Statement> {
    if parser.parse_keyword(Keyword::CREATE) {
        return create(parser);
    } else if parser.parse_keyword(Keyword::DROP) {
        _ = parser.parse_keyword(Keyword::TEMPORARY);
        parser.expect_one_of_keywords(&[Keyword::TABLE, Keyword::VIEW])?;
        let if_exists = parser.parse_keywords(&[Keyword::IF, Keyword::EXISTS]);
        return Ok(Statement::Drop { name: parser.parse_identifier()?, if_exists });
    } else if parser.parse_keywords(&[Keyword::SHOW, Keyword::TABLES]) {
        return Ok(Statement::ShowTables);
    } else if parser.parse_one_of_keywords(&[Keyword::DESCRIBE, Keyword::DESC]).is_some() {
        return parser.parse_identifier().map(Statement::Describe);
    } else if parser.parse_keyword(Keyword::SET) {
        return setting(parser).map(Statement::Set);
    }
    let (is_explained, mut into) = (parser.parse_keyword(Keyword::EXPLAIN), None);
    if parser.parse_keywords(&[Keyword::INSERT, Keyword::INTO]) {
        let name = parser.parse_identifier()?;
        let has_columns = parser.peek_token() == Token::LParen
            && matches!(parser.peek_nth_token(2).token, Token::Comma | Token::RParen);
        into = Some((
            name,
            if has_columns { list(parser, Parser::parse_identifier)? } else { Vec::new() },
        ));
    } else if parser.peek_token() != Token::LParen
        && ![Keyword::SELECT, Keyword::WITH].iter().any(|&it| parser.peek_keyword(it))
    {
        return parser.expected(
            "SELECT, INSERT INTO, EXPLAIN, CREATE, DROP, SHOW TABLES, DESCRIBE or SET",
            parser.peek_token(),
        );
    }
    Ok(Statement::Query { is_explained, into, query: parser.parse_query()? })
}

fn create(parser: &mut Parser) -> Parsed<Statement> {
    _ = parser.parse_keyword(Keyword::TEMPORARY);
    let kind = parser.expect_one_of_keywords(&[Keyword::TABLE, Keyword::VIEW])?;
    let if_not_exists = parser.parse_keywords(&[Keyword::IF, Keyword::NOT, Keyword::EXISTS]);
    let name = parser.parse_identifier()?;
    if kind == Keyword::VIEW {
        parser.expect_keyword(Keyword::AS)?;
        return Ok(Statement::CreateView { name, if_not_exists, query: parser.parse_query()? });
    }
    let elements =
        if parser.peek_token() == Token::LParen { list(parser, element)? } else { Vec::new() };
    let options =
        if parser.parse_keyword(Keyword::WITH) { list(parser, setting)? } else { Vec::new() };
    Ok(Statement::CreateTable { name, if_not_exists, elements, options })
}

fn element(parser: &mut Parser) -> Parsed<Element> {
    const PRIMARY_KEY: &[Keyword] = &[Keyword::PRIMARY, Keyword::KEY];
    const NOT_ENFORCED: &[Keyword] = &[Keyword::NOT, Keyword::ENFORCED];
    if parser.parse_keywords(PRIMARY_KEY) {
        let names = list(parser, Parser::parse_identifier)?;
        _ = parser.parse_keywords(NOT_ENFORCED);
        return Ok(Element::PrimaryKey(names));
    }
    let name = parser.parse_identifier()?;
    if name.value.eq_ignore_ascii_case("WATERMARK") && parser.parse_keyword(Keyword::FOR) {
        let column = parser.parse_identifier()?;
        parser.expect_keyword(Keyword::AS)?;
        return Ok(Element::Watermark(column, parser.parse_expr()?.into()));
    } else if parser.parse_keyword(Keyword::AS) {
        return Ok(Element::Computed(name, parser.parse_expr()?.into()));
    }
    let ty = parser.parse_data_type()?;
    let is_required = parser.parse_keywords(&[Keyword::NOT, Keyword::NULL]);
    let is_key = parser.parse_keywords(PRIMARY_KEY);
    _ = is_key && parser.parse_keywords(NOT_ENFORCED);
    Ok(Element::Field { name, ty, is_required, is_key })
}

fn setting(parser: &mut Parser) -> Parsed<Setting> {
    let (span, name) = (parser.peek_token().span, parser.parse_literal_string()?);
    parser.expect_token(&Token::Eq)?;
    Ok(Setting { name, value: parser.parse_literal_string()?, span })
}

fn list<'a, T>(parser: &mut Parser<'a>, item: fn(&mut Parser<'a>) -> Parsed<T>) -> Parsed<Vec<T>> {
    parser.expect_token(&Token::LParen)?;
    let items = parser.parse_comma_separated(item)?;
    parser.expect_token(&Token::RParen).map(|_| items)
}
