//! Compares every batch function with the safe API of the `secp256k1` crate. The fuzz target
//! `curve_differential` shares this module.

use nestsig_curve::*;
use secp256k1::PublicKey;

/// A point in libsecp256k1, where `None` is infinity.
type Reference = Option<PublicKey>;

fn parse_reference(raw: &[u8; 64]) -> Reference {
    PublicKey::from_slice(&[&[4], &raw[..]].concat()).ok()
}

/// Returns the sum of `k*Q` as libsecp256k1 computes it.
pub(crate) fn compute_expected(terms: &[(Scalar, Point)]) -> Point {
    let multiply_term = |(scalar, base): &(Scalar, Point)| {
        let factor = secp256k1::Scalar::from_be_bytes(serialize_scalar(scalar)).ok()?;
        parse_reference(&base.to_raw())?.mul_tweak(&factor).ok()
    };
    let products: Vec<_> = terms.iter().filter_map(multiply_term).collect();
    PublicKey::combine_keys(&products.iter().collect::<Vec<_>>()).map_or(Point::INFINITY, |sum| {
        let [_prefix, raw @ ..] = sum.serialize_uncompressed();
        Point::from_raw(&raw).expect("a point from libsecp256k1 must parse")
    })
}

/// Checks that the parsers accept exactly what libsecp256k1 accepts, and the raw form of infinity.
pub(crate) fn check_parsing(raw: &[u8; 64]) {
    let expected = parse_reference(raw).map(|key| key.serialize());
    let expected = expected.or((*raw == [0; 64]).then_some([0; 33]));
    assert_eq!(Point::from_raw(raw).ok().map(|point| point.to_compressed()), expected, "{raw:x?}");
    assert_eq!(parse_raw_points(&[raw]), [Point::from_raw(raw)], "{raw:x?}");
    for prefix in [2, 3, raw[63]] {
        let mut compressed = [prefix; 33];
        compressed[1..].copy_from_slice(&raw[..32]);
        let expected = [Point::from_compressed(&compressed)];
        assert_eq!(parse_compressed_points(&[&compressed]), expected, "{compressed:x?}");
    }
}

/// Checks every batch function of the active back end on `(P, k, Q)` items.
pub(crate) fn check_batch(items: &[(Point, Scalar, Point)]) {
    const ONE: Scalar = Scalar::ONE;
    const G: Point = Point::GENERATOR;
    type GetTerms = fn(Point, Scalar, Point) -> Vec<(Scalar, Point)>;
    let check_results = |name: &str, results: Vec<Point>, get_terms: GetTerms| {
        assert_eq!(results.len(), items.len(), "{name}");
        for (actual, item @ &(p, k, q)) in results.into_iter().zip(items) {
            assert_eq!(actual, compute_expected(&get_terms(p, k, q)), "{name} of {item:?}");
        }
    };
    let pairs: Vec<_> = items.iter().map(|&(p, k, _)| (p, k)).collect();
    let scalars: Vec<_> = items.iter().map(|&(_, k, _)| k).collect();
    check_results("P + k*Q", add_point_multiples(items), |p, k, q| vec![(ONE, p), (k, q)]);
    check_results("P + k*G", add_generator_multiples(&pairs), |p, k, _| vec![(ONE, p), (k, G)]);
    let secrets: Vec<_> = scalars.iter().copied().map(SecretScalar::from).collect();
    check_results("secret k*G", multiply_generator_secret(&secrets), |_, k, _| vec![(k, G)]);

    let mut encodings: Vec<_> = items.iter().map(|(p, ..)| p.to_raw()).collect();
    for (raw, [.., index, bits]) in encodings.iter_mut().zip(scalars.iter().map(serialize_scalar)) {
        raw[usize::from(index % 64)] ^= bits & 1;
    }
    let expected: Vec<_> = encodings.iter().map(Point::from_raw).collect();
    assert_eq!(parse_raw_points(&Vec::from_iter(&encodings)), expected, "{encodings:x?}");
    let mut encodings: Vec<_> = items.iter().map(|(p, ..)| p.to_compressed()).collect();
    for (bytes, [.., index, bits]) in encodings.iter_mut().zip(scalars.iter().map(serialize_scalar))
    {
        bytes[usize::from(index % 33)] ^= bits & 1;
    }
    let expected: Vec<_> = encodings.iter().map(Point::from_compressed).collect();
    assert_eq!(parse_compressed_points(&Vec::from_iter(&encodings)), expected, "{encodings:x?}");

    let points: Vec<_> = items.iter().flat_map(|&(p, _, q)| [p, q]).collect();
    let lists: Vec<_> = (0..points.len()).map(|end| &points[end - end % 7..end]).collect();
    let sum_list =
        |list: &&[Point]| compute_expected(&list.iter().map(|&p| (ONE, p)).collect::<Vec<_>>());
    assert_eq!(
        sum_point_lists(&lists),
        lists.iter().map(sum_list).collect::<Vec<_>>(),
        "{lists:?}"
    );

    let mut terms: Vec<_> = items.iter().flat_map(|&(p, k, q)| [(ONE, p), (k, q)]).collect();
    let expected = compute_expected(&terms);
    assert_eq!(compute_linear_combination(&terms), expected, "linear combination of {terms:?}");
    assert_eq!(is_linear_combination_infinity(&terms), expected.is_infinity());
    let has_second_backend = matches!(get_active_backend(), Backend::Ifma | Backend::Avx2);
    let second_result = compute_linear_combination_on_second_backend(&terms);
    assert_eq!(second_result, has_second_backend.then_some(expected));
    terms.push((-ONE, expected));
    assert!(is_linear_combination_infinity(&terms), "linear combination of {terms:?}");
}
