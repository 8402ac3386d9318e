//! Established connections end when their peer is no longer trusted.
#![cfg(test)]

use std::time::{Duration, SystemTime};

use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{
    ClientStream, Connection, Credentials, Error, Listener, Target, compute_pin, connect,
    get_dns_name, read_certificates,
};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};

async fn open_connection(
    client: &Credentials,
    server: &Credentials,
) -> Result<(ClientStream, Connection), Error> {
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), server).unwrap();
    let target = Target::for_node("server", &listener.get_local_address().to_string());
    let run_client = async {
        let mut stream = connect(client, &target).await?;
        stream.read_u8().await?;
        Ok(stream)
    };
    tokio::try_join!(run_client, async {
        let mut connection = listener.accept().await;
        connection.write_u8(0).await?;
        Ok(connection)
    })
}

/// Calls `trigger` while a read waits, and returns the error of that read.
async fn interrupt_read(mut stream: impl AsyncRead + Unpin, trigger: impl FnOnce()) -> String {
    let read = tokio::time::timeout(Duration::from_secs(60), stream.read_u8());
    tokio::join!(biased; read, async { trigger() }).0.unwrap().unwrap_err().to_string()
}

#[tokio::test]
async fn revocation_ends_connections_of_the_key_and_keeps_the_name_usable() {
    let authority = TestAuthority::generate();
    let [server, old, new] = ["server", "a", "a"].map(|name| authority.issue_credentials(name));
    let (_old_stream, mut old_connection) = open_connection(&old, &server).await.unwrap();
    let (mut new_stream, mut new_connection) = open_connection(&new, &server).await.unwrap();

    let revoke_client = || server.revoke_keys([old.get_identity().pin]);
    assert!(interrupt_read(&mut old_connection, revoke_client).await.contains("is revoked"));
    old_connection.write_u8(1).await.unwrap_err();
    open_connection(&old, &server).await.unwrap_err();
    new_stream.write_u8(1).await.unwrap();
    assert_eq!(new_connection.read_u8().await.unwrap(), 1);
    open_connection(&new, &server).await.unwrap();

    let revoke_server = || new.revoke_keys([server.get_identity().pin]);
    assert!(interrupt_read(new_stream, revoke_server).await.contains("is revoked"));
    assert!(matches!(open_connection(&new, &server).await, Err(Error::Revoked { .. })));
}

#[tokio::test]
async fn removing_or_revoking_a_ca_ends_its_connections() {
    let authority = TestAuthority::generate();
    let (client, files) = (authority.issue_credentials("a"), authority.issue_files("server"));
    let ca_pin = compute_pin(&read_certificates(&files.ca).unwrap()[0]).unwrap();
    let other = TestAuthority::generate().issue_credentials("server");
    let changes: [&dyn Fn(&Credentials); 2] =
        [&|server| server.replace(&other), &|server| server.revoke_keys([ca_pin])];
    for apply_change in changes {
        let server = Credentials::load(&files).unwrap();
        let (_stream, connection) = open_connection(&client, &server).await.unwrap();
        let error = interrupt_read(connection, || apply_change(&server)).await;
        assert!(error.starts_with("`a` is no longer trusted"), "{error}");
        open_connection(&client, &server).await.unwrap_err();
    }
}

#[tokio::test]
async fn both_ends_close_when_the_peers_certificate_expires() {
    let mut parameters = rcgen::CertificateParams::new([get_dns_name("server")]).unwrap();
    let not_after = SystemTime::now() + Duration::from_secs(5);
    parameters.not_after = not_after.into();
    let authority = TestAuthority::generate();
    let credentials = Credentials::load(&authority.issue_custom_files(&parameters)).unwrap();
    let (mut stream, mut connection) = open_connection(&credentials, &credentials).await.unwrap();
    assert!(credentials.list_expiry_warnings()[0].ends_with("expires in 0 d 0 h"));
    assert!(credentials.get_peer_expiries().list_expiries().contains_key("server"));

    assert!(interrupt_read(&mut stream, || ()).await.contains("certificate expired"));
    assert!(SystemTime::now() > not_after);
    assert!(interrupt_read(&mut connection, || ()).await.contains("certificate expired"));
}

#[tokio::test(start_paused = true)]
async fn renewed_files_are_loaded_unless_they_are_incomplete_or_name_another_node() {
    let authority = TestAuthority::generate();
    let [files, renewed, other] = ["a", "a", "b"].map(|name| authority.issue_files(name));
    let credentials = Credentials::load(&files).unwrap();
    let [old_pin, new_pin] =
        [&files, &renewed].map(|files| nestsig_tls::read_identity(&files.certificate).unwrap().pin);
    credentials.revoke_keys([new_pin]);
    tokio::spawn(credentials.clone().follow_files(Credentials::load));
    for (certificate, key, expected_pin) in
        [(&other, &other, old_pin), (&renewed, &other, old_pin), (&renewed, &renewed, new_pin)]
    {
        for (source, path) in
            [(&certificate.certificate, &files.certificate), (&key.key, &files.key)]
        {
            std::fs::copy(source, path.with_extension("new")).unwrap();
            std::fs::rename(path.with_extension("new"), path).unwrap();
        }
        tokio::time::sleep(Duration::from_secs(5)).await;
        assert_eq!(credentials.get_identity().pin, expected_pin);
    }
    let error = credentials.verify_own_certificate(nestsig_tls::Side::Server).unwrap_err();
    assert!(error.to_string().contains("revoked"), "{error}");
}

#[tokio::test]
async fn removed_ca_returns_only_if_the_file_that_lacked_it_is_loaded_again() {
    let (authority, other_authority) = (TestAuthority::generate(), TestAuthority::generate());
    let (server, other) = (authority.issue_credentials("server"), other_authority.issue_files("a"));
    for is_own_file in [true, false] {
        let files = authority.issue_files("a");
        let (client, ca) = (Credentials::load(&files).unwrap(), std::fs::read(&files.ca).unwrap());
        std::fs::copy(&other.ca, &files.ca).unwrap();
        client.restrict_authorities(if is_own_file { &files.ca } else { &other.ca }).unwrap();
        open_connection(&client, &server).await.unwrap_err();

        std::fs::write(&files.ca, ca).unwrap();
        tokio::time::pause();
        let follower = client.clone().follow_files(Credentials::load);
        tokio::time::timeout(Duration::from_secs(5), follower).await.unwrap_err();
        tokio::time::resume();
        assert_eq!(open_connection(&client, &server).await.is_ok(), is_own_file);
    }
}

#[test]
fn no_certificate_of_a_bundle_is_skipped_silently() {
    let authority = TestAuthority::generate();
    let path = authority.issue_files("a").ca;
    let text = std::fs::read_to_string(&path).unwrap();
    for (bundle, expected_count) in [
        (format!("\u{feff}{text}\u{feff}{}", text.replace('\n', "\r\n")), Some(2)),
        (format!("  {text}{text}"), None),
        (format!("{}{text}", text.trim_end()), None),
        (format!("{text}{}", &text[..100]), None),
    ] {
        std::fs::write(&path, &bundle).unwrap();
        let count = read_certificates(&path).ok().map(|certificates| certificates.len());
        assert_eq!(count, expected_count, "{bundle}");
    }
}

#[tokio::test]
async fn damaged_ca_does_not_block_the_removal_of_another() {
    let authority = TestAuthority::generate();
    let (server, files) = (authority.issue_credentials("server"), authority.issue_files("a"));
    let other_authority = TestAuthority::generate();
    let other_ca = other_authority.issue_files("a").ca;
    let [own, other] = [&files.ca, &other_ca].map(|path| std::fs::read_to_string(path).unwrap());
    let client = Credentials::load(&files).unwrap();
    for (intact, is_trusted) in [(&own, true), (&other, false)] {
        std::fs::write(&files.ca, format!("{}\n{intact}", &other[..100])).unwrap();
        client.restrict_authorities(&files.ca).unwrap();
        assert_eq!(open_connection(&client, &server).await.is_ok(), is_trusted);
    }
}

/// Delivers all that `sender` would send to `receiver` on a new link.
fn send_statements(sender: &Credentials, receiver: &Credentials) {
    for statement in sender.list_new_statements(&receiver.get_identity().name, &mut 0) {
        receiver.receive_statement(&sender.get_identity().name, statement).unwrap();
    }
}

async fn is_accepted(client: &Credentials, server: &Credentials) -> bool {
    open_connection(client, server).await.is_ok()
}

#[tokio::test]
async fn peer_returns_a_revocation_to_an_older_disk_with_any_key() {
    let authority = TestAuthority::generate();
    let [keeper, stolen] = ["keeper", "a"].map(|name| authority.issue_credentials(name));
    let files = authority.issue_files("server");
    let server = Credentials::load(&files).unwrap();
    server.revoke_keys([stolen.get_identity().pin]);
    send_statements(&server, &keeper);
    let restarted_keeper = authority.issue_credentials("keeper");
    restarted_keeper.load_statements(&keeper.encode_statements()).unwrap();

    for restored in [Credentials::load(&files).unwrap(), authority.issue_credentials("server")] {
        let (_stream, mut connection) = open_connection(&stolen, &restored).await.unwrap();
        send_statements(&restarted_keeper, &restored);
        // No other task has run since the statement arrived.
        connection.write_u8(1).await.unwrap_err();
        restored.replace(&Credentials::load(&files).unwrap());
        assert!(!is_accepted(&stolen, &restored).await);
    }
}

#[tokio::test]
async fn old_statement_undoes_neither_a_revocation_nor_its_end() {
    let authority = TestAuthority::generate();
    let [early, late, client] =
        ["keeper", "keeper", "a"].map(|name| authority.issue_credentials(name));
    let files = authority.issue_files("server");
    let load_server = || Credentials::load(&files).unwrap();
    let server = load_server();
    for is_revoked in [true, false, true] {
        send_statements(&server, &early);
        let settings = load_server();
        settings.revoke_keys(is_revoked.then(|| client.get_identity().pin));
        server.replace(&settings);
        send_statements(&server, &late);
        for keepers in [[&early, &late], [&late, &early]] {
            let restored = load_server();
            keepers.iter().for_each(|keeper| send_statements(keeper, &restored));
            assert_eq!(is_accepted(&client, &restored).await, !is_revoked);
        }
    }
}

#[tokio::test]
async fn revocations_before_and_after_a_restore_are_joined() {
    let authority = TestAuthority::generate();
    let [keeper, first, second] =
        ["keeper", "a", "b"].map(|name| authority.issue_credentials(name));
    let files = authority.issue_files("server");
    for client in [&first, &second] {
        let server = Credentials::load(&files).unwrap();
        server.revoke_keys([client.get_identity().pin]);
        send_statements(&server, &keeper);
        send_statements(&keeper, &server);
        send_statements(&server, &keeper);
    }
    let restored = Credentials::load(&files).unwrap();
    send_statements(&keeper, &restored);
    assert!(!is_accepted(&first, &restored).await && !is_accepted(&second, &restored).await);
}

#[tokio::test]
async fn only_an_intact_statement_of_the_own_name_and_a_trusted_ca_revokes() {
    let authority = TestAuthority::generate();
    let [server, client] = ["server", "a"].map(|name| authority.issue_credentials(name));
    let sign_revocation = |signer: Credentials| {
        signer.revoke_keys([client.get_identity().pin]);
        signer.list_new_statements("server", &mut 0).remove(0)
    };
    let mut damaged = sign_revocation(authority.issue_credentials("server")).to_vec();
    *damaged.last_mut().unwrap() ^= 1;
    for (statement, expected) in [
        (damaged.into(), "its signature is wrong"),
        (
            sign_revocation(TestAuthority::generate().issue_credentials("server")),
            "InvalidSignatureForPublicKey",
        ),
        (sign_revocation(authority.issue_credentials("other")), "got one for `other`"),
        (Vec::new().into(), "found 0"),
    ] {
        let error = server.receive_statement("peer", statement).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
    server.receive_statement("peer", sign_revocation(authority.issue_credentials("peer"))).unwrap();
    assert!(is_accepted(&client, &server).await);
}

#[tokio::test]
async fn stolen_key_cannot_lift_its_revocation_and_its_own_statement_ends_with_it() {
    let authority = TestAuthority::generate();
    let [server, restored, client] =
        ["server", "server", "a"].map(|name| authority.issue_credentials(name));
    let stolen_files = authority.issue_files("server");
    let stolen = Credentials::load(&stolen_files).unwrap();
    stolen.revoke_keys([stolen.get_identity().pin]);
    stolen.replace(&Credentials::load(&stolen_files).unwrap());
    stolen.revoke_keys([client.get_identity().pin]);
    send_statements(&stolen, &server);
    send_statements(&stolen, &restored);
    assert!(!is_accepted(&client, &server).await);

    server.revoke_keys([stolen.get_identity().pin]);
    assert!(is_accepted(&client, &server).await);
    send_statements(&server, &restored);
    assert!(!is_accepted(&stolen, &restored).await);
}
