//! The progress display of each phase.

use std::io::Write;

use indicatif::{ProgressBar, ProgressStyle};

/// Returns a progress bar on stderr. It is hidden unless that is a terminal, and cleared on drop.
pub(crate) fn create_progress_bar(phase: &'static str, length: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:10} [{bar:30}] {pos}/{len} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(length as u64).with_style(style).with_prefix(phase)
}

/// Unlike `eprintln!`, this does not panic after the terminal has closed.
pub(crate) fn print_notice(notice: impl std::fmt::Display) {
    let _ = writeln!(std::io::stderr(), "{notice}");
}
