//! Parses `NESTSIG_LOG`. The parser of `tracing-subscriber` takes a misspelled level for a module
//! name, which disables every event.

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;

use crate::error::{Error, Result};

pub(super) const VARIABLE: &str = "NESTSIG_LOG";
/// The prefix of this workspace's crate names.
const OWN_TARGET: &str = "nestsig";
/// At lower levels, dependencies log the data that passes through them, including signatures.
const MAX_DEPENDENCY_LEVEL: LevelFilter = LevelFilter::WARN;

/// Applies the comma-separated `LEVEL` and `MODULE=LEVEL` directives in `text` to the defaults.
pub(super) fn parse_filter(text: &str) -> Result<Targets> {
    let mut default_level = LevelFilter::INFO;
    let mut module_levels = Vec::new();
    for directive in text.split(',').map(str::trim).filter(|directive| !directive.is_empty()) {
        let build_error = |expected| Error::Environment {
            variable: VARIABLE,
            expected,
            actual: directive.into(),
        };
        let (module, level) = directive.split_once('=').unwrap_or(("", directive));
        let level = parse_level(level.trim()).ok_or_else(|| {
            build_error("LEVEL or MODULE=LEVEL, with off, error, warn, info, debug or trace")
        })?;
        match module.trim().replace('-', "_") {
            module if module.is_empty() => default_level = level,
            module if module.starts_with(OWN_TARGET) || level <= MAX_DEPENDENCY_LEVEL => {
                module_levels.push((module, level));
            }
            _ => return Err(build_error("off, error or warn for a module outside nestsig")),
        }
    }
    Ok(Targets::new()
        .with_default(default_level.min(MAX_DEPENDENCY_LEVEL))
        .with_target(OWN_TARGET, default_level)
        // openraft logs every failed RPC, so the replicated store reports its own state instead.
        .with_target("openraft", LevelFilter::OFF)
        .with_targets(module_levels))
}

/// Accepts only names. `LevelFilter` also parses digits and the empty string.
fn parse_level(text: &str) -> Option<LevelFilter> {
    text.parse().ok().filter(|_| text.starts_with(char::is_alphabetic))
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::*;

    #[test]
    fn directives_change_only_what_they_name() {
        for (text, target, level, expected) in [
            ("", "nestsig_node", Level::INFO, true),
            ("", "nestsig_node", Level::DEBUG, false),
            (" INFO ,", "nestsig", Level::INFO, true),
            ("nestsig-raft = debug", "nestsig_raft::member", Level::DEBUG, true),
            ("nestsig_rfat=debug", "nestsig_node", Level::ERROR, true),
            ("nestsig=debug,warn", "nestsig_node", Level::DEBUG, true),
            ("warn,nestsig=info,openraft=off", "h2", Level::WARN, true),
            ("openraft=warn", "openraft", Level::WARN, true),
            ("trace", "tokio_postgres::query", Level::INFO, false),
        ] {
            let filter = parse_filter(text).unwrap();
            assert_eq!(filter.would_enable(target, &level), expected, "{text}: {target} {level}");
        }
    }

    #[test]
    fn misspelled_and_unsafe_directives_are_rejected() {
        for text in ["warning", "0", "nestsig=", "nestisg=debug", "tokio_postgres=debug", "a=b=c"] {
            let error = parse_filter(&format!("info,{text}")).unwrap_err().to_string();
            assert!(error.starts_with(VARIABLE) && error.contains(text), "{error}");
        }
    }
}
