//! A tree's key in the form that watch-only wallets import.

use anyhow::Result;

/// BIP-32's version bytes of a public key on testnet, which signet and regtest also use.
const TPUB_VERSION: [u8; 4] = [0x04, 0x35, 0x87, 0xcf];
/// The constants of the BIP-380 checksum.
const INPUT_CHARSET: &str = "0123456789()[],'/*abcdefgh@:$%{}IJKLMNOPQRSTUVWXYZ&+-.;<=>?!^_|~ijklmnopqrstuvwxyzABCDEFGH`#\"\\ ";
const CHECKSUM_CHARSET: &[u8; 32] = b"qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATOR: [u64; 5] = [0xf5dee51989, 0xa9fdca3312, 0x1bab10e32d, 0x3706b1677a, 0x644d626ffd];

/// Returns `tr(XPUB/*)` with its checksum. Index `i` is channel `i` with the BIP-86 tweak.
pub fn build_output_descriptor(extended_key: &str) -> String {
    append_checksum(&format!("tr({extended_key}/*)"))
}

/// Returns the form of a mainnet `xpub` that wallets on test networks accept.
pub fn convert_to_tpub(xpub: &str) -> Result<String> {
    let payload = bs58::decode(xpub).with_check(None).into_vec()?;
    let payload = TPUB_VERSION.into_iter().chain(payload.into_iter().skip(TPUB_VERSION.len()));
    Ok(bs58::encode(Vec::from_iter(payload)).with_check().into_string())
}

fn append_checksum(descriptor: &str) -> String {
    let positions: Vec<_> =
        descriptor.chars().filter_map(|character| INPUT_CHARSET.find(character)).collect();
    let symbols = positions.chunks(3).flat_map(|chunk| {
        let groups = chunk.iter().fold(0, |groups, position| groups * 3 + (position >> 5));
        chunk.iter().map(|position| position & 31).chain([groups])
    });
    let checksum = 1 ^ symbols.chain([0; 8]).fold(1_u64, |state, symbol| {
        let terms = (0..5).filter(|bit| (state >> (35 + bit)) & 1 == 1).map(|bit| GENERATOR[bit]);
        terms.fold(((state & 0x7_ffff_ffff) << 5) ^ symbol as u64, |sum, term| sum ^ term)
    });
    let digits =
        (0..8).rev().map(|index| CHECKSUM_CHARSET[(checksum >> (5 * index)) as usize & 31]);
    format!("{descriptor}#{}", digits.map(char::from).collect::<String>())
}

#[cfg(test)]
mod tests {
    #[test]
    fn checksum_matches_bip_380_example() {
        assert_eq!(super::append_checksum("raw(deadbeef)"), "raw(deadbeef)#89f8spxm");
    }
}
