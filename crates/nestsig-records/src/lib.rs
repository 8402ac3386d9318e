//! A coordinator's calls, their answers, and the stored formats of every release.

pub mod call;
pub mod details;
pub mod history;
pub mod loss_paths;
pub mod records;
