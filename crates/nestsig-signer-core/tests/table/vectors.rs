//! What replicas of different releases must compute alike. A change here loses every reservation in a rolling upgrade,
//! and another binding for the same session would close its entry.

use nestsig_musig::{NonceInput, SecretKey, SecretNonce, generate_nonces};
use sha2::{Digest, Sha256};

use crate::cluster::{A, B, C, Cluster, X};
use crate::encoding::{Header, authenticate_body, encode_entry};
use crate::frames::{NAME, join_table, send_frame};
use crate::process::SECRET_KEY;

/// The byte of the table's ID, the slot, the version, the name and the public nonce. Each row differs from the first in
/// one input.
const NONCES: [(u8, u32, u64, &[u8], &str); 5] = [
    (
        7,
        4,
        2,
        NAME,
        "038fe6c3c840d71b9382b1f8a98a37fe4c2d94f89cec918b5bf958c04c2061c84802ba10c119ce82cff82d59353325978ea14c134806a0a567c32d68ff07fe7c7876",
    ),
    (
        8,
        4,
        2,
        NAME,
        "03cf2b3f681b562ec637dfa4d47c5a1f765dc1820a9fb620f05dbd4e85f824fe08029e637ac573c41f2d14b7324437fdda1dc5b16cea49e1efd874b92eabc72565a8",
    ),
    (
        7,
        5,
        2,
        NAME,
        "0356f4484a6206a21d326d1cf44e0d4351246178f297f539a51f334de347e41dd503784acb7945a304ce9e318f81c47d4ae1f52b7751db8dc10337bf77d69e39e2af",
    ),
    (
        7,
        4,
        1 << 40,
        NAME,
        "03bb57ef85e3358c356052e865e7ffe937b0cff08beb1061e275ca172d4150a0ed02a2722eefc7abfcecbc14c1dcdf9df555096a590355f1879f1c0b6d06253165ac",
    ),
    (
        7,
        4,
        2,
        b"another 16 bytesreservation",
        "02ca7e15177ce609a30880c1d2fcbd0a0a408034e9c97c629a01641c4ac31d229302fd2bfe9f93c5506fedca862143bcec38e6ce7864d53a08ab2320b04ad7bb02e6",
    ),
];
/// Of the message [`X`] with the first nonce.
const BINDING: &str = "f71d60f01d5c9943e536de1d36161ebfb806a5d520bde344605bc8dbf9a3ce7a";
const PARTIAL_SIGNATURE: &str = "4d8da8c53afd5ce5704da8c194888804eb5d34c28a2b1f1513d0437a70aeb277";

fn hash_parts(parts: &[&[u8]]) -> [u8; 32] {
    Sha256::digest(parts.concat()).into()
}

#[test]
fn derived_nonces_match_the_formula_and_the_vectors() {
    for (table_byte, slot, version, name, expected) in NONCES {
        let table_id = [table_byte; 32];
        let (cluster, _) = join_table(table_id, &encode_entry(slot, version, Some(name), None));
        let actual = cluster.get_public_nonce(A, slot).unwrap();

        let (slot, version) = (slot.to_be_bytes(), version.to_be_bytes());
        let nonce_name = hash_parts(&[b"nestsig/table-entry\0", &table_id, &slot, &version, name]);
        let mut random_bytes = hash_parts(&[b"nestsig/reserved-nonce\0", &SECRET_KEY, &nonce_name]);
        let secret_nonce = &SecretNonce::from_random_bytes(&mut random_bytes);
        let (key, extra_in) = (SecretKey::from_bytes(&SECRET_KEY).unwrap(), &[0; 40]);
        let contribution =
            generate_nonces(&key, &[NonceInput { secret_nonce, extra_in }]).remove(0);
        assert_eq!(actual, contribution.unwrap().nonce.to_bytes());
        assert_eq!(hex::encode(actual), expected);
    }
}

#[test]
fn binding_and_its_frames_match_the_vectors() {
    let (table_byte, slot, version, name, _) = NONCES[0];
    let (mut cluster, header) =
        join_table([table_byte; 32], &encode_entry(slot, version, Some(name), None));
    cluster.flush_process(A);
    cluster.processes[A].frames.clear();
    cluster.bind_message(A, slot, X);
    cluster.flush_process(A);
    let binding = hex::decode(BINDING).unwrap().try_into().unwrap();
    let entry = encode_entry(slot, version, Some(name), Some(binding));
    let expected = [1, 0].map(|proposal_flag| {
        let body = Header { proposal_flag, sender: 0, range: [0, 0], ..header }.encode_body(&entry);
        (None, authenticate_body(&SECRET_KEY, &body).into())
    });
    assert_eq!(cluster.processes[A].frames, expected);
    send_frame(&mut cluster, header, &entry).unwrap();
    assert_eq!(hex::encode(cluster.processes[A].releases[0].scalar), PARTIAL_SIGNATURE);
}

#[test]
fn table_id_is_the_hash_of_its_first_members() {
    let mut cluster = Cluster::new(0, [false; 3]);
    cluster.connect_all(&[A, B, C]);
    let table = &cluster.processes[A].table;
    let expected = hash_parts(&[b"nestsig/table-id\0", table.members().as_flattened()]);
    assert_eq!(table.get_table_id(), Some(expected));
}
