//! Finds the primary among the hosts of a connection string.
//!
//! tokio-postgres also tries each host, but its `connect_timeout` covers only the TCP connection.
//! The kernel completes that for a paused server, so the hosts after it would never be tried.

use std::time::Duration;

use tokio_postgres::Config;
use tokio_postgres::config::Host;

use super::ConnectError;

/// The time for TLS and authentication, in addition to `connect_timeout`.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);

/// Calls `connect_host` for each host of `server` until one succeeds, or returns the last error.
/// The last host has no timeout except the caller's.
pub(super) async fn try_hosts<T, Attempt>(
    server: &Config,
    connect_host: impl Fn(Config) -> Attempt,
) -> Result<T, ConnectError>
where
    Attempt: Future<Output = Result<T, tokio_postgres::Error>>,
{
    let timeout = server.get_connect_timeout().copied().unwrap_or_default() + HANDSHAKE_TIMEOUT;
    let mut hosts = split_hosts(server);
    // tokio-postgres names the error in a list of hosts that cannot be split.
    let last_host = hosts.pop().unwrap_or_else(|| server.clone());
    for host in hosts {
        if let Ok(Ok(connection)) = tokio::time::timeout(timeout, connect_host(host)).await {
            return Ok(connection);
        }
    }
    Ok(connect_host(last_host).await?)
}

/// Returns one configuration per host, or none if the hosts, addresses and ports differ in number.
fn split_hosts(server: &Config) -> Vec<Config> {
    let (hosts, addresses, ports) =
        (server.get_hosts(), server.get_hostaddrs(), server.get_ports());
    let host_count = hosts.len().max(addresses.len());
    let is_consistent = [0, host_count].contains(&hosts.len().min(addresses.len()))
        && [0, 1, host_count].contains(&ports.len());
    if !is_consistent {
        return Vec::new();
    }
    let select_host = |index: usize| {
        let mut config = copy_without_hosts(server);
        hosts.get(index).map(|host| match host {
            Host::Tcp(name) => config.host(name),
            Host::Unix(path) => config.host_path(path),
        });
        addresses.get(index).map(|&address| config.hostaddr(address));
        ports.get(index).or(ports.first()).map(|&port| config.port(port));
        config
    };
    (0..host_count).map(select_host).collect()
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
            ("hostaddr=::1,::2", &["hostaddr=::1", "hostaddr=::2"]),
            ("host=a,b hostaddr=::1", &[]),
            ("host=a,b port=1,2,3", &[]),
        ] {
            let expected: Vec<_> = expected.iter().copied().map(parse_config).collect();
            assert_eq!(split_hosts(&parse_config(hosts)), expected, "{hosts}");
        }
    }
}
