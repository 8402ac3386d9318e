//! Computes the generator tables that `src/tables` describes and includes.

use std::path::PathBuf;
use std::{env, fs, io, iter};

use k256::elliptic_curve::{BatchNormalize, PrimeField, point::AffineCoordinates};
use k256::{ProjectivePoint, Scalar};

#[path = "src/tables/layout.rs"]
mod layout;
use layout::*;

/// Returns `first + j*step` for each `j` below `count`, as little-endian `x || y`.
fn compute_entries(first: ProjectivePoint, step: ProjectivePoint, count: usize) -> Vec<Vec<u8>> {
    let points: Vec<_> =
        iter::successors(Some(first), |point| Some(*point + step)).take(count).collect();
    ProjectivePoint::batch_normalize(points.as_slice())
        .iter()
        .map(|point| point.x().into_iter().rev().chain(point.y().into_iter().rev()).collect())
        .collect()
}

fn iterate_window_bases(
    first: ProjectivePoint,
    window_bits: usize,
) -> impl Iterator<Item = ProjectivePoint> {
    iter::successors(Some(first), move |base| Some(*base * Scalar::from(1_u64 << window_bits)))
}

fn compute_public_table() -> Vec<u8> {
    iterate_window_bases(ProjectivePoint::GENERATOR, PUBLIC_WINDOW_BITS)
        .take(PUBLIC_WINDOW_COUNT)
        .flat_map(|base| compute_entries(base, base, PUBLIC_ENTRY_COUNT).concat())
        .collect()
}

fn compute_secret_table() -> Vec<u8> {
    let half_generator = ProjectivePoint::GENERATOR * Scalar::TWO_INV;
    let mut table = Vec::new();
    for base in iterate_window_bases(half_generator, SECRET_WINDOW_BITS).take(SECRET_WINDOW_COUNT) {
        let entries = compute_entries(base, base.double(), SECRET_ENTRY_COUNT);
        for word_index in 0..8 {
            table.extend(entries.iter().flat_map(|entry| &entry[8 * word_index..][..8]));
        }
        for group in entries.chunks(4) {
            for half_index in 0..16 {
                table.extend(group.iter().flat_map(|entry| &entry[4 * half_index..][..4]));
            }
        }
    }
    table
}

fn main() -> io::Result<()> {
    println!("cargo::rerun-if-changed=src/tables/layout.rs");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(output_directory.join("public_table.bin"), compute_public_table())?;
    fs::write(output_directory.join("secret_table.bin"), compute_secret_table())
}
