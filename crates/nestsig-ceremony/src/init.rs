//! The first step of each owner: a new node directory with keys, configuration and signing request.

use std::net::SocketAddr;

use anyhow::{Result, ensure};
use nestsig_config::{
    Address, CoordinatorConfig, FormatVersion, Name, NodeConfig, SignerConfig, WitnessConfig, files,
};
use serde::Serialize;

use crate::descriptor::parse_key;
use crate::file_names::{CONFIG, DESCRIPTOR, ENROLLMENTS, REVOKED_KEYS, TLS_REQUEST};
use crate::{Descriptor, NodeDirectory, WitnessDescriptor, defaults};

impl NodeDirectory {
    /// Creates the directory of a witness that signers reach at `address`.
    pub fn initialize_witness(&self, config: &WitnessConfig, address: Address) -> Result<()> {
        config.validate()?;
        self.create_atomically(|directory| {
            let name = config.node.name.clone();
            directory.create_request_file(&name, &[])?;
            WitnessConfig::create_signer_records(&directory.join(CONFIG))?;
            let pin = directory.read_tls_pin()?;
            let descriptor = WitnessDescriptor { version: FormatVersion, name, address, pin };
            directory.create_toml_file(DESCRIPTOR, &descriptor)?;
            directory.create_toml_file(CONFIG, config)
        })
    }

    /// Creates the directory of a signer, with a new key, that parents reach at `addresses`.
    pub fn initialize_signer(
        &self,
        config: &SignerConfig,
        addresses: Vec<Address>,
    ) -> Result<Descriptor> {
        config.validate()?;
        self.create_atomically(|directory| {
            directory.generate_signer_key(&config.key.protection)?;
            // The key is published only after its file has been decrypted once.
            let key = directory.read_signer_public_key(&config.key.protection)?;
            let name = config.node.name.clone();
            let descriptor = Descriptor { version: FormatVersion, name, key, addresses };
            directory.create_toml_file(CONFIG, config)?;
            directory.create_child_files(&descriptor).map(|()| descriptor)
        })
    }

    /// Creates the directory of a signer that is not this program, and whose secret key stays in it.
    pub fn initialize_device(&self, descriptor: &Descriptor) -> Result<()> {
        parse_key(&descriptor.key)?;
        self.create_atomically(|directory| directory.create_child_files(descriptor))
    }

    /// Creates the directory of a group of `children` that parents reach at `addresses`.
    pub fn initialize_group(
        &self,
        node: NodeConfig,
        listen: SocketAddr,
        children: &[Descriptor],
        addresses: Vec<Address>,
    ) -> Result<Descriptor> {
        ensure!(
            children.iter().all(|child| child.name != node.name),
            "--name: expected another name than those of the children, got `{}`",
            node.name
        );
        let config = defaults::build_group_config(node, listen, children);
        config.validate()?;
        let descriptor = Descriptor::combine(config.node.name.clone(), addresses, children)?;
        self.create_atomically(|directory| {
            directory.create_toml_file(CONFIG, &config)?;
            directory.create_child_files(&descriptor).map(|()| descriptor)
        })
    }

    /// Creates the directory of a coordinator, with a new audit key, that clients reach at `hosts`.
    pub fn initialize_coordinator(
        &self,
        config: &CoordinatorConfig,
        hosts: &[String],
    ) -> Result<()> {
        config.validate()?;
        self.create_atomically(|directory| {
            directory.generate_audit_key()?;
            directory.create_request_file(&config.node.name, hosts)?;
            directory.create_toml_file(CONFIG, config)
        })
    }

    /// Creates the directory of an approver.
    pub fn initialize_approver(&self, name: &Name) -> Result<()> {
        self.create_atomically(|directory| {
            files::create_public_file(&directory.join(REVOKED_KEYS), "")?;
            directory.create_request_file(name, &[])
        })
    }

    /// Writes `tls.csr` for the identity `name`.
    pub fn create_request_file(&self, name: &Name, hosts: &[String]) -> Result<()> {
        Ok(files::create_public_file(
            &self.join(TLS_REQUEST),
            self.request_certificate(name, hosts)?,
        )?)
    }

    fn create_child_files(&self, descriptor: &Descriptor) -> Result<()> {
        self.create_request_file(&descriptor.name, &[])?;
        files::create_public_file(&self.join(ENROLLMENTS), "")?;
        self.create_toml_file(DESCRIPTOR, descriptor)
    }

    fn create_toml_file(&self, file_name: &str, value: &impl Serialize) -> Result<()> {
        Ok(files::create_public_file(&self.join(file_name), files::encode_toml(value)?)?)
    }
}
