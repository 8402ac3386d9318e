//! The approver's process on SIGHUP.
#![cfg(test)]

use std::process::Stdio;

use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{Target, connect, read_identity};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::Command;

#[tokio::test]
async fn reload_closes_a_revoked_signers_connection_and_uses_the_new_certificate() {
    let authority = TestAuthority::generate();
    let (files, signer) = (authority.issue_files("approver"), authority.issue_credentials("a"));
    let install_certificate = || {
        let new_files = authority.issue_files("approver");
        std::fs::copy(new_files.key, files.ca.with_file_name("tls.key")).unwrap();
        std::fs::copy(&new_files.certificate, files.ca.with_file_name("tls.crt")).unwrap();
        read_identity(&new_files.certificate).unwrap().pin
    };
    std::fs::copy(&files.ca, files.ca.with_file_name("ca.crt")).unwrap();
    install_certificate();
    let mut process = Command::new(env!("CARGO_BIN_EXE_nestsig-example-approver"))
        .args("--listen 127.0.0.1:0 --signer a --daily-limit-sat 1 --tls-dir".split(' '))
        .arg(files.key.parent().unwrap())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let line = BufReader::new(process.stdout.take().unwrap()).lines().next_line().await.unwrap();
    let target = Target::for_node("approver", line.unwrap().rsplit(' ').next().unwrap());
    let mut stream = connect(&signer, &target).await.unwrap();
    stream.read_u8().await.unwrap();

    let target = target.with_pin(install_certificate());
    let pin = hex::encode(signer.get_identity().pin);
    std::fs::write(files.key.with_file_name("revoked-keys.txt"), pin).unwrap();
    Command::new("kill").args(["-HUP", &process.id().unwrap().to_string()]).status().await.unwrap();
    let wait_for_reload = async {
        stream.read_to_end(&mut Vec::new()).await.unwrap_err();
        while connect(&signer, &target).await.is_err() {}
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_for_reload).await.unwrap();
}
