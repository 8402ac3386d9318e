//! A minimal certificate authority, for deployments that have none.

use std::num::NonZeroU16;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nestsig_config::{HexBytes, Name, files};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateSigningRequestParams, DnType, IsCa, Issuer,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::certificate::{build_node_parameters, compute_certificate_pin};
use crate::file_names::CA_CERTIFICATE;
use crate::tls_key::TlsKey;

const CA_KEY: &str = "ca.key";
/// The CA has the file `issued.NAME.PIN.crt` for each key that `ca issue` has certified.
const ISSUED_PREFIX: &str = "issued";
const CA_VALIDITY_DAYS: u16 = 3650;
const MIN_DEFAULT_VALIDITY_DAYS: NonZeroU16 = NonZeroU16::new(365).unwrap();
const MAX_EXTRA_VALIDITY_DAYS: u32 = 30;
/// Certificates are backdated by this much, so that a peer with a slow clock accepts them.
const CLOCK_SKEW: Duration = Duration::days(1);

/// A CA key with its self-signed certificate.
pub struct CertificateAuthority {
    issuer: Issuer<'static, TlsKey>,
    certificate_pem: String,
}

impl CertificateAuthority {
    /// Creates `ca.key` and `ca.crt` in `directory`. Fails if either exists.
    pub fn create(directory: &Path) -> Result<()> {
        let certificate_path = directory.join(CA_CERTIFICATE);
        // A key beside another CA's certificate would issue certificates that no peer accepts.
        ensure!(
            !certificate_path.exists() || directory.join(CA_KEY).exists(),
            "{} belongs to another CA",
            certificate_path.display()
        );
        files::create_private_directory(directory)?;
        let key_pair = TlsKey::generate(&directory.join(CA_KEY))?;
        let mut parameters = CertificateParams::default();
        // Distinct subjects keep two CAs apart in one trust bundle during a CA rotation.
        let subject = format!("nestsig CA {:08x}", getrandom::u32()?);
        parameters.distinguished_name.push(DnType::CommonName, subject);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        set_serial_and_validity(&mut parameters, CA_VALIDITY_DAYS)?;
        let certificate = parameters.self_signed(&key_pair)?;
        Ok(files::create_public_file(&certificate_path, certificate.pem())?)
    }

    /// Reads the CA in `directory`.
    pub fn open(directory: &Path) -> Result<Self> {
        let certificate_pem = files::read_text(&directory.join(CA_CERTIFICATE))?;
        let key_pair = TlsKey::read(&directory.join(CA_KEY))?;
        let issuer = Issuer::from_ca_cert_pem(&certificate_pem, key_pair)
            .with_context(|| format!("invalid {CA_CERTIFICATE} in {}", directory.display()))?;
        Ok(Self { issuer, certificate_pem })
    }

    /// Keeps `certificate_pem` in the CA's `directory`, so that the ceremony can revoke every key of `name`.
    pub fn record_certificate(directory: &Path, name: &Name, certificate_pem: &str) -> Result<()> {
        let pin = compute_certificate_pin(certificate_pem)?;
        let path = directory.join(format!("{ISSUED_PREFIX}.{name}.{pin}.crt"));
        Ok(files::replace_public_file(&path, certificate_pem)?)
    }

    /// Returns the keys that the CA in `directory` has recorded for `name`.
    pub(crate) fn list_recorded_pins(directory: &Path, name: &str) -> Result<Vec<HexBytes<32>>> {
        let (prefix, mut pins) = (format!("{ISSUED_PREFIX}.{name}."), Vec::new());
        for entry in directory.read_dir().with_context(|| directory.display().to_string())? {
            let entry = entry?;
            let file_name = entry.file_name().to_string_lossy().into_owned();
            if file_name.starts_with(&prefix) && file_name.ends_with(".crt") {
                pins.push(HexBytes(nestsig_tls::read_identity(&entry.path())?.pin));
            }
        }
        Ok(pins)
    }

    /// Returns a default lifetime of 365 to 395 days, at random, so that expiries are spread.
    pub fn draw_validity_days() -> Result<NonZeroU16> {
        let extra_days = (getrandom::u32()? % (MAX_EXTRA_VALIDITY_DAYS + 1)) as u16;
        Ok(MIN_DEFAULT_VALIDITY_DAYS.saturating_add(extra_days))
    }

    /// Returns the CA's certificate.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate_pem
    }

    /// Issues a certificate for the identity `name` and for `hosts`, the DNS names and IP addresses
    /// under which HTTPS clients reach a coordinator.
    ///
    /// Only the public key is taken from the request, so it cannot obtain another identity.
    pub fn issue_certificate(
        &self,
        request_pem: &str,
        name: &Name,
        hosts: &[String],
        validity_days: NonZeroU16,
    ) -> Result<String> {
        let request = CertificateSigningRequestParams::from_pem(request_pem)?;
        let identity = build_node_parameters(name, &[])?.subject_alt_names;
        ensure!(
            identity.iter().all(|entry| request.params.subject_alt_names.contains(entry)),
            "the signing request is not for `{name}`: expected {identity:?}, got {:?}",
            request.params.subject_alt_names
        );
        let mut parameters = build_node_parameters(name, hosts)?;
        parameters.is_ca = IsCa::ExplicitNoCa;
        // Strict verifiers, such as Python's, require this extension.
        parameters.use_authority_key_identifier_extension = true;
        set_serial_and_validity(&mut parameters, validity_days.get())?;
        Ok(parameters.signed_by(&request.public_key, &self.issuer)?.pem())
    }
}

fn set_serial_and_validity(parameters: &mut CertificateParams, validity_days: u16) -> Result<()> {
    let now = OffsetDateTime::now_utc();
    parameters.not_before = now - CLOCK_SKEW;
    parameters.not_after = now + Duration::days(validity_days.into());
    // rcgen derives its default from the public key, which a renewal would repeat.
    parameters.serial_number = Some(getrandom::u64()?.into());
    Ok(())
}
