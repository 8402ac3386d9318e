//! Reads the valid statements of a TOML document that has syntax errors.
//!
//! An error affects only its own statement. The parser's own recovery does not ensure that: it guesses
//! the value of a broken string, and an unclosed array takes the following tables with it.

use serde::Deserialize;
use toml::de::DeTable;

/// No setting accepts this value.
const INVALID_VALUE: &str = "nan";
/// No role reads this table.
const INVALID_HEADER: &str = "[[invalid]]";

/// Returns the document in which each broken value is invalid, and the keys below a broken header are
/// absent. Of a repeated key it has the first value.
pub(crate) fn parse_valid_statements(text: &str) -> Option<toml::Value> {
    let lines = Vec::from_iter(text.lines());
    let statements = lines.chunk_by(|_, line| !is_header(line) && find_key(line).is_none());
    let text = Vec::from_iter(statements.map(repair_statement)).join("\n");
    toml::Value::deserialize(toml::Deserializer::from(DeTable::parse_recoverable(&text).0)).ok()
}

/// `lines` are a statement, and any further lines before the next one. Keeps their longest valid prefix.
fn repair_statement(lines: &[&str]) -> String {
    let first_line = lines.first().copied().unwrap_or_default();
    let can_end_value =
        |line: &str| ["]", "}", "\"\"\"", "'''"].iter().any(|end| line.contains(end));
    let mut candidates = (0..lines.len())
        .rev()
        .filter(|index| *index == 0 || can_end_value(lines[*index]))
        .map(|index| lines[..=index].join("\n"));
    candidates.find(|text| DeTable::parse(text).is_ok()).unwrap_or_else(|| {
        match find_key(first_line) {
            Some(key) => format!("{key}= {INVALID_VALUE}"),
            None if is_header(first_line) => INVALID_HEADER.into(),
            None => String::new(),
        }
    })
}

fn is_header(line: &str) -> bool {
    line.trim_start().starts_with('[')
}

fn find_key(line: &str) -> Option<&str> {
    let (key, _) = line.split_once('=')?;
    DeTable::parse(&format!("{key}= 0"))
        .is_ok_and(|table| !table.get_ref().is_empty())
        .then_some(key)
}
