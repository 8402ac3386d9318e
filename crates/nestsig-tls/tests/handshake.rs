//! Handshakes over loopback sockets.
#![cfg(test)]

use std::time::Duration;

use futures::StreamExt;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{
    Credentials, Error, Listener, Target, connect, create_channel, create_endpoint, get_dns_name,
};
use rcgen::CertificateParams;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tower::ServiceExt;

/// Starts a server that sends each client the client's name, and returns its address.
fn start_server(credentials: &Credentials) -> String {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), credentials).unwrap();
    let address = listener.get_local_address().to_string();
    tokio::spawn(async move {
        loop {
            let mut connection = listener.accept().await;
            let _ = connection.stream.write_all(connection.peer.name.as_bytes()).await;
            let _ = connection.shutdown().await;
        }
    });
    address
}

async fn fetch_own_name(credentials: &Credentials, target: &Target) -> Result<String, Error> {
    let mut name = String::new();
    connect(credentials, target).await?.read_to_string(&mut name).await?;
    Ok(name)
}

#[tokio::test]
async fn both_sides_authenticate_while_another_handshake_stalls() {
    let authority = TestAuthority::generate();
    let address = start_server(&authority.issue_credentials("Server_1"));
    let _stalled = TcpStream::connect(&address).await.unwrap();
    let client = authority.issue_credentials("Client_1");
    for target in [Target::for_node("Server_1", &address), Target::for_host(&address)] {
        assert_eq!(fetch_own_name(&client, &target).await.unwrap(), "Client_1");
    }
    connect(&client, &Target::for_node("server_1", &address)).await.unwrap_err();
}

#[tokio::test]
async fn key_exchange_uses_x25519() {
    let credentials = TestAuthority::generate().issue_credentials("a");
    let target = Target::for_node("a", &start_server(&credentials));
    let stream = connect(&credentials, &target).await.unwrap();
    let group = stream.get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), rustls::NamedGroup::X25519);
}

#[tokio::test]
async fn server_rejects_a_client_of_another_authority() {
    let authority = TestAuthority::generate();
    let address = start_server(&authority.issue_credentials("server"));
    let other_authority = TestAuthority::generate();
    let mut files = other_authority.issue_files("client");
    files.ca = authority.issue_files("client").ca;
    let client = Credentials::load(&files).unwrap();
    let error = fetch_own_name(&client, &Target::for_node("server", &address)).await.unwrap_err();
    assert!(matches!(error, Error::Io(_)), "{error}");
}

#[tokio::test]
async fn wildcard_does_not_prove_a_node_name() {
    let authority = TestAuthority::generate();
    let names = [get_dns_name("other"), "*.nestsig.internal".to_owned()];
    let files = authority.issue_custom_files(&CertificateParams::new(names).unwrap());
    let target = Target::for_node("server", &start_server(&Credentials::load(&files).unwrap()));
    let error = connect(&authority.issue_credentials("client"), &target).await.unwrap_err();
    assert_eq!(error.to_string(), "expected a certificate for `server`, got one for `other`");
}

#[tokio::test]
async fn pin_follows_the_replaced_certificate() {
    let authority = TestAuthority::generate();
    let (server, client) = (authority.issue_credentials("a"), authority.issue_credentials("b"));
    let target = Target::for_node("a", &start_server(&server)).with_pin(server.get_identity().pin);
    fetch_own_name(&client, &target).await.unwrap();

    server.replace(&authority.issue_credentials("a"));
    assert!(matches!(connect(&client, &target).await, Err(Error::PinMismatch { .. })));
    fetch_own_name(&client, &target.with_pin(server.get_identity().pin)).await.unwrap();
}

#[test]
fn load_errors_name_the_file_and_the_cause() {
    let authority = TestAuthority::generate();
    let mut mismatched = authority.issue_files("a");
    mismatched.key = authority.issue_files("a").key;
    let mut swapped = authority.issue_files("a");
    swapped.ca = swapped.key.clone();
    let two_names = CertificateParams::new(["a", "b"].map(get_dns_name)).unwrap();
    let mut expired = CertificateParams::new([get_dns_name("a")]).unwrap();
    expired.not_after = rcgen::date_time_ymd(2000, 1, 1);
    for (files, expected) in [
        (mismatched, "key.pem: cannot use this key with"),
        (swapped, "key.pem: expected at least 1 certificate"),
        (authority.issue_custom_files(&two_names), "certificate.pem: expected exactly 1 DNS name"),
        (authority.issue_custom_files(&expired), "certificate.pem: certificate expired"),
    ] {
        let error = Credentials::load(&files).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn streamed_connection_times_out_only_without_a_complete_preface() {
    let credentials = TestAuthority::generate().issue_credentials("a");
    for byte_count in [0, 23, 24] {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
        let target = Target::for_node("a", &listener.get_local_address().to_string());
        let mut connections = std::pin::pin!(listener.into_stream());
        let (client, server) = tokio::join!(connect(&credentials, &target), connections.next());
        let (mut client, mut server) = (client.unwrap(), server.unwrap().unwrap());
        client.write_all(&vec![0; byte_count]).await.unwrap();
        server.read_exact(&mut vec![0; byte_count]).await.unwrap();
        tokio::time::pause();
        let result = tokio::time::timeout(Duration::from_secs(41), server.read_u8()).await;
        tokio::time::resume();
        assert_eq!(matches!(result, Ok(Err(_))), byte_count < 24, "{byte_count} bytes");
    }
}

#[test]
fn key_that_all_users_can_access_is_refused() {
    let authority = TestAuthority::generate();
    let files = authority.issue_files("client");
    for (mode, is_accepted) in [(0o640, true), (0o644, false), (0o602, false)] {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
        std::fs::set_permissions(&files.key, permissions).unwrap();
        assert_eq!(Credentials::load(&files).is_ok(), is_accepted, "{mode:o}");
    }
}

#[tokio::test]
async fn channel_sends_target_address_as_authority() {
    let credentials = TestAuthority::generate().issue_credentials("a");
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &credentials).unwrap();
    let address = listener.get_local_address().to_string();
    for target in [Target::for_host(&address), Target::for_node("a", &address)] {
        let channel = create_channel(&credentials, target, create_endpoint());
        tokio::spawn(channel.oneshot(Default::default()));
        let mut server = h2::server::handshake(listener.accept().await).await.unwrap();
        let (request, _) = server.accept().await.unwrap().unwrap();
        assert_eq!(request.uri().to_string(), format!("https://{address}/"));
    }
}
