//! `nestsig session list` and `nestsig session explain`.

use anyhow::{Result, ensure};
use nestsig_client::{Client, ListSessionsRequest, MAX_PAGE_SIZE, SessionDetails};
use serde_json::json;
use time::format_description::well_known::{Iso8601, Rfc3339};
use time::{Date, OffsetDateTime, UtcDateTime};

use super::CommonArguments;
use crate::commands::print_line;

#[derive(clap::Args)]
pub(crate) struct ListArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The tree's name.
    #[arg(long, value_name = "NAME")]
    tree: String,
    /// Only the sessions of this channel.
    #[arg(long, value_name = "INDEX")]
    channel: Option<u32>,
    /// The earliest time: 2027-01-31T09:00:00Z, a date in UTC, or an age such as 90s, 15m, 12h or 7d.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
}

/// Returns the Unix time in milliseconds.
fn parse_time(text: &str) -> Result<u64, &'static str> {
    let mut ages = [("s", 1), ("m", 60), ("h", 3_600), ("d", 86_400)].into_iter().filter_map(
        |(unit, unit_s)| {
            Some(i128::from(text.strip_suffix(unit)?.parse::<u32>().ok()?) * unit_s * 1_000_000_000)
        },
    );
    let parse_date =
        || Date::parse(text, &Iso8601::DATE).ok().filter(|_| text.len() == "2027-01-31".len());
    let time = OffsetDateTime::parse(text, &Rfc3339)
        .ok()
        .or_else(|| Some(parse_date()?.midnight().assume_utc()));
    let time_ns = (time.map(OffsetDateTime::unix_timestamp_nanos))
        .or_else(|| Some(UtcDateTime::now().unix_timestamp_nanos() - ages.next()?))
        .ok_or("expected a time with its zone such as 2027-01-31T09:00:00Z, a date, or an age such as 15m")?;
    Ok((time_ns.max(0) / 1_000_000) as u64)
}

fn format_time(time_ms: u64) -> Result<String> {
    let time = UtcDateTime::from_unix_timestamp((time_ms / 1_000).try_into()?)?;
    Ok(format!("{}.{:03}Z", time.format(&Rfc3339)?.trim_end_matches('Z'), time_ms % 1_000))
}

pub(super) fn list_sessions(
    ListArguments { common, tree, channel, since }: ListArguments,
) -> Result<()> {
    let page_size = Some(MAX_PAGE_SIZE);
    let mut request =
        ListSessionsRequest { tree, channel, since_ms: since, page_size, ..Default::default() };
    common.run_with_client(async |client| {
        let mut unreadable_count = 0;
        loop {
            let page = client.list_sessions(request.clone()).await?;
            for session in &page.sessions {
                print_line(if common.json {
                    json!(session).to_string()
                } else {
                    format_row(session)?
                })?;
            }
            unreadable_count += u64::from(page.unreadable_count);
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                ensure!(
                    unreadable_count == 0,
                    "the list may be incomplete: {unreadable_count} records are damaged or withheld"
                );
                return Ok(());
            }
        }
    })
}

fn format_row(session: &SessionDetails) -> Result<String> {
    let SessionDetails { session_id, client, outcome, channel, .. } = session;
    let (time, duration_ms) = (format_time(session.time_ms())?, session.duration_ms());
    let (channel, message_id) =
        (channel.map_or("-".into(), |index| index.to_string()), hex::encode(session.message_id()));
    Ok(format!(
        "{time}  {channel:>10}  {outcome:10}  {duration_ms:>5} ms  {message_id}  {client}  {session_id}"
    ))
}

pub(super) async fn explain_session(
    common: &CommonArguments,
    client: &Client,
    session_id: &str,
) -> Result<()> {
    let session = client.explain_session(session_id).await?;
    if common.json {
        return print_line(json!(session));
    }
    let mut rows = vec![
        ("outcome", session.outcome.clone()),
        ("tree", session.tree.clone()),
        ("client", session.client.clone()),
    ];
    rows.extend(session.channel.map(|channel| ("channel", channel.to_string())));
    match session.time_ms {
        None => rows.push(("time", "unknown: an earlier release recorded the session".into())),
        Some(time_ms) => rows.extend([
            ("message_id", hex::encode(session.message_id())),
            ("time", format_time(time_ms)?),
            (
                "duration",
                format!(
                    "{} ms, of which {} ms before the first attempt",
                    session.duration_ms(),
                    session.queue_ms()
                ),
            ),
            (
                "attempts",
                format!(
                    "{}, of which {} failed",
                    session.attempt_count(),
                    session.failed_attempt_count()
                ),
            ),
        ]),
    }
    let path = session.slowest_path.join("/");
    rows.extend(
        session.slowest_wait_ms.map(|wait_ms| ("slowest", format!("{path}, for {wait_ms} ms"))),
    );
    let culprits = session.culprits.iter();
    rows.extend(
        culprits
            .map(|culprit| ("culprit", format!("{}: {}", culprit.path.join("/"), culprit.reason))),
    );
    rows.iter().try_for_each(|(name, value)| print_line(format!("{name:10}  {value}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_is_a_moment_with_its_zone_a_date_or_an_age() {
        for (text, expected) in [
            ("2027-01-31T09:00:00.25+01:00", "2027-01-31T08:00:00.250Z"),
            ("2027-01-31 09:00:00z", "2027-01-31T09:00:00.000Z"),
            ("2027-01-31", "2027-01-31T00:00:00.000Z"),
            ("1969-01-01", "1970-01-01T00:00:00.000Z"),
            ("99999d", "1970-01-01T00:00:00.000Z"),
        ] {
            assert_eq!(format_time(parse_time(text).unwrap()).unwrap(), expected);
        }
        let earlier_ms = parse_time("2h").unwrap();
        assert!((7_200_000..7_260_000).contains(&(parse_time("0s").unwrap() - earlier_ms)));
        for text in ["2027-01-31T09:00:00", "2027-02-30", "15", "-1h", "1w", ""] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
