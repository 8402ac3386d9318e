//! `nestsig conformance`: checks a signer implementation against the signer interface.

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use nestsig_ceremony::file_names::{CA_CERTIFICATE, ENROLLMENTS, TLS_CERTIFICATE, TLS_KEY};
use nestsig_ceremony::{CertificateAuthority, NodeDirectory};
use nestsig_config::{
    Address, Enrollment, FormatVersion, HexBytes, Name, encode_enrollments, files,
};
use nestsig_conformance::{
    CAPABILITY_CHECKS, CHECKS, COUNTERPARTY_CAPABILITY_CHECKS, COUNTERPARTY_CHECKS, ChildLink,
    Device, TestTrees, UNLISTED_CLIENT_CHECKS,
};
use nestsig_musig::PublicKey;
use nestsig_node::synthetic_tree::SyntheticTree;
use nestsig_tls::{CredentialFiles, Credentials, Target};

use crate::commands::print_line;

const DEVICE_NAME: &str = "device";
const PARENT_NAME: &str = "parent";
const UNLISTED_NAME: &str = "unlisted";
const CERTIFICATE_VALIDITY_DAYS: NonZeroU16 = NonZeroU16::new(365).unwrap();

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Write the test enrollments, and TLS identities for the signer and its parent.
    Init {
        /// The signer's public key, 33 bytes in hex. Use a key that holds no funds.
        #[arg(long)]
        key: PublicKey,
        /// The directory to create.
        #[arg(long)]
        output_dir: PathBuf,
    },
    /// Act as the parent of a running signer and check its answers.
    Run(RunArguments),
}

#[derive(clap::Args)]
pub(crate) struct RunArguments {
    /// The signer's public key, 33 bytes in hex.
    #[arg(long)]
    key: PublicKey,
    /// The signer's HOST:PORT.
    #[arg(long)]
    address: Address,
    /// The identity in the signer's certificate.
    #[arg(long, default_value = DEVICE_NAME)]
    name: Name,
    /// The directory with the parent's ca.crt, tls.crt and tls.key.
    #[arg(long)]
    tls_dir: PathBuf,
    /// The same files of an identity that is not a parent, which the signer must refuse.
    #[arg(long)]
    unlisted_tls_dir: Option<PathBuf>,
    /// Also check reserved nonces and signing with a BIP-327 counterparty.
    #[arg(long)]
    counterparty: bool,
}

pub(crate) fn run(command: Command) -> Result<()> {
    match command {
        Command::Init { key, output_dir } => write_test_files(key, &output_dir),
        Command::Run(arguments) => run_checks(arguments),
    }
}

fn write_test_files(key: PublicKey, output_directory: &Path) -> Result<()> {
    let trees = TestTrees::new(key)?;
    let mut enrollments: Vec<_> =
        trees.list_trees().into_iter().map(encode_enrollment).collect::<Result<_>>()?;
    let parent = Some(UNLISTED_NAME.parse()?);
    enrollments.push(Enrollment { parent, ..encode_enrollment((&trees.foreign, false))? });
    NodeDirectory::new(output_directory).create_atomically(|directory| {
        files::create_public_file(&directory.join(ENROLLMENTS), encode_enrollments(&enrollments)?)?;
        CertificateAuthority::create(&directory.join("ca"))?;
        let authority = CertificateAuthority::open(&directory.join("ca"))?;
        for name in [DEVICE_NAME, PARENT_NAME, UNLISTED_NAME] {
            let (node, name) = (NodeDirectory::new(directory.join(name)), name.parse()?);
            files::create_private_directory(node.path())?;
            let request = node.request_certificate(&name, &[])?;
            let certificate =
                authority.issue_certificate(&request, &name, &[], CERTIFICATE_VALIDITY_DAYS)?;
            files::create_public_file(&node.join(TLS_CERTIFICATE), certificate)?;
            files::create_public_file(&node.join(CA_CERTIFICATE), authority.certificate_pem())?;
        }
        Ok(())
    })?;
    let directory = output_directory.display();
    print_line(format!(
        "Start the signer with {directory}/{ENROLLMENTS}, the identity in {directory}/{DEVICE_NAME} \
         and the parent `{PARENT_NAME}`. Then run:\n  \
         nestsig conformance run --key {key} --tls-dir {directory}/{PARENT_NAME} \
         --unlisted-tls-dir {directory}/{UNLISTED_NAME} --address HOST:PORT"
    ))
}

fn encode_enrollment((tree, allow_counterparty): (&SyntheticTree, bool)) -> Result<Enrollment> {
    let enrollment = tree.create_enrollment(allow_counterparty);
    let encode_level =
        |keys: &[PublicKey]| keys.iter().map(|key| HexBytes(key.to_bytes())).collect();
    Ok(Enrollment {
        version: FormatVersion,
        tree: enrollment.tree_name.parse()?,
        parent: None,
        key_path: tree.iter_levels().map(encode_level).collect(),
        audit_public_key: HexBytes(enrollment.audit_key.to_bytes()),
        has_own_audit_key: false,
        allow_counterparty,
    })
}

fn load_credentials(directory: &Path) -> Result<Credentials> {
    let [ca, certificate, key] =
        [CA_CERTIFICATE, TLS_CERTIFICATE, TLS_KEY].map(|file| directory.join(file));
    Ok(Credentials::load(&CredentialFiles { ca, certificate, key })?)
}

#[tokio::main(flavor = "current_thread")]
async fn run_checks(arguments: RunArguments) -> Result<()> {
    let RunArguments { key, address, name, tls_dir, unlisted_tls_dir, counterparty } = arguments;
    let mut device =
        Device::new(key, Target::for_node(&name, &address), load_credentials(&tls_dir)?)?;
    device.unlisted_credentials = unlisted_tls_dir.as_deref().map(load_credentials).transpose()?;
    let announcement = ChildLink::open(&device)
        .await
        .with_context(|| format!("cannot open a link to `{name}` at {address}"))?
        .announcement;

    let missing_mode = (!counterparty).then_some("needs --counterparty");
    let mut check_lists = vec![
        (CHECKS, None),
        (UNLISTED_CLIENT_CHECKS, unlisted_tls_dir.is_none().then_some("needs --unlisted-tls-dir")),
        (COUNTERPARTY_CHECKS, missing_mode),
    ];
    for (table, skip_reason) in
        [(CAPABILITY_CHECKS, None), (COUNTERPARTY_CAPABILITY_CHECKS, missing_mode)]
    {
        check_lists.extend(table.iter().map(|&(capabilities, list)| {
            let is_announced =
                announcement.is_some_and(|announced| announced.capabilities.contains(capabilities));
            (list, if is_announced { skip_reason } else { Some("not announced") })
        }));
    }
    let mut checks = Vec::new();
    for (list, skip_reason) in check_lists {
        match skip_reason {
            None => checks.extend_from_slice(list),
            Some(reason) => {
                for (requirement, _) in list {
                    print_line(format!("skip  {requirement}: {reason}"))?;
                }
            }
        }
    }
    let mut failure_count = 0;
    for (requirement, run_check) in &checks {
        match run_check(&device).await {
            Ok(()) => print_line(format!("pass  {requirement}"))?,
            Err(error) => {
                failure_count += 1;
                print_line(format!("FAIL  {requirement}: {error:#}"))?;
            }
        }
    }
    ensure!(failure_count == 0, "{failure_count} of {} checks failed", checks.len());
    print_line(format!("All {} checks passed.", checks.len()))
}
