//! The replication settings under which two servers can commit at once.
//!
//! A promoted standby stops acknowledging the former primary's commits. That stops the former
//! primary only if each of its commits waits for every standby that can be promoted.

use std::time::SystemTime;

use tokio_postgres::Client;

use crate::ConnectError;

/// The names of the connected physical replication clients that can be promoted. A role without
/// privileges sees these columns too.
const SELECT_STANDBYS: &str = "
    SELECT current_setting('synchronous_standby_names'), ARRAY(
        SELECT lower(sender.application_name)
        FROM pg_stat_replication AS sender JOIN pg_stat_activity USING (pid)
        WHERE datid IS NULL AND sender.application_name NOT IN ('pg_basebackup', 'pg_receivewal'))";
/// The replication clients that share their name with no other, since each can acknowledge for it.
const SELECT_UNIQUE_SENDERS: &str = "
    SELECT current_setting('synchronous_standby_names'), lower(application_name),
        coalesce(min(extract(epoch FROM backend_start) * 1e6)::bigint, 0)
    FROM pg_stat_replication GROUP BY 2 HAVING count(*) = 1 ORDER BY 2";
const SELECT_SERVER_STATE: &str = "
    SELECT pg_postmaster_start_time(), NOT pg_is_in_recovery(),
        EXISTS (SELECT FROM pg_stat_wal_receiver),
        coalesce((SELECT lower(conninfo) FROM pg_stat_wal_receiver WHERE status = 'streaming'), '')";

pub(crate) struct ServerState {
    /// Tells the server from other servers.
    pub(crate) start_time: SystemTime,
    pub(crate) is_primary: bool,
    is_streaming: bool,
    /// The connection string with which a standby streams, in lower case and without its password. It is
    /// empty unless the role has `pg_read_all_stats`.
    receiver_options: String,
}

/// A connected standby that every commit waits for.
#[derive(PartialEq, Eq)]
pub(crate) struct AwaitedStandby {
    pub(crate) name: String,
    /// Identifies the primary's process that sends the log, whose process ID may repeat after a restart.
    /// It is 0 unless the role has `pg_read_all_stats`.
    pub(crate) sender_start_time_us: i64,
}

/// The servers behind all addresses of a connection string.
#[derive(Default)]
pub(crate) struct Survey {
    /// Each server that answered, once.
    pub(crate) servers: Vec<ServerState>,
    silent_count: usize,
}

impl Survey {
    /// Adds the result for each address of one host, grouped by address family. Every family is
    /// expected to reach the same servers, and one of them may have no route.
    pub(crate) fn add_host(&mut self, families: Vec<Vec<Option<ServerState>>>) {
        let silent_counts =
            families.iter().map(|states| states.iter().filter(|state| state.is_none()).count());
        self.silent_count += silent_counts.min().unwrap_or(1);
        self.servers.extend(families.into_iter().flatten().flatten());
        self.servers.sort_by_key(|server| server.start_time);
        self.servers.dedup_by_key(|server| server.start_time);
    }

    /// Returns the start time of the only server that streams under the `application_name` `name`. A
    /// default name does not count, because a cascading standby would have it too.
    pub(crate) fn find_standby(&self, name: &str) -> Option<SystemTime> {
        let option = format!(" application_name={name} ");
        let mut servers = (self.servers.iter())
            .filter(|server| format!(" {} ", server.receiver_options).contains(&option));
        servers.next().filter(|_| servers.next().is_none()).map(|server| server.start_time)
    }
}

pub(crate) async fn read_server_state(client: &Client) -> Result<ServerState, ConnectError> {
    let row = client.query_one(SELECT_SERVER_STATE, &[]).await?;
    Ok(ServerState {
        start_time: row.try_get(0)?,
        is_primary: row.try_get(1)?,
        is_streaming: row.try_get(2)?,
        receiver_options: row.try_get(3)?,
    })
}

/// Fails unless each commit of `primary` waits for all of its standbys, and for those in `survey`.
pub(crate) async fn check_standbys(primary: &Client, survey: &Survey) -> Result<(), ConnectError> {
    let row = primary.query_one(SELECT_STANDBYS, &[]).await?;
    let (setting, connected_names): (&str, Vec<&str>) = (row.try_get(0)?, row.try_get(1)?);
    let mut names = parse_awaited_names(setting)?;
    let server_count = survey.servers.len() + survey.silent_count;
    // A standby that is not streaming may have any name.
    let has_unknown_name =
        survey.servers.iter().any(|server| !server.is_primary && !server.is_streaming);
    // Of two standbys with one name, a commit waits for only one.
    let mut take_name = |name: &str| {
        names.iter().position(|listed| listed == name).map(|index| names.remove(index))
    };
    let cause = if let Some(name) = connected_names.iter().find(|name| take_name(name).is_none()) {
        format!("commits do not wait for standby {name:?}")
    } else if server_count > 1 + connected_names.len() + names.len() {
        format!("the URL's hosts resolve to {server_count} servers")
    } else if has_unknown_name {
        return Err(ConnectError::DisconnectedStandby);
    } else {
        return Ok(());
    };
    Err(ConnectError::UnfencedFailover { setting: setting.into(), cause })
}

/// Returns the connected standbys whose promotion would stop the commits of `primary`.
pub(crate) async fn list_awaited_standbys(
    primary: &Client,
) -> Result<Vec<AwaitedStandby>, ConnectError> {
    let mut standbys = Vec::new();
    for row in primary.query(SELECT_UNIQUE_SENDERS, &[]).await? {
        let standby =
            AwaitedStandby { name: row.try_get(1)?, sender_start_time_us: row.try_get(2)? };
        if parse_awaited_names(row.try_get(0)?)?.contains(&standby.name) {
            standbys.push(standby);
        }
    }
    Ok(standbys)
}

/// Returns the names in the `synchronous_standby_names` value `setting`, in lower case. Fails unless
/// each commit waits for all of them.
pub(crate) fn parse_awaited_names(setting: &str) -> Result<Vec<String>, ConnectError> {
    let (mut names, mut name, mut awaited_count) = (Vec::new(), String::new(), 1);
    let (mut characters, mut is_quoted) = (setting.chars().peekable(), false);
    while let Some(character) = characters.next() {
        match character {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => name.push('"'),
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => name.push(character.to_ascii_lowercase()),
            '(' => {
                let method = std::mem::take(&mut name);
                awaited_count = method.trim_start_matches(char::is_alphabetic).parse().unwrap_or(0);
            }
            ',' => names.push(std::mem::take(&mut name)),
            _ if character == ')' || character.is_whitespace() => {}
            _ => name.push(character.to_ascii_lowercase()),
        }
    }
    names.extend((!name.is_empty()).then_some(name));
    if awaited_count < names.len() || names.iter().any(|name| name == "*") {
        let cause = "a commit need not wait for every standby that matches it".into();
        return Err(ConnectError::UnfencedFailover { setting: setting.into(), cause });
    }
    Ok(names)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn accepts_only_settings_that_wait_for_every_listed_standby() {
        for (setting, expected) in [
            ("", Some("")),
            ("A", Some("a")),
            ("a, b", None),
            ("*", None),
            (r#""*""#, None),
            (r#""a,("" *""#, Some(r#"a,(" *"#)),
            ("ANY 1 (a, b)", None),
            ("any 2(a,b)", Some("a|b")),
            ("FIRST 1 (a, b)", None),
            ("2 (a, b)", Some("a|b")),
            ("FIRST 2 (a, *)", None),
        ] {
            let actual = parse_awaited_names(setting).ok().map(|names| names.join("|"));
            assert_eq!(actual.as_deref(), expected, "{setting:?}");
        }
    }

    #[test]
    fn survey_counts_the_servers_behind_one_host_name() {
        // Each number is a server, and 0 is an address that does not answer.
        for (families, expected_count) in [
            (&[&[1, 2][..]][..], 2),
            (&[&[1, 0]], 2),
            (&[&[1, 1]], 1),
            (&[&[1], &[0]], 1),
            (&[&[1, 0], &[0, 0]], 2),
            (&[], 1),
        ] {
            let create_state = |&number: &u64| {
                let start_time = SystemTime::UNIX_EPOCH + Duration::from_secs(number);
                let state = ServerState {
                    start_time,
                    is_primary: false,
                    is_streaming: true,
                    receiver_options: String::new(),
                };
                (number > 0).then_some(state)
            };
            let states = families.iter().map(|family| family.iter().map(create_state).collect());
            let mut survey = Survey::default();
            survey.add_host(states.collect());
            assert_eq!(survey.servers.len() + survey.silent_count, expected_count, "{families:?}");
        }
    }
}
