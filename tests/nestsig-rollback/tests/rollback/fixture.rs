//! A signer process, its witness behind a recording proxy, and snapshots of the signer.

use std::process::Stdio;
use std::sync::Arc;

use nestsig_conformance::{ChildLink, Device, IssuedNonce, PreparedRequest};
use nestsig_harness::wait_until;
use nestsig_musig::KeySelector;
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_tls::testing::TestAuthority;
use nestsig_tls::{CredentialFiles, Target};
use nestsig_wire::NonceState;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::Mutex;

use crate::TIMEOUT;
use crate::proxy::{ProxyState, start_proxy};
use crate::witness::TestWitness;

pub(crate) struct Fixture {
    pub authority: TestAuthority,
    pub witness_files: CredentialFiles,
    pub witness: TestWitness,
    pub proxy: Arc<Mutex<ProxyState>>,
    device: Device,
    process: Child,
    output: Lines<BufReader<ChildStdout>>,
}

/// A stopped copy of the signer process.
pub(crate) struct Snapshot {
    device: Device,
    /// The far end of the TLS session that the copy believes it has with its witness.
    pub witness_socket: TcpStream,
    connection_index: usize,
    /// How much of that connection's ciphertext the signer had read.
    ciphertext_offset: usize,
}

impl Fixture {
    pub(crate) async fn start(is_witness_paused: bool) -> Self {
        let authority = TestAuthority::generate();
        let (signer_files, witness_files) =
            (authority.issue_files("signer"), authority.issue_files("witness"));
        let witness = TestWitness::start(&witness_files, is_witness_paused);
        let (proxy_address, proxy) = start_proxy(witness.get_address()).await;
        let mut process = Command::new(env!("CARGO_BIN_EXE_nestsig-rollback"))
            .args([
                &signer_files.ca,
                &signer_files.certificate,
                &signer_files.key,
                &witness_files.certificate,
            ])
            .arg(proxy_address.to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let mut output = BufReader::new(process.stdout.take().unwrap()).lines();
        let line = output.next_line().await.unwrap().unwrap();
        let (key, address) = line.split_once(' ').unwrap();
        let (target, credentials) =
            (Target::for_node("signer", address), authority.issue_credentials("parent"));
        let device = Device::new(key.parse().unwrap(), target, credentials).unwrap();
        Self { authority, witness_files, witness, proxy, device, process, output }
    }

    pub(crate) async fn connect_original(&self) -> Parent {
        Parent::connect(&self.device).await
    }

    pub(crate) async fn send_command(&mut self, command: &str) {
        let stdin = self.process.stdin.as_mut().unwrap();
        stdin.write_all(format!("{command}\n").as_bytes()).await.unwrap();
    }

    pub(crate) async fn read_line(&mut self) -> String {
        tokio::time::timeout(TIMEOUT, self.output.next_line()).await.unwrap().unwrap().unwrap()
    }

    pub(crate) async fn take_snapshot(&mut self) -> Snapshot {
        let proxy = self.proxy.clone().lock_owned().await;
        let connection_index = proxy.connections.len() - 1;
        let connection = &proxy.connections[connection_index];
        wait_until("the ciphertext is delivered", async || connection.is_delivered())
            .await
            .unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        self.send_command(&format!("snapshot {}", listener.local_addr().unwrap())).await;
        let line = self.read_line().await;
        let (address, unread_byte_count) = line.split_once(' ').unwrap();
        let credentials = self.authority.issue_credentials("parent");
        Snapshot {
            device: Device::new(self.device.key, Target::for_node("signer", address), credentials)
                .unwrap(),
            witness_socket: listener.accept().await.unwrap().0,
            connection_index,
            ciphertext_offset: connection.ciphertext.len()
                - unread_byte_count.parse::<usize>().unwrap(),
        }
    }

    /// Sends the copy all ciphertext that the original has received since the snapshot.
    pub(crate) async fn replay_witness_ciphertext(&self, snapshot: &mut Snapshot) {
        let connection = &self.proxy.lock().await.connections[snapshot.connection_index];
        snapshot
            .witness_socket
            .write_all(&connection.ciphertext[snapshot.ciphertext_offset..])
            .await
            .unwrap();
    }
}

impl Snapshot {
    /// Starts the copy with its TLS session to the witness intact but silent.
    pub(crate) async fn restore_connected(&mut self) -> Parent {
        self.witness_socket.write_all(&[0]).await.unwrap();
        Parent::connect(&self.device).await
    }

    /// Starts the copy and closes its link to the witness, so that it dials again. It closes that link before the parent
    /// connects, or the copy could answer a query through the old link and then lose it.
    pub(crate) async fn restore_disconnected(mut self) -> Parent {
        self.witness_socket.write_all(&[0]).await.unwrap();
        drop(self.witness_socket);
        Parent::connect(&self.device).await
    }
}

/// The signer's parent. It uses reserved nonces, which outlive a link, so that only the witness can
/// stop a copy from signing with them.
pub(crate) struct Parent {
    pub link: ChildLink,
    tree: SyntheticTree,
}

impl Parent {
    async fn connect(device: &Device) -> Self {
        Self {
            link: ChildLink::open(device).await.unwrap(),
            tree: device.trees.counterparty.clone(),
        }
    }

    pub(crate) async fn reserve_nonce(&mut self) -> IssuedNonce {
        self.link.commit_nonce(&self.tree, true).await.unwrap()
    }

    /// Builds a request for a new random message.
    pub(crate) fn prepare_request(&mut self, nonce: IssuedNonce) -> PreparedRequest {
        let counterparty = Some(SyntheticTree::create_counterparty().unwrap());
        let selector = KeySelector { channel: Some(1), taproot: None, counterparty };
        self.link.prepare_request(&self.tree, nonce, selector).unwrap()
    }

    /// Sends a request for a new random message.
    pub(crate) fn start_signing(&mut self, nonce: IssuedNonce) -> PreparedRequest {
        let request = self.prepare_request(nonce);
        self.link.send_requests([&request]);
        request
    }

    /// Waits while the signer lacks the witness of `nonce`, and so would answer a request with `unavailable`.
    async fn wait_for_witness(&mut self, nonce: IssuedNonce) {
        let link = Mutex::new(&mut self.link);
        let has_witness =
            async || link.lock().await.query_nonce(nonce).await.unwrap() != NonceState::Unknown;
        wait_until("the signer has reached its witness", has_witness).await.unwrap();
    }

    pub(crate) async fn assert_signs(&mut self, nonce: IssuedNonce) -> PreparedRequest {
        self.wait_for_witness(nonce).await;
        let request = self.prepare_request(nonce);
        self.link.sign_request(&request).await.unwrap();
        request
    }

    pub(crate) async fn assert_signs_with_new_nonce(&mut self) -> IssuedNonce {
        let nonce = self.reserve_nonce().await;
        self.assert_signs(nonce).await;
        nonce
    }

    pub(crate) async fn assert_nonce_lost(&mut self, request: &PreparedRequest) {
        let expected = Some(nestsig_wire::report::Reason::NonceLost);
        self.link.expect_failure(&request.request.header, expected).await.unwrap();
    }

    pub(crate) async fn assert_refuses(&mut self, nonce: IssuedNonce) {
        self.wait_for_witness(nonce).await;
        let request = self.start_signing(nonce);
        self.assert_nonce_lost(&request).await;
    }
}
