//! The replication settings under which two servers can commit at once.
//!
//! A promoted standby stops acknowledging the former primary's commits. That stops the former
//! primary only if each of its commits waits for every standby that can be promoted.

use std::time::SystemTime;

use tokio_postgres::Client;

use super::ConnectError;

/// Returns the time at which the server started, which tells it from other servers.
pub(super) async fn read_start_time(client: &Client) -> Result<SystemTime, ConnectError> {
    Ok(client.query_one("SELECT pg_postmaster_start_time()", &[]).await?.try_get(0)?)
}

/// Fails unless the `synchronous_standby_names` value `setting` makes each commit wait for all the
/// standbys that it lists, and for at least `standby_count`.
pub(super) fn check_standby_names(setting: &str, standby_count: usize) -> Result<(), ConnectError> {
    // A quoted name may contain any character.
    let unquoted =
        setting.replace("\"*\"", "*").split('"').step_by(2).collect::<Vec<_>>().join("x");
    let (awaited_count, names) = match unquoted.split_once('(') {
        Some((method, names)) => (
            method.trim_matches(|character: char| !character.is_ascii_digit()).parse().unwrap_or(0),
            names,
        ),
        None => (usize::from(!unquoted.is_empty()), unquoted.as_str()),
    };
    let listed_count = names.split_terminator(',').count();
    if !names.contains('*') && awaited_count >= listed_count.max(standby_count) {
        return Ok(());
    }
    Err(ConnectError::UnfencedFailover { setting: setting.into() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_settings_that_wait_for_every_standby() {
        for (setting, standby_count, expected) in [
            ("", 0, true),
            ("", 1, false),
            ("a", 1, true),
            ("a", 2, false),
            ("a, b", 0, false),
            ("*", 1, false),
            ("\"*\"", 1, false),
            ("\"a,(*\"", 1, true),
            ("ANY 1 (a, b)", 0, false),
            ("any 2(a,b)", 2, true),
            ("FIRST 1 (a, b)", 2, false),
            ("2 (a, b)", 2, true),
            ("FIRST 2 (a, *)", 2, false),
        ] {
            let actual = check_standby_names(setting, standby_count).is_ok();
            assert_eq!(actual, expected, "{setting:?} with {standby_count} standbys");
        }
    }
}
