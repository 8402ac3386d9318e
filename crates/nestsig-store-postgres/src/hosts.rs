//! Tries the hosts of a connection string.
//!
//! tokio-postgres also tries each host and address, but its `connect_timeout` covers only the TCP
//! connection. The kernel completes that for a paused server, so the others would never be tried.

use std::time::Duration;

use nestsig_tls::{race_attempts, resolve_host};
use tokio_postgres::Config;
use tokio_postgres::config::Host;

use crate::ConnectError;

/// The time for TLS and authentication, in addition to `connect_timeout`.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A slow handshake with the last host delays no other.
const LAST_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(9);

/// Calls `connect_address` for the index and each address of every one of `hosts` until one succeeds. It starts
/// at `first_index`, and wraps around.
pub(crate) async fn try_hosts<T, Attempt>(
    hosts: &[Config],
    first_index: usize,
    connect_address: impl Fn(usize, Config) -> Attempt,
) -> Result<T, ConnectError>
where
    Attempt: Future<Output = Result<T, ConnectError>>,
{
    let mut errors = Vec::new();
    for offset in 0..hosts.len() {
        let index = (first_index + offset) % hosts.len();
        let (host, is_last) = (&hosts[index], offset + 1 == hosts.len());
        let timeout = host.get_connect_timeout().copied().unwrap_or_default()
            + if is_last { LAST_HANDSHAKE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        let addresses = resolve_addresses(host).await;
        let addresses =
            addresses.map_err(|error| errors.push(error.to_string())).unwrap_or_default();
        let attempts = addresses.into_iter().map(|address| {
            let name = match (address.get_hostaddrs(), address.get_hosts()) {
                ([], [Host::Unix(path)]) => path.display().to_string(),
                (ips, _) => ips.iter().map(ToString::to_string).collect(),
            };
            let attempt = connect_address(index, address);
            async move {
                match tokio::time::timeout(timeout, attempt).await {
                    Ok(result) => result.map_err(|error| format!("{error} (at {name})")),
                    Err(_) => Err(format!(
                        "PostgreSQL at {name} completed no handshake within {timeout:?}"
                    )),
                }
            }
        });
        match race_attempts(attempts.collect()).await {
            Ok(connection) => return Ok(connection),
            Err(address_errors) => errors.extend(address_errors),
        }
    }
    Err(ConnectError::Unreachable(errors))
}

/// Returns one configuration for each address of `host`.
async fn resolve_addresses(host: &Config) -> nestsig_tls::Result<Vec<Config>> {
    let ([Host::Tcp(name)], []) = (host.get_hosts(), host.get_hostaddrs()) else {
        return Ok(vec![host.clone()]);
    };
    let addresses = resolve_host(name, 0).await?;
    Ok(addresses.iter().map(|address| host.clone().hostaddr(address.ip()).clone()).collect())
}

/// Returns one configuration per host.
pub(crate) fn split_hosts(server: &Config) -> Result<Vec<Config>, ConnectError> {
    let (hosts, addresses, ports) =
        (server.get_hosts(), server.get_hostaddrs(), server.get_ports());
    let host_count = hosts.len().max(addresses.len());
    let is_consistent = [0, host_count].contains(&hosts.len().min(addresses.len()))
        && [0, 1, host_count].contains(&ports.len());
    if host_count == 0 || !is_consistent {
        return Err(ConnectError::InvalidConfig(format!(
            "expected at least 1 host and lists of equal length, got {} hosts, {} hostaddrs and {} ports",
            hosts.len(),
            addresses.len(),
            ports.len()
        )));
    }
    let select_host = |index: usize| {
        let mut config = copy_without_hosts(server);
        match hosts.get(index) {
            Some(Host::Tcp(name)) => config.host(name),
            Some(Host::Unix(path)) => config.host_path(path),
            // tokio-postgres starts no TLS handshake without a host.
            None => config.host(addresses[index].to_string()),
        };
        addresses.get(index).map(|&address| config.hostaddr(address));
        ports.get(index).or(ports.first()).map(|&port| config.port(port));
        config
    };
    Ok((0..host_count).map(select_host).collect())
}

/// `Config` has no method that removes a host.
fn copy_without_hosts(server: &Config) -> Config {
    let mut config = Config::new();
    config
        .ssl_mode(server.get_ssl_mode())
        .ssl_negotiation(server.get_ssl_negotiation())
        .channel_binding(server.get_channel_binding())
        .target_session_attrs(server.get_target_session_attrs())
        .load_balance_hosts(server.get_load_balance_hosts())
        .keepalives(server.get_keepalives())
        .keepalives_idle(server.get_keepalives_idle());
    server.get_user().map(|user| config.user(user));
    server.get_password().map(|password| config.password(password));
    server.get_dbname().map(|name| config.dbname(name));
    server.get_options().map(|options| config.options(options));
    server.get_application_name().map(|name| config.application_name(name));
    server.get_connect_timeout().map(|&timeout| config.connect_timeout(timeout));
    server.get_tcp_user_timeout().map(|&timeout| config.tcp_user_timeout(timeout));
    server.get_keepalives_interval().map(|interval| config.keepalives_interval(interval));
    server.get_keepalives_retries().map(|count| config.keepalives_retries(count));
    config
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_config(hosts: &str) -> Config {
        let settings = "user=a password=b dbname=c options=d application_name=e sslmode=require \
            sslnegotiation=direct channel_binding=require target_session_attrs=read-write \
            load_balance_hosts=random connect_timeout=1 tcp_user_timeout=2 keepalives=0 \
            keepalives_idle=3 keepalives_interval=4 keepalives_retries=5";
        format!("{hosts} {settings}").parse().unwrap()
    }

    #[test]
    fn each_host_keeps_its_address_port_and_all_settings() {
        for (hosts, expected) in [
            ("host=a,/b port=1", &["host=a port=1", "host=/b port=1"][..]),
            ("host=a,b port=1,2", &["host=a port=1", "host=b port=2"]),
            ("host=a,b hostaddr=::1,::2", &["host=a hostaddr=::1", "host=b hostaddr=::2"]),
            ("hostaddr=::1,::2", &["host=::1 hostaddr=::1", "host=::2 hostaddr=::2"]),
            ("host=a,b hostaddr=::1", &[]),
            ("host=a,b port=1,2,3", &[]),
        ] {
            let expected: Vec<_> = expected.iter().copied().map(parse_config).collect();
            assert_eq!(split_hosts(&parse_config(hosts)).unwrap_or_default(), expected, "{hosts}");
        }
    }
}
